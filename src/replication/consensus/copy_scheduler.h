#pragma once

#include <cstdint>
#include <optional>

#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// The primary's choice of the one snapshot that is copied at a time, for a process that the log cannot bring
/// up to date, or as a checkpoint. It limits the log's growth meanwhile, so that the recipient catches up.
class CopyScheduler {
 public:
  CopyScheduler(ProcessState& process, const PeerTable& peers)
      : process_(process), peers_(peers), backup_source_time_(process.now) {}

  /// The entries after the result must be retained.
  LogIndex get_retention_index() const {
    return job_ ? job_->retention_index : process_.log.get_last_index();
  }
  bool can_append() const;
  std::optional<CopyStatus> get_status() const;

  /// `own_report` describes the primary, which can be the recipient of a checkpoint.
  void handle_tick(const BackupReport& own_report);
  /// True now and then while the primary needs a checkpoint, and only backups of other releases are current.
  /// As a backup it writes its own.
  bool take_handover_request();

 private:
  struct Job {
    CopyOrder order;
    Address source_address;
    /// The primary is the source although a backup is current.
    bool is_fallback = false;
    LogIndex retention_index = 0;
    std::uint64_t start_offset = 0;
    std::uint64_t snapshot_bytes = 0;
    /// Of the entries that the recipient has stored after the snapshot.
    std::uint64_t entry_bytes = 0;
    /// What was appended beyond the allowance while the copy was stalled.
    std::uint64_t stall_bytes = 0;
    RunTime progress_time{};
  };

  /// Returns the current backup with the fewest unapplied entries, other than `excluded_id`, or null.
  const PeerReplicator* find_backup_source(MemberId excluded_id, bool requires_own_release = false) const;
  /// The primary stores its checkpoint unread, so that must come from the same release.
  const PeerReplicator* find_checkpoint_source() const { return find_backup_source(0, true); }
  bool is_job_stalled() const {
    return process_.now - job_->progress_time >= process_.options.election_timeout;
  }
  /// Returns by how much the log has outgrown the copy.
  std::uint64_t count_excess_bytes() const;
  void supervise_job(const BackupReport& own_report);
  void choose_job(const BackupReport& own_report);
  void start_state_copy(const Member& recipient);
  void start_job(const Member& source, const Member& recipient, bool is_checkpoint);
  void end_job(bool is_abandoned);
  void publish_order(CopyOrder order);

  ProcessState& process_;
  const PeerTable& peers_;
  std::optional<Job> job_;
  /// When a backup could last have been a source.
  RunTime backup_source_time_;
  /// Since when the primary's checkpoint has lacked a source only because of the releases.
  std::optional<RunTime> release_conflict_time_;
  /// Consecutive copies of which no byte has arrived, although both sides respond to the primary.
  int blocked_copy_count_ = 0;
  /// Each consecutive timeout doubles the next.
  int timeout_count_ = 0;
  MemberId abandoned_recipient_id_ = 0;
};

}  // namespace crpc::replication::detail::agreement
