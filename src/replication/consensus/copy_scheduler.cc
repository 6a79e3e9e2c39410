#include "replication/consensus/copy_scheduler.h"

#include <algorithm>

namespace crpc::replication::detail::agreement {
namespace {

/// The primary stops applying while it writes a snapshot, so it first waits this many election timeouts for a
/// backup, or for this many blocked copies.
constexpr int kBackupSourceTimeouts = 4;
constexpr int kMaxBlockedCopies = 2;
/// A copy outlasts a silence of this many election timeouts.
constexpr int kMaxSilentTimeouts = 10;
constexpr int kMaxTimeoutExponent = 6;
/// The primary waits this many election timeouts for a backup of its own release, such as one that restarts.
constexpr int kMaxReleaseConflictTimeouts = 100;

}  // namespace

bool CopyScheduler::can_append() const {
  return !job_ || is_job_stalled() || count_excess_bytes() <= job_->stall_bytes;
}

std::optional<CopyStatus> CopyScheduler::get_status() const {
  if (!job_) return std::nullopt;
  return CopyStatus{job_->source_address, job_->order.recipient.address, job_->order.is_checkpoint,
                    job_->snapshot_bytes + job_->entry_bytes};
}

void CopyScheduler::handle_tick(const BackupReport& own_report) {
  if (find_backup_source(0) != nullptr) backup_source_time_ = process_.now;
  if (job_) supervise_job(own_report);
  if (!job_) choose_job(own_report);
  if (!own_report.needs_checkpoint || find_checkpoint_source() != nullptr) {
    release_conflict_time_.reset();
  } else if (!release_conflict_time_ && find_backup_source(0) != nullptr) {
    release_conflict_time_ = process_.now;
  }
}

bool CopyScheduler::take_handover_request() {
  if (job_ || !release_conflict_time_ || find_backup_source(0) == nullptr ||
      process_.now - *release_conflict_time_ <
          kMaxReleaseConflictTimeouts * process_.options.election_timeout)
    return false;
  release_conflict_time_.reset();
  return true;
}

const PeerReplicator* CopyScheduler::find_backup_source(MemberId excluded_id,
                                                        bool requires_own_release) const {
  const PeerReplicator* source = nullptr;
  for (const PeerReplicator& peer : peers_) {
    const BackupReport& report = peer.get_report();
    if (!peer.is_current() || peer.get_process().id == excluded_id ||
        report.leave_state == LeaveState::kPermitted ||
        (requires_own_release && !process_.host.has_own_release(peer.get_process())))
      continue;
    if (source == nullptr || report.unapplied_bytes < source->get_report().unapplied_bytes) source = &peer;
  }
  return source;
}

std::uint64_t CopyScheduler::count_excess_bytes() const {
  const std::uint64_t growth = process_.log.get_offset(process_.log.get_last_index()) - job_->start_offset;
  const std::uint64_t allowance =
      process_.options.max_log_bytes + (job_->snapshot_bytes + job_->entry_bytes) / 2;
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
  // Calls do not wait for a copy that has stalled. The log grows instead, up to a second limit.
  if (is_job_stalled()) job.stall_bytes = std::max(job.stall_bytes, count_excess_bytes());
  if (job.stall_bytes > process_.options.max_log_bytes) return end_job(true);
  const std::uint64_t previous_bytes = job.snapshot_bytes + job.entry_bytes;
  if (report.copy_id == job.order.id) job.snapshot_bytes = report.copied_bytes;
  if (report.copy_id == job.order.id && report.is_copy_finished) {
    if (process_.copy_order.source_id != 0) publish_order({});
    if (job.order.is_checkpoint || recipient == nullptr || recipient->is_current()) return end_job(false);
    job.retention_index = std::max(job.retention_index, report.match_index);
    job.entry_bytes = process_.log.get_offset(job.retention_index) - job.start_offset;
  } else {
    const bool is_obsolete = !job.order.is_checkpoint && report.state != StateCondition::kMissing &&
                             report.is_matched && report.received_index >= job.order.min_index;
    if (is_obsolete) return end_job(false);
    const bool has_better_source = job.order.source_id == process_.self.id && !job.is_fallback &&
                                   find_backup_source(job.order.recipient.id) != nullptr;
    if (has_better_source || !is_alive(job.order.source_id)) return end_job(true);
  }
  if (job.snapshot_bytes + job.entry_bytes > previous_bytes) job.progress_time = process_.now;
  // The application may need longer than the timeout before its first chunk, or after the last.
  if (process_.now - job.progress_time <
      process_.options.copy_timeout * (1 << std::min(timeout_count_, kMaxTimeoutExponent)))
    return;
  ++timeout_count_;
  if (!job.order.is_checkpoint) blocked_copy_count_ = job.snapshot_bytes == 0 ? blocked_copy_count_ + 1 : 0;
  end_job(true);
}

void CopyScheduler::choose_job(const BackupReport& own_report) {
  // A recipient that keeps failing must not keep the others waiting.
  for (const MemberId skipped_id : {abandoned_recipient_id_, MemberId{0}}) {
    for (const PeerReplicator& peer : peers_) {
      if (peer.get_process().id == skipped_id || !peer.is_responding() || !peer.needs_snapshot()) continue;
      // A disk that does not finish its entries would not finish a snapshot either.
      const BackupReport& report = peer.get_report();
      if (report.leave_state == LeaveState::kPermitted ||
          (!peer.can_receive_entries() && report.match_index < report.received_index))
        continue;
      return start_state_copy(peer.get_process());
    }
    const PeerReplicator* source = find_backup_source(0);
    // A backup first applies what has accumulated during its last snapshot.
    if (source == nullptr || source->get_report().unapplied_bytes > process_.get_max_lag_bytes()) continue;
    if (own_report.needs_checkpoint && skipped_id != process_.self.id) {
      source = find_checkpoint_source();
      if (source != nullptr && source->get_report().unapplied_bytes <= process_.get_max_lag_bytes())
        return start_job(source->get_process(), process_.self, true);
    }
    for (const PeerReplicator& peer : peers_) {
      if (peer.get_process().id != skipped_id && peer.is_current() && peer.get_report().needs_checkpoint)
        return start_job(peer.get_process(), peer.get_process(), true);
    }
  }
}

void CopyScheduler::start_state_copy(const Member& recipient) {
  const PeerReplicator* source = find_backup_source(recipient.id);
  const bool is_fallback = blocked_copy_count_ % (kMaxBlockedCopies + 1) == kMaxBlockedCopies;
  if (source != nullptr && !is_fallback) return start_job(source->get_process(), recipient, false);
  if (is_fallback ||
      process_.now - backup_source_time_ >= kBackupSourceTimeouts * process_.options.election_timeout) {
    start_job(process_.self, recipient, false);
    job_->is_fallback = is_fallback;
  }
}

void CopyScheduler::start_job(const Member& source, const Member& recipient, bool is_checkpoint) {
  const LogIndex commit_index = process_.log.get_commit_index();
  publish_order({0, source.id, recipient, is_checkpoint, commit_index});
  job_ = Job{.order = process_.copy_order,
             .source_address = source.address,
             .retention_index = is_checkpoint ? std::numeric_limits<LogIndex>::max() : commit_index,
             .start_offset = process_.log.get_offset(commit_index),
             .progress_time = process_.now};
}

void CopyScheduler::end_job(bool is_abandoned) {
  abandoned_recipient_id_ = is_abandoned ? job_->order.recipient.id : 0;
  if (is_abandoned) {
    ++process_.counters.copies_abandoned;
  } else {
    timeout_count_ = 0;
    if (!job_->order.is_checkpoint) blocked_copy_count_ = 0;
  }
  job_.reset();
  publish_order({});
}

void CopyScheduler::publish_order(CopyOrder order) {
  order.id = process_.copy_order.id + 1;
  process_.accept_copy_order(order);
}

}  // namespace crpc::replication::detail::agreement
