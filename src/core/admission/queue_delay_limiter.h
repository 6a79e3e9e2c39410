#pragma once

#include <algorithm>
#include <cstdint>

#include "core/admission/overload_detector.h"

namespace crpc::detail {

/// A shorter delay is no queue, unless it is a noticeable part of a call's timeout.
inline constexpr Duration kMinQueueDelay = std::chrono::milliseconds(1);

/// Returns the moving average `mean`, which is zero without samples, after one more `sample`.
inline Duration smooth_handler_time(Duration mean, Duration sample) {
  return mean == Duration::zero() ? sample : mean + (sample - mean) / 4;
}

/// Decides whether a call that leaves a queue runs. It serves the queues whose delay can be read off each
/// call: the socket's and the worker pool's.
class QueueDelayLimiter {
 public:
  enum class Verdict : std::uint8_t { kRun, kLate, kOverloaded };

  struct QueuedCall {
    Duration wait;
    /// When it entered the queue.
    Duration time_remaining;
    Duration handler_time;
  };

  /// True if `call` cannot finish in time. A quarter of the wait is left for the answer. A call that has not
  /// waited runs whatever its `handler_time` is, so that a wrong estimate is corrected.
  static bool is_call_late(const QueuedCall& call) {
    return call.wait + call.wait / 4 + std::min(call.handler_time, 4 * call.wait) >= call.time_remaining;
  }

  bool is_overloaded(TimePoint now) const { return detector_.is_overloaded(now); }

  Duration get_median_timeout() const { return detector_.get_median_timeout(); }

  /// Calls wait until `time`: in a long queue, or in a client that was refused.
  void record_backlog(TimePoint time) { min_idle_time_ = std::max(min_idle_time_, time + kMaxOverloadGap); }

  /// `queue_delay` is the wait of the queue's oldest call, which `call` may have overtaken.
  Verdict check_call(const QueuedCall& call, Duration queue_delay, TimePoint now) {
    const bool is_late = is_call_late(call);
    // Only the calls that meet a queue count for the median, or those between two bursts would set it.
    if (!is_late && queue_delay < std::min(kMinQueueDelay, call.time_remaining / (2 * kMaxWaitDivisor)))
        [[likely]] {
      now >= min_idle_time_ ? detector_.record_idle_queue() : detector_.record_short_queue();
      return Verdict::kRun;
    }
    detector_.record_timeout(call.time_remaining);
    const Duration timeout = detector_.get_median_timeout();
    if (queue_delay <= timeout / kMaxWaitDivisor) {
      detector_.record_short_queue();
    } else {
      record_backlog(now);
      is_late ? detector_.record_late_call(now) : detector_.record_long_queue(now);
    }
    // A limit per call alone would starve the clients whose calls have waited in their own queues.
    if (is_overloaded(now) && call.wait > std::max(timeout, call.time_remaining) / kMaxWaitDivisor)
      return Verdict::kOverloaded;
    return is_late ? Verdict::kLate : Verdict::kRun;
  }

 private:
  /// A call whose datagram is lost passes the queue about three times: a PTO and a second round trip.
  static constexpr int kMaxWaitDivisor = 8;
  /// Clients that collect and shed calls leave an overloaded queue empty for a few milliseconds at a time.
  static constexpr Duration kMaxOverloadGap = std::chrono::milliseconds(10);

  OverloadDetector detector_;
  /// From this time on, a call that meets no queue ends an overload.
  TimePoint min_idle_time_;
};

}  // namespace crpc::detail
