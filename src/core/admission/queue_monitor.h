#pragma once

#include <algorithm>

#include "util/clock.h"

namespace crpc::detail {

/// Moves `median`, which is zero without samples, one step toward `sample`. Neither a retransmission nor a
/// call without a deadline thus moves it far.
inline void update_median(Duration& median, Duration sample) {
  const Duration step = median / 16;
  median = step <= Duration::zero() ? sample : median + std::clamp(sample - median, -step, step);
}

/// Detects overload of any queue: a session's, the socket's, a worker's, a method's deferred calls, or the
/// transfers of one direction. T is the longest timeout that a call has missed in the queue.
///
/// Overload starts when calls have been late for T/2, or kMaxOnsetDuration, without a short wait between
/// them. It ends when the waits have been short for T/8, or no call has been served for T. Refused calls are
/// not recorded, so refusals cannot prolong it.
///
/// During overload, the owner limits a call's wait to its timeout divided by `kMaxWaitDivisor`. A wait of up
/// to half of that limit is short.
template <int kMaxWaitDivisor>
class QueueMonitor {
 public:
  bool is_overloaded(TimePoint now) const { return is_confirmed_ && !is_expired(now); }
  /// True if calls with about `timeout`, or a longer one, are late.
  bool is_overloaded(Duration timeout, TimePoint now) const {
    return is_overloaded(now) && timeout - timeout / 5 <= late_timeout_;
  }
  bool has_late_call() const { return late_timeout_ != Duration::zero(); }

  void record_late_call(Duration timeout, TimePoint now) {
    if (is_expired(now)) *this = {};
    if (late_timeout_ == Duration::zero()) start_time_ = now;
    late_timeout_ = std::max(late_timeout_, timeout);
    record_backlog(now);
    is_confirmed_ |= now - start_time_ >= std::min(late_timeout_ / 2, kMaxOnsetDuration);
  }
  /// A call is served after `wait`.
  void record_wait(Duration wait, TimePoint now) {
    if (late_timeout_ == Duration::zero()) [[likely]]
      return;
    const bool is_long = wait > late_timeout_ / (2 * kMaxWaitDivisor);
    const bool is_held =
        is_confirmed_ && now - backlog_time_ <= std::max(late_timeout_ / 8, kMinHoldDuration);
    if (is_expired(now) || (!is_long && !is_held)) {
      *this = {};
    } else if (is_long) {
      record_backlog(now);
    }
  }
  /// Calls wait until `time`: in the queue, or in a client that was refused.
  void record_backlog(TimePoint time) { backlog_time_ = std::max(backlog_time_, time); }

 private:
  /// The backlog of any stall is refused in less time.
  static constexpr Duration kMaxOnsetDuration = std::chrono::milliseconds(100);
  /// Clients that collect and shed calls leave an overloaded queue empty for a few milliseconds at a time.
  static constexpr Duration kMinHoldDuration = std::chrono::milliseconds(10);

  bool is_expired(TimePoint now) const { return now - backlog_time_ > late_timeout_; }

  /// T, or zero.
  Duration late_timeout_{};
  TimePoint start_time_;
  TimePoint backlog_time_;
  bool is_confirmed_ = false;
};

}  // namespace crpc::detail
