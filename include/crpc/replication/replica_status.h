#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/replication/configuration_store.h"
#include "crpc/statistics.h"

namespace crpc::replication {

/// The numeric values appear on the wire.
enum class ReplicaRole : std::uint8_t {
  kJoiner = 0,  ///< Not a member yet.
  kBackup = 1,
  kCandidate = 2,  ///< Taking over.
  kPrimary = 3,
  kFailed = 4,  ///< Stopped by an error, until the process is restarted.
};

/// Returns the lower-case name, such as "primary".
std::string_view to_string(ReplicaRole role);

/// What a primary knows of another replica.
struct BackupStatus {
  Address address;
  bool is_member = false;
  bool is_responding = false;
  /// The committed entries that it has not acknowledged.
  std::uint64_t lag_entries = 0;
  /// Of the snapshot that it is receiving, if any.
  std::uint64_t copied_bytes = 0;
};

struct ReplicaStatus {
  Address address;
  std::uint32_t shard_index = 0;
  ReplicaRole role = ReplicaRole::kJoiner;
  Epoch epoch = 0;
  /// The primary of `epoch`, if this replica has heard from it.
  std::optional<Address> primary;
  /// It is a current member, which stores and applies the entries soon after their commit.
  bool is_ready = false;
  /// It is the primary, and accepts calls.
  bool is_serving = false;
  /// It is serving, all three replicas are ready, and a backup could take over promptly.
  bool is_healthy = false;
  /// Why the shard refuses calls, or why this replica has failed, lags or is stuck. Otherwise empty.
  std::string reason;
  /// Why takeovers and changes of members are impossible. Otherwise empty.
  std::string store_error;

  /// The end of its log. The best copy to recover from has the greatest (last_epoch, last_index).
  Epoch last_epoch = 0;
  std::uint64_t last_index = 0;
  std::uint64_t commit_index = 0;
  std::uint64_t applied_index = 0;
  /// False while it reads a snapshot.
  bool has_state = true;
  /// Covers the results of all commands up to `applied_index`.
  std::uint64_t result_checksum = 0;
  /// Empty unless it is the primary.
  std::vector<BackupStatus> backups;

  /// The cluster of its data, or of its record while `epoch` is 0. Zero from a replica of an earlier release,
  /// which also leaves the following fields empty.
  ClusterId cluster_id = 0;
  /// The newest that it has read. The store may have lost that one.
  std::optional<ShardRecord> record;
  /// The processes of its shard that have recently asked it for a vote, or sent it one.
  std::vector<Address> recent_peers;
  /// A confirmed update that a client has found missing, until a recovery accepts that loss. Otherwise empty.
  std::string reported_loss;
  /// As `commit_index`, but also from before a restart. Empty if it knows only its checkpoint.
  std::optional<std::uint64_t> known_commit_index;
  /// Those of this process's Member.
  MemberId member_id = 0;
  DirectoryId directory_id = 0;
  /// ReplicaOptions::election_timeout, or more after recent stalls. Zero from a replica of an earlier
  /// release.
  std::uint32_t election_timeout_ms = 0;
};

/// Calls X(name, Prometheus type, description) for each number in ReplicaStatistics.
#define CRPC_FOR_EACH_REPLICA_METRIC(X)                                                            \
  X(epoch, gauge, "The highest epoch that the replica knows")                                      \
  X(is_primary, gauge, "1 while the replica is the primary and accepts calls")                     \
  X(is_ready, gauge, "1 while the replica is a current member")                                    \
  X(is_healthy, gauge, "1 while the replica is a primary with two current backups")                \
  X(is_log_thread_stuck, gauge, "1 if the log thread has not polled for 100 election timeouts")    \
  X(has_store_error, gauge, "1 while the store is unreachable or outdated, so no takeover works")  \
  X(has_reported_loss, gauge, "1 from a client's report of a rollback until a recovery")           \
  X(member_changes, counter, "Changes of members that the replica has made")                       \
  X(store_errors, counter, "Requests to the configuration store that failed")                      \
  X(takeovers, counter, "Times that the replica became the primary")                               \
  X(election_timeout_nanoseconds, gauge, "The election timeout, which recent stalls raise")        \
  X(commit_index, gauge, "The last entry that the replica knows to be committed")                  \
  X(applied_index, gauge, "The last entry that the replica has applied")                           \
  X(lag_entries, gauge, "On a primary: committed entries that the slowest replica lacks")          \
  X(log_bytes, gauge, "Entries that are kept in memory")                                           \
  X(entry_retransmissions, counter, "Entries that were sent to a backup again")                    \
  X(commands_applied, counter, "Commands given to apply_command")                                  \
  X(queries_run, counter, "Queries given to run_query")                                            \
  X(operations_aborted, counter, "Commands and queries that threw an exception")                   \
  X(calls_resolved, counter, "Calls whose outcome the replica has reported to a resolving client") \
  X(connections, gauge, "Client connections that are open in the log")                             \
  X(completion_record_bytes, gauge, "Commands and results that clients have not acknowledged")     \
  X(checkpoints_written, counter, "Checkpoints written to the data directory")                     \
  X(copies_abandoned, counter, "Snapshot copies that were abandoned")                              \
  X(snapshot_bytes_written, counter, "Bytes of snapshots written, for copies and checkpoints")     \
  X(snapshot_bytes_read, counter, "Bytes of snapshots read, from other replicas and from the disk")

/// The numbers of one replica's log. Server::get_statistics has those of its calls.
struct ReplicaStatistics {
#define CRPC_DECLARE_METRIC(name, type, description) Counter name;
  CRPC_FOR_EACH_REPLICA_METRIC(CRPC_DECLARE_METRIC)
#undef CRPC_DECLARE_METRIC

  /// On a primary: the creation of an entry to its commit.
  LatencyHistogram commit_latency;
};

/// Returns `statistics` in the Prometheus text exposition format, with the prefix "crpc_replica_". It can be
/// appended to the text of a Server.
std::string format_prometheus(const ReplicaStatistics& statistics);

}  // namespace crpc::replication
