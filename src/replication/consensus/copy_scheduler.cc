#include "replication/consensus/copy_scheduler.h"

#include <algorithm>
#include <tuple>

namespace crpc::replication::detail::agreement {
namespace {

/// The primary refuses calls while it writes a snapshot, so it first waits this many election timeouts for a
/// current backup.
constexpr int kBackupSourceTimeouts = 4;
/// The primary waits this many election timeouts for a backup of its own release, such as one that restarts.
constexpr int kMaxReleaseConflictTimeouts = 100;
/// At 80% of its capacity, a source needs this many times the job's duration to apply its backlog.
constexpr int kMaxBacklogFactor = 4;
/// A handover that lasts for more election timeouts, as without the store, delays no job.
constexpr int kMaxHandoverTimeouts = 10;

bool needs_state_copy(const PeerReplicator& peer) {
  // A disk that does not finish its entries would not finish a snapshot either.
  const BackupReport& report = peer.get_report();
  return peer.needs_snapshot() && (peer.can_receive_entries() || report.match_index >= report.received_index);
}

}  // namespace

LogIndex CopyScheduler::get_retention_index() const {
  LogIndex index = process_.log.get_last_index();
  for (const auto& [key, task] : tasks_)
    if (task.job) index = std::min(index, task.job->get_retention_index());
  return index;
}

bool CopyScheduler::can_append() const {
  return std::ranges::all_of(
      tasks_, [](const auto& entry) { return !entry.second.job || entry.second.job->can_append(); });
}

bool CopyScheduler::is_backlog_urgent() const {
  return count_backlog_wait_bytes() >= process_.options.max_log_bytes / 2;
}

std::optional<CopyStatus> CopyScheduler::get_status() const {
  std::optional<CopyStatus> status;
  for (const auto& [key, task] : tasks_)
    if (task.job && (!status || !task.is_checkpoint)) status = task.job->get_status();
  return status;
}

void CopyScheduler::handle_report(MemberId sender_id, const CopyReport& report) {
  for (auto& [key, task] : tasks_)
    if (task.job) task.job->handle_report(sender_id, report);
}

void CopyScheduler::handle_tick(const BackupReport& own_report, bool is_handing_over) {
  if (!is_handing_over) no_handover_time_ = process_.now;
  if (find_backup_source() != nullptr) backup_source_time_ = process_.now;
  if (!process_.host.is_snapshot_ending()) state_free_time_ = process_.now;
  for (auto& [key, task] : tasks_) supervise_job(task, own_report);
  update_tasks(own_report);
  const bool is_checkpoint_due = std::ranges::any_of(
      tasks_, [](const auto& entry) { return entry.second.is_checkpoint && entry.second.due_offset; });
  if (has_order() || !is_checkpoint_due || !are_all_backups_catching_up()) {
    backlog_wait_offset_.reset();
  } else if (!backlog_wait_offset_) {
    backlog_wait_offset_ = process_.log.get_offset(process_.log.get_commit_index());
  }
  // The successor could not serve until its write_snapshot has returned.
  if (!has_order() && (!is_handing_over || process_.now - no_handover_time_ >=
                                               kMaxHandoverTimeouts * process_.options.election_timeout))
    choose_job();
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
  if (get_status() || !release_conflict_time_ || find_backup_source() == nullptr ||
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

const PeerReplicator& CopyScheduler::get_checkpoint_source(const Task& task) const {
  const PeerReplicator* recipient = peers_.find_by_id(task.recipient.id);
  return recipient != nullptr ? *recipient : *find_checkpoint_source(task.abandoned_source_id);
}

bool CopyScheduler::has_snapshot_backlog(const PeerReplicator& peer) const {
  const auto deadline = backlog_deadlines_.find(peer.get_process().address);
  return deadline != backlog_deadlines_.end() && process_.now < deadline->second && peer.is_responding() &&
         !peer.get_lag().has_applied_backlog();
}

bool CopyScheduler::are_all_backups_catching_up() const {
  bool is_any_applying = false;
  for (const PeerReplicator& peer : peers_) {
    if (!peer.is_current()) continue;
    if (peer.get_lag().has_applied_backlog()) return false;
    // The last source may not have reported yet that it has resumed.
    is_any_applying |=
        !peer.has_paused_applying() || process_.now - order_end_time_ < process_.options.election_timeout;
  }
  return is_any_applying;
}

std::uint64_t CopyScheduler::count_backlog_wait_bytes() const {
  const std::uint64_t offset = process_.log.get_offset(process_.log.get_commit_index());
  return offset - backlog_wait_offset_.value_or(offset);
}

std::int64_t CopyScheduler::get_net_offset() const {
  return static_cast<std::int64_t>(process_.log.get_offset(process_.log.get_commit_index()) -
                                   copied_bytes_ / 2);
}

std::uint64_t CopyScheduler::count_wait_bytes(const Task& task) const {
  return std::max<std::int64_t>(get_net_offset() - task.due_offset.value_or(get_net_offset()), 0);
}

void CopyScheduler::supervise_job(Task& task, const BackupReport& own_report) {
  if (!task.job) return;
  CopyJob& job = *task.job;
  const CopyOrder& order = job.get_plan().order;
  const std::uint64_t previous_bytes = job.get_snapshot_bytes();
  CopyJob::Phase phase = job.handle_tick(own_report);
  copied_bytes_ += job.get_snapshot_bytes() - previous_bytes;
  if (phase == CopyJob::Phase::kCopying) {
    const bool has_better_source =
        order.source_id == process_.self.id && !job.get_plan().is_fallback && find_backup_source() != nullptr;
    if (!has_better_source) return;
    phase = CopyJob::Phase::kAbandoned;
  }
  const bool is_abandoned = phase == CopyJob::Phase::kAbandoned;
  if (process_.copy_order.id == order.id) {
    publish_order({});
    task.abandoned_source_id = is_abandoned ? order.source_id : 0;
    if (!is_abandoned) {
      task.next_checkpoint_offset =
          task.checkpoint_offset + std::max(process_.options.checkpoint_log_bytes, job.get_snapshot_bytes());
    }
    order_end_time_ = process_.now;
    // The retries of a busy source are short, and must not cut the wait for its backlog.
    RunTime& deadline = backlog_deadlines_[job.get_plan().source_address];
    deadline = std::max(deadline, process_.now + kMaxBacklogFactor * (process_.now - job.get_start_time()));
  }
  if (is_abandoned) ++process_.counters.copies_abandoned;
  if (phase != CopyJob::Phase::kCatchingUp) task.job.reset();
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
  if (task.job || !task.history.is_retry_due()) return;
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
    // Consecutive snapshots would add up a source's backlog, until it stores no further entry.
    if (!task.due_offset || (task.is_checkpoint && has_snapshot_backlog(get_checkpoint_source(task))))
      continue;
    if (next == nullptr ||
        std::tie(task.order_id, task.is_checkpoint) < std::tie(next->order_id, next->is_checkpoint))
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
    start_job(task, process_.self, commit_index, {.is_fallback = is_fallback});
    task.history.clear_missing_source();
  }
}

void CopyScheduler::start_checkpoint(Task& task) {
  const std::uint64_t wait_bytes = count_wait_bytes(task);
  const std::uint64_t quarter_bytes = process_.options.max_log_bytes / 4;
  // If the last source applies its backlog first, one backup is always ready to take over.
  if (wait_bytes < quarter_bytes &&
      std::ranges::any_of(peers_, [this](const PeerReplicator& peer) { return has_snapshot_backlog(peer); }))
    return;
  // AppendThrottle ends this wait sooner, unless the other backup's snapshot hangs.
  if (backlog_wait_offset_ && count_backlog_wait_bytes() < 2 * process_.options.max_log_bytes) return;
  const PeerReplicator& source = get_checkpoint_source(task);
  task.checkpoint_offset = process_.log.get_offset(source.get_report().commit_index);
  start_job(task, source.get_process(), source.get_report().applied_index,
            {.wait_bytes = std::min(wait_bytes, 3 * quarter_bytes)});
}

void CopyScheduler::start_job(Task& task, const Member& source, LogIndex min_index, CopyJob::Plan plan) {
  publish_order({0, source.id, task.recipient, task.is_checkpoint, min_index});
  plan.order = process_.copy_order;
  plan.source_address = source.address;
  task.order_id = plan.order.id;
  task.due_offset.reset();
  task.job.emplace(process_, peers_, task.history, plan);
}

void CopyScheduler::publish_order(CopyOrder order) {
  order.id = process_.copy_order.id + 1;
  process_.accept_copy_order(order);
}

}  // namespace crpc::replication::detail::agreement
