#pragma once

#include "crpc/types.h"

namespace crpc::detail {

/// A monotonic clock whose readings are after TimePoint{}.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual TimePoint get_time() const = 0;
  /// Returns a cheaper reading that may be about 2 us old. For the endpoint's thread only.
  virtual TimePoint get_recent_time() const { return get_time(); }
  /// As get_recent_time, but about 20 us old at most.
  virtual TimePoint get_coarse_time() const { return get_time(); }
  /// Returns the time of day, for reports only. That of a virtual clock starts in 1970.
  virtual std::chrono::system_clock::time_point get_system_time() const {
    return std::chrono::system_clock::time_point(get_time().time_since_epoch());
  }
};

/// Returns `time + duration`, or TimePoint::max() if that overflows.
inline TimePoint add_saturating(TimePoint time, Duration duration) {
  return duration >= TimePoint::max() - time ? TimePoint::max() : time + duration;
}

}  // namespace crpc::detail
