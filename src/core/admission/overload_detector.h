#pragma once

#include <algorithm>

#include "util/clock.h"

namespace crpc::detail {

/// Tells sustained overload of a queue from a burst or a stall. Its unit of time is the median timeout of the
/// queue's calls. Overload starts when calls have been late for half of it, or for 100 ms, while the queue
/// never became short, and ends when the queue is idle or has not been long for a whole one.
/// journal/overload-model.md has the measurements.
class OverloadDetector {
 public:
  bool is_overloaded(TimePoint now) const { return is_confirmed_ && now < end_time_; }
  /// Returns zero before the first record_timeout.
  Duration get_median_timeout() const { return median_timeout_; }

  /// `timeout` is the time that a call had remaining when it entered the queue.
  void record_timeout(Duration timeout) {
    // One step per sample, so that neither a retransmission nor a call without a deadline moves it far.
    const Duration step = median_timeout_ / kMedianStepDivisor;
    median_timeout_ = step <= Duration::zero()
                          ? timeout
                          : median_timeout_ + std::clamp(timeout - median_timeout_, -step, step);
  }
  void record_short_queue() {
    if (!is_confirmed_) end_time_ = {};
  }
  /// No call waits, and none is held back elsewhere.
  void record_idle_queue() { end_time_ = {}; }
  /// Prolongs an overload or its onset, but starts neither.
  void record_long_queue(TimePoint now) {
    if (now < end_time_) postpone_end(now);
  }
  void record_late_call(TimePoint now) {
    if (now >= end_time_) {
      start_time_ = now;
      is_confirmed_ = false;
    }
    postpone_end(now);
    is_confirmed_ |= now - start_time_ >= std::min(median_timeout_ / 2, kMaxOnsetDuration);
  }

 private:
  static constexpr int kMedianStepDivisor = 16;
  /// The backlog of any stall is refused in less time.
  static constexpr Duration kMaxOnsetDuration = std::chrono::milliseconds(100);

  void postpone_end(TimePoint now) { end_time_ = std::max(end_time_, add_saturating(now, median_timeout_)); }

  Duration median_timeout_{};
  TimePoint start_time_;
  TimePoint end_time_;
  bool is_confirmed_ = false;
};

}  // namespace crpc::detail
