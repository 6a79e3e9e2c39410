#include <algorithm>

#include "core/client/call_exchange.h"
#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// Long enough that a connection with ten calls per second rarely sends a datagram for its watermark alone.
constexpr Duration kSmallReleaseDelay = std::chrono::milliseconds(250);
constexpr Duration kLargeReleaseDelay = std::chrono::milliseconds(4);
constexpr std::size_t kLargeReleaseBytes = 4096;
constexpr std::size_t kMaxAllowanceBytes = std::size_t{66} << 10;
/// Slower handlers do not postpone the first POLL further.
constexpr Duration kMaxDeferredTime = std::chrono::milliseconds(10);

}  // namespace

void CallExchange::handle_frames(const AckHeader& ack, ByteView frames, TimePoint now) {
  sequence_window_ = std::max(sequence_window_, 1U << std::min<unsigned>(ack.window_order, kMaxWindowOrder));
  const std::size_t previous_pending_count = pending_count_;
  decode_server_frames(frames, [&](const auto& frame) { handle_frame(frame, now); });
  shedder_.record_answers(has_small_call_ || pending_count_ > previous_pending_count,
                          std::int64_t{1} << (ack.flags >> AckHeader::kPeerOrderShift));
  if (!pulls_awaiting_memory_.empty()) [[unlikely]]
    allocate_responses(now);
  const std::uint64_t previous_watermark = window_.get_watermark();
  window_.advance_watermark();
  if (window_.get_watermark() == previous_watermark) return;
  watermark_stall_detector_.record_progress();
  schedule_release(frames.size(), now);
}

void CallExchange::schedule_release(std::size_t freed_bytes, TimePoint now) {
  unreleased_bytes_ += freed_bytes;
  release_time_ =
      std::min(release_time_,
               now + (unreleased_bytes_ >= kLargeReleaseBytes ? kLargeReleaseDelay : kSmallReleaseDelay));
}

void CallExchange::handle_frame(const AnswersFrame& frame, TimePoint now) {
  std::uint32_t answer_count = 0;
  Completion success;
  window_.prefetch_calls({frame.first_sequence, next_unsent_});
  visit_entries(frame, [&](std::uint64_t sequence, const AnswerEntry& answer) {
    ++answer_count;
    if (!window_.contains(sequence) || answer.get_kind() != AnswerKind::kResponse ||
        window_[sequence].state != CallState::kRequested) [[unlikely]] {
      handle_answer(sequence, answer, now);
      return;
    }
    has_small_call_ = true;
    success.payload = answer.get_payload();
    end_call(window_[sequence], success, now);
  });
  if (answer_count > 0)
    scaled_answer_bytes_ += frame.payload_bytes / answer_count - scaled_answer_bytes_ / kAnswerBytesScale;
}

void CallExchange::handle_frame(const OutcomesFrame& frame, TimePoint now) {
  visit_entries(frame, [&](std::uint64_t sequence, const AnswerEntry& answer) {
    if (!handle_answer(sequence, answer, now)) return;
    if (releases_.empty() || releases_.back().end != sequence ||
        releases_.back().size() == WireInteger<2>::kMax)
      releases_.push_back({sequence, sequence});
    ++releases_.back().end;
    schedule_release(answer.get_entry_bytes(), now);
  });
}

DetachedCall* CallExchange::find_open_call(std::uint64_t sequence) {
  if (window_.contains(sequence) && window_[sequence].state == CallState::kRequested)
    return &detach_call(sequence, false);
  DetachedCall* call = find_detached_call(sequence);
  return call != nullptr && call->state != CallState::kSettling ? call : nullptr;
}

bool CallExchange::handle_answer(std::uint64_t sequence, const AnswerEntry& answer, TimePoint now) {
  const AnswerKind kind = answer.get_kind();
  if (kind == AnswerKind::kReceiving || kind == AnswerKind::kWaiting) {
    if (DetachedCall* call = find_detached_call(sequence)) {
      release_sequence(*call);
      set_waiting(*call, kind == AnswerKind::kWaiting, now);
    }
    return false;
  }
  // The memory that the server lacks may be answers that this client has yet to release.
  if (kind == AnswerKind::kRefusal && unreleased_bytes_ > 0 &&
      read_layout<Refusal>(answer.get_payload())->reason == RefusalReason::kMemoryLimit) {
    release_time_ = now;
  }
  if (kind != AnswerKind::kPending && window_.contains(sequence) &&
      window_[sequence].state == CallState::kRequested) {
    record_refusal(window_[sequence], answer, now);
    end_call(window_[sequence], describe_answer(window_[sequence], answer), now);
    return true;
  }
  DetachedCall* call = find_open_call(sequence);
  if (call == nullptr) return false;
  if (kind == AnswerKind::kPending) {
    handle_pending(*call, now);
    return false;
  }
  has_small_call_ |= !call->transfer;
  record_outcome(*call, 0, now);
  record_refusal(*call, answer, now);
  finish_call(*call, describe_answer(*call, answer), now);
  return true;
}

void CallExchange::set_waiting(DetachedCall& call, bool is_waiting, TimePoint now) {
  if (call.transfer) call.transfer->is_waiting = is_waiting;
  if (is_waiting) turn_query_time_ = std::min(turn_query_time_, now + kTurnQueryInterval);
}

void CallExchange::record_refusal(const Call& call, const AnswerEntry& answer, TimePoint now) {
  if (answer.get_kind() == AnswerKind::kResponse ||
      describe_answer(call, answer).status != Status::kServerOverloaded)
    return;
  // Refusals can drain the client's queue just fast enough that no call in it times out.
  shedder_.record_late_call();
  if (answer.get_kind() != AnswerKind::kRefusal) return;
  const auto [reason, limit] = *read_layout<Refusal>(answer.get_payload());
  // Waiting does not help a request that an idle server may refuse too.
  if (reason == RefusalReason::kMemoryLimit && call.request_bytes > limit / 2) return;
  const bool is_large_request = call.request_bytes > kMaxSmallMessageBytes;
  if (reason == RefusalReason::kOverloaded) shedder_.record_overload_refusal(now);
  if (reason == RefusalReason::kTransferBacklog || is_large_request) back_off_transfers();
  // The server expects a large response. The method's next calls thus become transfers, which back off
  // without delaying other small calls.
  if (reason == RefusalReason::kTransferBacklog && !is_large_request) {
    predicted_method_ = call.method;
    predicted_response_bytes_ = static_cast<std::uint32_t>(get_reply_fragment_bytes());
  }
}

// At the longest interval, a queue of transfers with long timeouts would block its session for minutes. A
// refusal then also applies to the transfers that were waiting when the latest one left.
void CallExchange::back_off_transfers() {
  transfer_backoff_.record_refusal();
  is_transfer_backoff_active_ = true;
  if (!transfer_backoff_.is_at_maximum()) return;
  refused_transfer_time_ = transfer_backoff_.get_send_time();
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    DetachedCall& call = *next++;
    if (!call.is_transmitted && call.submit_time < refused_transfer_time_)
      queues_.fail_call(remove_unsent_transfer(call), kTransfersRefused);
  }
}

void CallExchange::handle_pending(DetachedCall& call, TimePoint now) {
  if (call.state == CallState::kPulling || call.state == CallState::kPending) return;
  release_sequence(call);
  set_state(call, CallState::kPending);
  if (call.pending_time == TimePoint{} || call.is_completed) call.pending_time = now;
  if (call.is_completed) min_cancel_time_ = std::min(min_cancel_time_, now);
  pending_change_time_ = now;
  // The whole request has arrived, and the server has dropped the allowance.
  if (call.transfer) {
    call.transfer->allowance_bytes = 0;
    set_shared_credits(call, 0);
  }
}

void CallExchange::record_outcome(const DetachedCall& call, std::size_t response_bytes, TimePoint now) {
  if (response_bytes > 0 && response_bytes <= kMaxAllowanceBytes) {
    predicted_method_ = call.method;
    predicted_response_bytes_ = static_cast<std::uint32_t>(response_bytes);
  } else if (call.method == predicted_method_) {
    predicted_response_bytes_ = 0;
  }
  if (call.pending_time == TimePoint{}) return;
  // One slow handler among fast ones must not postpone the POLL for the next lost outcome.
  const Duration limit =
      std::min<Duration>(2 * deferred_time_ + std::chrono::microseconds(50), kMaxDeferredTime);
  deferred_time_ += (std::min(now - call.pending_time, limit) - deferred_time_) / 8;
  pending_change_time_ = now;
  poll_stall_detector_.record_progress();
}

void CallExchange::handle_frame(const TimingFrame& frame, TimePoint /*now*/) {
  const bool is_in_window =
      window_.contains(frame.sequence) && window_[frame.sequence].state == CallState::kRequested;
  const Call* call = is_in_window ? &window_[frame.sequence] : find_detached_call(frame.sequence);
  if (call == nullptr || call->extras == nullptr) return;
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
  if (frame.is_in_window == 0) release_sequence(*call);
  Buffer response;
  // Nobody waits for the response to a completed call without a resolution callback.
  if (!call->is_completed || (call->extras != nullptr && call->extras->on_resolution)) {
    if (call->state != CallState::kPulling) {
      record_outcome(*call, frame.response_bytes, now);
      start_pull(*call, frame, now);
    }
    if (frame.offset == 0) call->transfer->is_waiting = false;
    std::optional<Reassembly>& reassembly = call->transfer->response;
    if (!reassembly) return;
    if (frame.response_bytes != call->transfer->response_bytes ||
        !reassembly->store_range(frame.offset, get_payload(frame))) {
      ++context_.statistics.datagrams_malformed;
      return;
    }
    if (!reassembly->is_complete()) return;
    response = reassembly->get_message().body;
  }
  releases_.push_back({call->sequence, call->sequence + 1});
  schedule_release(frame.response_bytes, now);
  finish_call(*call, {.payload = response.get_view(), .storage = &response}, now);
}

void CallExchange::start_pull(DetachedCall& call, const DataFrame& frame, TimePoint now) {
  const std::size_t size = frame.response_bytes;
  start_transfer(call, CallState::kPulling, {{0, size}, 0});
  Transfer& transfer = *call.transfer;
  transfer.response_bytes = frame.response_bytes;
  allocate_responses(now);
  const std::size_t stored_bytes =
      transfer.response && frame.offset == 0 ? std::size_t{frame.payload_bytes} : 0;
  const std::size_t first_offset =
      std::min(size, std::max<std::size_t>(stored_bytes, transfer.allowance_bytes));
  transfer.scheduler = {{first_offset, size}, transfer.allowance_bytes};
  update_credits(call);
}

PacketVerdict CallExchange::settle_packet(std::uint64_t packet_number, bool is_acked, bool is_overdue,
                                          TimePoint now) {
  std::size_t item_count = 0;
  double lost_item_count = 0;
  for (; !items_.empty() && items_.front().packet_number == packet_number; items_.pop_front(), ++item_count) {
    const SentItem& item = items_.front();
    if (item.kind == SentItem::Kind::kRequests && item.range.end <= window_.get_watermark()) continue;
    const std::size_t missing_count = count_missing(item, is_acked);
    if (missing_count > 0 && !is_overdue) return {};
    // Without memory for a response, the client itself discards the bytes of the allowance.
    if (missing_count > 0 &&
        (item.kind != SentItem::Kind::kAllowance || find_detached_call(item.sequence)->transfer->response)) {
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
  DetachedCall& call = *find_detached_call(run.sequence);
  call.transfer->unsettled_range_count -= static_cast<std::uint32_t>(packet_count - 1);
  settle_range(call, run, 0, now);
  return packet_count;
}

std::size_t CallExchange::count_missing(const SentItem& item, bool is_acked) {
  using Kind = SentItem::Kind;
  std::size_t count = 0;
  if (item.kind == Kind::kRequests) {
    for (std::uint64_t sequence = std::max(item.range.begin, window_.get_watermark());
         sequence < item.range.end; ++sequence)
      count += window_[sequence].state == CallState::kRequested ? 1 : 0;
    return count;
  }
  if (item.kind == Kind::kRelease || item.kind == Kind::kPoll)
    return is_acked ? 0 : std::max<std::size_t>(item.range.size(), 1);

  const DetachedCall* call = find_detached_call(item.sequence);
  if (call == nullptr) return 0;
  // A PENDING may answer an earlier frame, so only the ack shows that a CANCEL has arrived.
  if (item.kind == Kind::kQuery)
    return call->state == CallState::kQuerying || (call->state == CallState::kPending && !is_acked) ? 1 : 0;
  if (item.kind == Kind::kPush)
    return call->state == CallState::kPushing && !is_acked ? item.range.size() : 0;
  if (call->state != CallState::kPulling ||
      (item.kind == Kind::kAllowance && call->transfer->allowance_bytes == 0))
    return 0;
  call->transfer->visit_missing_ranges(item.range, [&](Range gap) { count += gap.size(); });
  return count;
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
      if (!is_lost) return;
      lost_requests_.push_back(item.range);
      if (item.range.begin <= window_.get_watermark()) record_attempt(watermark_stall_detector_, true, now);
      return;
    case SentItem::Kind::kRelease:
      if (!is_lost) return;
      releases_.push_back(item.range);
      return schedule_release(kLargeReleaseBytes, now);
    case SentItem::Kind::kPoll:
      has_missing_reply_ |= is_lost;
      if (!has_missing_reply_ && !has_more_outcomes_) confirmed_poll_time_ = last_poll_time_;
      return record_attempt(poll_stall_detector_, has_missing_reply_, now);
    case SentItem::Kind::kQuery:
      if (!is_lost) return;
      lost_queries_.push_back(item.sequence);
      return record_attempt(find_detached_call(item.sequence)->stall_detector, true, now);
    default:
      return settle_range(*find_detached_call(item.sequence), item, missing_count, now);
  }
}

// Pushed bytes are delivered if their packet is acknowledged, pulled bytes if the reassembly has them.
void CallExchange::settle_range(DetachedCall& call, const SentItem& item, std::size_t missing_count,
                                TimePoint now) {
  Transfer& transfer = *call.transfer;
  const bool is_push = item.kind == SentItem::Kind::kPush;
  CRPC_ASSERT(transfer.unsettled_range_count > 0);
  --transfer.unsettled_range_count;
  if (!is_push) pulled_bytes_ -= item.range.size();
  if (call.state == CallState::kSettling) return finish_call(call, {}, now);
  if (item.kind == SentItem::Kind::kAllowance && std::exchange(transfer.allowance_bytes, 0) == 0) return;
  if (call.state != (is_push ? CallState::kPushing : CallState::kPulling)) return;

  transfer.scheduler.settle_bytes(item.range.size());
  if (missing_count > 0) {
    if (is_push) {
      transfer.scheduler.mark_lost(item.range);
    } else {
      transfer.visit_missing_ranges(item.range, [&](Range gap) { transfer.scheduler.mark_lost(gap); });
    }
    const std::size_t fragment_count =
        item.kind == SentItem::Kind::kPush ? 1 : (missing_count - 1) / get_reply_fragment_bytes() + 1;
    context_.statistics.fragment_retransmissions += fragment_count;
    if (call.extras != nullptr) call.extras->timing.retransmission_count += fragment_count;
  }
  record_attempt(call.stall_detector, missing_count == item.range.size(), now);
  update_credits(call);
  // The whole request has arrived, and its answer has not.
  if (is_push && transfer.scheduler.is_finished()) query_call(call);
}

}  // namespace crpc::detail
