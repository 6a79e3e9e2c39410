#pragma once

#include <algorithm>
#include <cstdint>

#include "core/admission/queue_monitor.h"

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

  bool is_overloaded(TimePoint now) const { return monitor_.is_overloaded(now); }
  /// Of the calls that have met a queue, or zero.
  Duration get_median_timeout() const { return median_timeout_; }
  /// A client that was refused holds its calls until `time`.
  void record_backlog(TimePoint time) { monitor_.record_backlog(time); }

  /// `queue_delay` is the wait of the queue's oldest call, which `call` may have overtaken.
  Verdict check_call(const QueuedCall& call, Duration queue_delay, TimePoint now) {
    const bool is_late = is_call_late(call);
    // Only the calls that meet a queue count for the median, or those between two bursts would set it.
    if (is_late || queue_delay >= std::min(kMinQueueDelay, call.time_remaining / (2 * kMaxWaitDivisor)))
        [[unlikely]]
      update_median(median_timeout_, call.time_remaining);
    // A retransmission, or a call that has spent its time in its client, is late in any queue.
    if (is_late && queue_delay > median_timeout_ / 2) [[unlikely]] {
      monitor_.record_late_call(std::max(median_timeout_, call.time_remaining), now);
    } else {
      monitor_.record_wait(queue_delay, now);
    }
    // A limit per call alone would starve the clients whose calls have waited in their own queues.
    if (monitor_.is_overloaded(call.time_remaining, now) &&
        call.wait > std::max(median_timeout_, call.time_remaining) / kMaxWaitDivisor)
      return Verdict::kOverloaded;
    return is_late ? Verdict::kLate : Verdict::kRun;
  }

 private:
  /// A call whose datagram is lost passes the queue about three times: a PTO and a second round trip.
  static constexpr int kMaxWaitDivisor = 8;

  QueueMonitor<kMaxWaitDivisor> monitor_;
  Duration median_timeout_{};
};

}  // namespace crpc::detail
