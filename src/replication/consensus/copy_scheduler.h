#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "replication/consensus/copy_job.h"

namespace crpc::replication::detail::agreement {

/// The primary's choice of the one snapshot that is copied at a time, for a process that the log cannot bring
/// up to date, or as a checkpoint. The due ones take turns.
class CopyScheduler {
 public:
  CopyScheduler(ProcessState& process, const PeerTable& peers)
      : process_(process), peers_(peers), backup_source_time_(process.now), state_free_time_(process.now) {}

  /// The entries after the result must be retained.
  LogIndex get_retention_index() const;
  bool can_append() const;
  /// Whether the log has grown by half of `max_log_bytes` while a checkpoint waits for any backup to catch
  /// up.
  bool is_backlog_urgent() const;
  std::optional<CopyStatus> get_status() const;

  void handle_report(MemberId sender_id, const CopyReport& report);
  /// `own_report` describes the primary, which can be the recipient of a checkpoint.
  void handle_tick(const BackupReport& own_report, bool is_handing_over);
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
    /// The offset of the recipient's commit index at the start of its last checkpoint.
    std::uint64_t checkpoint_offset = 0;
    /// The offset of that index from which a further checkpoint is worth a pause of Apply.
    std::uint64_t next_checkpoint_offset = 0;
    /// The source of its last job, if that was abandoned.
    MemberId abandoned_source_id = 0;
    /// Other tasks take their turns while its recipient catches up.
    std::optional<CopyJob> job{};
  };

  /// Returns the current backup with the fewest unapplied entries, or null. It returns the process
  /// `avoided_id` only if there is no other.
  const PeerReplicator* find_backup_source(MemberId avoided_id = 0, bool requires_own_release = false) const;
  /// The primary stores its checkpoint unread, so that must come from the same release.
  const PeerReplicator* find_checkpoint_source(MemberId avoided_id = 0) const {
    return find_backup_source(avoided_id, true);
  }
  /// `task` is a due checkpoint.
  const PeerReplicator& get_checkpoint_source(const Task& task) const;
  /// Whether `peer` is still applying the entries that were committed during its last snapshot.
  bool has_snapshot_backlog(const PeerReplicator& peer) const;
  /// Whether every current backup has a backlog, and one of them is applying it.
  bool are_all_backups_catching_up() const;
  /// Returns by how much the log has grown since `backlog_wait_offset_`, or zero.
  std::uint64_t count_backlog_wait_bytes() const;
  /// The offset of the commit index, less the growth that the copied bytes of all jobs have allowed.
  std::int64_t get_net_offset() const;
  /// Returns by how much get_net_offset has grown since `task` became due.
  std::uint64_t count_wait_bytes(const Task& task) const;

  void supervise_job(Task& task, const BackupReport& own_report);
  void update_tasks(const BackupReport& own_report);
  void mark_task_due(const Member& recipient, bool is_checkpoint);
  bool needs_checkpoint(const PeerReplicator& peer) const;
  void choose_job();
  void start_state_copy(Task& task);
  void start_checkpoint(Task& task);
  void start_job(Task& task, const Member& source, LogIndex min_index, CopyJob::Plan plan = {});
  bool has_order() const { return process_.copy_order.source_id != 0; }
  void publish_order(CopyOrder order);

  ProcessState& process_;
  const PeerTable& peers_;
  /// By the address and Task::is_checkpoint.
  std::map<std::pair<Address, bool>, Task> tasks_;
  /// Of all jobs.
  std::uint64_t copied_bytes_ = 0;
  /// By the address of a source: until when a checkpoint may wait for it to apply its backlog.
  std::map<Address, RunTime> backlog_deadlines_;
  /// While a due checkpoint waits because all backups are catching up: the commit index's offset at the
  /// start.
  std::optional<std::uint64_t> backlog_wait_offset_;
  RunTime order_end_time_{};
  /// The last tick without a handover.
  RunTime no_handover_time_ = process_.now;
  /// When a backup could last have been a source.
  RunTime backup_source_time_;
  /// When no cancelled snapshot last used the primary's state.
  RunTime state_free_time_;
  /// Since when the primary's checkpoint has lacked a source only because of the releases.
  std::optional<RunTime> release_conflict_time_;
};

}  // namespace crpc::replication::detail::agreement
