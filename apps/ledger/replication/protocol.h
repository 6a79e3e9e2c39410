#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>

#include "crpc/buffer.h"
#include "workload/message.h"

// The primary replicates account states, not operations. A replica keeps the highest version of each
// account, so records may be repeated, reordered and mixed with a snapshot that is taken under load.
namespace ledger {

inline constexpr crpc::MethodId kStatusMethod = 16;      ///< Empty request; returns BackupStatus.
inline constexpr crpc::MethodId kAttachMethod = 17;      ///< AttachRequest.
inline constexpr crpc::MethodId kCommitMethod = 18;      ///< RecordsHeader and records.
inline constexpr crpc::MethodId kWriteChunkMethod = 19;  ///< RecordsHeader and records.
inline constexpr crpc::MethodId kReadChunkMethod = 20;  ///< RecordsHeader; returns RecordsHeader and records.

/// How much of the confirmed data a replica holds.
enum class ReplicaState : std::uint32_t { kEmpty, kPartial, kComplete };

struct BackupStatus {
  std::uint64_t primary_id = 0;  ///< The random id of the attached primary process, or 0.
  std::uint32_t account_count = 0;
  ReplicaState state = ReplicaState::kEmpty;
};

/// A compare-and-swap of the backup's primary_id. It fences off every late request of an earlier primary,
/// that primary's own AttachRequest included.
struct AttachRequest {
  std::uint64_t expected_primary_id = 0;
  std::uint64_t primary_id = 0;
  std::uint64_t is_new_ledger = 0;  ///< Nonzero if both replicas are empty, and therefore complete.
};

struct RecordsHeader {
  std::uint64_t primary_id = 0;
  /// Where the next snapshot chunk starts; the account count in the last chunk. Unused in a commit.
  std::uint64_t next_account = 0;
};

struct [[gnu::packed]] AccountRecord {
  std::uint32_t account = 0;
  std::int64_t version = 0;
  std::int64_t balance = 0;
};

template <class Value>
crpc::ByteView view_value(const Value& value) {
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
