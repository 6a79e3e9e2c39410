#include "api/stage_divider.h"

namespace crpc::detail {

void record_slow_incoming_calls(SlowCallLog& log, const CallContext& call, MethodId method, Status status,
                                const IncomingCallTimes& times, std::uint64_t call_count) {
  if (is_long_poll(method)) return;
  const Duration latency = times.end_time - times.arrival_time;
  if (!log.count_calls(nullptr, method, status, latency, times.end_time, call_count)) return;
  SlowCall record{.peer = *call.peer, .identity = call.identity};
  StageDivider divider(record, latency);
  const TimePoint run_time = std::max(times.run_time, times.arrival_time);
  const TimePoint dispatch_time = std::max(times.stages.dispatch_time, run_time);
  divider.add_stage(CallStage::kServerSocket, run_time - times.arrival_time);
  divider.add_stage(CallStage::kDispatchQueue, dispatch_time - run_time);
  divider.add_stage(CallStage::kCommit, times.stages.commit_time - dispatch_time);
  divider.add_stage(times.last_stage);
  log.store_call(record);
}

}  // namespace crpc::detail
