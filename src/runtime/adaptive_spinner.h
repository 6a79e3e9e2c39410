#pragma once

#include <algorithm>
#include <chrono>

#include "crpc/types.h"

namespace crpc::detail {

/// Spins before a thread blocks, for as long as spinning succeeds. Each failure doubles the number of
/// waits that skip the spin, which bounds the waste with a distant server or a shared core.
class AdaptiveSpinner {
 public:
  /// Returns whether `is_ready` became true within `max_duration`.
  template <class Predicate>
  bool spin_until(Duration max_duration, Predicate is_ready) {
    if (remaining_skips_ != 0) {
      --remaining_skips_;
      return false;
    }
    const TimePoint deadline = std::chrono::steady_clock::now() + max_duration;
    while (std::chrono::steady_clock::now() < deadline) {
      if (is_ready()) {
        skip_count_ /= 2;
        return true;
      }
    }
    remaining_skips_ = skip_count_;
    skip_count_ = std::min(2 * skip_count_ + 1, kMaxSkipCount);
    return false;
  }

 private:
  static constexpr unsigned kMaxSkipCount = 127;

  unsigned skip_count_ = 0;
  unsigned remaining_skips_ = 0;
};

}  // namespace crpc::detail
