#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// Detects that something is lost every time although the server acknowledges packets.
class StallDetector {
 public:
  void record_progress() { loss_count_ = 0; }

  /// Returns true if the losses since the latest progress have lasted for `timeout`.
  bool record_loss(TimePoint now, Duration timeout) {
    // The first losses do not start the timeout: a pause or a partition may follow them.
    const Duration interval = now - std::exchange(last_loss_time_, now);
    if (loss_count_ < kMinLossCount) {
      ++loss_count_;
      elapsed_time_ = {};
      return false;
    }
    // Nothing was attempted during a long interval, such as a pacing gap.
    elapsed_time_ += std::min(interval, timeout / kMinTimedLossCount);
    return elapsed_time_ >= timeout;
  }

 private:
  static constexpr std::uint32_t kMinLossCount = 64;
  static constexpr int kMinTimedLossCount = 32;

  TimePoint last_loss_time_;
  Duration elapsed_time_{};
  std::uint32_t loss_count_ = 0;
};

}  // namespace crpc::detail
