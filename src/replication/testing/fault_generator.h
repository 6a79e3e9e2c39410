#pragma once

#include <cstdint>
#include <functional>

#include "crpc/types.h"

namespace crpc::replication::detail {

/// Runs `task` after `delay` of virtual time, never inside this call.
using TaskScheduler = std::function<void(Duration delay, std::function<void()> task)>;

/// SplitMix64. Unlike the standard distributions, it gives the same values with every library, and seeding
/// it costs nothing.
class FaultGenerator {
 public:
  explicit FaultGenerator(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw_integer() {
    std::uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  /// Both bounds are included.
  std::uint64_t draw_integer(std::uint64_t min, std::uint64_t max) {
    return max > min ? min + draw_integer() % (max - min + 1) : min;
  }
  Duration draw_duration(Duration min, Duration max) {
    return Duration(draw_integer(min.count(), max.count()));
  }
  bool draw_event(double probability) {
    return probability > 0 && static_cast<double>(draw_integer() >> 11) * 0x1p-53 < probability;
  }

 private:
  std::uint64_t state_;
};

}  // namespace crpc::replication::detail
