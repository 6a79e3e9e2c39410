#include "simulation/routing_history.h"

namespace crpc::simulation {
namespace {

constexpr Duration kMaxCompletionLateness = std::chrono::microseconds(100);

}  // namespace

std::size_t RoutingHistory::add_call(std::size_t shard, TimePoint due_time, bool awaits_resolution) {
  calls_.push_back({shard, due_time, awaits_resolution});
  return calls_.size() - 1;
}

void RoutingHistory::record_execution(std::size_t call_index, std::size_t shard) {
  write_trace("shard {} runs call {}", shard, call_index);
  Call& call = calls_.at(call_index);
  require(call.shard == shard, "right-shard", "call {} for shard {} ran on shard {}", call_index, call.shard,
          shard);
  require(!call.has_run, "at-most-once", "call {} ran twice", call_index);
  require(call.execution != Execution::kNotExecuted, "not-executed",
          "call {} ran after the client was told that it never would", call_index);
  call.has_run = true;
}

void RoutingHistory::record_completion(std::size_t call_index, const CallResult& call_result) {
  const Call& call = calls_.at(call_index);
  require(!call.execution, "completion", "call {} completed twice", call_index);
  const Duration lateness = simulation_.get_time() - call.due_time;
  require(lateness <= kMaxCompletionLateness, "deadline", "call {} completed {} ns late", call_index,
          lateness.count());
  ++result.counts[{"status", to_string(call_result.status)}];
  record_outcome(call_index, call_result);
}

void RoutingHistory::record_resolution(std::size_t call_index, const CallResult& call_result) {
  Call& call = calls_.at(call_index);
  require(call.execution == Execution::kUnknown && !call.is_resolved, "resolution",
          "call {} was resolved twice or without an unknown completion", call_index);
  call.is_resolved = true;
  ++result.counts[{"resolution", to_string(call_result.execution)}];
  record_outcome(call_index, call_result);
}

void RoutingHistory::record_outcome(std::size_t call_index, const CallResult& call_result) {
  write_trace("call {}: {} {} {}", call_index, to_string(call_result.status),
              to_string(call_result.execution), call_result.get_error_message());
  Call& call = calls_.at(call_index);
  call.execution = call_result.execution;
  require(call.execution != Execution::kNotExecuted || !call.has_run, "not-executed",
          "call {} is reported as not executed but it ran", call_index);
  require(call.execution != Execution::kExecuted || call.has_run, "executed",
          "call {} is reported as executed but it did not run", call_index);
  require(!call_result.is_ok() || as_text(call_result.response()) == std::to_string(call_index),
          "own-response", "call {} received another response", call_index);
  const bool is_routing_refusal =
      call_result.status == Status::kWrongService || call_result.status == Status::kRedirected;
  require(!is_routing_refusal || call.execution == Execution::kNotExecuted, "status",
          "call {} has {} but may have run", call_index, to_string(call_result.status));
  const auto time = static_cast<std::uint64_t>(simulation_.get_time().time_since_epoch().count());
  result.digest = (result.digest ^ time) * 0x100000001b3 + call_index;
}

void RoutingHistory::check_calls_finished() {
  for (std::size_t index = 0; index < calls_.size(); ++index) {
    const Call& call = calls_[index];
    require(call.execution &&
                (call.execution != Execution::kUnknown || call.is_resolved || !call.awaits_resolution),
            "completion", "call {} lacks its completion or resolution", index);
  }
  result.counts[{"total", "calls"}] = calls_.size();
}

}  // namespace crpc::simulation
