#include "replication/client/retained_calls.h"

#include "core/client/delay_recorder.h"

namespace crpc::replication::detail {

using crpc::detail::QueueTag;
using crpc::detail::unlink_element;

void RetainedCalls::add_unresolved_call(std::uint64_t connection_id, DetachedCall& call) {
  insert_call(unresolved_calls_[connection_id], call);
  if (!call.is_completed) insert_call(deadlines_, call);
}

void RetainedCalls::add_repeated_call(DetachedCall& call) {
  CRPC_ASSERT(!call.is_completed);
  call.is_transmitted = false;
  repeated_calls_.push_back(call);
  insert_call(deadlines_, call);
}

void RetainedCalls::add_delayed_call(DetachedCall& call, TimePoint due_time) {
  add_repeated_call(call);
  unlink_element<QueueTag>(call);
  call.pending_time = due_time;
  delayed_calls_.push_back(call);
  ++delayed_count_;
}

std::vector<UnresolvedCall> RetainedCalls::list_unresolved_calls(std::uint64_t connection_id,
                                                                 std::size_t max_count) const {
  std::vector<UnresolvedCall> calls;
  for (const DetachedCall& call : unresolved_calls_.at(connection_id)) {
    if (calls.size() == max_count) break;
    calls.push_back({call.sequence, call.method});
  }
  return calls;
}

DetachedCall* RetainedCalls::find_unresolved_call(std::uint64_t connection_id, std::uint64_t sequence) {
  const auto connection = unresolved_calls_.find(connection_id);
  if (connection == unresolved_calls_.end()) return nullptr;
  const auto position = connection->second.find(sequence);
  return position != connection->second.end() ? &*position : nullptr;
}

void RetainedCalls::mark_possibly_executed(std::uint64_t connection_id, std::uint64_t sequence,
                                           const char* reason) {
  if (DetachedCall* const call = find_unresolved_call(connection_id, sequence))
    queues_.mark_possibly_executed(*call, reason);
}

void RetainedCalls::unlink_call(DetachedCall& call) {
  unlink_element<QueueTag>(call);
  if (std::exchange(call.pending_time, TimePoint{}) != TimePoint{}) --delayed_count_;
  if (!call.has_sequence()) return;
  call.crpc::detail::SetHook<crpc::detail::SequenceTag>::unlink();
  std::erase_if(unresolved_calls_, [](const auto& entry) { return entry.second.empty(); });
}

void RetainedCalls::release_delayed_calls(TimePoint now) {
  for (auto next = delayed_calls_.begin(); next != delayed_calls_.end();) {
    DetachedCall& call = *next++;
    if (call.pending_time > now) continue;
    unlink_call(call);
    repeated_calls_.push_back(call);
  }
}

// Each goes to the front of its queue, so the last goes first.
void RetainedCalls::queue_repeated_calls() {
  while (!repeated_calls_.empty()) {
    DetachedCall& call = repeated_calls_.back();
    if (call.request_bytes > crpc::detail::kMaxSmallMessageBytes)
      call.session->add_large_request_group(call.method);
    unlink_call(call);
    erase_call(deadlines_, call);
    if (call.is_timed()) ++call.extras->timing.retry_count;
    queues_.repeat_call(call);
  }
}

void RetainedCalls::resolve_call(std::uint64_t connection_id, std::uint64_t sequence,
                                 const ResolvedOutcome& outcome, TimePoint now) {
  DetachedCall* const unresolved_call = find_unresolved_call(connection_id, sequence);
  if (unresolved_call == nullptr) return;
  DetachedCall& call = *unresolved_call;
  if (outcome.execution != Execution::kNotExecuted || outcome.error_code != kNotServingErrorCode) {
    end_call(call,
             {.status = outcome.status,
              .execution = outcome.execution,
              .payload = outcome.payload,
              .error_code = outcome.error_code},
             now);
  } else if (call.is_completed) {
    end_call(call,
             {.status = Status::kCancelled,
              .execution = Execution::kNotExecuted,
              .error = {"the shard fenced the call's connection before the call ran"}},
             now);
  } else {
    unlink_call(call);
    erase_call(deadlines_, call);
    add_repeated_call(call);
  }
}

void RetainedCalls::expire_calls(const std::string& reason, TimePoint now) {
  while (get_min_deadline() <= now) {
    DetachedCall& call = *deadlines_.begin();
    CallError error = describe_queue_timeout(call);
    if (call.is_transmitted)
      error.text.format =
          "the call's connection ended, and no primary resolved it within its timeout of {value} us";
    if (!reason.empty()) error = {Status::kTimeout, {}, &reason};
    abandon_call(call, error, now);
  }
}

void RetainedCalls::abandon_calls(const CallSelector& select_call, TimePoint now) {
  for (auto next = deadlines_.begin(); next != deadlines_.end();) {
    DetachedCall& call = *next++;
    if (const auto error = select_call(call)) abandon_call(call, *error, now);
  }
}

void RetainedCalls::fail_calls(const CallError& error, TimePoint now) {
  while (!deadlines_.empty()) abandon_call(*deadlines_.begin(), error, now);
  while (!unresolved_calls_.empty()) {
    DetachedCall& call = *unresolved_calls_.begin()->second.begin();
    end_call(call, describe_error(call, error), now);
  }
}

void RetainedCalls::abandon_call(DetachedCall& call, const CallError& error, TimePoint now) {
  const Completion completion = describe_error(call, error);
  if (!call.is_transmitted || !call.awaits_resolution()) return end_call(call, completion, now);
  report_outcome(call, completion, false, now);  // A RetryHandler copies the request.
  call.message = {};
}

void RetainedCalls::report_outcome(DetachedCall& call, const Completion& completion, bool is_final,
                                   TimePoint now) {
  erase_call(deadlines_, call);
  if (!call.is_completed)
    crpc::detail::count_completion(*call.session->peer->statistics, queues_.get_slow_calls(), call,
                                   completion.status, now);
  if (call.is_timed()) {
    CallTiming& timing = call.extras->timing;
    timing.unattributed += std::max(now - call.submit_time - timing.get_total(), Duration::zero());
  }
  queues_.report_outcome(call, completion, is_final, now);
}

void RetainedCalls::end_call(DetachedCall& call, const Completion& completion, TimePoint now) {
  unlink_call(call);
  report_outcome(call, completion, true, now);
  queues_.release_session(*call.session);
  queues_.destroy_call(call);
}

}  // namespace crpc::replication::detail
