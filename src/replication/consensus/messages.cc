#include "replication/consensus/messages.h"

#include <algorithm>
#include <concepts>
#include <cstring>
#include <tuple>
#include <type_traits>

#include "util/assert.h"
#include "wire/integer.h"

namespace crpc::replication::detail::agreement {
namespace {

/// Leaves room to add to an index or an epoch without an overflow.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;

/// Returns references to the fields of `value`, in wire order. Integers are little-endian and have their own
/// size. A vector or bytes follow a 32-bit count, and an optional follows a flag.
template <class Value>
auto tie_fields(Value& value) {  // NOLINT(readability-function-cognitive-complexity): a flat table.
  using Type = std::remove_const_t<Value>;
  if constexpr (std::same_as<Type, Address>) {
    return std::tie(value.ip, value.scope_id, value.port);
  } else if constexpr (std::same_as<Type, Member>) {
    return std::tie(value.address, value.id, value.directory_id);
  } else if constexpr (std::same_as<Type, MessageHeader>) {
    return std::tie(value.shard.cluster_id, value.shard.shard_index, value.version.epoch,
                    value.version.revision, value.primary_id, value.sender);
  } else if constexpr (std::same_as<Type, LogPosition>) {
    return std::tie(value.epoch, value.index);
  } else if constexpr (std::same_as<Type, LogSummary>) {
    return std::tie(value.base, value.epoch_ends);
  } else if constexpr (std::same_as<Type, LogEntry>) {
    return std::tie(value.epoch, value.payload);
  } else if constexpr (std::same_as<Type, EntryBatch>) {
    return std::tie(value.previous, value.entries);
  } else if constexpr (std::same_as<Type, SnapshotChunk>) {
    return std::tie(value.is_last, value.data);
  } else if constexpr (std::same_as<Type, CopyOrder>) {
    return std::tie(value.id, value.source_id, value.recipient, value.is_checkpoint, value.min_index);
  } else if constexpr (std::same_as<Type, PrimaryProgress>) {
    return std::tie(value.round, value.commit_index, value.quorum_age_us);
  } else if constexpr (std::same_as<Type, AppendRequest>) {
    return std::tie(value.progress, value.batch);
  } else if constexpr (std::same_as<Type, HeartbeatRequest>) {
    return std::tie(value.progress, value.base_index, value.copy_order, value.successor_id, value.leaver_id,
                    value.is_slow);
  } else if constexpr (std::same_as<Type, BackupReport>) {
    return std::tie(value.sequence, value.round, value.is_matched, value.received_index, value.match_index,
                    value.commit_index, value.applied_index, value.unapplied_bytes, value.state,
                    value.leave_state, value.needs_checkpoint, value.copy_id, value.copied_bytes,
                    value.is_copy_finished, value.log);
  } else if constexpr (std::same_as<Type, VoteRequest>) {
    return std::tie(value.send_time_ns);
  } else if constexpr (std::same_as<Type, VoteResponse>) {
    return std::tie(value.send_time_ns, value.agrees, value.is_standby, value.log);
  } else if constexpr (std::same_as<Type, SealRequest>) {
    return std::tie(value.quorum_age_us);
  } else if constexpr (std::same_as<Type, SealResponse>) {
    return std::tie(value.is_epoch_durable, value.log);
  } else if constexpr (std::same_as<Type, FetchRequest>) {
    return std::tie(value.previous_index);
  } else if constexpr (std::same_as<Type, FetchResponse>) {
    return std::tie(value.batch);
  } else if constexpr (std::same_as<Type, ChunkRequest>) {
    return std::tie(value.order, value.position, value.chunk_index, value.chunk);
  } else if constexpr (std::same_as<Type, ChunkResponse>) {
    return std::tie(value.copy_id, value.received_count, value.consumed_count);
  } else if constexpr (std::same_as<Type, CopyReport>) {
    return std::tie(value.copy_id, value.condition, value.sent_bytes);
  } else {
    static_assert(std::same_as<Type, Rejection>);
    return std::tie();
  }
}

template <class Value>
concept PlainValue = std::is_scalar_v<Value> || std::same_as<Value, decltype(Address::ip)>;

class MessageWriter {
 public:
  /// Only counts the bytes if `output` is null.
  explicit MessageWriter(std::byte* output) : output_(output) {}

  std::size_t write_message(const Message& message) {
    write_value(kMessageVersion);
    write_value(static_cast<std::uint8_t>(message.body.index()));
    write_value(message.header);
    std::visit([&](const auto& body) { write_value(body); }, message.body);
    return size_;
  }

 private:
  void write_bytes(ByteView bytes) {
    if (output_ != nullptr && !bytes.empty() && bytes.data() != output_ + size_)
      std::memcpy(output_ + size_, bytes.data(), bytes.size());
    size_ += bytes.size();
  }
  template <class Value>
  void write_value(const Value& value) {
    if constexpr (PlainValue<Value>) {
      write_bytes(std::as_bytes(std::span(&value, 1)));
    } else {
      std::apply([&](const auto&... fields) { (write_value(fields), ...); }, tie_fields(value));
    }
  }
  template <class Element>
  void write_value(const std::vector<Element>& elements) {
    write_value(static_cast<std::uint32_t>(elements.size()));
    for (const Element& element : elements) write_value(element);
  }
  template <class Value>
  void write_value(const std::optional<Value>& value) {
    write_value(value.has_value());
    if (value) write_value(*value);
  }
  void write_value(const SharedBytes& shared) {
    write_value(static_cast<std::uint32_t>(shared.bytes.size()));
    write_bytes(shared.bytes);
  }

  std::byte* output_;
  std::size_t size_ = 0;
};

class MessageReader {
 public:
  explicit MessageReader(const Buffer& buffer) : buffer_(buffer), rest_(buffer.get_view()) {}

  bool read_message(Message& message) {
    std::uint8_t version = 0;
    std::uint8_t type = 0;
    if (!read_value(version) || version != kMessageVersion || !read_value(type)) return false;
    if (!read_value(message.header) || message.header.version.epoch > kMaxCounter) return false;
    epoch_ = message.header.version.epoch;
    return message.header.sender.id != 0 && read_body(type, message.body) && rest_.empty();
  }

 private:
  template <std::size_t kType = 0>
  bool read_body(std::size_t type, MessageBody& body) {
    if constexpr (kType < std::variant_size_v<MessageBody>) {
      return type == kType ? read_value(body.emplace<kType>()) : read_body<kType + 1>(type, body);
    } else {
      return false;
    }
  }
  template <class Value>
  bool read_value(Value& value) {
    if constexpr (std::same_as<Value, bool> || std::is_enum_v<Value>) {
      std::uint8_t code = 0;
      if (!read_value(code) || code > static_cast<std::uint8_t>(get_max_value(value))) return false;
      value = static_cast<Value>(code);
      return true;
    } else if constexpr (PlainValue<Value>) {
      if (rest_.size() < sizeof(value)) return false;
      std::memcpy(&value, rest_.data(), sizeof(value));
      rest_ = rest_.subspan(sizeof(value));
      return true;
    } else {
      return std::apply([&](auto&... fields) { return (read_value(fields) && ...); }, tie_fields(value)) &&
             is_valid(value);
    }
  }
  template <class Element>
  bool read_value(std::vector<Element>& elements) {
    std::uint32_t count = 0;
    if (!read_value(count)) return false;
    // No reserve: the memory must follow the bytes that are present, not the stated count.
    for (; count > 0; --count)
      if (!read_value(elements.emplace_back())) return false;
    return true;
  }
  template <class Value>
  bool read_value(std::optional<Value>& value) {
    bool has_value = false;
    return read_value(has_value) && (!has_value || read_value(value.emplace()));
  }
  bool read_value(SharedBytes& shared) {
    std::uint32_t size = 0;
    if (!read_value(size) || size > rest_.size()) return false;
    shared = {buffer_, rest_.first(size)};
    rest_ = rest_.subspan(size);
    return true;
  }

  static bool get_max_value(bool) { return true; }
  static StateCondition get_max_value(StateCondition) { return StateCondition::kMissing; }
  static LeaveState get_max_value(LeaveState) { return LeaveState::kPermitted; }
  static CopyCondition get_max_value(CopyCondition) { return CopyCondition::kFailed; }

  template <class Value>
  bool is_valid(const Value&) const {
    return true;
  }
  bool is_valid(const LogPosition& position) const {
    return position.epoch <= epoch_ && position.index <= kMaxCounter &&
           (position.epoch == 0) == (position.index == 0);
  }
  bool is_valid(const LogSummary& summary) const {
    LogPosition previous = summary.base;
    for (const LogPosition& end : summary.epoch_ends) {
      if (end.epoch < previous.epoch || end.index <= previous.index) return false;
      previous = end;
    }
    return true;
  }
  bool is_valid(const EntryBatch& batch) const {
    Epoch previous_epoch = std::max<Epoch>(batch.previous.epoch, 1);
    for (const LogEntry& entry : batch.entries) {
      if (entry.epoch < previous_epoch || entry.epoch > epoch_ || entry.payload.bytes.size() > kMaxEntryBytes)
        return false;
      previous_epoch = entry.epoch;
    }
    return true;
  }
  bool is_valid(const SnapshotChunk& chunk) const {
    return chunk.data.bytes.size() <= kMaxSnapshotChunkBytes;
  }
  bool is_valid(const BackupReport& report) const { return report.match_index <= report.received_index; }

  const Buffer& buffer_;
  ByteView rest_;
  Epoch epoch_ = 0;
};

}  // namespace

Buffer encode_message(const Message& message) {
  Buffer buffer(MessageWriter(nullptr).write_message(message));
  MessageWriter(buffer.data()).write_message(message);
  return buffer;
}

void encode_in_place(const Message& message, const Buffer& buffer) {
  CRPC_ASSERT(MessageWriter(nullptr).write_message(message) == buffer.size());
  MessageWriter(buffer.data()).write_message(message);
}

std::optional<Message> decode_message(const Buffer& buffer) {
  std::optional<Message> message(std::in_place);
  if (!MessageReader(buffer).read_message(*message)) message.reset();
  return message;
}

}  // namespace crpc::replication::detail::agreement
