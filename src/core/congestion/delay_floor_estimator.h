#pragma once

#include <optional>

#include "core/congestion/ack_sample.h"

namespace crpc::detail {

/// Measures the floor: the delay above the base round-trip time that remains while the senders on a link
/// slow down. It comes from jitter and from other protocols' queues, so a lower rate would not remove it.
/// The senders drain together, because the drains follow LinkLoad::clock. Times are in microseconds.
class DelayFloorEstimator {
 public:
  /// `round_time` is how long the senders take to respond to a change. Returns true if a drain starts.
  bool start_due_drain(const AckSample& sample, double round_time);
  /// The connection slows down until the returned end of the drain that has just started. Otherwise the delay
  /// may be its own queue, so the drain can only lower the floor.
  TimePoint join_drain() {
    has_joined_ = true;
    return end_time_;
  }
  /// `sample` counts for the floor with a delay of at most `max_delay`.
  void record_ack(const AckSample& sample, double max_delay) {
    min_rtt_ = std::min(min_rtt_, sample.network_rtt);
    if (is_draining()) record_drain_sample(sample, max_delay);
  }

  double get_floor() const { return floor_; }
  /// Returns the part of the floor that every sample of the latest period had: a queue, not jitter.
  double get_standing_floor() const { return std::min(floor_, standing_delay_); }
  /// True until an ack arrives for a packet that was sent after the drain.
  bool is_draining() const { return end_time_ != TimePoint{}; }

 private:
  void record_drain_sample(const AckSample& sample, double max_delay);

  double floor_ = 0;
  double standing_delay_ = 0;
  /// Since the previous drain.
  Duration min_rtt_ = Duration::max();
  std::optional<double> previous_mean_delay_;
  std::optional<std::uint16_t> clock_;
  /// Since the previous drain. The current value would start drains whenever a foreign queue happens to be
  /// short.
  double max_round_time_ = 0;

  // Of the current drain.
  bool has_joined_ = false;
  TimePoint sample_start_time_;
  TimePoint end_time_;
  double delay_sum_ = 0;
  double sample_count_ = 0;
};

}  // namespace crpc::detail
