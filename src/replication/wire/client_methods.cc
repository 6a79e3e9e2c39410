#include "replication/wire/client_methods.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <type_traits>

namespace crpc::replication::detail {
namespace {

template <class Value>
concept PlainField = std::is_integral_v<Value> || std::is_enum_v<Value>;

// The fields of each message in wire order. Integers are little-endian. A list, a text and a payload follow
// their size, which has 4 bytes.
auto tie_fields(Address& value) { return std::tie(value.ip, value.port); }
auto tie_fields(ShardMapRequest& value) {
  return std::tie(value.service, value.shard_index, value.known_epoch, value.max_wait_ms,
                  value.is_primary_silent);
}
auto tie_fields(ShardLocation& value) {
  return std::tie(value.shard_index, value.epoch, value.revision, value.primary, value.replicas);
}
auto tie_fields(ShardMap& value) {
  return std::tie(value.cluster_id, value.shard_count, value.shards, value.refusal_reason);
}
auto tie_fields(OpenRequest& value) { return std::tie(value.secret); }
auto tie_fields(OpenResponse& value) { return std::tie(value.handle, value.epoch); }
auto tie_fields(ConnectionProof& value) { return std::tie(value.handle, value.secret); }
auto tie_fields(MethodSelector& value) { return std::tie(value.id, value.fingerprint); }
auto tie_fields(UnresolvedCall& value) { return std::tie(value.sequence, value.method); }
auto tie_fields(ResolveRequest& value) { return std::tie(value.connection, value.calls); }
auto tie_fields(ResolvedOutcome& value) {
  return std::tie(value.status, value.execution, value.error_code, value.payload);
}
auto tie_fields(ResolveResponse& value) { return std::tie(value.outcomes); }

template <class Message>
bool is_valid_message(const Message& /*message*/) {
  return true;
}
bool is_valid_message(const ResolveRequest& request) {
  return !request.calls.empty() && request.calls.size() <= kMaxCallsPerResolution;
}
bool is_valid_message(const ResolveResponse& response) {
  return !response.outcomes.empty() && std::ranges::all_of(response.outcomes, [](const auto& outcome) {
    return outcome.execution <= Execution::kUnknown &&
           (outcome.status != Status::kOk || outcome.execution == Execution::kExecuted);
  });
}
bool is_valid_message(const ShardMap& map) {
  return map.shard_count > 0 && std::ranges::all_of(map.shards, [&](const ShardLocation& shard) {
           return shard.shard_index < map.shard_count && shard.primary.port != 0;
         });
}

/// Without an output it only counts the bytes.
class ClientMessageWriter {
 public:
  explicit ClientMessageWriter(std::byte* output) : output_(output) {}
  std::size_t get_size() const { return size_; }

  template <PlainField Value>
  void write_field(const Value& value) {
    write_bytes(std::as_bytes(std::span(&value, 1)));
  }
  template <PlainField Value, std::size_t kSize>
  void write_field(const std::array<Value, kSize>& values) {
    write_bytes(std::as_bytes(std::span(values)));
  }
  void write_field(const ByteView& bytes) {
    write_field(static_cast<std::uint32_t>(bytes.size()));
    write_bytes(bytes);
  }
  void write_field(const std::string& text) { write_field(crpc::as_bytes(text)); }
  template <class Element>
  void write_field(const std::vector<Element>& elements) {
    write_field(static_cast<std::uint32_t>(elements.size()));
    for (const Element& element : elements) write_field(element);
  }
  template <class Record>
  requires std::is_class_v<Record>
  void write_field(const Record& record) {
    std::apply([this](const auto&... fields) { (this->write_field(fields), ...); },
               tie_fields(const_cast<Record&>(record)));
  }

 private:
  void write_bytes(ByteView bytes) {
    if (output_ != nullptr) std::ranges::copy(bytes, output_ + size_);
    size_ += bytes.size();
  }

  std::byte* output_;
  std::size_t size_ = 0;
};

class ClientMessageReader {
 public:
  explicit ClientMessageReader(ByteView input) : input_(input) {}
  bool is_truncated() const { return is_truncated_; }

  template <PlainField Value>
  void read_field(Value& value) {
    read_bytes(std::as_writable_bytes(std::span(&value, 1)));
  }
  void read_field(bool& value) { value = read_value<std::uint8_t>() != 0; }
  template <PlainField Value, std::size_t kSize>
  void read_field(std::array<Value, kSize>& values) {
    read_bytes(std::as_writable_bytes(std::span(values)));
  }
  void read_field(ByteView& bytes) { bytes = take_bytes(read_value<std::uint32_t>()); }
  void read_field(std::string& text) { text = as_text(read_value<ByteView>()); }
  template <class Element>
  void read_field(std::vector<Element>& elements) {
    for (auto count = read_value<std::uint32_t>(); count > 0 && !is_truncated_; --count)
      read_field(elements.emplace_back());
  }
  template <class Record>
  requires std::is_class_v<Record>
  void read_field(Record& record) {
    std::apply([this](auto&... fields) { (this->read_field(fields), ...); }, tie_fields(record));
  }

 private:
  template <class Value>
  Value read_value() {
    Value value{};
    read_field(value);
    return value;
  }
  ByteView take_bytes(std::size_t size) {
    is_truncated_ |= size > input_.size();
    return is_truncated_ ? ByteView{} : std::exchange(input_, input_.subspan(size)).first(size);
  }
  void read_bytes(std::span<std::byte> output) {
    std::ranges::copy(take_bytes(output.size()), output.begin());
  }

  ByteView input_;
  bool is_truncated_ = false;
};

}  // namespace

template <class Message>
Buffer encode_client_message(const Message& message) {
  ClientMessageWriter counter(nullptr);
  counter.write_field(message);
  Buffer bytes(counter.get_size());
  ClientMessageWriter(bytes.data()).write_field(message);
  return bytes;
}

template <class Message>
std::optional<Message> decode_client_message(ByteView bytes) {
  ClientMessageReader reader(bytes);
  Message message;
  reader.read_field(message);
  if (reader.is_truncated() || !is_valid_message(message)) return std::nullopt;
  return message;
}

// NOLINTBEGIN(bugprone-macro-parentheses): the parameter is a type.
#define CRPC_INSTANTIATE_CLIENT_MESSAGE(Message)         \
  template Buffer encode_client_message(const Message&); \
  template std::optional<Message> decode_client_message(ByteView)
// NOLINTEND(bugprone-macro-parentheses)

CRPC_INSTANTIATE_CLIENT_MESSAGE(ShardMapRequest);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ShardMap);
CRPC_INSTANTIATE_CLIENT_MESSAGE(OpenRequest);
CRPC_INSTANTIATE_CLIENT_MESSAGE(OpenResponse);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ConnectionProof);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ResolveRequest);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ResolveResponse);

#undef CRPC_INSTANTIATE_CLIENT_MESSAGE

}  // namespace crpc::replication::detail
