#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replication/consensus/log_entry.h"

namespace crpc::replication::detail {

enum class ConsensusRole : std::uint8_t {
  kBackup,     ///< Also a process that is no member yet.
  kCandidate,  ///< The record names it as the primary. It is sealing the members and adopting their best log.
  kPrimary,
  kFailed,  ///< Its data directory has failed. It takes no further part.
};

/// Another process of the shard, as the primary sees it.
struct PeerStatus {
  Member process;
  bool is_member = false;
  bool is_responding = false;
  /// How far its log is known to match, and how many bytes of the primary's retained log follow.
  LogIndex match_index = 0;
  std::uint64_t lag_bytes = 0;
  LogIndex applied_index = 0;
};

/// The snapshot copy that the primary has ordered.
struct CopyStatus {
  Address source;
  Address recipient;
  /// The recipient only stores the snapshot in its data directory.
  bool is_checkpoint = false;
  std::uint64_t copied_bytes = 0;
};

/// Counts since the start of the process.
struct ConsensusCounters {
  std::uint64_t takeovers = 0;  ///< How often it became the primary.
  std::uint64_t member_changes = 0;
  std::uint64_t entry_retransmissions = 0;
  std::uint64_t snapshots_installed = 0;
  std::uint64_t checkpoints_written = 0;
  std::uint64_t snapshot_bytes_sent = 0;
  std::uint64_t snapshot_bytes_received = 0;
  std::uint64_t copies_abandoned = 0;
  std::uint64_t store_errors = 0;
  std::uint64_t rejected_messages = 0;  ///< Malformed, or of another shard.
};

struct ConsensusStatus {
  Member self;
  ConsensusRole role = ConsensusRole::kBackup;
  ClusterId cluster_id = 0;
  Epoch epoch = 0;
  std::optional<Address> primary;
  /// See ReplicaStatus for these three.
  std::optional<LogIndex> known_commit_index;
  std::optional<ShardRecord> record;
  std::vector<Address> recent_peers;
  bool is_member = false;
  /// It serves, or is a member that follows a serving primary and has no `lag_reason`.
  bool is_ready = false;
  /// How far a backup that hears its primary is behind, if that makes it unready. Otherwise empty.
  std::string lag_reason;
  /// Only on the primary: it serves, all three addresses have current members, none of them lags or stops,
  /// and one backup could take over without a long backlog.
  bool is_healthy = false;
  /// Why the shard refuses calls, as far as this process knows. Empty if it serves, or hears a primary that
  /// does.
  std::string refusal_reason;
  /// Why takeovers and changes of members are impossible: the store is unreachable, empty or outdated.
  std::string store_error;
  /// The copy with the greatest last_position is the best one to recover from.
  LogPosition last_position;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  /// False while a snapshot is being read, or after that was aborted.
  bool has_state = true;
  std::uint64_t retained_log_bytes = 0;
  Duration election_timeout{};
  /// Only on the primary.
  std::vector<PeerStatus> peers;
  std::optional<CopyStatus> copy;
  ConsensusCounters counters;
};

}  // namespace crpc::replication::detail
