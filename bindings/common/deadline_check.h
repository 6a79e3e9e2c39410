#pragma once

#include <chrono>

#include "crpc/types.h"

namespace crpc::bindings {

/// The wall clock is at least 50 years ahead of the monotonic clock, which starts at boot.
inline constexpr std::chrono::years kMaxDeadlineDistance(10);

/// Detects a deadline from the wrong clock, which a plain number cannot prevent as a TimePoint does.
inline bool is_wall_clock_time(TimePoint deadline) {
  return deadline != TimePoint::max() && deadline > std::chrono::steady_clock::now() + kMaxDeadlineDistance;
}

}  // namespace crpc::bindings
