#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/admission/overload_detector.h"

namespace crpc::detail {

/// Bounds the deferred calls of one method, which wait in a queue of the application. While its responses
/// are late, a call is admitted only if those ahead of it will be answered in half of its budget (Little's
/// law). If that halves the response rate, the calls were slow and not queued, and the limit ends.
class DeferralLimiter {
 public:
  bool admit_call(Duration budget, TimePoint now) {
    if (!detector_.is_overloaded(now) || call_count_ * response_interval_ <= budget / 2) [[likely]]
      return true;
    // Without responses the rate is not measured, so refusals alone would sustain the overload for ever.
    if (now < period_start_time_ + OverloadDetector::kHoldDuration) detector_.record_miss(now);
    return false;
  }

  void add_call() { ++call_count_; }
  void remove_call() { --call_count_; }

  /// A deferred call was answered with success.
  void record_response(TimePoint deadline, TimePoint now) {
    ++response_count_;
    if (now >= period_start_time_ + OverloadDetector::kOnsetDuration) [[unlikely]]
      end_period(now);
    now >= deadline ? detector_.record_miss(now) : detector_.record_short_queue();
  }

 private:
  void end_period(TimePoint now) {
    response_interval_ = (now - std::exchange(period_start_time_, now)) / std::exchange(response_count_, 0);
    if (!detector_.is_overloaded(now) || response_interval_ < min_response_interval_)
      min_response_interval_ = response_interval_;
    if (response_interval_ > 2 * min_response_interval_) detector_ = {};
  }

  OverloadDetector detector_;
  std::int64_t call_count_ = 0;
  /// The mean time between the responses of the previous period, and its minimum during the overload.
  Duration response_interval_{};
  Duration min_response_interval_{};
  TimePoint period_start_time_;
  std::int64_t response_count_ = 0;
};

}  // namespace crpc::detail
