#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "crpc/replication/replica_status.h"
#include "replication/consensus/consensus.h"
#include "replication/service/peer_monitor.h"
#include "replication/service/replicated_state.h"
#include "replication/service/serving_state.h"

namespace crpc::replication::detail {

/// Copies the log thread's view of the replica to where other threads read it: the status, the gauges and the
/// reason of refusals.
class StatusPublisher {
 public:
  /// The references outlive this object. `get_time` is thread-safe.
  StatusPublisher(const Address& address, std::uint32_t shard_index, const Consensus& consensus,
                  const PeerMonitor& monitor, ServingState& serving, ReplicaStatistics& statistics,
                  Duration election_timeout, std::function<TimePoint()> get_time);

  /// True if the role, the epoch or the readiness has changed, or the numbers are old. Also after a peer has
  /// requested to leave, so that the shard stops being healthy before that peer may exit.
  bool is_due(TimePoint now) const { return now >= next_time_ || make_summary() != summary_; }
  /// `state` is null while a snapshot job has it. `failure` is empty unless the replica has stopped. Returns
  /// whether the role, the epoch or the readiness has changed.
  bool publish_status(const ReplicatedState* state, const std::string& failure, TimePoint now);

  /// These three are thread-safe. The first two claim no role for a log thread that is stuck.
  ReplicaStatus get_status() const;
  ReplicaStatistics copy_statistics() const;
  /// Consensus::is_ready. A backup that lags still acknowledges entries.
  bool is_current_member() const { return is_current_member_.load(std::memory_order_relaxed); }

 private:
  using Summary = std::tuple<ConsensusRole, Epoch, bool, bool, bool>;

  Summary make_summary() const {
    return {consensus_.get_role(), consensus_.get_epoch(), consensus_.is_ready(), consensus_.is_serving(),
            consensus_.has_leaving_peer()};
  }
  bool is_log_thread_stuck() const { return get_time_() > expiry_time_.load(std::memory_order_relaxed); }
  void publish_gauges(const ReplicaStatus& status, const ConsensusStatus& source);

  const Consensus& consensus_;
  const PeerMonitor& monitor_;
  ServingState& serving_;
  ReplicaStatistics& statistics_;
  const Duration max_status_age_;
  const std::function<TimePoint()> get_time_;
  /// Only the status of a running replica expires.
  std::atomic<TimePoint> expiry_time_{TimePoint::max()};
  std::atomic<bool> is_current_member_{false};
  ReportedLoss reported_loss_;
  Summary summary_{};
  TimePoint next_time_;
  mutable std::mutex mutex_;
  ReplicaStatus status_;
};

}  // namespace crpc::replication::detail
