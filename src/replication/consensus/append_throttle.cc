#include "replication/consensus/append_throttle.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

/// A window changes by this fraction of the applied work, and starts with this fraction as room. A backlog of
/// 1 s therefore ends within 9 s, and a load below 7/8 of the backup's capacity does not wait.
constexpr int kWindowStepDivisor = 8;
constexpr int kUrgentStepDivisor = 2;
/// The rates are measured over this many election timeouts, and a lag is long from as many on.
constexpr int kPeriodTimeouts = LagMonitor::kMaxLagTimeouts / 2;
/// With this much work per time, the load cannot rise much further.
constexpr double kMinSaturatedRate = 0.75;
/// The slower backup's rate over the shard's. Below this range the shard does not wait for it, and above it
/// the backlog ends by itself.
constexpr double kMinRateRatio = 0.875;
constexpr double kMaxRateRatio = 1.03;
/// Bounds the memory while a backup applies nothing.
constexpr std::size_t kMaxRecordedEntries = std::size_t{2} << 20;

}  // namespace

void AppendThrottle::update_windows() {
  const PeerReplicator* faster = nullptr;
  const PeerReplicator* slower = nullptr;
  bool is_any_paused = false;
  LogIndex min_applied_index = process_.log.get_commit_index();
  for (const PeerReplicator& peer : peers_) {
    // A backup is silent during a long command.
    if (!peer.has_responded_within(get_max_election_timeout(process_.options.election_timeout))) continue;
    const LogIndex applied_index = peer.get_report().applied_index;
    min_applied_index = std::min(min_applied_index, applied_index);
    if (!is_eligible(peer)) continue;
    is_any_paused |= peer.has_paused_applying();
    if (faster == nullptr || applied_index > faster->get_report().applied_index) faster = &peer;
    if (slower == nullptr || applied_index <= slower->get_report().applied_index) slower = &peer;
  }
  for (; work_totals_.size() > (base_index_ < min_applied_index ? 1 : kMaxRecordedEntries); ++base_index_)
    work_totals_.pop_front();
  // A backup that writes a snapshot may be the faster one, and the other one far slower.
  const auto can_limit = [&](const PeerReplicator* backup) {
    return backup != nullptr && !is_any_paused && backup->get_report().applied_index >= base_index_;
  };
  update_faster_window(can_limit(faster) ? faster : nullptr);
  update_slower_window(can_limit(slower) && slower != faster ? slower : nullptr);
}

bool AppendThrottle::is_eligible(const PeerReplicator& peer) const {
  const BackupReport& report = peer.get_report();
  return membership_.is_member(peer.get_process().id) && report.is_matched &&
         report.applied_index <= report.received_index && report.state == StateCondition::kPresent &&
         report.leave_state == LeaveState::kStaying;
}

void AppendThrottle::update_faster_window(const PeerReplicator* backup) {
  const Duration timeout = process_.options.election_timeout;
  if (backup == nullptr || backup->get_lag().get_apply_lag() <= timeout) short_lag_time_ = process_.now;
  if (backup == nullptr) return faster_window_.reset();
  // A stall or one long command raises the lag only briefly.
  if (faster_window_ || process_.now - short_lag_time_ >= timeout) update_window(faster_window_, *backup);
}

void AppendThrottle::update_slower_window(const PeerReplicator* backup) {
  const Duration timeout = process_.options.election_timeout;
  if (backup == nullptr || backup->get_lag().get_apply_lag() <= timeout) {
    period_.reset();
    saturated_rate_.reset();
    return slower_window_.reset();
  }
  const LagMonitor& lag = backup->get_lag();
  const Period next_period{process_.now, work_totals_.back(), get_applied_total(*backup)};
  if (!period_) period_ = next_period;
  period_->had_faster_window |= faster_window_.has_value();
  if (const Duration duration = process_.now - period_->start_time; duration >= kPeriodTimeouts * timeout) {
    const double append_rate = 1.0 * (next_period.appended_total - period_->appended_total) / duration;
    const double apply_rate = 1.0 * (next_period.applied_total - period_->applied_total) / duration;
    const bool is_long = lag.get_apply_lag() > kPeriodTimeouts * timeout || lag.is_apply_lagging();
    const bool is_saturated = append_rate >= kMinSaturatedRate || period_->had_faster_window;
    if (!saturated_rate_ && is_long && is_saturated && apply_rate <= kMaxRateRatio * append_rate)
      saturated_rate_ = append_rate;
    if (saturated_rate_ && apply_rate < kMinRateRatio * *saturated_rate_) saturated_rate_.reset();
    period_ = next_period;
  }
  // Calls wait neither for its stalls nor for its link.
  if (saturated_rate_ && backup->has_responded_within(timeout) && lag.get_receive_lag() <= timeout) {
    update_window(slower_window_, *backup);
  } else {
    slower_window_.reset();
  }
}

void AppendThrottle::update_window(std::optional<Window>& window, const PeerReplicator& backup) const {
  const Duration timeout = process_.options.election_timeout;
  const Duration lag = backup.get_lag().get_apply_lag();
  if (lag <= timeout / 2) return window.reset();
  const Duration applied_total = get_applied_total(backup);
  const Duration unapplied_work = work_totals_.back() - applied_total;
  // The total decreases if the backup that was ahead has left.
  if (!window || applied_total < window->applied_total)
    window = {applied_total, unapplied_work + unapplied_work / kWindowStepDivisor};
  const Duration step = (applied_total - std::exchange(window->applied_total, applied_total)) /
                        (is_urgent_ ? kUrgentStepDivisor : kWindowStepDivisor);
  // Room that a light load has left unused must not admit a long burst.
  window->size =
      std::clamp(window->size + (lag <= timeout ? step : -step), Duration::zero(), 2 * unapplied_work);
}

}  // namespace crpc::replication::detail::agreement
