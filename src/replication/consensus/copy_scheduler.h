#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "replication/consensus/copy_history.h"
#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// The primary's choice of the one snapshot that is copied at a time, for a process that the log cannot bring
/// up to date, or as a checkpoint. The due ones take turns. It limits the log's growth meanwhile, so that the
/// recipient catches up and the data directories stay bounded.
class CopyScheduler {
 public:
  CopyScheduler(ProcessState& process, const PeerTable& peers)
      : process_(process), peers_(peers), backup_source_time_(process.now), state_free_time_(process.now) {}

  /// The entries after the result must be retained.
  LogIndex get_retention_index() const {
    return job_ ? job_->retention_index : process_.log.get_last_index();
  }
  bool can_append() const;
  std::optional<CopyStatus> get_status() const;

  void handle_report(MemberId sender_id, const CopyReport& report);
  /// `own_report` describes the primary, which can be the recipient of a checkpoint.
  void handle_tick(const BackupReport& own_report);
  /// True now and then while the primary needs a checkpoint, and only backups of other releases are current.
  /// As a backup it writes its own. Also while a cancelled snapshot keeps the primary from serving.
  bool take_handover_request();

 private:
  /// The state copies to one address, or its checkpoints. It outlasts the restarts of the process there.
  struct Task {
    CopyHistory history;
    bool is_checkpoint = false;
    /// Its id is zero while the task is not due.
    Member recipient{};
    /// Of its last job. The due task with the lowest runs next.
    std::uint64_t order_id = 0;
    /// The value of get_net_offset when it became due. Empty while it is not due.
    std::optional<std::int64_t> due_offset{};
    /// The offset of the recipient's commit index from which its next checkpoint is worth a pause of Apply.
    std::uint64_t next_checkpoint_offset = 0;
    /// The source of its last job, if that was abandoned.
    MemberId abandoned_source_id = 0;
  };
  struct Job {
    Task* task = nullptr;
    CopyOrder order;
    Address source_address;
    /// The primary is the source although a backup is current.
    bool is_fallback = false;
    LogIndex retention_index = 0;
    std::uint64_t start_offset = 0;
    /// Of the recipient's commit index at the start.
    std::uint64_t recipient_offset = 0;
    /// The part of the allowance that the log has used while the task waited for its turn.
    std::uint64_t wait_bytes = 0;
    std::uint64_t snapshot_bytes = 0;
    /// Of the entries that the recipient has stored after the snapshot.
    std::uint64_t entry_bytes = 0;
    /// What was appended beyond the allowance while the copy was stalled.
    std::uint64_t stall_bytes = 0;
    bool has_limited_log = false;
    RunTime start_time{};
    /// When the recipient last got further bytes.
    RunTime progress_time{};
    /// While the source applies the entries up to CopyOrder::min_index: how far it is, and when it got there.
    LogIndex source_index = 0;
    RunTime source_progress_time{};
    /// The source's latest, and when it arrived.
    std::optional<CopyCondition> source_condition{};
    RunTime source_condition_time{};
    bool is_recipient_busy = false;
  };

  /// Returns the current backup with the fewest unapplied entries, or null. It returns the process
  /// `avoided_id` only if there is no other.
  const PeerReplicator* find_backup_source(MemberId avoided_id = 0, bool requires_own_release = false) const;
  /// The primary stores its checkpoint unread, so that must come from the same release.
  const PeerReplicator* find_checkpoint_source(MemberId avoided_id = 0) const {
    return find_backup_source(avoided_id, true);
  }
  /// The offset of the commit index, less the growth that the copied bytes of all jobs have allowed.
  std::int64_t get_net_offset() const;
  /// Returns by how much get_net_offset has grown since `task` became due.
  std::uint64_t count_wait_bytes(const Task& task) const;

  /// Whether the source has recently reported `condition`.
  bool is_source_in(CopyCondition condition) const;
  /// False if the job may be blocked for good, as opposed to slow.
  bool is_job_running() const;
  bool is_job_stalled() const;
  /// Returns by how much the log has outgrown the copy.
  std::uint64_t count_excess_bytes() const;
  void supervise_job(const BackupReport& own_report);
  /// Ends the job if its source or recipient has reported that it cannot run. Returns true then.
  bool end_refused_job();
  void check_timeout();
  void end_job(bool is_abandoned);

  void update_tasks(const BackupReport& own_report);
  void mark_task_due(const Member& recipient, bool is_checkpoint);
  bool needs_checkpoint(const PeerReplicator& peer) const;
  void choose_job();
  void start_state_copy(Task& task);
  void start_checkpoint(Task& task);
  void start_job(Task& task, const Member& source, LogIndex min_index);
  void publish_order(CopyOrder order);

  ProcessState& process_;
  const PeerTable& peers_;
  /// By the address and Task::is_checkpoint.
  std::map<std::pair<Address, bool>, Task> tasks_;
  std::optional<Job> job_;
  /// Of all jobs.
  std::uint64_t copied_bytes_ = 0;
  /// The source of the last finished job, and until when a checkpoint may wait for it to apply its backlog.
  MemberId last_source_id_ = 0;
  RunTime backlog_deadline_{};
  /// When a backup could last have been a source.
  RunTime backup_source_time_;
  /// When no cancelled snapshot last used the primary's state.
  RunTime state_free_time_;
  /// Since when the primary's checkpoint has lacked a source only because of the releases.
  std::optional<RunTime> release_conflict_time_;
};

}  // namespace crpc::replication::detail::agreement
