#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Finds the connection of a socket that takes more than two thirds of a thread's time. At most one can, so
/// one leaky bucket suffices, and the connections need no state.
class SaturationDetector {
 public:
  bool is_saturating(std::uint64_t connection_id) const {
    return connection_id == connection_id_ && excess_ > kThreshold;
  }

  /// Records that the socket worked for one connection from `start_time` to `end_time`.
  void record_work(std::uint64_t connection_id, TimePoint start_time, TimePoint end_time) {
    start_time = std::max(start_time, end_time_);
    excess_ = std::max(excess_ - (start_time - end_time_) * 2 / 3, Duration::zero());
    end_time_ = end_time;
    if (excess_ == Duration::zero()) connection_id_ = connection_id;
    const Duration duration = end_time - start_time;
    excess_ += connection_id == connection_id_ ? std::min(duration / 3, kMaxStep) : -duration * 2 / 3;
    excess_ = std::clamp(excess_, Duration::zero(), kThreshold + kMaxStep);
  }

 private:
  /// Full use of a thread reaches this in 6 ms.
  static constexpr Duration kThreshold = std::chrono::milliseconds(2);
  /// One slow handler is not saturation.
  static constexpr Duration kMaxStep = kThreshold / 2;

  std::uint64_t connection_id_ = 0;
  /// The time that the connection has used beyond the two thirds.
  Duration excess_{};
  TimePoint end_time_;
};

}  // namespace crpc::detail
