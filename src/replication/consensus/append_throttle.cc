#include "replication/consensus/append_throttle.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

/// A window changes by this share of the applied calls. A backlog of 1 s therefore ends within 8 s, and a
/// load below 7/8 of the backup's capacity does not wait.
constexpr double kWindowGain = 0.125;
/// The slower backup's lag is compared over this many election timeouts, and is long from as many on.
constexpr int kPeriodTimeouts = LagMonitor::kMaxLagTimeouts / 2;
/// The change of that lag per time. Below this range it ends by itself, and above it the backup is too slow
/// for the shard to wait.
constexpr double kMinLagGrowth = -0.03125;
constexpr double kMaxLagGrowth = 0.125;
/// Bounds the memory while a backup applies nothing.
constexpr std::size_t kMaxRecordedEntries = std::size_t{2} << 20;

}  // namespace

void AppendThrottle::record_entry(std::size_t call_count) {
  call_totals_.push_back(call_totals_.back() + call_count);
}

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
  for (; call_totals_.size() > (base_index_ < min_applied_index ? 1 : kMaxRecordedEntries); ++base_index_)
    call_totals_.pop_front();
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
  const Duration lag = backup != nullptr ? backup->get_lag().get_apply_lag() : Duration::zero();
  bool should_limit = slower_window_.has_value();
  if (const Duration duration = process_.now - period_start_time_; duration >= kPeriodTimeouts * timeout) {
    const double growth = 1.0 * (lag - std::exchange(period_start_lag_, lag)) / duration;
    period_start_time_ = process_.now;
    const bool is_long =
        lag > kPeriodTimeouts * timeout || (backup != nullptr && backup->get_lag().is_apply_lagging());
    should_limit = growth <= kMaxLagGrowth && (should_limit || (is_long && growth >= kMinLagGrowth));
  }
  // Calls wait neither for its stalls and its link, nor once it has caught up.
  if (should_limit && lag > timeout && backup->has_responded_within(timeout) &&
      backup->get_lag().get_receive_lag() <= timeout) {
    update_window(slower_window_, *backup);
  } else {
    slower_window_.reset();
  }
}

void AppendThrottle::update_window(std::optional<Window>& window, const PeerReplicator& backup) const {
  const Duration timeout = process_.options.election_timeout;
  const Duration lag = backup.get_lag().get_apply_lag();
  if (lag <= timeout / 2) return window.reset();
  const std::uint64_t applied_total = call_totals_[backup.get_report().applied_index - base_index_];
  const auto unapplied_count = static_cast<double>(call_totals_.back() - applied_total);
  // The total decreases if the backup that was ahead has left.
  if (!window || applied_total < window->applied_total) window = {applied_total, unapplied_count};
  const auto applied_count =
      static_cast<double>(applied_total - std::exchange(window->applied_total, applied_total));
  const double step = (lag <= timeout ? kWindowGain : -kWindowGain) * applied_count;
  // Room that a light load has left unused must not admit a long burst.
  window->call_count = std::clamp(window->call_count + step, 0.0, 2 * unapplied_count);
}

}  // namespace crpc::replication::detail::agreement
