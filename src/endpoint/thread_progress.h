#pragma once

#include <atomic>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Shows the other threads of a pool whether one thread keeps up with its sockets. A *round* polls each of
/// them once.
class alignas(64) ThreadProgress {
 public:
  /// The interval at which a late thread is checked, and the number of checks after which it is stuck.
  /// Counting checks, not time, keeps a pause of the whole process from looking like stuck threads.
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
  static constexpr std::uint32_t kStuckCheckCount = 5;

  // For the thread itself.
  /// Returns true if the thread was stuck until now.
  bool record_round(TimePoint now) {
    const bool was_waiting = wait_time_.load(std::memory_order_relaxed) != TimePoint::max();
    if (!was_waiting && now < get_round_time() + kPublishInterval) return false;
    round_time_.store(now, std::memory_order_relaxed);
    wait_time_.store(TimePoint::max(), std::memory_order_release);
    return check_count_.load(std::memory_order_relaxed) != 0 && check_count_.exchange(0) >= kStuckCheckCount;
  }
  bool has_waited(TimePoint now) const { return wait_time_.load(std::memory_order_relaxed) < now; }
  /// From `time` until its next round, the thread waits for its sockets.
  void record_wait(TimePoint time) { wait_time_.store(time, std::memory_order_relaxed); }

  TimePoint get_round_time() const { return round_time_.load(std::memory_order_relaxed); }
  /// True if at `now` the thread does not wait, and has started no round since `time`.
  bool is_late(TimePoint time, TimePoint now) const {
    return now < wait_time_.load(std::memory_order_acquire) && get_round_time() < time;
  }
  TimePoint get_check_time() const {
    return std::max(get_round_time(), checked_time_.load(std::memory_order_relaxed)) + kCheckInterval;
  }
  /// For another thread that finds this one late. Returns true if the thread counts as stuck from now on.
  bool record_lateness(TimePoint now) {
    TimePoint checked_time = checked_time_.load(std::memory_order_relaxed);
    return now >= get_check_time() && !is_stuck() &&
           checked_time_.compare_exchange_strong(checked_time, now) &&
           check_count_.fetch_add(1) + 1 == kStuckCheckCount;
  }
  bool is_stuck() const { return check_count_.load(std::memory_order_relaxed) >= kStuckCheckCount; }

 private:
  /// Each publication takes the cache line from the threads that read it.
  static constexpr Duration kPublishInterval = std::chrono::microseconds(10);

  std::atomic<TimePoint> round_time_{TimePoint{}};
  /// TimePoint::max() while the thread works or spins.
  std::atomic<TimePoint> wait_time_{TimePoint{}};
  std::atomic<TimePoint> checked_time_{TimePoint{}};
  std::atomic<std::uint32_t> check_count_{0};
};

}  // namespace crpc::detail
