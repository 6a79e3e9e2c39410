#include "core/server/call_dispatcher.h"

#include <algorithm>

#include "api/stage_divider.h"
#include "crpc/builtin_methods.h"
#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// Returns what the call of `frame` holds until its handler starts.
std::size_t count_charged_bytes(const PushFrame& frame) {
  return SideTable::kCallReserveBytes - sizeof(SideEntry) + frame.request_bytes + frame.metadata_bytes;
}

}  // namespace

inline TimePoint CallDispatcher::begin_run(RegisteredMethod& target) {
  call_.set_target(target);
  if (admission_.take_due_reply()) flush_reply();
  SlowHandlerDetector& slow_handlers = context_.thread->slow_handlers;
  if (target.inline_time >= RegisteredMethod::kClockInterval) {
    slow_handlers.end_interval(*context_.clock);
    context_.writer.flush_batches();
  }
  slow_handlers.begin_run(*target.statistics, admission_.get_time());
  call_.run_time = slow_handlers.get_latest_reading();
  if (admission_.get_time() < target.next_sample_time) [[likely]]
    return {};
  return context_.clock->get_time();
}

void CallDispatcher::flush_reply() {
  ServerConnection& connection = get_connection();
  replies_.send_reply();
  replies_.begin_reply(connection);
  context_.writer.flush_batches();
}

inline void CallDispatcher::end_run(RegisteredMethod& target, std::size_t call_count,
                                    std::size_t response_count, TimePoint sample_time) {
  target.statistics->count_calls(Status::kOk, response_count);
  if (sample_time != TimePoint{}) [[unlikely]]
    call_.record_sample(target, sample_time);
  admission_.record_run(target, call_count);
  SlowHandlerDetector& slow_handlers = context_.thread->slow_handlers;
  const CallStage stage = slow_handlers.is_mixed() ? CallStage::kUnattributed : CallStage::kHandler;
  slow_handlers.end_run(*context_.clock, admission_.get_time());
  const TimePoint now = slow_handlers.get_latest_reading();
  SlowCallLog& slow_calls = context_.thread->statistics.slow_calls;
  if (!slow_calls.is_slow(now - admission_.get_arrival_time())) [[likely]]
    return;
  const IncomingCallTimes times{admission_.get_arrival_time(), call_.run_time, {}, now, stage};
  if (response_count > 0)
    record_slow_incoming_calls(slow_calls, call_, call_.method, Status::kOk, times, response_count);
  if (const auto status = call_.get_other_status())
    record_slow_incoming_calls(slow_calls, call_, call_.method, *status, times);
}

void CallDispatcher::count_refusal(MethodId method, RefusalReason reason) {
  if (reason == RefusalReason::kKeyRetired) {
    context_.security.report_call(SecurityEventKind::kWrongKey, call_, method,
                                  as_bytes("the server has dropped the key of the connection"));
  }
  if (const RegisteredMethod* target = methods_.find_entry(method))
    target->statistics->count_calls(get_refusal_status(reason));
  const TimePoint now = admission_.get_time();
  if (SlowCallLog& slow_calls = context_.thread->statistics.slow_calls;
      slow_calls.is_slow(now - admission_.get_arrival_time()))
    record_slow_incoming_calls(slow_calls, call_, method, get_refusal_status(reason),
                               {admission_.get_arrival_time(), now, {}, now});
}

inline void CallDispatcher::count_deferred_reply(const DeferredCall& call, Status status, TimePoint now) {
  RegisteredMethod& target = methods_.get_entry(call.method);
  --target.deferred_call_count;
  if (status == Status::kOk)
    target.record_deferred_success({call.connection_id, call.lifetime.arrival_time, call.deadline}, now);
  ServerMethodStatistics& statistics = *target.statistics;
  statistics.count_calls(status);
  if (call.sample_time != TimePoint{})
    statistics.handler_time.record_duration(context_.clock->get_time() - call.sample_time);
  if (SlowCallLog& slow_calls = context_.thread->statistics.slow_calls;
      slow_calls.is_slow(now - call.lifetime.arrival_time)) [[unlikely]]
    record_slow_incoming_calls(slow_calls, call, call.method, status,
                               {call.lifetime.arrival_time, call.run_time, call.stage_times, now});
}

[[gnu::always_inline]] inline std::size_t CallDispatcher::report_small_bytes() {
  ServerConnection& connection = get_connection();
  return memory_.report_small_bytes(connection.client_id, connection.reported_small_bytes,
                                    connection.count_small_bytes() + replies_.get_unretained_bytes());
}

bool CallDispatcher::handle_frames(ByteView frames, TimePoint arrival_time, TimePoint now) {
  admission_.begin_packet(get_connection(), arrival_time, now);
  context_.thread->statistics.server_queue_delay.record_duration(now - arrival_time);
  pull_budget_bytes_ = kMaxPulledBytesPerPacket;
  is_closed_ = has_dropped_frame_ = false;
  call_.set_connection(get_connection());
  method_decoder_.begin_datagram();
  sibling_small_bytes_ = report_small_bytes();
  decode_client_frames(frames, [this](const auto& frame) { this->handle_frame(frame); });
  report_small_bytes();
  return !is_closed_;
}

[[gnu::always_inline]] inline std::size_t CallDispatcher::count_affordable_calls(MethodId method) const {
  const std::size_t unretained_bytes = replies_.get_unretained_bytes();
  const std::size_t held_bytes =
      sibling_small_bytes_ + get_connection().count_small_bytes() + unretained_bytes;
  const std::size_t free_bytes =
      memory_.lease_free_bytes(unretained_bytes + SideTable::kCallReserveBytes, method, held_bytes);
  // Each call after the first also adds to `held_bytes`.
  return ((free_bytes - std::min(free_bytes, unretained_bytes)) / SideTable::kCallReserveBytes + 1) / 2;
}

inline bool CallDispatcher::is_at_deferral_limit(MethodId method) const {
  return !admission_.get_deferred_calls().has_room(1, get_connection().side_table.count_running_calls()) &&
         call_.has_deferred(method) && !is_control_method(method);
}

inline bool CallDispatcher::has_memory(MethodId method, const RegisteredMethod& target,
                                       const CallParameters& parameters, std::size_t request_bytes) const {
  return memory_.has_room({.client_id = get_connection().client_id,
                           .method = method,
                           .byte_count = request_bytes + target.reserved_response_bytes,
                           .is_new_call = true,
                           .is_slow = memory_.has_large_messages() &&
                                      get_connection().transfers.is_slow(parameters.get_remaining_time())});
}

[[gnu::always_inline]] inline RefusalReason CallDispatcher::check_admission(MethodId method,
                                                                            RegisteredMethod* target,
                                                                            const CallParameters& parameters,
                                                                            std::size_t request_bytes,
                                                                            const PushFrame* push) {
  if (get_connection().use < ConnectionUse::kApplication) [[unlikely]]
    get_connection().use = is_control_method(method) ? ConnectionUse::kControl : ConnectionUse::kApplication;
  if (request_bytes > get_connection().channel.max_message_bytes) return RefusalReason::kRequestTooLarge;
  if (connections_.is_draining() && !is_inspection_method(method) && !is_control_method(method))
    return RefusalReason::kDraining;
  if (!get_connection().has_valid_key) return RefusalReason::kKeyRetired;
  if (target == nullptr) return RefusalReason::kUnknownMethod;
  if (is_at_deferral_limit(method)) return RefusalReason::kDeferredCallLimit;
  if (count_affordable_calls(method) == 0) return RefusalReason::kMemoryLimit;
  if (!has_memory(method, *target, parameters, push != nullptr ? count_charged_bytes(*push) : 0)) {
    const bool is_request = request_bytes > get_connection().channel.get_small_message_limit();
    admission_.record_memory_refusal(get_connection(), is_request);
    return is_request ? RefusalReason::kMemoryLimit : RefusalReason::kResponseMemoryLimit;
  }
  if (is_control_method(method)) return RefusalReason::kNone;
  const Duration time_remaining = parameters.get_remaining_time();
  const std::size_t response_bytes = push != nullptr ? push->get_expected_response_bytes() : 0;
  const RefusalReason reason =
      admission_.check_call(get_connection(), *target, request_bytes, response_bytes, time_remaining);
  if (reason != RefusalReason::kNone || push == nullptr) return reason;
  return admission_.check_link(get_connection(), *target, request_bytes, response_bytes, time_remaining);
}

[[gnu::always_inline]] inline bool CallDispatcher::admit_after_deferral(RegisteredMethod& target,
                                                                        const CallParameters& parameters) {
  return call_.continue_after_deferral() && !is_at_deferral_limit(get_method(parameters)) &&
         has_memory(get_method(parameters), target, parameters) &&
         target.admit_deferred_call(get_connection().id, parameters.get_remaining_time(),
                                    admission_.get_time());
}

inline std::span<SequenceState> CallDispatcher::cover_sequence(std::uint64_t sequence) {
  SequenceWindow& window = get_connection().window;
  if (window.needs_growth(sequence)) [[unlikely]]
    has_dropped_frame_ |= !window.grow_states(sequence, memory_);
  return window.find_states(sequence);
}

void CallDispatcher::refuse_call(std::uint64_t sequence, SequenceState& state, RefusalReason reason) {
  CRPC_ASSERT(state == SequenceState::kUnseen);
  state = static_cast<SequenceState>(reason);
  ++statistics_.calls_refused;
  replies_.repeat_answer(sequence);
}

void CallDispatcher::refuse_transfer(SideEntry& entry, RefusalReason reason) {
  const Refusal refusal = replies_.describe_refusal(reason);
  get_connection().side_table.store_answer(entry, AnswerKind::kRefusal, get_layout_bytes(refusal), memory_);
  ++statistics_.calls_refused;
  replies_.write_side_entry(entry);
}

void CallDispatcher::handle_frame(const RequestsFrame& frame) {
  for (RunReader<RequestEntry> requests(frame); !requests.is_finished();) {
    const std::uint64_t sequence = requests.get_sequence();
    const std::span<SequenceState> states = cover_sequence(sequence);
    const RequestEntry& request = requests.get_entry();
    if (states.empty() || states.front() != SequenceState::kUnseen) {
      ++statistics_.duplicate_requests;
      replies_.answer_repeated_request(sequence);
      requests.skip_entry();
      continue;
    }
    const MethodId method = get_method(request.parameters);
    RegisteredMethod* const target = methods_.find_entry(method);
    const RefusalReason reason =
        check_admission(method, target, request.parameters, request.get_request().size());
    if (reason == RefusalReason::kNone) {
      execute_requests(method, *target, requests,
                       states.first(std::min(states.size(), count_affordable_calls(method))));
    } else {
      count_refusal(method, reason);
      refuse_call(sequence, states.front(), reason);
      requests.skip_entry();
    }
  }
}

[[gnu::always_inline]] inline void CallDispatcher::execute_requests(MethodId method, RegisteredMethod& target,
                                                                    RunReader<RequestEntry>& requests,
                                                                    std::span<SequenceState> states) {
  const RequestEntry& first = requests.get_entry();
  const TimePoint sample_time = begin_run(target);
  const auto parameters = std::bit_cast<std::uint32_t>(first.parameters);
  call_.set_parameters(method, first.parameters, admission_.get_arrival_time(), first.get_metadata());
  // The window has no room for the timing of a call.
  if (first.parameters.is_timed())
    call_.set_entry(get_connection().side_table.create_entry(requests.get_sequence(), memory_), nullptr);
  const bool admits_several = sample_time == TimePoint{} && !first.parameters.has_metadata() &&
                              get_connection().channel.max_message_bytes >= kMaxSmallMessageBytes;
  SequenceState* state = states.data();
  admitted_end_ = state + (admits_several ? std::min(states.size(), target.max_run_calls) : 1);
  std::size_t unanswered_count = 0;
  for (ByteView request = first.get_request();; request = requests.get_entry().get_payload()) {
    *state++ = SequenceState::kAdmitted;
    const std::uint64_t sequence = requests.get_sequence();
    requests.skip_entry();
    ++statistics_.handlers_run;
    const bool has_responded = call_.run_handler(*target.handler, sequence, request);
    if (!has_responded) [[unlikely]]
      ++unanswered_count;
    if (requests.is_finished() || !std::less()(state, admitted_end_) || *state != SequenceState::kUnseen ||
        std::bit_cast<std::uint32_t>(requests.get_entry().parameters) != parameters ||
        (!has_responded && !admit_after_deferral(target, first.parameters))) {
      const auto call_count = static_cast<std::size_t>(state - states.data());
      return end_run(target, call_count, call_count - unanswered_count, sample_time);
    }
  }
}

SideEntry* CallDispatcher::admit_transfer(SequenceState& state, const PushFrame& frame) {
  replies_.end_run();
  const MethodId method = get_method(frame.parameters);
  RefusalReason reason =
      check_admission(method, methods_.find_entry(method), frame.parameters, frame.request_bytes, &frame);
  std::unique_ptr<Reassembly> request;
  try {
    if (reason == RefusalReason::kNone)
      request = std::make_unique<Reassembly>(frame.request_bytes, frame.metadata_bytes);
  } catch (const std::bad_alloc&) {
    reason = RefusalReason::kAllocationFailed;
  }
  if (reason != RefusalReason::kNone) {
    count_refusal(method, reason);
    refuse_call(frame.sequence, state, reason);
    return nullptr;
  }
  state = SequenceState::kAdmitted;
  SideEntry& entry = get_connection().side_table.create_entry(frame.sequence, memory_);
  get_connection().side_table.clear_entry(entry, memory_,
                                          {get_connection().client_id, method, count_charged_bytes(frame)});
  entry.request = std::move(request);
  const TimePoint arrival_time = admission_.get_arrival_time();
  admission_.track_transfer(get_connection(), entry,
                            {arrival_time, arrival_time + frame.parameters.get_remaining_time()},
                            !is_control_method(method));
  return &entry;
}

void CallDispatcher::record_transfer_bytes(std::size_t byte_count) {
  context_.server_bulk_delay.record_bytes(byte_count);
}

void CallDispatcher::handle_frame(const PushFrame& frame) {
  record_transfer_bytes(frame.payload_bytes);
  SideEntry* entry = get_connection().side_table.find_entry(frame.sequence);
  SequenceState* state = cover_sequence(frame.sequence).data();
  if (entry == nullptr && state != nullptr && *state == SequenceState::kUnseen) {
    entry = admit_transfer(*state, frame);
    if (entry == nullptr) return;
  }
  if (entry == nullptr || !entry->request) return replies_.repeat_answer(frame.sequence);

  const Message& message = entry->request->get_message();
  if (frame.request_bytes != message.body.size() || frame.metadata_bytes != message.metadata.size() ||
      !entry->request->store_range(frame.offset, get_payload(frame))) {
    ++statistics_.datagrams_malformed;
    return;
  }
  if (const auto rate = admission_.record_range(*entry, std::size_t{frame.offset} + frame.payload_bytes))
    replies_.write_grant(frame.sequence, *rate);
  if (entry->request->is_complete()) {
    entry->allowance_bytes = take_pull_budget(frame.allowance_bytes);
    execute_transfer(*entry, frame.parameters);
  } else {
    // Within the window, the client's watermark still waits for an answer.
    if (state != nullptr) replies_.write_side_entry(*entry);
  }
}

// The call was admitted with its first fragment, so a drain does not refuse it now. A dropped key does,
// because the client chooses when the last fragment arrives.
void CallDispatcher::execute_transfer(SideEntry& entry, const CallParameters& parameters) {
  const MethodId method = get_method(parameters);
  RegisteredMethod* target = methods_.find_entry(method);
  if (target == nullptr) return refuse_transfer(entry, RefusalReason::kUnknownMethod);
  if (!get_connection().has_valid_key) {
    count_refusal(method, RefusalReason::kKeyRetired);
    return refuse_transfer(entry, RefusalReason::kKeyRetired);
  }
  const bool is_expired = admission_.is_call_late(*target, parameters.get_remaining_time());
  if (is_expired || is_at_deferral_limit(method)) {
    const RefusalReason reason =
        is_expired ? RefusalReason::kDeadlineExpired : RefusalReason::kDeferredCallLimit;
    count_refusal(method, reason);
    return refuse_transfer(entry, reason);
  }
  const Message message = entry.request->get_message();
  get_connection().side_table.clear_entry(entry, memory_);
  // Other messages may have filled the memory while the request arrived.
  if (!memory_.has_room({get_connection().client_id, method, target->reserved_response_bytes})) {
    count_refusal(method, RefusalReason::kResponseMemoryLimit);
    return refuse_transfer(entry, RefusalReason::kResponseMemoryLimit);
  }
  const TimePoint sample_time = begin_run(*target);
  call_.set_parameters(method, parameters, admission_.get_arrival_time(), message.metadata.get_view());
  call_.set_entry(entry, &message.body);
  ++statistics_.handlers_run;
  end_run(*target, 1, call_.run_handler(*target->handler, entry.sequence, message.body.get_view()) ? 1 : 0,
          sample_time);
}

std::uint32_t CallDispatcher::take_pull_budget(std::uint32_t byte_count) {
  if (byte_count > pull_budget_bytes_) ++statistics_.datagrams_malformed;
  byte_count = std::min(byte_count, pull_budget_bytes_);
  pull_budget_bytes_ -= byte_count;
  return byte_count;
}

void CallDispatcher::handle_frame(const MethodFrame& frame) {
  method_decoder_.set_long_method(frame.method);
  if (context_.thread->find_method(frame.method) == nullptr) return;
  const std::uint16_t alias = method_decoder_.assign_alias(frame.method);
  if (alias != kLongMethodCode) replies_.write_method_alias(frame.method, alias);
}

void CallDispatcher::handle_frame(const PullFrame& frame) {
  if (frame.byte_count == 0) return replies_.repeat_answer(frame.sequence);
  SideEntry* entry = get_connection().side_table.find_entry(frame.sequence);
  const AnswerEntry* answer =
      entry != nullptr ? entry->answer : get_connection().window.find_answer(frame.sequence);
  MessageView response = entry != nullptr ? MessageView(entry->response) : MessageView(ByteView());
  if (answer != nullptr && answer->get_kind() == AnswerKind::kResponse)
    response = MessageView(answer->get_payload());
  // The response may have expired since the client learned its size.
  if (entry != nullptr && answer != nullptr && answer->get_kind() == AnswerKind::kFailure)
    return replies_.repeat_answer(frame.sequence);
  if (response.size() == 0) return;
  // The client knows of the outcome, so a POLL need not repeat it.
  if (entry != nullptr) unlink_element<SideEntry>(*entry);
  const std::uint64_t offset = frame.offset;
  const Range range{offset, offset + take_pull_budget(frame.byte_count)};
  record_transfer_bytes(range.size());
  replies_.write_range(frame.sequence, response, range, entry == nullptr);
  if (entry == nullptr) return;
  if (const auto rate = admission_.record_range(*entry, range.end))
    replies_.write_grant(frame.sequence, *rate);
}

void CallDispatcher::expire_transfers(TimePoint now) {
  while (const TrackedTransfer* transfer = admission_.take_expired_transfer(now)) {
    ServerConnection& connection = *connections_.find_connection(transfer->get_parameters().connection_id);
    SideEntry& entry = *connection.side_table.find_entry(transfer->get_parameters().sequence);
    if (replies_.get_connection() != &connection) replies_.begin_reply(connection);
    entry.request ? refuse_transfer(entry, RefusalReason::kDeadlineExpired)
                  : outcomes_.discard_expired_response(entry);
  }
}

void CallDispatcher::handle_frame(const CancelFrame& frame) {
  SideEntry* entry = get_connection().side_table.find_entry(frame.sequence);
  SequenceState* state = cover_sequence(frame.sequence).data();
  if (entry != nullptr && entry->request) return refuse_transfer(*entry, RefusalReason::kCancelled);
  if (entry == nullptr && state != nullptr && *state == SequenceState::kUnseen)
    return refuse_call(frame.sequence, *state, RefusalReason::kCancelled);
  if (entry != nullptr && entry->running_call != nullptr) entry->running_call->mark_cancelled();
  replies_.repeat_answer(frame.sequence);
}

void CallDispatcher::handle_frame(const ReleaseFrame& frame) {
  get_connection().side_table.release_entries(
      {frame.first_sequence, frame.first_sequence + frame.sequence_count}, memory_);
}

void CallDispatcher::handle_frame(const MtuProbeFrame& frame) {
  const std::uint32_t byte_count = frame.datagram_count * get_connection().channel.max_datagram_bytes;
  if (take_pull_budget(byte_count) == byte_count) replies_.send_mtu_reply(frame);
}

void CallDispatcher::handle_frame(const PathResponseFrame& frame) {
  ServerConnection& connection = get_connection();
  if (connection.path_validator.handle_response(frame.token, connection.channel))
    ++statistics_.address_migrations;
}

void CallDispatcher::send_deferred_replies(TimePoint now) {
  mailbox_->take_calls(answered_calls_);
  for (std::size_t index = 0; index < answered_calls_.size(); ++index) {
    DeferredCall* const call = answered_calls_[index];
    if (index + 2 < answered_calls_.size()) {
      prefetch_object(*answered_calls_[index + 2]);
      prefetch_for_write(answered_calls_[index + 1]->entry, sizeof(SideEntry));
    }
    memory_.refund_bytes(call->get_overhead_bytes());
    memory_.refund_message(call->memory.request);
    const Reply* reply = call->get_reply();
    Status status = reply != nullptr ? reply->status : Status::kHandlerAborted;
    if (status == Status::kPermissionDenied) [[unlikely]]
      context_.security.report_call(SecurityEventKind::kCallDenied, *call, call->method, reply->payload);
    // Only the end of its connection frees the entry of a running call.
    if (ServerConnection* connection = connections_.find_connection(call->connection_id)) {
      CRPC_ASSERT(call->entry->running_call == call);
      if (replies_.get_connection() != connection) replies_.begin_reply(*connection);
      status = outcomes_.record_reply(call->method, call->sequence, call->entry,
                                      reply != nullptr ? *reply : make_missing_reply(call->exception_message),
                                      call->start_time, call->lifetime);
    }
    // After record_reply, so that a worker always counts the response.
    call->memory.account->remove_charge(call->get_pending_charge());
    count_deferred_reply(*call, status, now);
    admission_.get_deferred_calls().refund_amount(1);
    call->destroy_call(context_.pool);
  }
  answered_calls_.clear();
}

}  // namespace crpc::detail
