#pragma once

#include <deque>
#include <functional>
#include <map>

#include "replication/service/primary_observer.h"
#include "replication/service/serving_state.h"

namespace crpc::replication::detail {

/// Makes a primary hand over to a backup that would serve the clients much better, as the backups observe it:
/// most clients reach only that one, or this primary's host or link is slow and that one's is not. See
/// journal/choosing-the-primary.md.
class HandoverPolicy {
 public:
  /// The references outlive this object.
  HandoverPolicy(Consensus& consensus, ServingState& serving, Duration election_timeout,
                 std::function<void(const std::string&)> log_warning)
      : consensus_(consensus),
        serving_(serving),
        election_timeout_(election_timeout),
        log_warning_(std::move(log_warning)) {}

  void record_observation(const PrimaryObservation& observation, TimePoint now);
  /// Call it on each turn in which the replica serves. `open_count` counts the connections that the log has
  /// ever opened.
  void poll(TimePoint now, std::uint64_t open_count);

 private:
  struct ReceivedObservation {
    PrimaryObservation observation;
    TimePoint time;
  };
  /// An interval in which a backup had cut-off clients throughout.
  struct CutOffInterval {
    TimePoint start_time;
    std::uint64_t start_open_count = 0;
    /// Of the interval that it continues.
    std::uint64_t previous_active_count = 0;
  };
  struct WorkSample {
    TimePoint time;
    Duration total_work_time;
  };

  void check_cut_off_clients(TimePoint now, std::uint64_t open_count);
  void check_slowness(TimePoint now);
  void hand_over(const Address& successor, bool is_slow, const std::string& reason, TimePoint now);

  Consensus& consensus_;
  ServingState& serving_;
  const Duration election_timeout_;
  const std::function<void(const std::string&)> log_warning_;
  Epoch epoch_ = 0;
  TimePoint epoch_start_time_;
  TimePoint next_step_time_;
  TimePoint next_warning_time_;
  /// The epoch in which this process last requested a handover for slowness, and when it may do so in
  /// another.
  Epoch slow_epoch_ = 0;
  TimePoint next_slow_handover_time_;
  /// The recent one of each backup.
  std::map<Address, ReceivedObservation> observations_;
  std::optional<CutOffInterval> interval_;
  std::deque<WorkSample> work_samples_;
};

}  // namespace crpc::replication::detail
