#include "replication/consensus/backup_selector.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

/// With their headers, entries of this size fill a datagram, so a longer deferral would save none.
constexpr std::uint64_t kMaxDeferredBytes = 900;
/// A backup is late after this multiple of its median response time.
constexpr int kHedgeDelayFactor = 2;
/// A backup is about as fast as the other with up to this percentage of that one's latency.
constexpr int kMaxLatencyPercent = 125;
/// With a shorter mean interval between requests, both backups get each one. They then keep spinning instead
/// of blocking, and a stall of one delays no commit.
constexpr Duration kMinMeanInterval = std::chrono::microseconds(200);
/// Limits the weight of one pause in that mean.
constexpr Duration kMaxIntervalSample = 8 * kMinMeanInterval;
constexpr int kMeanIntervalDivisor = 16;

}  // namespace

void BackupSelector::select_backup() {
  const Duration interval = process_.now - std::exchange(request_time_, process_.now);
  mean_interval_ += (std::min(interval, kMaxIntervalSample) - mean_interval_) / kMeanIntervalDivisor;
  if (mean_interval_ < kMinMeanInterval) return end_deferral();
  const PeerReplicator* selected = &*peers_.begin();
  const PeerReplicator* other = &*std::next(peers_.begin());
  if (other->estimate_latency() < selected->estimate_latency()) std::swap(selected, other);
  // Backups that are about equally fast take turns, so that neither needs a datagram at the tick.
  if (other->get_send_time() < selected->get_send_time() &&
      process_.now - other->get_send_time() >= process_.get_tick_interval() / 4 &&
      other->estimate_latency() * 100 <= selected->estimate_latency() * kMaxLatencyPercent)
    std::swap(selected, other);
  const Duration hedge_delay = kHedgeDelayFactor * selected->get_median_latency();
  // If both are late, either may answer first.
  if (other->count_unsent_bytes() >= kMaxDeferredBytes || selected->estimate_latency() >= hedge_delay)
    return end_deferral();
  deferred_id_ = other->get_process().id;
  requests_.push_back({process_.log.get_last_index(), process_.round, process_.now + hedge_delay});
}

void BackupSelector::end_deferral() {
  deferred_id_.reset();
  requests_.clear();
}

void BackupSelector::poll() {
  while (!requests_.empty() && requests_.front().index <= process_.log.get_commit_index() &&
         requests_.front().round <= process_.confirmed_round)
    requests_.pop_front();
  if (process_.now >= get_hedge_time()) end_deferral();
}

}  // namespace crpc::replication::detail::agreement
