#include "replication/consensus/copy_job.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

/// The primary refuses calls while it writes a snapshot. So it first waits this many copy timeouts for a
/// backup whose copies fail or are blocked, and this many for one whose write_snapshot is still running.
constexpr int kFailingSourceTimeouts = 3;
constexpr int kSlowSourceTimeouts = 30;
/// A copy outlasts a silence of this many election timeouts.
constexpr int kMaxSilentTimeouts = 10;

}  // namespace

CopyJob::CopyJob(const ProcessState& process, const PeerTable& peers, CopyHistory& history, const Plan& plan)
    : process_(&process),
      peers_(&peers),
      history_(&history),
      plan_(plan),
      retention_index_(plan.order.is_checkpoint ? std::numeric_limits<LogIndex>::max()
                                                : plan.order.min_index),
      start_offset_(process.log.get_offset(process.log.get_commit_index())),
      start_time_(process.now),
      progress_time_(process.now) {}

CopyStatus CopyJob::get_status() const {
  return {plan_.source_address, plan_.order.recipient.address, plan_.order.is_checkpoint,
          snapshot_bytes_ + entry_bytes_};
}

void CopyJob::handle_report(MemberId sender_id, const CopyReport& report) {
  if (report.copy_id != plan_.order.id) return;
  sent_bytes_ = std::max(sent_bytes_, report.sent_bytes);
  if (report.condition == CopyCondition::kWaiting) application_time_ = process_->now;
  has_source_failed_ |= report.condition == CopyCondition::kFailed;
  // Most cancelled snapshots end at once.
  if (report.condition == CopyCondition::kBusy && snapshot_bytes_ == 0 &&
      process_->now - start_time_ >= process_->options.election_timeout)
    busy_id_ = sender_id;
}

CopyJob::Phase CopyJob::handle_tick(const BackupReport& own_report) {
  const CopyOrder& order = plan_.order;
  if (!is_alive(order.recipient.id)) return Phase::kAbandoned;
  const PeerReplicator* recipient = peers_->find_by_id(order.recipient.id);
  const BackupReport& report = recipient != nullptr ? recipient->get_report() : own_report;
  if (check_log_growth()) return Phase::kAbandoned;
  const std::uint64_t previous_bytes = snapshot_bytes_ + entry_bytes_;
  if (report.copy_id == order.id) {
    snapshot_bytes_ = report.copied_bytes;
    is_snapshot_finished_ = report.is_copy_finished;
  }
  if (is_snapshot_finished_) {
    if (order.is_checkpoint || recipient == nullptr || has_caught_up(*recipient)) return finish_job();
    retention_index_ = std::max(retention_index_, report.match_index);
    entry_bytes_ = process_->log.get_offset(retention_index_) - start_offset_;
  } else {
    const bool is_obsolete = !order.is_checkpoint && report.state != StateCondition::kMissing &&
                             report.is_matched && report.received_index >= order.min_index;
    if (is_obsolete) return finish_job();
    if (!is_alive(order.source_id) || check_refusal()) return Phase::kAbandoned;
    observe_source();
  }
  if (snapshot_bytes_ + entry_bytes_ > previous_bytes) progress_time_ = process_->now;
  if (check_timeout()) return Phase::kAbandoned;
  return is_snapshot_finished_ ? Phase::kCatchingUp : Phase::kCopying;
}

bool CopyJob::is_alive(MemberId id) const {
  const PeerReplicator* peer = peers_->find_by_id(id);
  return id == process_->self.id ||
         (peer != nullptr &&
          peer->has_responded_within(kMaxSilentTimeouts * process_->options.election_timeout));
}

bool CopyJob::has_caught_up(const PeerReplicator& recipient) const {
  // Without this job, no more than max_log_bytes are retained for it.
  return recipient.is_current() && recipient.get_retention_index() <= recipient.get_report().match_index;
}

bool CopyJob::is_waiting_for_application() const {
  return application_time_ && process_->now - *application_time_ < process_->get_election_timeout();
}

// Calls do not wait longer for a slow link or disk: its replica would fall behind again after the copy.
bool CopyJob::is_stalled() const {
  return process_->now - progress_time_ >=
         (is_waiting_for_application() ? history_->get_stall_time() : process_->options.election_timeout);
}

std::uint64_t CopyJob::count_excess_bytes() const {
  const std::uint64_t growth = process_->log.get_offset(process_->log.get_last_index()) - start_offset_;
  const std::uint64_t allowance =
      process_->options.max_log_bytes - plan_.wait_bytes + (snapshot_bytes_ + entry_bytes_) / 2;
  return growth - std::min(growth, allowance);
}

void CopyJob::observe_source() {
  const PeerReplicator* source = peers_->find_by_id(plan_.order.source_id);
  if (source == nullptr) return;
  const LogIndex index = source->get_report().applied_index;
  const std::optional<LogIndex> previous_index = std::exchange(source_index_, index);
  if (previous_index && index > *previous_index && index < plan_.order.min_index)
    application_time_ = source_progress_time_ = process_->now;
}

CopyJob::Phase CopyJob::finish_job() {
  history_->record_success(has_limited_log_, has_needed_backoff_);
  return Phase::kFinished;
}

bool CopyJob::check_log_growth() {
  has_limited_log_ |= count_excess_bytes() > 0;
  if (!is_stalled()) return false;
  // Calls do not wait for a copy that has stalled. The log grows instead, as far as the source can store it
  // without applying. So a copy finishes on any link that is faster than the log grows.
  stall_bytes_ = std::max(stall_bytes_, count_excess_bytes());
  const std::uint64_t growth = process_->log.get_offset(process_->log.get_commit_index()) - start_offset_;
  // The entries of a window arrive at about the same time.
  const std::uint64_t sent_bytes = is_snapshot_finished_
                                       ? snapshot_bytes_ + entry_bytes_ + kMaxEntryBytesInFlight
                                       : std::max(sent_bytes_, snapshot_bytes_);
  if (growth <= 2 * process_->options.max_log_bytes + sent_bytes) return false;
  if (is_waiting_for_application()) history_->record_overflow();
  return true;
}

bool CopyJob::check_refusal() {
  if (!has_source_failed_ && busy_id_ == 0) return false;
  const Duration duration = process_->now - start_time_ + history_->schedule_retry();
  if (plan_.is_fallback) {
    history_->record_failed_fallback();
  } else if (has_source_failed_ || busy_id_ == plan_.order.source_id) {
    history_->record_missing_source(
        duration,
        process_->options.copy_timeout * (has_source_failed_ ? kFailingSourceTimeouts : kSlowSourceTimeouts));
  }
  return true;
}

bool CopyJob::check_timeout() {
  const bool is_blocked = snapshot_bytes_ == 0 && !is_waiting_for_application();
  const Duration min_timeout = process_->options.copy_timeout;
  // The application may need longer than `min_timeout` before its first chunk, or after the last.
  const Duration timeout = plan_.is_fallback && is_blocked ? min_timeout : history_->get_timeout();
  const Duration stall_time = process_->now - std::max(progress_time_, source_progress_time_);
  has_needed_backoff_ |= stall_time >= min_timeout;
  if (stall_time < timeout) return false;
  history_->record_timeout();
  if (snapshot_bytes_ > 0) {
    history_->clear_missing_source();
  } else if (plan_.is_fallback) {
    history_->record_failed_fallback();
  } else {
    history_->record_missing_source(
        timeout, min_timeout * (is_blocked ? kFailingSourceTimeouts : kSlowSourceTimeouts));
  }
  return true;
}

}  // namespace crpc::replication::detail::agreement
