#include "core/client/call_exchange.h"

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// A loss holds the watermark back for a few round trips, during which new calls still need sequences.
constexpr std::size_t kWindowHeadroom = 4;
/// Pending calls are queried singly once POLLs have met gaps for the give_up_timeout divided by this.
constexpr int kPollGapTimeoutDivisor = 8;

ByteView get_block_metadata(const Call& call) {
  return {call.request + call.request_bytes, call.get_metadata_bytes()};
}

}  // namespace

// Changes of state.

void CallExchange::admit_queued_call(DetachedCall& call) {
  queues_.dequeue_call(call);
  if (is_small_call(*call.session, call.method, call.request_bytes, call.get_metadata_bytes())) {
    Call& moved_call = calls_.window.append_call(call.get_entry_bytes(),
                                                 [&] { return std::move(static_cast<Call&>(call)); });
    acquire_slot(moved_call);
    requests_.add_request(moved_call, call.message.metadata.get_view());
    queues_.destroy_call(call);
    return;
  }
  acquire_slot(call);
  if (call.request_bytes > kMaxSmallMessageBytes) {
    call.counted_bytes =
        call.request_bytes + static_cast<std::uint32_t>(call.session->estimate_response_bytes(call.method));
    calls_.get_usage(call).large_request_bytes += call.counted_bytes;
    ++calls_.get_usage(call).large_request_count;
    ++call.session->get_large_request_group(call.method).used_slot_count;
  }
  insert_call(deadlines_, call);
  start_push(call);
}

DetachedCall& CallExchange::remove_unsent_call(Call& call) {
  requests_.remove_request(call);
  release_slot(call);
  call.state = CallState::kDone;
  const ByteView metadata = get_block_metadata(call);
  DetachedCall& removed_call = queues_.detach_request(std::move(call), metadata);
  removed_call.state = CallState::kQueued;
  return removed_call;
}

DetachedCall& CallExchange::remove_unsent_transfer(DetachedCall& call) {
  set_state(call, CallState::kQueued);
  release_resources(call);
  release_slot(call);
  return call;
}

DetachedCall& CallExchange::detach_call(std::uint64_t sequence, bool keeps_request) {
  Call& record = calls_.window[sequence];
  CRPC_ASSERT(record.state == CallState::kRequested);
  record.state = CallState::kDetached;
  const ByteView metadata = get_block_metadata(record);
  DetachedCall& call = keeps_request || needs_request(record)
                           ? queues_.detach_request(std::move(record), metadata)
                           : queues_.detach_call(std::move(record));
  call.state = CallState::kRequested;
  call.sequence = sequence;
  insert_call(calls_.detached_calls, call);
  insert_call(deadlines_, call);
  return call;
}

void CallExchange::set_state(DetachedCall& call, CallState state) {
  if (call.state == CallState::kPending) poller_.remove_call(call);
  transfers_.stop_transfer(call);
  if (state > CallState::kPushing && !needs_request(call)) call.message = {};
  const bool was_deferred = call.is_deferred();
  const bool had_added_slot = call.adds_slot();
  call.state = state;
  if (call.is_deferred() != was_deferred) context_.bursts.count_deferred_call(!was_deferred);
  if (call.is_deferred() == was_deferred && call.adds_slot() == had_added_slot) return;
  SlotUsage& usage = calls_.get_usage(call);
  if (call.counted_bytes > 0) usage.deferred_large_count += int{call.is_deferred()} - int{was_deferred};
  usage.deferred_count += int{call.adds_slot()} - int{had_added_slot};
  call.session->update_slot_limit();
  if (call.session->queued_count > 0) CallQueues::update_readiness(*call.session);
}

void CallExchange::release_resources(DetachedCall& call) {
  erase_call(deadlines_, call);
  if (call.transfer) transfers_.release_credits(call);
  transfers_.destroy_transfer(call);
  if (call.request_bytes > kMaxSmallMessageBytes) {
    calls_.get_usage(call).large_request_bytes -= std::exchange(call.counted_bytes, 0);
    --calls_.get_usage(call).large_request_count;
    --call.session->get_large_request_group(call.method).used_slot_count;
  }
}

void CallExchange::finish_call(DetachedCall& call, const Completion& completion, TimePoint now) {
  if (completion.status == Status::kOk && !call.is_completed) transfers_.record_success(call, now);
  set_state(call, CallState::kSettling);
  calls_.release_sequence(call);
  // An answer proves nothing about the byte ranges in flight, because it may predate them.
  if (call.transfer && call.transfer->unsettled_range_count > 0) {
    erase_call(deadlines_, call);
    report_outcome(call, completion, true, now);
    return;
  }
  release_resources(call);
  end_call(call, completion, now);
  queues_.destroy_call(call);
}

DetachedCall& CallExchange::split_call(DetachedCall& call) {
  DetachedCall& moved_call = queues_.move_call(call);
  moved_call.sequence = call.sequence;
  moved_call.state = CallState::kQueued;
  moved_call.has_copy_credit = false;
  call.is_completed = true;
  call.extras = nullptr;
  call.has_retry_handler = call.has_shared_extras = false;
  ++call.session->reference_count;
  return moved_call;
}

void CallExchange::query_call(DetachedCall& call) {
  set_state(call, CallState::kQuerying);
  queries_.push_back(call.sequence);
}

// The answer may only be late, and a CANCEL would add a copy of it to the queue that delays it.
void CallExchange::delay_query(std::uint64_t sequence) {
  if (items_.empty() || queries_.empty() || queries_.back() != sequence) return;
  queries_.pop_back();
  items_.push_back({items_.back().packet_number, sequence, {}, SentItem::Kind::kDelayedQuery});
}

void CallExchange::start_push(DetachedCall& call) {
  set_state(call, CallState::kPushing);
  transfers_.start_push(call);
}

// Ending calls without an answer.

void CallExchange::shed_oldest_calls(Duration smoothed_rtt, TimePoint now) {
  while (get_unsent_count() > 0) {
    const std::uint64_t sequence = requests_.find_oldest_unsent();
    requests_.set_next_unsent(sequence);
    Call& call = calls_.window[sequence];
    if (!shedder_.is_too_late(call, smoothed_rtt, now)) break;
    const CallError error = shed_call(call, now);
    queues_.fail_call(remove_unsent_call(call), error);
    requests_.set_next_unsent(sequence + 1);
  }
  calls_.window.advance_watermark();
}

void CallExchange::shed_late_transfers(TimePoint now) {
  while (DetachedCall* call = transfers_.find_first_unsent_call()) {
    if (!shedder_.is_too_late(*call, transfers_.get_call_duration(), now)) return;
    const CallError error = shed_call(*call, now);
    queues_.fail_call(remove_unsent_transfer(*call), error);
  }
}

void CallExchange::abandon_call(std::uint64_t sequence, const CallError& error, TimePoint now) {
  if (calls_.window[sequence].state == CallState::kUnsent) {
    queues_.fail_call(remove_unsent_call(calls_.window[sequence]), error);
  } else {
    abandon_call(detach_call(sequence, false), error, now);
    if (error.status == Status::kTimeout) delay_query(sequence);
  }
}

void CallExchange::abandon_call(DetachedCall& call, const CallError& error, TimePoint now) {
  Completion completion = describe_error(call, error);
  delays_.end_deferral(call, now);
  if (error.status == Status::kTimeout) transfers_.record_duration(call, now);
  // Only an unknown outcome has a resolution. The pull continues, and delivers the response as that.
  if (call.state == CallState::kPulling && call.awaits_resolution())
    completion.execution = Execution::kUnknown;
  if (completion.execution == Execution::kUnknown) {
    // The last bytes of this request have never left, and now never will. The CANCEL still frees the server's
    // memory. A smaller request may have been sent whole before the datagram size shrank.
    if (call.state == CallState::kPushing && call.request_bytes > kMaxSmallMessageBytes &&
        call.transfer->scheduler.get_unsent_bytes() > 0)
      completion.execution = Execution::kNotExecuted;
    erase_call(deadlines_, call);
    call.state == CallState::kPulling ? transfers_.demote_pull(call) : query_call(call);
    // After this status, a RetryHandler repeats the call instead of awaiting its resolution.
    report_outcome(call, completion, error.status == Status::kSessionReset, now);
    return;
  }
  if (completion.execution == Execution::kExecuted)
    releases_.release_call(call.sequence, call.transfer->response_bytes, now);
  finish_call(call, completion, now);
}

void CallExchange::abandon_calls(const CallSelector& select_call, TimePoint now) {
  for (auto next = deadlines_.begin(); next != deadlines_.end();) {
    DetachedCall& call = *next++;
    if (const auto error = select_call(call)) abandon_call(call, *error, now);
  }
  for (std::uint64_t sequence = calls_.window.get_watermark(), end = calls_.window.get_end(); sequence < end;
       ++sequence) {
    if (calls_.window[sequence].state > CallState::kRequested) continue;
    if (const auto error = select_call(calls_.window[sequence])) abandon_call(sequence, *error, now);
  }
  calls_.window.advance_watermark();
}

void CallExchange::expire_calls(const CallSelector& explain_timeout, TimePoint now) {
  while (get_earliest_deadline(deadlines_) <= now)
    abandon_call(*deadlines_.begin(), *explain_timeout(*deadlines_.begin()), now);
  if (calls_.window.get_min_deadline() > now) return;
  for (const std::uint64_t sequence : calls_.window.take_expired_calls(now))
    abandon_call(sequence, *explain_timeout(calls_.window[sequence]), now);
  calls_.window.advance_watermark();
}

void CallExchange::run_transfer_timers(TimePoint receive_horizon) {
  transfers_.run_timers(receive_horizon);
  if (!transfers_.is_awaiting_memory()) return;
  for (auto next = calls_.detached_calls.begin(); next != calls_.detached_calls.end();) {
    DetachedCall& call = *next++;
    if (call.state != CallState::kPulling || !call.transfer->allocation_failure_time ||
        receive_horizon - *call.transfer->allocation_failure_time < context_.options.tuning.give_up_timeout)
      continue;
    const CallError error{
        Status::kResponseTooLarge,
        {"the client could not allocate the {value} bytes of the response", call.transfer->response_bytes}};
    releases_.release_call(call.sequence, call.transfer->response_bytes, receive_horizon);
    finish_call(call, describe_error(call, error), receive_horizon);
  }
}

void CallExchange::return_unsent_calls() {
  transfers_.visit_unsent_calls(
      [this](DetachedCall& call) { queues_.enqueue_call(remove_unsent_transfer(call), true); });
  for (std::uint64_t sequence = calls_.window.get_end(); get_unsent_count() > 0;) {
    Call& call = calls_.window[--sequence];
    if (call.state == CallState::kUnsent) queues_.enqueue_call(remove_unsent_call(call), true);
  }
  calls_.window.advance_watermark();
}

void CallExchange::fail_calls(const CallError& error, TimePoint now) {
  for (std::uint64_t sequence = calls_.window.get_watermark();
       has_resolver() && sequence < calls_.window.get_end(); ++sequence) {
    if (calls_.is_requested(sequence)) detach_call(sequence, true);
  }
  while (!calls_.detached_calls.empty()) {
    DetachedCall& call = *calls_.detached_calls.begin();
    if (call.transfer) call.transfer->unsettled_range_count = 0;
    if (is_resolvable(call) && (!call.is_completed || call.awaits_resolution()))
      resolver_->take_unresolved_call(connection_id_, split_call(call));
    finish_call(call, describe_error(call, error), now);
  }
  for (std::uint64_t sequence = calls_.window.get_watermark(); sequence < calls_.window.get_end();
       ++sequence) {
    Call& call = calls_.window[sequence];
    if (call.state == CallState::kRequested) end_call(call, describe_error(call, error), now);
  }
  calls_.window.advance_watermark();
  CRPC_ASSERT(call_count_ == 0 && !poller_.has_pending_calls() && requests_.get_unsent_bytes() == 0);
}

void CallExchange::fail_hung_calls(const CallError& error, TimePoint now) {
  const TimePoint max_time = poller_.get_confirmed_time() - context_.options.tuning.give_up_timeout;
  for (auto next = calls_.detached_calls.begin(); next != calls_.detached_calls.end();) {
    DetachedCall& call = *next++;
    if (!call.is_cancelled_in_handler() || call.pending_time > max_time) continue;
    if (is_resolvable(call) && call.awaits_resolution())
      resolver_->take_unresolved_call(connection_id_, split_call(call));
    finish_call(call, describe_error(call, error), now);
  }
}

// The server's frames.

void CallExchange::handle_frames(const AckHeader& ack, ByteView frames, Duration excess_rtt, TimePoint now) {
  excess_rtt_ = excess_rtt;
  if (received_bytes_ == 0) previous_watermark_ = calls_.window.get_watermark();
  calls_.raise_sequence_limit(ack.window_order);
  decode_server_frames(frames, [&](const auto& frame) { handle_frame(frame, now); });
  if (transfers_.is_awaiting_memory()) [[unlikely]]
    transfers_.allocate_responses(now);
  received_bytes_ += frames.size();
}

void CallExchange::pass_answered_calls(TimePoint now) {
  const std::size_t byte_count = std::exchange(received_bytes_, 0);
  calls_.window.advance_watermark();
  if (calls_.window.get_watermark() == previous_watermark_) return;
  watermark_stall_detector_.record_progress();
  releases_.record_freed_bytes(byte_count, now);
}

void CallExchange::handle_frame(const AnswersFrame& frame, TimePoint now) {
  std::uint32_t response_count = 0;
  std::size_t response_bytes = 0;
  Completion success;
  calls_.window.prefetch_calls({frame.first_sequence, requests_.get_next_unsent()});
  visit_entries(frame, [&](std::uint64_t sequence, const AnswerEntry& answer) {
    if (answer.get_kind() != AnswerKind::kResponse || !calls_.is_requested(sequence)) [[unlikely]] {
      handle_answer(sequence, answer, now);
      return;
    }
    ++response_count;
    response_bytes += answer.get_entry_bytes();
    has_small_call_ = true;
    success.payload = answer.get_payload();
    Call& call = calls_.window[sequence];
    track_success(call, sequence);
    if (!queues_.must_postpone_callback(call)) [[likely]]
      return end_call(call, success, now, excess_rtt_);
    call.state = CallState::kDone;
    release_slot(call, excess_rtt_);
    delays_.record_outcome(call, success, now);
    queues_.postpone_callback(std::move(call), success.payload);
  });
  if (response_count == 0) return;
  record_answer_bytes(response_bytes / response_count);
  record_outcome_delay(Duration::zero());
}

void CallExchange::handle_frame(const OutcomesFrame& frame, TimePoint now) {
  visit_entries(frame, [&](std::uint64_t sequence, const AnswerEntry& answer) {
    if (!handle_answer(sequence, answer, now)) return;
    if (answer.get_kind() == AnswerKind::kResponse) record_answer_bytes(answer.get_entry_bytes());
    releases_.release_call(sequence, answer.get_entry_bytes(), now);
  });
}

DetachedCall* CallExchange::find_open_call(std::uint64_t sequence) {
  if (calls_.is_requested(sequence)) return &detach_call(sequence, false);
  DetachedCall* call = calls_.find_detached_call(sequence);
  return call != nullptr && call->state != CallState::kSettling ? call : nullptr;
}

bool CallExchange::handle_answer(std::uint64_t sequence, const AnswerEntry& answer, TimePoint now) {
  const AnswerKind kind = answer.get_kind();
  if (kind == AnswerKind::kGrant) {
    if (DetachedCall* call = calls_.find_detached_call(sequence))
      transfers_.apply_grant(*call, static_cast<std::uint8_t>(answer.get_payload().front()), now);
    return false;
  }
  if (kind == AnswerKind::kReceiving) {
    if (DetachedCall* call = calls_.find_detached_call(sequence)) {
      calls_.release_sequence(*call);
      transfers_.get_backoff().record_admission(*call);
    }
    return false;
  }
  if (kind == AnswerKind::kRefusal &&
      read_layout<Refusal>(answer.get_payload())->reason == RefusalReason::kMemoryLimit)
    releases_.record_memory_refusal(now);
  if (has_resolver() && (kind == AnswerKind::kFailure || kind == AnswerKind::kRefusal)) [[unlikely]]
    offer_refused_call(sequence, answer, now);
  if (kind != AnswerKind::kPending && calls_.is_requested(sequence)) {
    if (kind == AnswerKind::kResponse) track_success(calls_.window[sequence], sequence);
    record_small_answer(calls_.window[sequence], kind);
    record_refusal(calls_.window[sequence], answer, now);
    end_call(calls_.window[sequence], describe_answer(calls_.window[sequence], answer), now);
    return true;
  }
  DetachedCall* call = find_open_call(sequence);
  if (call == nullptr) return false;
  if (kind == AnswerKind::kPending) {
    handle_pending(*call, now);
    return false;
  }
  has_small_call_ |= !call->transfer;
  record_small_answer(*call, kind);
  record_outcome(*call, now);
  record_refusal(*call, answer, now);
  if (kind == AnswerKind::kResponse) track_success(*call, sequence);
  finish_call(*call, describe_answer(*call, answer), now);
  return true;
}

void CallExchange::record_small_answer(const Call& call, AnswerKind kind) {
  if (kind == AnswerKind::kRefusal) return;
  if (call.request_bytes > channel_.get_small_message_limit() ||
      call.session->estimate_response_bytes(call.method) > 0)
    transfers_.get_backoff().record_admission(call);
  if (call.session->has_response_estimate) call.session->record_response(call.method, 0);
}

void CallExchange::offer_refused_call(std::uint64_t sequence, const AnswerEntry& answer, TimePoint now) {
  DetachedCall* call = find_open_call(sequence);
  if (call == nullptr || !is_resolvable(*call)) return;
  const Completion refusal = describe_answer(*call, answer);
  if (refusal.execution == Execution::kNotExecuted &&
      resolver_->handle_refusal(connection_id_, *call, refusal, answer.get_kind() == AnswerKind::kFailure,
                                now))
    resolver_->take_refused_call(split_call(*call), refusal, now);
}

void CallExchange::record_refusal(const Call& call, const AnswerEntry& answer, TimePoint now) {
  if (answer.get_kind() == AnswerKind::kResponse ||
      describe_answer(call, answer).status != Status::kServerOverloaded)
    return;
  // Refusals can drain the client's queue just fast enough that no call in it times out.
  shedder_.record_failure(call, now);
  if (answer.get_kind() != AnswerKind::kRefusal) return;
  const auto [reason, limit] = *read_layout<Refusal>(answer.get_payload());
  // Waiting does not help a request that an idle server may refuse too.
  if (reason == RefusalReason::kMemoryLimit && call.request_bytes > limit / 2) return;
  const bool is_large_request = call.request_bytes > kMaxSmallMessageBytes;
  if (reason == RefusalReason::kOverloaded) {
    shedder_.record_refusal(backoff_.record_refusal(std::chrono::microseconds(std::uint64_t{limit}), now),
                            now);
  }
  const bool is_transfer_refused =
      reason == RefusalReason::kTransferBacklog || reason == RefusalReason::kResponseMemoryLimit;
  if (!is_transfer_refused && !is_large_request) return;
  // The method's next calls thus count as long responses, and back off without delaying other small calls.
  if (!is_large_request && call.session->estimate_response_bytes(call.method) == 0)
    call.session->record_response(call.method, kMaxShortTransferBytes + 1);
  const bool is_memory_full =
      reason == RefusalReason::kMemoryLimit || reason == RefusalReason::kResponseMemoryLimit;
  transfers_.get_backoff().record_refusal(
      call, is_memory_full ? describe_memory_refusals(limit) : kTransfersRefused, now);
  transfers_.visit_unsent_calls([this](DetachedCall& unsent_call) {
    if (const auto error = transfers_.get_backoff().check_cutoff(unsent_call))
      queues_.fail_call(remove_unsent_transfer(unsent_call), *error);
  });
}

void CallExchange::handle_pending(DetachedCall& call, TimePoint now) {
  if (call.state == CallState::kPulling || call.state == CallState::kPending) return;
  calls_.release_sequence(call);
  set_state(call, CallState::kPending);
  poller_.add_call(call, now);
  call.stall_detector.record_progress();
  delays_.begin_deferral(call, now);
  // The whole request has arrived, and the server has dropped the allowance.
  release_copy_credit(call);
  if (call.transfer) {
    call.transfer->allowance_bytes = 0;
    transfers_.release_credits(call);
  }
}

void CallExchange::record_outcome(const DetachedCall& call, TimePoint now) {
  if (call.pending_time == TimePoint{}) return;
  // After a timeout or a cancellation, `pending_time` is that of the answer to the CANCEL.
  if (!call.is_completed) record_outcome_delay(now - call.pending_time);
  poller_.record_outcome(call, now);
  delays_.end_deferral(call, now);
  poll_stall_detector_.record_progress();
}

void CallExchange::record_outcome_delay(Duration sample) {
  // Bounds the duration of a congestion control round beside long polls.
  constexpr Duration kMaxOutcomeDelay = std::chrono::milliseconds(50);
  outcome_delay_ += (std::min(sample, kMaxOutcomeDelay) - outcome_delay_) / 16;
}

void CallExchange::handle_frame(const TimingFrame& frame, TimePoint /*now*/) {
  const Call* call = calls_.is_requested(frame.sequence) ? &calls_.window[frame.sequence]
                                                         : calls_.find_detached_call(frame.sequence);
  if (call == nullptr || call->extras == nullptr) return;
  call->extras->has_server_timing = true;
  call->extras->timing.server_queued = kTick * std::int64_t{frame.queued_ticks};
  call->extras->timing.handler = kTick * std::int64_t{frame.handler_ticks};
}

void CallExchange::handle_frame(const DataFrame& frame, TimePoint now) {
  if (frame.response_bytes > channel_.max_message_bytes) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  DetachedCall* call = find_open_call(frame.sequence);
  if (call == nullptr) return;
  if (frame.is_in_window == 0) calls_.release_sequence(*call);
  if (call->state != CallState::kPulling) call->session->record_response(call->method, frame.response_bytes);
  Buffer response;
  // Nobody waits for the response to a completed call without a resolution callback.
  if (!call->is_completed || call->awaits_resolution()) {
    if (call->state != CallState::kPulling) {
      record_outcome(*call, now);
      call->transmission.set_flag(TransmissionRecord::kFurtherRoundTrips);
      set_state(*call, CallState::kPulling);
      transfers_.start_pull(*call, frame, now);
    }
    std::optional<Buffer> complete_response = transfers_.store_fragment(*call, frame);
    if (!complete_response) return;
    response = std::move(*complete_response);
  }
  releases_.release_call(call->sequence, frame.response_bytes, now);
  track_success(*call, call->sequence);
  finish_call(*call, {.payload = response.get_view(), .storage = &response}, now);
}

// Loss verdicts.

PacketVerdict CallExchange::settle_packet(std::uint64_t packet_number, bool is_acked, bool is_overdue,
                                          TimePoint now) {
  std::size_t item_count = 0;
  double lost_item_count = 0;
  for (; !items_.empty() && items_.front().packet_number == packet_number; items_.pop_front(), ++item_count) {
    const SentItem& item = items_.front();
    if (item.kind == SentItem::Kind::kRequests && item.range.end <= calls_.window.get_watermark()) {
      delays_.count_requests(item.range.size());
      continue;
    }
    const std::size_t missing_count = count_missing(item, is_acked);
    if (missing_count > 0 && !is_overdue) return {};
    // Without memory for a response, the client itself discards the bytes of the allowance.
    if (missing_count > 0 && (item.kind != SentItem::Kind::kAllowance ||
                              calls_.find_detached_call(item.sequence)->transfer->response)) {
      lost_item_count += static_cast<double>(missing_count) /
                         static_cast<double>(std::max<std::size_t>(item.range.size(), 1));
    }
    settle_item(item, missing_count, now);
  }
  if (!is_acked) return {true, item_count == 0 || lost_item_count > 0 ? 1.0 : 0.0};
  return {true, lost_item_count > 0 ? lost_item_count / static_cast<double>(item_count) : 0.0};
}

std::size_t CallExchange::settle_acked_pushes(std::uint64_t first_number, const LossRecovery& recovery,
                                              TimePoint now) {
  if (items_.empty()) return 0;
  // Only the size of a delivered range matters, so the ranges need not be adjacent.
  SentItem run{first_number, items_.front().sequence, {}, SentItem::Kind::kPush};
  for (; !items_.empty(); items_.pop_front(), ++run.packet_number) {
    const SentItem& item = items_.front();
    if (item.kind != run.kind || item.packet_number != run.packet_number || item.sequence != run.sequence ||
        !recovery.is_acked(run.packet_number) ||
        (items_.size() > 1 && items_[1].packet_number == run.packet_number))
      break;
    run.range.end += item.range.size();
  }
  const std::size_t packet_count = run.packet_number - first_number;
  if (packet_count == 0) return 0;
  DetachedCall& call = *calls_.find_detached_call(run.sequence);
  call.transfer->unsettled_range_count -= static_cast<std::uint32_t>(packet_count - 1);
  settle_range(call, run, 0, now);
  return packet_count;
}

std::size_t CallExchange::count_missing(const SentItem& item, bool is_acked) {
  using Kind = SentItem::Kind;
  if (item.kind == Kind::kRequests) {
    std::size_t count = 0;
    for (std::uint64_t sequence = std::max(item.range.begin, calls_.window.get_watermark());
         sequence < item.range.end; ++sequence)
      count += calls_.window[sequence].state == CallState::kRequested ? 1 : 0;
    return count;
  }
  if (item.kind == Kind::kDelayedQuery) return 0;
  if (item.kind == Kind::kRelease || item.kind == Kind::kPoll)
    return is_acked ? 0 : std::max<std::size_t>(item.range.size(), 1);

  const DetachedCall* call = calls_.find_detached_call(item.sequence);
  if (call == nullptr) return 0;
  // A PENDING may answer an earlier frame, so only the ack shows that a CANCEL has arrived.
  if (item.kind == Kind::kQuery)
    return call->state == CallState::kQuerying || (call->state == CallState::kPending && !is_acked) ? 1 : 0;
  return TransferSet::count_missing_bytes(*call, item, is_acked);
}

void CallExchange::record_attempt(StallDetector& detector, bool is_lost, TimePoint now) {
  if (is_lost) {
    is_stalled_ |= detector.record_loss(now, context_.options.tuning.give_up_timeout);
  } else {
    detector.record_progress();
  }
}

void CallExchange::settle_item(const SentItem& item, std::size_t missing_count, TimePoint now) {
  const bool is_lost = missing_count > 0;
  switch (item.kind) {
    case SentItem::Kind::kRequests:
      delays_.count_requests(item.range.size());
      if (!is_lost) return;
      lost_requests_.push_back(item.range);
      if (item.range.begin <= calls_.window.get_watermark())
        record_attempt(watermark_stall_detector_, true, now);
      return;
    case SentItem::Kind::kRelease:
      if (is_lost) releases_.record_loss(item, now);
      return;
    case SentItem::Kind::kDelayedQuery:
      return queries_.push_back(item.sequence);
    case SentItem::Kind::kPoll:
      return settle_poll(is_lost, now);
    case SentItem::Kind::kQuery:
      if (!is_lost) return;
      queries_.push_back(item.sequence);
      return record_attempt(calls_.find_detached_call(item.sequence)->stall_detector, true, now);
    default:
      return settle_range(*calls_.find_detached_call(item.sequence), item, missing_count, now);
  }
}

// A gap may be an undeliverable outcome, or concern other calls. Only the query of a single call tells them
// apart. A cancelled call needs none, because it counts as hung after the give_up_timeout.
void CallExchange::settle_poll(bool is_lost, TimePoint now) {
  if (poller_.settle_poll(is_lost)) return poll_stall_detector_.record_progress();
  if (!poll_stall_detector_.record_loss(now,
                                        context_.options.tuning.give_up_timeout / kPollGapTimeoutDivisor))
    return;
  poll_stall_detector_.record_progress();
  for (DetachedCall& call : calls_.detached_calls) {
    if (call.state == CallState::kPending && !call.is_completed) query_call(call);
  }
}

void CallExchange::settle_range(DetachedCall& call, const SentItem& item, std::size_t missing_count,
                                TimePoint now) {
  if (!transfers_.settle_range(call, item, missing_count)) {
    if (call.state == CallState::kSettling) finish_call(call, {}, now);
    return;
  }
  record_attempt(call.stall_detector, missing_count == item.range.size(), now);
  // The whole request has arrived, and its answer has not.
  if (call.state == CallState::kPushing && call.transfer->scheduler.is_finished()) query_call(call);
}

// The client's frames.

ClientHeader CallExchange::make_header(std::size_t queued_count) const {
  const std::size_t demand = kWindowHeadroom * (call_count_ + queued_count);
  return {calls_.window.get_watermark(), channel_.reply_datagram_limit,
          static_cast<std::uint8_t>(std::min<std::size_t>(std::bit_width(demand), kMaxWindowOrder))};
}

const Call* CallExchange::find_next_call() const {
  if (!deadlines_.empty() && deadlines_.begin()->state == CallState::kPending) return &*deadlines_.begin();
  const Range lost = lost_requests_.empty() ? Range{} : lost_requests_.front();
  for (std::uint64_t sequence = std::max(lost.begin, calls_.window.get_watermark()); sequence < lost.end;
       ++sequence) {
    if (const Call& call = calls_.window[sequence]; call.state == CallState::kRequested) return &call;
  }
  return get_unsent_count() > 0 ? &requests_.find_oldest_unsent_call() : nullptr;
}

void CallExchange::write_small_frames(PacketBuilder& builder, std::size_t max_call_count) {
  const bool has_new_watermark = releases_.get_flush_time() != TimePoint::max();
  if (!releases_.write_frames(builder) ||
      !poller_.write_frame(builder, channel_.received_packets.get_highest()) || !write_queries(builder))
    return;
  for (; !lost_requests_.empty(); lost_requests_.pop_front()) {
    Range& sequences = lost_requests_.front();
    sequences.begin = write_requests(builder, sequences, Transmission::kRepeated);
    if (sequences.begin < sequences.end) return;
  }
  const std::uint64_t first = std::max(requests_.get_next_unsent(), calls_.window.get_watermark());
  requests_.set_next_unsent(write_requests(
      builder, {first, std::min(calls_.window.get_end(), first + max_call_count)}, Transmission::kFirst));
  if (queues_.has_failures()) calls_.window.advance_watermark();
  if (builder.is_empty() && has_new_watermark) builder.write_frame<PingFrame>();
}

bool CallExchange::write_queries(PacketBuilder& builder) {
  for (; !queries_.empty(); queries_.pop_front()) {
    const DetachedCall* call = calls_.find_detached_call(queries_.front());
    if (call == nullptr || !call->needs_query()) continue;
    if (!write_query(builder, *call)) return false;
    builder.record_item(SentItem::Kind::kQuery, call->sequence, {});
  }
  return true;
}

bool CallExchange::write_query(PacketBuilder& builder, const DetachedCall& call) const {
  const bool has_room = call.is_completed
                            ? builder.write_frame<CancelFrame>(call.sequence, call.session->index)
                            : builder.write_frame<PullFrame>(call.sequence, call.session->index, 0U, 0U);
  if (has_room) builder.add_answer_bytes(get_answer_bytes());
  return has_room;
}

// Byte ranges are not copied: usually only the last of their batch is lost, which the ack will show.
void CallExchange::write_probe_frames(PacketBuilder& builder) {
  for (std::size_t index = 0; index < items_.size(); ++index) {
    const SentItem& item = items_[index];
    if (item.kind == SentItem::Kind::kRequests) {
      if (write_requests(builder, item.range, Transmission::kProbe) < item.range.end) return;
    } else if (item.kind == SentItem::Kind::kQuery) {
      const DetachedCall* call = calls_.find_detached_call(item.sequence);
      if (call != nullptr && call->state == CallState::kQuerying && !write_query(builder, *call)) return;
    }
  }
}

bool CallExchange::try_acquire_copy_credit(Call& call) {
  if (call.state != CallState::kRequested) return false;
  if (call.has_copy_credit || calls_.count_free_shared_credits(call) == 0) return call.has_copy_credit;
  call.has_copy_credit = true;
  ++calls_.get_usage(call).shared_credit_count;
  ++context_.statistics.shared_credits_in_use;
  return true;
}

void CallExchange::write_request_copies(PacketBuilder& builder, Range sequences) {
  const std::uint64_t end = sequences.end;
  std::uint64_t first = std::max(calls_.window.get_watermark(), sequences.begin);
  while (first < end) {
    Range run{first, first};
    while (run.end < end && try_acquire_copy_credit(calls_.window[run.end])) ++run.end;
    const Range unwritten{write_requests(builder, run, Transmission::kProbe), run.end};
    for (std::uint64_t sequence = unwritten.begin; sequence < unwritten.end; ++sequence)
      release_copy_credit(calls_.window[sequence]);
    if (unwritten.begin < unwritten.end) return;
    first = run.end + 1;
  }
}

std::uint64_t CallExchange::write_requests(PacketBuilder& builder, Range sequences,
                                           Transmission transmission) {
  const bool is_first = transmission == Transmission::kFirst;
  std::uint64_t sequence = std::max(sequences.begin, calls_.window.get_watermark());
  while (sequence < sequences.end) {
    Call& call = calls_.window[sequence];
    if (call.state != (is_first ? CallState::kUnsent : CallState::kRequested)) {
      ++sequence;
    } else if (is_first && shedder_.is_too_late(call, builder.get_smoothed_rtt(), builder.get_time())) {
      const CallError error = shed_call(call, builder.get_time());
      queues_.fail_call(remove_unsent_call(call), error);
    } else if (call.get_entry_bytes() > sizeof(RequestEntry) + channel_.get_small_message_limit()) {
      // The datagram size has shrunk. A transmitted call keeps its sequence.
      is_first ? queues_.enqueue_call(remove_unsent_call(call), true)
               : start_push(detach_call(sequence, true));
    } else {
      const std::size_t response_bytes = fits_push(call.get_entry_bytes() - sizeof(RequestEntry))
                                             ? requests_.estimate_response_bytes(sequence)
                                             : 0;
      if (!builder.reserve_bytes(method_encoder_.count_prefix_bytes(call.method) +
                                 kFrameBytes<RequestsFrame> + call.get_entry_bytes() +
                                 (response_bytes > 0 ? RequestWriter::kPushExtraBytes : 0)))
        break;
      sequence =
          requests_.write_run(builder, {sequence, sequences.end},
                              {transmission, get_answer_bytes(), shedder_, method_encoder_, response_bytes});
    }
  }
  return sequence;
}

}  // namespace crpc::detail
