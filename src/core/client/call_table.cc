#include "core/client/call_table.h"

#include <algorithm>

#include "core/client/client_connection.h"

namespace crpc::detail {
namespace {

/// A larger request goes to a Buffer.
constexpr std::size_t kMaxInlineRequestBytes = 1536;

void update_readiness(ClientSession& session) {
  if (session.get_ready_call() == nullptr) {
    unlink_element<ReadyTag>(session);
  } else if (!is_linked<ReadyTag>(session)) {
    session.peer.ready_sessions.push_back(session);
  }
}

void add_to_index(Call& call) {
  if (!std::exchange(call.is_indexed, true)) call.session->calls_by_id->emplace(call.id, &call);
}

[[gnu::noinline]] void remove_from_index(const Call& call) {
  auto& calls_by_id = call.session->calls_by_id;
  calls_by_id->erase(call.id);
  if (calls_by_id->empty()) calls_by_id.reset();
}

/// Returns what is known about a call without a final answer.
Execution infer_execution(const Call& call) {
  if (!call.is_transmitted) return Execution::kNotExecuted;
  return call.state == CallState::kPulling ? Execution::kExecuted : Execution::kUnknown;
}

}  // namespace

inline void CallTable::count_queued_call(const Call& call, int direction) {
  const auto step = static_cast<std::size_t>(direction);
  Peer& peer = call.session->peer;
  call.session->queued_count += static_cast<std::uint32_t>(direction);
  peer.queued_inline_bytes += step * (kFrameBytes<RequestFrame> + call.get_inline_bytes());
  if (call.priority == Priority::kHigh) peer.queued_high_priority_count += step;
  context_.statistics.queued_calls += step;
  context_.statistics.queued_bytes += step * call.request_bytes;
  if (direction < 0) ++dequeue_count_;
}

const Call& CallTable::create_call(ClientSession& session, CallId id, const Submission& submission,
                                   const CallOptions& options, CallCallback&& callback) {
  const ByteView request = submission.request;
  const bool is_inline = request.size() <= kMaxInlineRequestBytes;
  Call& call = *new (context_.pool.allocate_block(sizeof(Call) + (is_inline ? request.size() : 0)))
                   Call(session, std::move(callback));
  call.id = id;
  call.method = submission.method;
  call.priority = options.priority;
  call.request_bytes = static_cast<std::uint32_t>(request.size());
  call.is_request_inline = is_inline;
  if (is_inline) {
    copy_bytes(reinterpret_cast<std::byte*>(&call + 1), request);
  } else {
    call.request_storage = submission.storage != nullptr ? *submission.storage : Buffer::copy_from(request);
  }
  if (options.on_resolution || options.record_timing) {
    call.extras = context_.pool.create_object<CallExtras>(options.on_resolution, options.record_timing);
  }
  call.submit_time =
      submission.submit_time != TimePoint{} ? submission.submit_time : context_.clock->get_recent_time();
  call.deadline = compute_deadline(options, call.submit_time);
  deadlines_.insert_call(call);

  ++session.reference_count;
  ++session.peer.call_count;
  if (session.peer.queued_inline_bytes == 0) session.peer.first_queued_time = call.submit_time;
  session.queue.push_back(call);
  count_queued_call(call, 1);
  if (!is_linked<ReadyTag>(session)) update_readiness(session);
  return call;
}

void CallTable::set_server_limits(Peer& peer, std::uint32_t max_slots, std::uint32_t max_credits) {
  peer.max_credits = max_credits;
  if (std::exchange(peer.max_slots, max_slots) == max_slots) return;
  for (const auto& session : peer.sessions) {
    if (session) update_readiness(*session);
  }
}

Call* CallTable::find_call(ClientSession& session, CallId id) {
  const auto find_indexed_call = [&]() -> Call* {
    if (!session.calls_by_id) return nullptr;
    const auto entry = session.calls_by_id->find(id);
    return entry != session.calls_by_id->end() ? entry->second : nullptr;
  };
  if (Call* call = find_indexed_call()) return call;
  for (Call* call : session.slots) {
    if (call != nullptr && call->id == id) return call;
  }
  if (session.queued_count == 0) return nullptr;

  if (!session.calls_by_id) {
    session.calls_by_id = std::make_unique<std::unordered_map<CallId, Call*>>(session.queued_count);
    for (Call& call : session.large_queue) add_to_index(call);
  }
  for (auto call = session.queue.rbegin(); call != session.queue.rend() && !call->is_indexed; ++call)
    add_to_index(*call);
  return find_indexed_call();
}

void CallTable::postpone_large_request(Call& call) {
  if (call.session->calls_by_id) add_to_index(call);
  unlink_element<QueueTag>(call);
  insert_by_rank(call.session->large_queue, call, [](const Call& element) { return element.priority; });
  update_readiness(*call.session);
}

void CallTable::assign_slot(Call& call, ClientConnection& connection, std::uint64_t sequence) {
  ClientSession& session = *call.session;
  std::uint32_t slot_index = session.first_free_slot;
  while (slot_index < session.slots.size() && session.slots[slot_index] != nullptr) ++slot_index;
  if (slot_index == session.slots.size()) session.slots.emplace_back();
  session.slots[slot_index] = &call;
  session.first_free_slot = slot_index + 1;
  ++session.used_slot_count;
  if (call.is_large_request) ++session.large_request_count;
  ++connection.slot_holder_count;
  ++context_.statistics.slots_in_use;

  call.connection = &connection;
  call.sequence = sequence;
  call.slot_id = (session.index << kSlotIndexBits) | slot_index;
  unlink_element<QueueTag>(call);
  count_queued_call(call, -1);
  update_readiness(session);
}

inline void CallTable::release_slot(Call& call) {
  ClientSession& session = *call.session;
  if (call.transfer != nullptr) destroy_transfer(call);
  call.early_pull_count = 0;
  if (call.shared_credit_count != 0) set_fragments_in_flight(call, 0);
  session.slots[call.get_slot_index()] = nullptr;
  session.first_free_slot = std::min(session.first_free_slot, call.get_slot_index());
  --session.used_slot_count;
  if (call.is_large_request) --session.large_request_count;
  --call.connection->slot_holder_count;
  --context_.statistics.slots_in_use;
}

void CallTable::requeue_call(Call& call) {
  release_slot(call);
  call.state = CallState::kQueued;
  call.connection = nullptr;
  call.is_large_request = false;
  count_queued_call(call, 1);
  postpone_large_request(call);
}

Transfer& CallTable::create_transfer(Call& call, FragmentRange fragments) {
  destroy_transfer(call);
  set_fragments_in_flight(call, 0);
  call.transfer = context_.pool.create_object<Transfer>(call, fragments);
  return *call.transfer;
}

void CallTable::destroy_transfer(Call& call) {
  if (call.transfer != nullptr) context_.pool.destroy_object(std::exchange(call.transfer, nullptr));
}

void CallTable::set_fragments_in_flight(Call& call, std::uint32_t fragment_count) {
  const auto shared_count =
      static_cast<std::uint16_t>(std::max(fragment_count, 1U) - 1 + call.early_pull_count);
  call.session->used_shared_credit_count -= call.shared_credit_count;
  call.session->used_shared_credit_count += shared_count;
  context_.statistics.shared_credits_in_use += std::uint64_t{shared_count} - call.shared_credit_count;
  call.shared_credit_count = shared_count;
}

inline void CallTable::detach_call(Call& call) {
  if (call.is_indexed) [[unlikely]]
    remove_from_index(call);
  unlink_element<DeadlineTag>(call);
  unlink_element<QueueTag>(call);
  if (call.state == CallState::kQueued) {
    count_queued_call(call, -1);
  } else {
    release_slot(call);
  }
  --call.session->peer.call_count;
  update_readiness(*call.session);
}

inline void CallTable::report_outcome(Call& call, Completion& completion, TimePoint now) {
  if (call.is_timed()) [[unlikely]] {
    CallTiming& timing = call.extras->timing;
    const Duration elapsed = now - call.submit_time;
    if (!call.is_transmitted) timing.queued = elapsed;
    timing.network = std::max(Duration::zero(), elapsed - timing.queued - timing.paced - timing.handler);
    completion.timing = &timing;
  }
  if (std::exchange(call.is_completed, true)) [[unlikely]] {
    if (call.extras != nullptr && call.extras->on_resolution) {
      context_.run_callback([&] { call.extras->on_resolution(CallResult(completion)); });
    }
    return;
  }
  if (completion.status == Status::kOk) {
    ++context_.statistics.calls_succeeded;
    context_.statistics.call_latency.record_duration(now - call.submit_time);
  } else {
    ++context_.statistics.calls_failed;
    if (completion.execution == Execution::kUnknown) ++context_.statistics.calls_unknown;
  }
  context_.run_callback([&] { call.callback.invoke(completion); });
}

inline void CallTable::destroy_call(Call& call) {
  ClientSession& session = *call.session;
  if (call.extras != nullptr) context_.pool.destroy_object(call.extras);
  context_.pool.destroy_object(&call, call.get_inline_bytes());
  release_session(session);
}

void CallTable::finish_call(Call& call, Completion&& completion, TimePoint now) {
  detach_call(call);
  report_outcome(call, completion, now);
  destroy_call(call);
}

void CallTable::fail_call(Call& call, Status status, const ErrorText& error) {
  failures_.push_back({&call, {.status = status, .execution = infer_execution(call), .error = error}});
  detach_call(call);
}

void CallTable::fail_queued_calls(Peer& peer, Status status, const ErrorText& error) {
  for (const auto& session : peer.sessions) {
    if (!session) continue;
    for (CallList* queue : {&session->large_queue, &session->queue}) {
      while (!queue->empty()) fail_call(queue->front(), status, error);
    }
  }
}

bool CallTable::abandon_call(Call& call, Status status, const ErrorText& error, TimePoint now) {
  Completion completion{.status = status, .execution = infer_execution(call), .error = error};
  if (completion.execution == Execution::kNotExecuted) {
    finish_call(call, Completion(completion), now);
    return false;
  }
  if (completion.execution == Execution::kExecuted && call.extras != nullptr)
    call.extras->on_resolution = nullptr;
  report_and_keep_slot(call, completion, now);
  return true;
}

void CallTable::report_final_outcome(Call& call, Completion completion, TimePoint now) {
  report_and_keep_slot(call, completion, now);
  if (call.extras != nullptr) call.extras->on_resolution = nullptr;
}

void CallTable::report_and_keep_slot(Call& call, Completion& completion, TimePoint now) {
  unlink_element<DeadlineTag>(call);
  destroy_transfer(call);
  call.request_storage = {};
  report_outcome(call, completion, now);
  call.callback.reset();
}

void CallTable::deliver_failures(TimePoint now) {
  for (Failure& failure : failures_) {
    // No answer can follow, so an unknown completion is followed by its resolution at once.
    if (!failure.call->is_completed && failure.completion.execution == Execution::kUnknown) {
      report_outcome(*failure.call, failure.completion, now);
    }
    report_outcome(*failure.call, failure.completion, now);
    destroy_call(*failure.call);
  }
  failures_.clear();
}

Completion describe_refusal(const Call& call, const RefusalFrame& frame) {
  const auto make_completion = [&](Status status, const char* format, std::uint64_t value = 0) {
    return Completion{
        .status = status, .execution = Execution::kNotExecuted, .error = {format, value, frame.limit}};
  };
  switch (frame.reason) {
    case RefusalReason::kUnknownMethod:
      return make_completion(Status::kUnknownMethod, "the server has no handler for method {value}",
                             call.method);
    case RefusalReason::kDeadlineExpired:
      return make_completion(Status::kTimeout, "the deadline passed while the call waited in the server");
    case RefusalReason::kRequestTooLarge:
      return make_completion(Status::kRequestTooLarge, kServerMessageLimitFormat, call.request_bytes);
    case RefusalReason::kMemoryLimit:
      return make_completion(
          Status::kServerOverloaded,
          "the server refused a request of {value} bytes: max_server_memory_bytes is {limit}",
          call.request_bytes);
    case RefusalReason::kDeferredCallLimit:
      return make_completion(Status::kServerOverloaded,
                             "the server refused the call: max_deferred_calls is {limit}");
    case RefusalReason::kSessionLimit:
      return make_completion(Status::kServerOverloaded,
                             "the server refused the session: max_sessions is {limit}");
    case RefusalReason::kDraining:
      return make_completion(Status::kServerDraining, "the server is draining");
    case RefusalReason::kKeyRetired:
      return make_completion(Status::kAuthenticationFailed, "the server has retired the connection's key");
    default:
      return make_completion(Status::kCancelled, "the server recorded the cancellation before the call ran");
  }
}

}  // namespace crpc::detail
