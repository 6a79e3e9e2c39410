#pragma once

#include "core/admission/backlog_limiter.h"
#include "core/admission/queue_delay_limiter.h"
#include "core/server/response_estimate.h"
#include "crpc/server_call.h"
#include "crpc/statistics.h"
#include "wire/entries.h"

namespace crpc::detail {

/// The handler of a method, its metrics, and what admission control has measured of it.
struct RegisteredMethod {
  /// Two clock readings take longer than a small call, so handler time is sampled.
  static constexpr Duration kMinSampleInterval = std::chrono::milliseconds(1);
  /// The estimated handler time after which the dispatcher reads the clock.
  static constexpr Duration kClockInterval = std::chrono::microseconds(100);

  explicit operator bool() const { return statistics != nullptr; }

  void record_inline_time(Duration sample) {
    inline_time = smooth_handler_time(inline_time, sample);
    max_run_calls = static_cast<std::size_t>(kClockInterval / std::max(inline_time, Duration(1))) + 1;
  }
  /// Follows the answer to a call that was sampled at `sample_time`.
  void decay_response_estimate(TimePoint sample_time) const {
    response_estimate->decay_estimate(sample_time, kMinSampleInterval);
  }
  /// Returns the memory that the next response may need, or zero if it is expected to be small.
  std::size_t estimate_response_bytes() const {
    return std::max(reserved_response_bytes, response_estimate->get_bytes());
  }
  /// A deferred call that arrived with `timeout` remaining has succeeded after `latency`.
  void record_deferred_success(Duration latency, Duration timeout, TimePoint now) {
    deferral_limiter.record_progress(1, latest_time_remaining, now);
    if (!deferral_limiter.is_overloaded(now)) late_answer_latency = max_limited_timeout = {};
    if (latency >= timeout) late_answer_latency = std::max(late_answer_latency, latency);
    // The quarter covers calls with the same timeout that have spent less of it in their client.
    max_limited_timeout = std::max(max_limited_timeout, std::min(2 * latency, timeout + timeout / 4));
    deferral_limiter.record_lateness(latency >= timeout, now);
  }
  /// An overload of calls with shorter timeouts refuses no call that could wait as long as they did, and none
  /// while the calls with its own timeout are fast. A queue would delay those too.
  bool admit_deferred_call(Duration time_remaining, TimePoint now) {
    if (deferral_limiter.is_overloaded(now) && late_answer_latency >= time_remaining / 2 &&
        time_remaining <= max_limited_timeout &&
        !deferral_limiter.admit_work(
            BacklogLimiter::compute_rate(static_cast<double>(deferred_call_count), time_remaining), now))
      return false;
    latest_time_remaining = time_remaining;
    return true;
  }

  /// Both belong to the running thread; see MethodSet.
  const Handler* handler = nullptr;
  StatisticsTable<ServerMethodStatistics>::Row* statistics = nullptr;
  TimePoint next_sample_time;
  /// The mean time until the handler returns.
  Duration inline_time{};
  /// The calls that take about kClockInterval.
  std::size_t max_run_calls = 1;
  ResponseEstimate* response_estimate = nullptr;
  /// MethodOptions::max_response_bytes if that is large, and otherwise zero.
  std::size_t reserved_response_bytes = 0;
  /// Its deferred calls, which wait in a queue of the application.
  std::size_t deferred_call_count = 0;
  /// Of the latest admitted call. It stands for the timeouts of the deferred calls, which do not keep theirs.
  Duration latest_time_remaining{};
  /// The longest time from arrival to answer among the deferred calls that were late in the current overload.
  Duration late_answer_latency{};
  /// The longest timeout T for which a call with about T or more took T/2 in the current overload.
  Duration max_limited_timeout{};
  BacklogLimiter deferral_limiter;
};

}  // namespace crpc::detail
