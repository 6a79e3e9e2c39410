#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "crpc/types.h"

namespace crpc::replication::detail {

/// Heartbeats and acknowledgements wait for the end of a turn, which therefore starts no entry after this
/// long.
inline constexpr Duration kMaxApplyTime = std::chrono::microseconds(500);

/// Returns the next estimate of the time per call. One `sample`, which may have been preempted, changes it
/// only by a bounded factor.
inline Duration follow_call_time(Duration estimate, Duration sample) {
  return std::max(std::clamp(sample, estimate / 2, estimate * 8), Duration(1));
}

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

  void record_group(std::size_t call_count, Duration duration) {
    call_time_ = follow_call_time(call_time_, duration / static_cast<Duration::rep>(call_count));
    recent_call_count_ =
        std::max({call_count, recent_call_count_ - recent_call_count_ / 8, kMinRecentCallCount});
  }

 private:
  static constexpr std::size_t kMinRecentCallCount = 32;

  Duration call_time_ = std::chrono::microseconds(1);
  /// A few cheap calls say little about the next burst, so groups grow by steps.
  std::size_t recent_call_count_ = kMinRecentCallCount;
};

/// The unapplied work that keeps the log thread busy across a commit. More would only be a queue in which no
/// call can be refused or overtaken.
class ApplyWindow {
 public:
  static constexpr Duration kMinWindow = std::chrono::milliseconds(4);

  Duration get_window() const { return kMinWindow + 2 * commit_time_; }
  /// The log thread had nothing to apply until a group was confirmed, `latency` after it was gathered. One
  /// stall counts only in part, unless the backups were applying a long command.
  void record_wait(Duration latency) {
    commit_time_ = std::max(commit_time_, std::min(latency, get_window() + apply_time_));
  }
  /// Follows each entry. `apply_time` is at most the expected one: a surprise says little about the next.
  void record_entry(Duration apply_time) {
    apply_time_ = std::max(apply_time, apply_time_ - apply_time_ / 8);
  }
  void advance_time(TimePoint now) {
    commit_time_ -= std::min(commit_time_ / 8, (now - std::exchange(time_, now)) / kDecayDivisor);
  }

 private:
  static constexpr int kDecayDivisor = 32;

  /// That of the longest recent entry.
  Duration apply_time_{};
  /// The highest recent latency.
  Duration commit_time_{};
  TimePoint time_;
};

/// Tells whether the log thread finishes so many calls that a FairQueue would cost the sockets much of their
/// time. It is not needed then: at that rate, the default Limits::max_deferred_calls take about 250 ms.
class CallRateMeter {
 public:
  bool is_rate_high() const { return low_interval_count_ < 2; }

  /// A wait for a commit counts only in part, and a stall of the log thread only in one interval, so that
  /// neither makes the backlog that it causes more expensive.
  void record_group(std::size_t call_count, TimePoint start_time, TimePoint end_time) {
    duration_ +=
        std::min(start_time - std::exchange(end_time_, end_time), kMaxCountedPause) + (end_time - start_time);
    call_count_ += static_cast<Duration::rep>(call_count);
    if (duration_ < kInterval && kMaxTimePerCall * call_count_ < kInterval) return;
    low_interval_count_ =
        duration_ <= kMaxTimePerCall * call_count_ ? 0 : std::min(low_interval_count_ + 1, 2);
    duration_ = {};
    call_count_ = 0;
  }

 private:
  static constexpr Duration kMaxTimePerCall = std::chrono::microseconds(4);
  static constexpr Duration kInterval = std::chrono::milliseconds(50);
  static constexpr Duration kMaxCountedPause = std::chrono::milliseconds(10);

  TimePoint end_time_;
  /// Of the current interval.
  Duration duration_{};
  Duration::rep call_count_ = 0;
  int low_interval_count_ = 2;
};

}  // namespace crpc::replication::detail
