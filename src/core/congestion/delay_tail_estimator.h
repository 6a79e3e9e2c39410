#pragma once

#include <algorithm>

#include "crpc/types.h"

namespace crpc::detail {

/// Postpones the first probe on long paths while probes find late packets instead of lost ones. All
/// connections of an endpoint share it, because one with a few calls per second has too few samples.
class DelayTailEstimator {
 public:
  /// On a shorter path a needless probe costs less than a late one.
  static constexpr Duration kMinBaseRtt = std::chrono::microseconds(400);

  void record_timely_packet() { scale_factor(1 - 1.0 / 4096); }
  /// The packet was echoed after its probe had left.
  void record_late_packet() { scale_factor(1.25); }
  /// The echo of a probe showed that the packet or its reply was lost.
  void record_lost_packet() { scale_factor(0.25); }

  Duration compute_probe_delay(Duration base_rtt) const {
    return std::chrono::duration_cast<Duration>((factor_ - 1) * base_rtt);
  }

 private:
  static constexpr double kMaxFactor = 64;

  void scale_factor(double multiplier) { factor_ = std::clamp(factor_ * multiplier, 1.0, kMaxFactor); }

  double factor_ = 1;
};

}  // namespace crpc::detail
