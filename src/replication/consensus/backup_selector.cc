#include "replication/consensus/backup_selector.h"

#include <utility>
#include "util/tunable.h"

namespace crpc::replication::detail::agreement {
namespace {

/// With their headers, entries of this size fill a datagram, so a longer deferral would save none.
constexpr std::uint64_t kMaxDeferredBytes = 900;
/// A backup is late after this multiple of its median response time.
constexpr int kHedgeDelayFactor = 2;
/// A backup is about as fast as the other with up to this percentage of that one's latency.
constexpr int kMaxLatencyPercent = 125;

}  // namespace

void BackupSelector::select_backup() {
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
  if (other->count_unsent_bytes() >= static_cast<std::uint64_t>(TUNE(h, 900)) || selected->estimate_latency() >= hedge_delay)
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
