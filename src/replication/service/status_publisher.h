#pragma once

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
  /// The references outlive this object.
  StatusPublisher(const Address& address, std::uint32_t shard_index, const Consensus& consensus,
                  const PeerMonitor& monitor, ServingState& serving, ReplicaStatistics& statistics);

  /// True if the role, the epoch or the readiness has changed, or the numbers are old.
  bool is_due(TimePoint now) const { return now >= next_time_ || make_summary() != summary_; }
  /// `state` is null while a snapshot job has it. `failure` is empty unless the replica has stopped. Returns
  /// whether the role, the epoch or the readiness has changed.
  bool publish_status(const ReplicatedState* state, const std::string& failure, TimePoint now);

  /// Thread-safe.
  ReplicaStatus get_status() const {
    const std::scoped_lock lock(mutex_);
    return status_;
  }

 private:
  using Summary = std::tuple<ConsensusRole, Epoch, bool, bool>;

  Summary make_summary() const {
    return {consensus_.get_role(), consensus_.get_epoch(), consensus_.is_ready(), consensus_.is_serving()};
  }
  void publish_gauges(const ReplicaStatus& status, const ConsensusStatus& source);

  const Consensus& consensus_;
  const PeerMonitor& monitor_;
  ServingState& serving_;
  ReplicaStatistics& statistics_;
  ReportedLoss reported_loss_;
  Summary summary_{};
  TimePoint next_time_;
  mutable std::mutex mutex_;
  ReplicaStatus status_;
};

}  // namespace crpc::replication::detail
