#pragma once

#include "crpc/types.h"

namespace crpc::detail {

/// Tells sustained overload of a queue from a burst or a stall. Overload starts when calls have missed their
/// deadlines for kOnsetDuration without the queue becoming short, and ends after kHoldDuration without a
/// miss. docs/architecture.md explains the model, and journal/admission-control.md the values.
class OverloadDetector {
 public:
  static constexpr Duration kOnsetDuration = std::chrono::milliseconds(100);
  static constexpr Duration kHoldDuration = std::chrono::seconds(1);

  bool is_overloaded(TimePoint now) const { return now < end_time_; }
  void record_short_queue() { onset_time_ = {}; }
  /// A call was late, or was refused because of the overload.
  void record_miss(TimePoint now) {
    if (onset_time_ == TimePoint{} || now > onset_time_ + kHoldDuration) onset_time_ = now + kOnsetDuration;
    if (is_overloaded(now) || now >= onset_time_) record_overload(now);
  }
  void record_overload(TimePoint now) { end_time_ = now + kHoldDuration; }

 private:
  /// When a further miss starts the overload, or TimePoint{}.
  TimePoint onset_time_;
  TimePoint end_time_;
};

}  // namespace crpc::detail
