#include "replication/consensus/copy_scheduler.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace crpc::replication::detail::agreement {
namespace {

/// The primary refuses calls while it writes a snapshot. So it first waits this many election timeouts for a
/// current backup, this many copy timeouts for one whose copies fail or are blocked, and this many for one
/// whose write_snapshot is still running.
constexpr int kBackupSourceTimeouts = 4;
constexpr int kFailingSourceTimeouts = 3;
constexpr int kSlowSourceTimeouts = 30;
/// A copy outlasts a silence of this many election timeouts.
constexpr int kMaxSilentTimeouts = 10;
/// The primary waits this many election timeouts for a backup of its own release, such as one that restarts.
constexpr int kMaxReleaseConflictTimeouts = 100;
/// At 80% of its capacity, a source needs this many times the job's duration to apply its backlog.
constexpr int kMaxBacklogFactor = 4;

bool needs_state_copy(const PeerReplicator& peer) {
  // A disk that does not finish its entries would not finish a snapshot either.
  const BackupReport& report = peer.get_report();
  return peer.needs_snapshot() && (peer.can_receive_entries() || report.match_index >= report.received_index);
}

}  // namespace

bool CopyScheduler::can_append() const {
  return !job_ || is_job_stalled() || count_excess_bytes() <= job_->stall_bytes;
}

std::optional<CopyStatus> CopyScheduler::get_status() const {
  if (!job_) return std::nullopt;
  return CopyStatus{job_->source_address, job_->order.recipient.address, job_->order.is_checkpoint,
                    job_->snapshot_bytes + job_->entry_bytes};
}

void CopyScheduler::handle_report(MemberId sender_id, const CopyReport& report) {
  if (!job_ || report.copy_id != job_->order.id) return;
  if (sender_id == job_->order.source_id) {
    job_->source_condition = report.condition;
    job_->source_condition_time = process_.now;
  } else if (sender_id == job_->order.recipient.id) {
    job_->is_recipient_busy = report.condition == CopyCondition::kBusy;
  }
}

void CopyScheduler::handle_tick(const BackupReport& own_report) {
  if (find_backup_source() != nullptr) backup_source_time_ = process_.now;
  if (!process_.host.is_snapshot_ending()) state_free_time_ = process_.now;
  if (job_) supervise_job(own_report);
  update_tasks(own_report);
  if (!job_) choose_job();
  if (!own_report.needs_checkpoint || find_checkpoint_source() != nullptr) {
    release_conflict_time_.reset();
  } else if (!release_conflict_time_ && find_backup_source() != nullptr) {
    release_conflict_time_ = process_.now;
  }
}

bool CopyScheduler::take_handover_request() {
  if (process_.now - state_free_time_ >= process_.options.election_timeout) {
    state_free_time_ = process_.now;
    return true;
  }
  if (job_ || !release_conflict_time_ || find_backup_source() == nullptr ||
      process_.now - *release_conflict_time_ <
          kMaxReleaseConflictTimeouts * process_.options.election_timeout)
    return false;
  release_conflict_time_.reset();
  return true;
}

const PeerReplicator* CopyScheduler::find_backup_source(MemberId avoided_id,
                                                        bool requires_own_release) const {
  const auto get_rank = [&](const PeerReplicator& peer) {
    return std::pair(peer.get_process().id == avoided_id, peer.get_report().unapplied_bytes);
  };
  const PeerReplicator* source = nullptr;
  for (const PeerReplicator& peer : peers_) {
    if (!peer.is_current() || peer.get_report().leave_state == LeaveState::kPermitted ||
        (requires_own_release && !process_.host.has_own_release(peer.get_process())))
      continue;
    if (source == nullptr || get_rank(peer) < get_rank(*source)) source = &peer;
  }
  return source;
}

std::int64_t CopyScheduler::get_net_offset() const {
  return static_cast<std::int64_t>(process_.log.get_offset(process_.log.get_commit_index()) -
                                   copied_bytes_ / 2);
}

std::uint64_t CopyScheduler::count_wait_bytes(const Task& task) const {
  return std::max<std::int64_t>(get_net_offset() - task.due_offset.value_or(get_net_offset()), 0);
}

bool CopyScheduler::is_source_in(CopyCondition condition) const {
  return job_->source_condition == condition &&
         process_.now - job_->source_condition_time < process_.get_election_timeout();
}

bool CopyScheduler::is_job_running() const {
  const bool is_source_applying =
      job_->source_index > 0 && process_.now - job_->source_progress_time < process_.get_election_timeout();
  return job_->snapshot_bytes > 0 || is_source_applying || is_source_in(CopyCondition::kWriting) ||
         is_source_in(CopyCondition::kSending);
}

bool CopyScheduler::is_job_stalled() const {
  return process_.now - job_->progress_time >=
         (is_job_running() ? job_->task->history.get_stall_time() : process_.options.election_timeout);
}

std::uint64_t CopyScheduler::count_excess_bytes() const {
  const std::uint64_t growth = process_.log.get_offset(process_.log.get_last_index()) - job_->start_offset;
  const std::uint64_t allowance =
      process_.options.max_log_bytes - job_->wait_bytes + (job_->snapshot_bytes + job_->entry_bytes) / 2;
  return growth - std::min(growth, allowance);
}

void CopyScheduler::supervise_job(const BackupReport& own_report) {
  Job& job = *job_;
  const auto is_alive = [&](MemberId id) {
    const PeerReplicator* peer = peers_.find_by_id(id);
    return id == process_.self.id ||
           (peer != nullptr &&
            peer->has_responded_within(kMaxSilentTimeouts * process_.options.election_timeout));
  };
  if (!is_alive(job.order.recipient.id)) return end_job(true);
  const PeerReplicator* recipient = peers_.find_by_id(job.order.recipient.id);
  const BackupReport& report = recipient != nullptr ? recipient->get_report() : own_report;
  job.has_limited_log |= count_excess_bytes() > 0;
  // Calls do not wait for a copy that has stalled. The log grows instead, up to a second limit.
  if (is_job_stalled()) job.stall_bytes = std::max(job.stall_bytes, count_excess_bytes());
  if (job.stall_bytes > process_.options.max_log_bytes + job.wait_bytes) {
    if (is_job_running()) job.task->history.record_overflow();
    return end_job(true);
  }
  const std::uint64_t previous_bytes = job.snapshot_bytes + job.entry_bytes;
  if (report.copy_id == job.order.id) {
    copied_bytes_ += report.copied_bytes - job.snapshot_bytes;
    job.snapshot_bytes = report.copied_bytes;
  }
  if (report.copy_id == job.order.id && report.is_copy_finished) {
    if (process_.copy_order.source_id != 0) publish_order({});
    if (job.order.is_checkpoint || recipient == nullptr || recipient->is_current()) return end_job(false);
    job.retention_index = std::max(job.retention_index, report.match_index);
    job.entry_bytes = process_.log.get_offset(job.retention_index) - job.start_offset;
  } else {
    const bool is_obsolete = !job.order.is_checkpoint && report.state != StateCondition::kMissing &&
                             report.is_matched && report.received_index >= job.order.min_index;
    if (is_obsolete) return end_job(false);
    const bool has_better_source =
        job.order.source_id == process_.self.id && !job.is_fallback && find_backup_source() != nullptr;
    if (has_better_source || !is_alive(job.order.source_id)) return end_job(true);
    if (end_refused_job()) return;
  }
  if (job.snapshot_bytes + job.entry_bytes > previous_bytes) job.progress_time = process_.now;
  const PeerReplicator* source = peers_.find_by_id(job.order.source_id);
  const LogIndex source_index = source != nullptr ? source->get_report().applied_index : 0;
  if (source_index > job.source_index && source_index < job.order.min_index) {
    job.source_index = source_index;
    job.source_progress_time = process_.now;
  }
  check_timeout();
}

bool CopyScheduler::end_refused_job() {
  const Job& job = *job_;
  const Duration duration = process_.now - job.start_time;
  const bool has_failed = job.source_condition == CopyCondition::kFailed;
  // Most cancelled snapshots end at once.
  const bool is_refused = duration >= process_.options.election_timeout && job.snapshot_bytes == 0 &&
                          (job.source_condition == CopyCondition::kBusy || job.is_recipient_busy);
  if (!has_failed && !is_refused) return false;
  CopyHistory& history = job.task->history;
  const Duration delay = history.schedule_retry();
  if (job.is_fallback) {
    history.record_failed_fallback();
  } else if (!job.is_recipient_busy) {
    history.record_missing_source(
        duration + delay,
        process_.options.copy_timeout * (has_failed ? kFailingSourceTimeouts : kSlowSourceTimeouts));
  }
  end_job(true);
  return true;
}

void CopyScheduler::check_timeout() {
  const Job& job = *job_;
  CopyHistory& history = job.task->history;
  const bool is_blocked = job.snapshot_bytes == 0 && !is_source_in(CopyCondition::kWriting);
  const Duration min_timeout = process_.options.copy_timeout;
  // The application may need longer than `min_timeout` before its first chunk, or after the last.
  const Duration timeout = job.is_fallback && is_blocked ? min_timeout : history.get_timeout();
  if (process_.now - std::max(job.progress_time, job.source_progress_time) < timeout) return;
  history.record_timeout();
  if (job.snapshot_bytes > 0) {
    history.clear_missing_source();
  } else if (job.is_fallback) {
    history.record_failed_fallback();
  } else {
    history.record_missing_source(timeout,
                                  min_timeout * (is_blocked ? kFailingSourceTimeouts : kSlowSourceTimeouts));
  }
  end_job(true);
}

void CopyScheduler::end_job(bool is_abandoned) {
  const Job& job = *job_;
  Task& task = *job.task;
  task.due_offset.reset();
  task.abandoned_source_id = is_abandoned ? job.order.source_id : 0;
  if (is_abandoned) {
    ++process_.counters.copies_abandoned;
  } else {
    task.history.record_success(job.has_limited_log);
    task.next_checkpoint_offset =
        job.recipient_offset + std::max(process_.options.checkpoint_log_bytes, job.snapshot_bytes);
    last_source_id_ = job.order.source_id;
    backlog_deadline_ = process_.now + kMaxBacklogFactor * (process_.now - job.start_time);
  }
  job_.reset();
  publish_order({});
}

void CopyScheduler::update_tasks(const BackupReport& own_report) {
  for (auto& entry : tasks_) entry.second.recipient.id = 0;
  const PeerReplicator* source = own_report.needs_checkpoint ? find_checkpoint_source() : nullptr;
  if (source != nullptr && source->get_report().applied_index > process_.log.get_checkpoint_index())
    mark_task_due(process_.self, true);
  for (const PeerReplicator& peer : peers_) {
    if (!peer.is_responding() || peer.get_report().leave_state == LeaveState::kPermitted) continue;
    if (needs_state_copy(peer)) mark_task_due(peer.get_process(), false);
    if (needs_checkpoint(peer)) mark_task_due(peer.get_process(), true);
  }
  for (auto& entry : tasks_)
    if (entry.second.recipient.id == 0) entry.second.due_offset.reset();
}

void CopyScheduler::mark_task_due(const Member& recipient, bool is_checkpoint) {
  Task& task =
      tasks_.try_emplace({recipient.address, is_checkpoint}, Task{CopyHistory(process_), is_checkpoint})
          .first->second;
  if (!task.history.is_retry_due()) return;
  task.recipient = recipient;
  if (!task.due_offset) task.due_offset = get_net_offset();
}

bool CopyScheduler::needs_checkpoint(const PeerReplicator& peer) const {
  const BackupReport& report = peer.get_report();
  if (!report.needs_checkpoint || !report.is_matched || report.state != StateCondition::kPresent ||
      !peer.can_receive_entries())
    return false;
  // A checkpoint drops no unapplied entry, so a backup with many needs another at once, and would never
  // apply.
  const auto task = tasks_.find({peer.get_process().address, true});
  return task == tasks_.end() || report.unapplied_bytes <= process_.get_max_lag_bytes() ||
         process_.log.get_offset(report.commit_index) >= task->second.next_checkpoint_offset;
}

void CopyScheduler::choose_job() {
  Task* next = nullptr;
  for (auto& entry : tasks_) {
    Task& task = entry.second;
    if (task.due_offset && (next == nullptr || std::tie(task.order_id, task.is_checkpoint) <
                                                   std::tie(next->order_id, next->is_checkpoint)))
      next = &task;
  }
  if (next != nullptr) next->is_checkpoint ? start_checkpoint(*next) : start_state_copy(*next);
}

void CopyScheduler::start_state_copy(Task& task) {
  const LogIndex commit_index = process_.log.get_commit_index();
  const PeerReplicator* source = find_backup_source(task.abandoned_source_id);
  const bool is_fallback = task.history.needs_fallback();
  if (source != nullptr && !is_fallback) return start_job(task, source->get_process(), commit_index);
  if (is_fallback ||
      process_.now - backup_source_time_ >= kBackupSourceTimeouts * process_.options.election_timeout) {
    start_job(task, process_.self, commit_index);
    job_->is_fallback = is_fallback;
    task.history.clear_missing_source();
  }
}

void CopyScheduler::start_checkpoint(Task& task) {
  const std::uint64_t wait_bytes = count_wait_bytes(task);
  const std::uint64_t quarter_bytes = process_.options.max_log_bytes / 4;
  // If the last source applies its backlog first, one backup is always ready to take over.
  const PeerReplicator* last_source = peers_.find_by_id(last_source_id_);
  if (last_source != nullptr && last_source->is_responding() &&
      !last_source->get_lag().has_applied_backlog() && process_.now < backlog_deadline_ &&
      wait_bytes < quarter_bytes)
    return;
  const PeerReplicator* recipient = peers_.find_by_id(task.recipient.id);
  const PeerReplicator& source =
      recipient != nullptr ? *recipient : *find_checkpoint_source(task.abandoned_source_id);
  start_job(task, source.get_process(), source.get_report().applied_index);
  job_->retention_index = std::numeric_limits<LogIndex>::max();
  job_->recipient_offset = process_.log.get_offset(source.get_report().commit_index);
  job_->wait_bytes = std::min(wait_bytes, 3 * quarter_bytes);
}

void CopyScheduler::start_job(Task& task, const Member& source, LogIndex min_index) {
  publish_order({0, source.id, task.recipient, task.is_checkpoint, min_index});
  task.order_id = process_.copy_order.id;
  job_ = Job{.task = &task,
             .order = process_.copy_order,
             .source_address = source.address,
             .retention_index = min_index,
             .start_offset = process_.log.get_offset(process_.log.get_commit_index()),
             .start_time = process_.now,
             .progress_time = process_.now};
}

void CopyScheduler::publish_order(CopyOrder order) {
  order.id = process_.copy_order.id + 1;
  process_.accept_copy_order(order);
}

}  // namespace crpc::replication::detail::agreement
