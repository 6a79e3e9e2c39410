#pragma once

#include <optional>
#include <utility>

#include "core/congestion/ack_sample.h"

namespace crpc::detail {

/// Schedules the RTT probes of one flow, in which the senders on a link slow down to empty its queue. They do
/// so together, because the probes follow LinkLoad::clock.
///
/// The *floor* is the delay above the base round-trip time that remains. It comes from jitter and from other
/// protocols' queues, so a lower rate would not remove it. Times are in microseconds.
class RttProber {
 public:
  /// Small calls need no longer base round-trip time, because their target covers a standing delay.
  explicit RttProber(TrafficClass traffic_class) : follows_path_(traffic_class == TrafficClass::kBulk) {}

  /// Returns the base round-trip time of `sample`, or that of a longer path which a probe has found since.
  /// `target_delay` is the queueing delay that the flow aims at.
  Duration update_base_rtt(const AckSample& sample, double target_delay) {
    if (follows_path_) {
      const double step = std::min(kMinPathStepRatio * target_delay, kMinPathChange);
      const double delay = to_microseconds(sample.network_rtt - sample.base_rtt);
      if (delay < kEmptyQueueFraction * std::min(step, min_path_step_)) min_path_step_ = step;
    }
    path_rtt_ = std::min(path_rtt_, sample.network_rtt);
    return std::max(path_rtt_, sample.base_rtt);
  }
  /// `round_time` is how long the senders take to respond to a change. Returns true if a probe starts.
  ///
  /// For small calls the period at most doubles from one probe to the next, so a new delay is measured soon.
  /// In an incast the periods would then differ, and each sender would take the others' queue for its floor.
  bool start_due_probe(const AckSample& sample, double round_time, bool is_incast);
  /// The flow slows down until the returned end of the probe that has just started. Otherwise the delay may
  /// be its own queue, so the probe can only lower the floor.
  TimePoint join_probe() {
    has_joined_ = has_ever_joined_ = true;
    is_floor_provisional_ = false;
    return end_time_;
  }
  /// `sample` counts for the floor with a delay of at most `max_delay`.
  void record_ack(const AckSample& sample, double max_delay) {
    min_rtt_ = std::min(min_rtt_, sample.network_rtt);
    if (is_probing()) record_probe_sample(sample, max_delay);
  }
  /// The flow kept up with its load before `delay` arose, so that is the floor until a probe has measured it.
  void set_provisional_floor(double delay) {
    floor_ = delay;
    is_floor_provisional_ = true;
  }
  /// The flow's rate has shown that `delay` is the queue of other traffic.
  void set_floor(double delay) {
    floor_ = delay;
    is_floor_provisional_ = false;
  }
  /// Ends the current probe, and discards what earlier ones measured.
  void discard_measurements() {
    floor_ = standing_delay_ = 0;
    cancel_probe();
  }
  void cancel_probe() {
    max_round_time_ = 0;
    end_time_ = {};
  }
  void discard_provisional_floor() {
    if (std::exchange(is_floor_provisional_, false)) floor_ = 0;
  }

  /// Until this is true, the base round-trip time may include a queue that has never emptied.
  bool has_ever_joined() const { return has_ever_joined_; }
  double get_floor() const { return floor_; }
  /// Returns the floor without the delay that every sample of the latest period had.
  double get_jitter() const { return std::max(0.0, floor_ - standing_delay_); }
  /// True until an ack arrives for a packet that was sent after the probe.
  bool is_probing() const { return end_time_ != TimePoint{}; }

 private:
  /// A delay that lasts for a whole period and its probe is a longer path from this length on.
  static constexpr double kMinPathChange = 1000;
  /// This multiple of the target delay suffices if the queue was empty before: under kEmptyQueueFraction of
  /// that step.
  static constexpr double kMinPathStepRatio = 1.5;
  static constexpr double kEmptyQueueFraction = 0.33;

  void record_probe_sample(const AckSample& sample, double max_delay);
  /// Ends a period. Returns true if `standing_delay_` is a longer path.
  bool detect_longer_path(double previous_delay);

  double floor_ = 0;
  double standing_delay_ = 0;
  /// The smallest step that is a longer path, as of the latest sample with an empty queue.
  double min_path_step_ = kMinPathChange;
  Duration path_rtt_{};
  /// Since the previous probe.
  Duration min_rtt_ = Duration::max();
  /// Since the previous probe. The current value would start probes whenever a foreign queue happens to be
  /// short.
  double max_round_time_ = 0;
  std::optional<std::uint16_t> clock_;
  /// Of the latest probe.
  unsigned period_ticks_ = 0;
  bool follows_path_;
  bool is_floor_provisional_ = false;
  bool has_ever_joined_ = false;

  // Of the current probe.
  bool has_joined_ = false;
  TimePoint sample_start_time_;
  TimePoint end_time_;
  double delay_sum_ = 0;
  double sample_count_ = 0;
};

}  // namespace crpc::detail
