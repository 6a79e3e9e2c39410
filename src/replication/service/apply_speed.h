#pragma once

#include <algorithm>
#include <cstddef>

#include "crpc/types.h"

namespace crpc::replication::detail {

/// Heartbeats and acknowledgements wait for the end of a turn, which therefore starts no entry after this
/// long.
inline constexpr Duration kMaxApplyTime = std::chrono::microseconds(500);

/// Follows the speed of the state machine, so that an entry takes about kMaxApplyTime at most.
class ApplySpeed {
 public:
  Duration estimate_time(std::size_t call_count) const {
    return call_time_ * static_cast<Duration::rep>(call_count);
  }
  /// A group of this many calls takes no further batch.
  std::size_t get_full_call_count() const {
    return std::clamp<std::size_t>(kMaxApplyTime / call_time_, 1, 2 * recent_call_count_);
  }

  /// One group, which may have been preempted, changes the estimate only by a bounded factor.
  void record_group(std::size_t call_count, Duration duration) {
    const Duration sample = duration / static_cast<Duration::rep>(call_count);
    call_time_ = std::max(std::clamp(sample, call_time_ / 2, call_time_ * 8), Duration(1));
    recent_call_count_ =
        std::max({call_count, recent_call_count_ - recent_call_count_ / 8, kMinRecentCallCount});
  }

 private:
  static constexpr std::size_t kMinRecentCallCount = 32;

  Duration call_time_ = std::chrono::microseconds(1);
  /// A few cheap calls say little about the next burst, so groups grow by steps.
  std::size_t recent_call_count_ = kMinRecentCallCount;
};

}  // namespace crpc::replication::detail
