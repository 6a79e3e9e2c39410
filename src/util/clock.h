#pragma once

#include "crpc/types.h"

namespace crpc::detail {

/// A monotonic clock whose readings are after TimePoint{}.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual TimePoint get_time() const = 0;
};

/// Returns `time + duration`, or TimePoint::max() if that overflows.
inline TimePoint add_saturating(TimePoint time, Duration duration) {
  return duration >= TimePoint::max() - time ? TimePoint::max() : time + duration;
}

}  // namespace crpc::detail
