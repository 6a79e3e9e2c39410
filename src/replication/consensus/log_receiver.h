#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

/// A backup's side of replication: it stores the primary's entries, in whatever order they arrive.
class LogReceiver {
 public:
  explicit LogReceiver(ProcessState& process) : process_(process) {}

  /// Whether the log is known to equal that of this epoch's primary, at least up to the commit index.
  bool is_matched() const { return received_index_.has_value(); }
  bool has_received(LogIndex index) const { return received_index_ >= index; }
  /// Whether any primary may have counted this process.
  bool was_ever_matched() const { return was_ever_matched_; }
  /// Whether it has every entry that the primary had committed at its last but one heartbeat.
  bool is_current() const { return received_index_ && *received_index_ >= lag_threshold_index_; }
  /// Zero until this epoch's primary has stated one.
  LogIndex get_primary_commit_index() const { return primary_commit_index_; }
  /// The entries after this one must stay in memory.
  LogIndex get_retention_index() const { return primary_base_index_; }
  /// Fills the fields about the log.
  void write_report(BackupReport& report) const;

  void start_epoch();
  void handle_heartbeat(const HeartbeatRequest& heartbeat);
  /// Ignores the entries while the state is missing, or more than one entry plus `max_unapplied_bytes` wait
  /// to be applied.
  void handle_append(const AppendRequest& append, std::uint64_t max_unapplied_bytes);
  /// This log and the primary's contain a snapshot's position, whose index is `index`.
  void handle_matched_index(LogIndex index) { raise_received_index(index); }

 private:
  void handle_progress(const PrimaryProgress& progress);
  bool merge_batch(const EntryBatch& batch);
  void keep_early_batch(const EntryBatch& batch);
  void raise_received_index(LogIndex index);

  ProcessState& process_;
  std::optional<LogIndex> received_index_;
  bool was_ever_matched_ = false;
  std::uint64_t round_ = 0;
  LogIndex primary_commit_index_ = 0;
  LogIndex primary_base_index_ = 0;
  LogIndex heartbeat_commit_index_ = 0;
  LogIndex lag_threshold_index_ = 0;
  /// Batches that have passed an earlier one, by the index that precedes them.
  std::map<LogIndex, EntryBatch> early_batches_;
  std::uint64_t early_bytes_ = 0;
};

}  // namespace crpc::replication::detail::agreement
