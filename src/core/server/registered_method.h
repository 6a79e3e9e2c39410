#pragma once

#include "core/admission/backlog_limiter.h"
#include "core/admission/queue_delay_limiter.h"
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
  void record_deferred_success(const BacklogLimiter::Success& success, TimePoint now) {
    deferral_limiter.record_success(success, deferred_call_count, now);
  }
  bool admit_deferred_call(std::uint64_t connection_id, Duration time_remaining, TimePoint now) {
    return deferral_limiter.admit_call(connection_id, deferred_call_count, time_remaining, now);
  }

  /// Both belong to the running thread; see MethodSet.
  const Handler* handler = nullptr;
  StatisticsTable<ServerMethodStatistics>::Row* statistics = nullptr;
  TimePoint next_sample_time;
  /// The mean time until the handler returns.
  Duration inline_time{};
  /// The calls that take about kClockInterval.
  std::size_t max_run_calls = 1;
  /// MethodOptions::max_response_bytes if that is large, and otherwise zero.
  std::size_t reserved_response_bytes = 0;
  /// Its deferred calls, which wait in a queue of the application.
  std::size_t deferred_call_count = 0;
  BacklogLimiter deferral_limiter;
};

}  // namespace crpc::detail
