#pragma once

#include <algorithm>

#include "crpc/server_call.h"
#include "crpc/slow_calls.h"

namespace crpc::detail {

/// True for the request for a shard map, which a backup defers on purpose and which has no effect. As a
/// latency, a slow call or an unknown outcome, it would report a fault of a healthy replica.
constexpr bool is_long_poll(MethodId method) { return method == 0xFF10; }
/// The timeout of a long poll exceeds the longest time for which its server defers it by this much.
inline constexpr Duration kLongPollTimeoutMargin = std::chrono::seconds(1);

/// Divides the latency of a slow call among its stages. Each gets at most what is left, and never less than
/// zero, because the durations come from reused clock readings.
class StageDivider {
 public:
  StageDivider(SlowCall& call, Duration latency) : call_(call), remaining_time_(latency) {}

  void add_stage(CallStage stage, Duration duration = Duration::max()) {
    duration = std::clamp(duration, Duration::zero(), remaining_time_);
    call_.stage_durations[static_cast<std::size_t>(stage)] += duration;
    remaining_time_ -= duration;
  }

 private:
  SlowCall& call_;
  Duration remaining_time_;
};

/// The times of an incoming call that has been answered.
struct IncomingCallTimes {
  TimePoint arrival_time;
  /// The start of the inline handler.
  TimePoint run_time;
  StageTimes stages;
  TimePoint end_time;
  /// Takes the time after `stages`.
  CallStage last_stage = CallStage::kHandler;
};

/// Records `call_count` incoming calls with the peer and identity of `call`. Requires that they are slow.
[[gnu::cold]] void record_slow_incoming_calls(SlowCallLog& log, const CallContext& call, MethodId method,
                                              Status status, const IncomingCallTimes& times,
                                              std::uint64_t call_count = 1);

}  // namespace crpc::detail
