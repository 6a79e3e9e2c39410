#pragma once

#include <algorithm>
#include <utility>

#include "core/congestion/congestion_controller.h"

namespace crpc::detail {

/// A connection that starts behind a full queue takes that queue for its base round-trip time, and then
/// starves the earlier ones. While the receiver reports overflow, this filter discounts the measured base,
/// which drains the queue. Times are in microseconds.
class BaseRttFilter {
 public:
  /// `max_shared_rtt` is the longest base that is accepted while many senders overflow a queue.
  explicit BaseRttFilter(double max_shared_rtt) : max_shared_rtt_(max_shared_rtt) {}

  /// Returns true if `sample` is the first to report an overflow, and the connection is still young.
  bool record_sample(const DelaySample& sample) {
    if (std::exchange(has_overflow_, sample.has_overflow) != sample.has_overflow)
      record_transition(sample.now);
    if (startup_samples_left_ == 0 || --startup_samples_left_ == 0 || !has_overflow_) return false;
    startup_samples_left_ = 0;
    ramp_start_time_ = sample.now;
    return true;
  }

  double discount_rtt(const DelaySample& sample, double measured_rtt) const {
    if (!has_overflow_) return measured_rtt;
    // Many senders hold a queue even at their smallest windows, so draining cannot reveal the base.
    if (sample.now >= cap_start_time_ && sample.sender_count >= kMinSenderCount)
      measured_rtt = std::min(measured_rtt, max_shared_rtt_);
    return measured_rtt * std::min(1.0, to_microseconds(sample.now - ramp_start_time_) / kRampTime);
  }

 private:
  /// After an overflow within this many samples, the base is phased in from zero over kRampTime.
  static constexpr int kStartupSampleCount = 64;
  static constexpr double kRampTime = 300000;
  static constexpr int kMinSenderCount = 16;
  static constexpr Duration kMaxDrainDuration = std::chrono::seconds(5);
  static constexpr Duration kMinCapDelay = std::chrono::milliseconds(500);
  static constexpr Duration kMaxCapDelay = std::chrono::seconds(60);

  // An overflow that ends soon after the cap suggests that the base is that of the path. It may have ended
  // for another reason, so the next overflow applies the cap again, with exponential backoff.
  void record_transition(TimePoint now) {
    if (has_overflow_) {
      cap_start_time_ = now + cap_delay_;
    } else if (now >= cap_start_time_) {
      cap_delay_ = now < cap_start_time_ + kMaxDrainDuration
                       ? std::clamp(16 * cap_delay_, kMinCapDelay, kMaxCapDelay)
                       : Duration::zero();
    }
  }

  double max_shared_rtt_;
  Duration cap_delay_{};
  TimePoint cap_start_time_;
  TimePoint ramp_start_time_;
  int startup_samples_left_ = kStartupSampleCount;
  bool has_overflow_ = false;
};

}  // namespace crpc::detail
