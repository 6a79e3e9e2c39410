#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "crpc/types.h"

namespace crpc::detail {

/// Gives each refused connection of a whole server a time at which it may send again. The times are spaced so
/// that refusals take a fixed part of the server's time, however many clients overload it, and so that those
/// return one by one. Thread-safe.
class RetrySchedule {
 public:
  /// Refusals take at most a sixteenth of the time.
  static constexpr int kSpacingFactor = 16;
  /// Bounds the time for which calls fail after an overload. It is reached at about 1,300 clients per thread.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(150);

  explicit RetrySchedule(std::size_t thread_count)
      : thread_count_(static_cast<Duration::rep>(thread_count)) {}

  /// Returns the first free time. `batch_cost` is the time that a thread spends on a
  /// batch beside its handlers.
  TimePoint reserve_time(Duration batch_cost, TimePoint now) {
    const Duration spacing = kSpacingFactor * batch_cost / thread_count_;
    TimePoint previous_time = last_time_.load(std::memory_order_relaxed);
    TimePoint time;
    do {
      time = std::min(std::max(previous_time, now) + spacing, now + kMaxDelay);
    } while (!last_time_.compare_exchange_weak(previous_time, time, std::memory_order_relaxed));
    return time;
  }

 private:
  Duration::rep thread_count_;
  std::atomic<TimePoint> last_time_{};
};

}  // namespace crpc::detail
