#pragma once

// The contents of a log entry, which consensus treats as opaque, and of the results of applying it. Data
// directories store entries, so a change needs a new kMaxEntryVersion. Integers are little-endian.
//
//   entry      EntryHeader, then records
//   record     RecordHeader, then a body that depends on its kind
//   operation  OperationHeader, the 8-byte method if `has_method`, then the input
//
// Each operation, and each record other than kCalls, has one result: a ResultHeader and its payload.

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "crpc/replication/state_machine.h"

namespace crpc::replication::detail {

using crpc::detail::ByteBuffer;

static_assert(std::endian::native == std::endian::little);

/// Version 2 has the layout of version 1, and other rules for the sizes of results and completion records. A
/// primary writes it once all three members apply it.
inline constexpr std::uint64_t kFirstEntryVersion = 1;
inline constexpr std::uint64_t kMaxEntryVersion = 2;

/// Returns the size limit of a command. An entry is one message, and may have further commands.
constexpr std::size_t compute_max_input_bytes(std::size_t max_message_bytes) {
  return std::min(std::size_t{7} << 20, max_message_bytes - (std::size_t{256} << 10));
}

/// Names a client's connection in the log. Apply assigns it.
using ConnectionHandle = std::uint64_t;
/// For commands that nobody can resolve: those of a plain Session, and the replica's own.
inline constexpr ConnectionHandle kNoConnection = 0;
/// The SHA-256 of a connection's secret. The log does not hold the secret itself.
using SecretDigest = std::array<std::byte, 32>;

struct EntryHeader {
  std::uint64_t version;
  std::int64_t time_ns;
};

enum class RecordKind : std::uint32_t {
  kCalls = 1,    ///< RunHeader, then operations. Without any, it only acknowledges.
  kOpen = 2,     ///< SecretDigest. The result is the new handle.
  kResolve = 3,  ///< SecretDigest, then ResolutionRequests. The result has a Finding for a prefix of them.
  kRelease = 4,  ///< SecretDigest.
  kExpire = 5,   ///< Empty.
};

struct RecordHeader {
  RecordKind kind;
  std::uint32_t body_bytes;
  ConnectionHandle handle;
};

struct RunHeader {
  std::uint64_t first_sequence;
  /// The client has the outcomes of the connection's calls below this sequence.
  std::uint64_t acknowledged_sequence;
};

/// A run of kNoConnection has no sequences. It has the first header if the primary has registered its
/// methods, and the second if not, which Replica::submit_command allows.
inline constexpr RunHeader kRegisteredRun{UINT64_MAX, 0};
inline constexpr RunHeader kUnregisteredRun{0, 0};

struct OperationHeader {
  std::uint32_t input_bytes;
  /// From RunHeader::first_sequence.
  std::uint16_t sequence_offset;
  /// Zero if the method is that of the previous operation.
  std::uint16_t has_method;
};

struct ResolutionRequest {
  std::uint64_t sequence;
  std::uint64_t method;
};

/// What the log knows about a call. kRecorded is followed by the 4-byte size of the input, the input and the
/// result. kTooLarge is a record that would exceed ResultHeader::kMaxPayloadBytes.
enum class Finding : std::uint8_t { kUnknown, kNotApplied, kRecorded, kTooLarge };

/// The payload of every kind but kSuccess is a 4-byte error code and a message.
struct ResultHeader {
  static constexpr std::size_t kMaxPayloadBytes = (std::size_t{1} << 30) - 1;

  static ResultHeader make(ResultKind kind, std::size_t payload_bytes) {
    return {static_cast<std::uint32_t>(payload_bytes << 2) | static_cast<std::uint32_t>(kind)};
  }
  ResultKind get_kind() const { return static_cast<ResultKind>(bits & 3); }
  std::size_t get_payload_bytes() const { return bits >> 2; }

  std::uint32_t bits;
};

/// A response carries no longer error message. Two builds may word one differently, so from entry version 2
/// on, each message in a completion record counts as this many bytes.
inline constexpr std::size_t kChargedMessageBytes = 400;

template <class Value>
void store_value(std::byte* destination, const Value& value) {
  std::memcpy(destination, &value, sizeof(Value));
}

/// Reads consecutive fields. Throws Error past the end.
class FieldReader {
 public:
  explicit FieldReader(ByteView bytes) : bytes_(bytes) {}

  bool is_finished() const { return bytes_.empty(); }
  ByteView get_remaining_bytes() const { return bytes_; }
  ByteView read_bytes(std::size_t byte_count) {
    if (byte_count > bytes_.size()) [[unlikely]]
      throw Error("a log entry or completion record ends inside a field");
    return std::exchange(bytes_, bytes_.subspan(byte_count)).first(byte_count);
  }
  template <class Value>
  Value read_value() {
    Value value;
    std::memcpy(&value, read_bytes(sizeof(Value)).data(), sizeof(Value));
    return value;
  }

 private:
  ByteView bytes_;
};

/// Iterates over consecutive operations.
class OperationReader {
 public:
  explicit OperationReader(ByteView operations) : fields_(operations) {}

  /// Fills the members below. Returns false at the end.
  bool read_operation() {
    if (fields_.is_finished()) return false;
    const auto header = fields_.read_value<OperationHeader>();
    if (header.has_method != 0) method = fields_.read_value<std::uint64_t>();
    sequence_offset = header.sequence_offset;
    input = fields_.read_bytes(header.input_bytes);
    return true;
  }

  MethodId method = 0;
  std::uint16_t sequence_offset = 0;
  ByteView input;

 private:
  FieldReader fields_;
};

inline void append_record(ByteBuffer& output, RecordKind kind, ConnectionHandle handle, ByteView body = {}) {
  output.append_value(RecordHeader{kind, static_cast<std::uint32_t>(body.size()), handle});
  output.append_bytes(body);
}

struct Result {
  ResultKind kind;
  ByteView payload;
};

inline Result read_result(FieldReader& results) {
  const auto header = results.read_value<ResultHeader>();
  return {header.get_kind(), results.read_bytes(header.get_payload_bytes())};
}

inline void append_result(ByteBuffer& output, const Result& result) {
  output.append_value(ResultHeader::make(result.kind, result.payload.size()));
  output.append_bytes(result.payload);
}

inline void append_failure(ByteBuffer& output, ResultKind kind, std::uint32_t error_code,
                           std::string_view message) {
  output.append_value(ResultHeader::make(kind, sizeof(error_code) + message.size()));
  output.append_value(error_code);
  output.append_bytes(as_bytes(message));
}

/// Returns the answer that `result` stands for without Respond.
crpc::detail::Reply make_reply(const Result& result);

SecretDigest compute_secret_digest(ByteView secret);

}  // namespace crpc::replication::detail
