#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>

#include "crpc/buffer.h"
#include "workload/message.h"

// The primary replicates account states, not operations. A replica keeps the highest version of each
// account, so records may be repeated, reordered and mixed with a snapshot that is taken under load.
namespace ledger {

/// The request is empty or the caller's ReplicaStatus. Returns ReplicaStatus, or nothing without replication.
inline constexpr crpc::MethodId kStatusMethod = 16;
inline constexpr crpc::MethodId kInitializeMethod = 17;  ///< Empty request and response.
inline constexpr crpc::MethodId kCommitMethod = 18;      ///< RecordsHeader and records.
inline constexpr crpc::MethodId kReadChunkMethod = 19;   ///< ChunkRequest; returns records.
/// As kStatusMethod, but only a server with neither replication nor a service name has it.
inline constexpr crpc::MethodId kUnnamedStatusMethod = 20;

/// A peer that does not answer within this time counts as unavailable.
inline constexpr crpc::Duration kPeerTimeout = std::chrono::milliseconds(500);
/// A backup answers lookups for this long after it sent a poll that found the pair synchronized.
inline constexpr crpc::Duration kLeaseDuration = kPeerTimeout;
/// A new primary must be this old before it gets a ledger, so that any lease from its predecessor has
/// expired, also on a slower clock.
inline constexpr crpc::Duration kInitializeDelay = kLeaseDuration * 11 / 10;

enum class Role : std::uint8_t { kPrimary, kBackup };

/// How much of the confirmed data a replica holds. It never decreases within a process.
enum class DataState : std::uint8_t { kEmpty, kPartial, kComplete };

struct ReplicaStatus {
  std::uint64_t process_id = 0;  ///< Random and nonzero.
  std::uint64_t peer_id = 0;     ///< The process_id of the accepted peer, or 0.
  std::uint32_t account_count = 0;
  Role role = Role::kPrimary;
  DataState data_state = DataState::kEmpty;
  std::uint8_t is_synchronized = 0;
  std::uint8_t is_stopping = 0;
};

/// Names both processes of an exchange of records. The receiver refuses it unless the sender is its accepted
/// peer, which fences off the late requests of an earlier process.
struct RecordsHeader {
  std::uint64_t sender_id = 0;
  std::uint64_t receiver_id = 0;
};

/// Requests the updated accounts in [first_account, end_account).
struct ChunkRequest {
  RecordsHeader header;
  std::uint32_t first_account = 0;
  std::uint32_t end_account = 0;
};

struct [[gnu::packed]] AccountRecord {
  std::uint32_t account = 0;
  std::int64_t version = 0;
  std::int64_t balance = 0;
};

template <class Value>
crpc::ByteView view_value(const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>, "Value must have no padding");
  return std::as_bytes(std::span(&value, 1));
}

inline crpc::Buffer encode_records(const RecordsHeader& header, std::span<const AccountRecord> records) {
  crpc::Buffer message(sizeof header + records.size_bytes());
  std::memcpy(message.data(), &header, sizeof header);
  std::copy_n(std::as_bytes(records).data(), records.size_bytes(), message.data() + sizeof header);
  return message;
}

/// Reads a value from the start of `message`. Throws crpc::Error if the message is shorter.
template <class Value>
Value parse_value(crpc::ByteView message) {
  if (message.size() < sizeof(Value)) {
    throw crpc::Error(
        fmt::format("replication message has {} bytes; expected at least {}", message.size(), sizeof(Value)));
  }
  return load_value<Value>(message);
}

}  // namespace ledger
