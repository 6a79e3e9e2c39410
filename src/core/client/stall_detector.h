#pragma once

#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Detects that something is lost every time although the server acknowledges packets.
class StallDetector {
 public:
  void record_progress() { loss_count_ = 0; }

  /// Returns true if the losses since the latest progress have lasted for `timeout`.
  bool record_loss(TimePoint now, Duration timeout) {
    // The first losses do not start the timeout: a pause or a partition may follow them.
    if (loss_count_ < kMinLossCount && ++loss_count_ == kMinLossCount) start_time_ = now;
    return loss_count_ == kMinLossCount && now - start_time_ >= timeout;
  }

 private:
  static constexpr std::uint32_t kMinLossCount = 64;

  TimePoint start_time_;
  std::uint32_t loss_count_ = 0;
};

}  // namespace crpc::detail
