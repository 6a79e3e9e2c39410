#include "core/client/call_exchange.h"

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// Long enough that a connection with ten calls per second rarely sends a datagram for releases alone.
constexpr Duration kSmallReleaseDelay = std::chrono::milliseconds(250);
constexpr Duration kLargeReleaseDelay = std::chrono::milliseconds(1);
/// This many releases fill a datagram, so they need not wait for a call.
constexpr std::size_t kFullReleaseCount = 140;
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(10);

}  // namespace

void CallExchange::handle_frames(ByteView frames, TimePoint now) {
  decode_server_frames(frames, [&](const auto& frame) {
    if (Call* call = find_call(frame.key)) handle_frame(*call, frame, now);
  });
}

inline void CallExchange::record_answer(const Call& call, std::size_t answer_bytes, TimePoint now) {
  call.session->opened_connection_id = connection_id_;
  if (call.method == predicted_method_) predicted_pull_count_ = 0;
  scaled_answer_bytes_ += answer_bytes - get_expected_answer_bytes();
  if (call.pending_time != TimePoint{}) [[unlikely]] {
    const Duration limit = 2 * deferred_time_ + path_.get_probe_timeout();
    deferred_time_ += (std::min({now - call.pending_time, limit, kMaxPollInterval}) - deferred_time_) / 8;
  }
}

void CallExchange::release_response(const Call& call, std::size_t response_bytes, TimePoint now) {
  release_queue.push_back(call.get_key());
  const bool is_urgent =
      response_bytes > channel_.max_plaintext_bytes || release_queue.size() >= kFullReleaseCount;
  release_time = std::min(release_time, now + (is_urgent ? kLargeReleaseDelay : kSmallReleaseDelay));
}

bool CallExchange::is_release_implied(const CallKey& key) const {
  const Call* successor = peer_.find_slot_holder(key);
  return successor != nullptr && successor->connection == &connection_ && successor->is_transmitted;
}

inline void CallExchange::handle_frame(Call& call, const ResponseFrame& frame, TimePoint now) {
  record_answer(call, kFrameBytes<ResponseFrame> + frame.payload_bytes, now);
  release_response(call, 0, now);
  if (!call.is_large_request) path_.record_small_call();
  calls_.finish_call(call, {.payload = get_payload(frame)}, now);
}

void CallExchange::handle_frame(Call& call, const FailureFrame& frame, TimePoint now) {
  record_answer(call, kFrameBytes<FailureFrame> + frame.payload_bytes, now);
  release_response(call, 0, now);
  calls_.finish_call(call, {frame.status, frame.execution, get_payload(frame)}, now);
}

void CallExchange::handle_frame(Call& call, const RefusalFrame& frame, TimePoint now) {
  // The memory that the server lacks may be responses that this client has yet to release.
  if (frame.reason == RefusalReason::kMemoryLimit && !release_queue.empty()) release_time = now;
  if (call.state == CallState::kPushing) hold_fragment_credits(call);
  if (has_unechoed_fragments(call)) {
    calls_.report_final_outcome(call, describe_refusal(call, frame), now);
    if (call.state != CallState::kQuerying) query_call(call);
  } else {
    calls_.finish_call(call, describe_refusal(call, frame), now);
  }
}

void CallExchange::handle_frame(Call& call, const TimingFrame& frame, TimePoint /*now*/) {
  if (call.is_timed()) call.extras->timing.handler = kTick * std::int64_t{frame.handler_ticks};
}

void CallExchange::handle_frame(Call& call, const PendingFrame& /*frame*/, TimePoint now) {
  if (call.state == CallState::kWaiting || call.state == CallState::kPulling || has_unechoed_fragments(call))
    return;
  call.session->opened_connection_id = connection_id_;
  calls_.destroy_transfer(call);
  calls_.set_fragments_in_flight(call, 0);
  call.state = CallState::kWaiting;
  if (call.pending_time == TimePoint{}) call.pending_time = now;

  // Only a poll recovers a lost deferred reply. The first comes just after the reply is usually due.
  const Duration interval =
      std::max(deferred_time_ * 3 / 2 - (now - call.pending_time), (now - call.pending_time) / 2);
  call.poll_time = now + std::min(interval, kMaxPollInterval) + path_.get_probe_timeout();
  poll_time_ = std::min(get_poll_time(), call.poll_time);
  waiting_calls_.push_back(call);
}

void CallExchange::handle_frame(Call& call, const FragmentFrame& frame, TimePoint now) {
  const std::size_t message_bytes = frame.message_bytes;
  if (call.state != CallState::kPulling) {
    const std::size_t fragment_bytes = channel_.get_fragment_bytes();
    if (frame.fragment_index != 0) return;     // Pulled early, and the first fragment is missing.
    if (has_unechoed_fragments(call)) return;  // The answer to its CANCEL follows.
    if (frame.payload_bytes != fragment_bytes || message_bytes <= fragment_bytes ||
        message_bytes > channel_.max_message_bytes) {
      ++context_.statistics.datagrams_malformed;
      return;
    }
    record_answer(call, kFrameBytes<FragmentFrame> + fragment_bytes, now);
    if (call.is_completed && (call.extras == nullptr || !call.extras->on_resolution)) {
      release_response(call, message_bytes, now);
      calls_.finish_call(call, {}, now);
      return;
    }
    unlink_element<QueueTag>(call);
    start_pull(call, message_bytes);
  }

  Reassembly& reassembly = *call.transfer->response;
  if (!reassembly.store_fragment(frame)) {
    ++context_.statistics.datagrams_malformed;
  } else if (reassembly.is_complete()) {
    const Buffer response = reassembly.share_message();
    release_response(call, message_bytes, now);
    calls_.finish_call(call, {.payload = response.get_view(), .storage = &response}, now);
  }
}

void CallExchange::start_push(Call& call) {
  start_transfer(call, CallState::kPushing,
                 {0, count_fragments(call.request_bytes, channel_.get_fragment_bytes())});
}

void CallExchange::start_pull(Call& call, std::size_t message_bytes) {
  const std::uint32_t pull_count = count_fragments(message_bytes, channel_.get_fragment_bytes()) - 1;
  const auto early_count = std::min<std::uint32_t>(std::exchange(call.early_pull_count, 0), pull_count);
  start_transfer(call, CallState::kPulling, {1, pull_count});
  call.transfer->response.emplace(message_bytes, channel_.get_fragment_bytes());
  if (pull_count <= kShortTransferFragments) {
    predicted_method_ = call.method;
    predicted_pull_count_ = pull_count;
  }
  if (early_count == 0) return;
  FragmentScheduler& scheduler = call.transfer->scheduler;
  scheduler.take_fragments(early_count);
  for (std::uint32_t index = 1; !call.is_early_pull_in_flight && index <= early_count; ++index)
    scheduler.settle_fragment(index, false);
  calls_.set_fragments_in_flight(call, early_count);
}

void CallExchange::start_transfer(Call& call, CallState state, FragmentRange fragments) {
  call.state = state;
  Transfer& transfer = calls_.create_transfer(call, fragments);
  transfer.rank = 2 * static_cast<int>(call.priority) + (fragments.count <= kShortTransferFragments ? 1 : 0);
  insert_by_rank(transfers, transfer, [](const Transfer& element) { return element.rank; });
}

void CallExchange::hold_fragment_credits(Call& call) {
  const bool has_outstanding_fragments =
      call.transfer != nullptr && call.transfer->scheduler.get_outstanding_count() > 0;
  if (!has_outstanding_fragments && !call.is_early_pull_in_flight) return;
  if (call.extras == nullptr) call.extras = context_.pool.create_object<CallExtras>();
  call.extras->awaited_packet_number = channel_.next_packet_number - 1;
}

void CallExchange::query_call(Call& call) {
  unlink_element<QueueTag>(call);
  calls_.destroy_transfer(call);
  call.state = CallState::kQuerying;
  resend_queue.push_back(call.get_key());
}

void CallExchange::poll_waiting_calls(TimePoint receive_horizon) {
  TimePoint next_time = TimePoint::max();
  for (auto position = waiting_calls_.begin(); position != waiting_calls_.end();) {
    Call& call = *position++;
    if (call.poll_time <= receive_horizon) {
      query_call(call);
    } else {
      next_time = std::min(next_time, call.poll_time);
    }
  }
  // The spacing bounds the cost of this scan and makes polls share datagrams.
  poll_time_ = std::max(next_time, receive_horizon + path_.get_probe_timeout() + deferred_time_ / 4);
}

void CallExchange::detect_losses(TimePoint receive_horizon) {
  path_.settle_packets(receive_horizon, [this](const SentItem& item, bool is_received, bool is_overdue) {
    return settle_item(item, is_received, is_overdue);
  });
}

Call* CallExchange::find_unanswered_call(const SentItem& item) const {
  constexpr std::array kStateByKind{CallState::kRequested, CallState::kQuerying, CallState::kPushing,
                                    CallState::kPulling};
  Call* call = item.kind != SentItem::Kind::kRelease ? find_call(item.key) : nullptr;
  return call != nullptr && call->state == kStateByKind[static_cast<std::size_t>(item.kind)] ? call : nullptr;
}

inline std::optional<std::size_t> CallExchange::settle_item(const SentItem& item, bool is_received,
                                                            bool is_overdue) {
  if (item.kind == SentItem::Kind::kRelease && !is_received) {
    release_queue.push_back(item.key);
    release_time = std::min(release_time, path_.get_loss_time() + kLargeReleaseDelay);
    return 1;
  }
  Call* call = find_unanswered_call(item);
  if (call == nullptr) {
    Call* early_call = item.kind == SentItem::Kind::kPull ? find_call(item.key) : nullptr;
    if (early_call != nullptr) early_call->is_early_pull_in_flight = false;
    return 0;
  }
  if (call->transfer != nullptr) return settle_fragments(*call, item, is_received, is_overdue);
  if (!is_overdue) return std::nullopt;
  resend_queue.push_back(item.key);
  return 1;
}

// A pushed fragment is delivered if its packet was received, a pulled one if the reassembly has it.
std::optional<std::size_t> CallExchange::settle_fragments(Call& call, const SentItem& item, bool is_received,
                                                          bool is_overdue) {
  Transfer& transfer = *call.transfer;
  const auto is_delivered = [&](std::uint32_t index) {
    return transfer.response ? transfer.response->has_fragment(index) : is_received;
  };
  std::uint32_t end_index = item.first_fragment + item.fragment_count;
  // An early pull can reach past the end of the response.
  if (transfer.response) end_index = std::min(end_index, transfer.response->get_fragment_count());
  std::uint32_t lost_count = 0;
  for (std::uint32_t index = item.first_fragment; index < end_index; ++index)
    lost_count += is_delivered(index) ? 0 : 1;
  if (lost_count > 0 && !is_overdue) return std::nullopt;

  for (std::uint32_t index = item.first_fragment; index < end_index; ++index) {
    transfer.scheduler.settle_fragment(index, is_delivered(index));
  }
  calls_.set_fragments_in_flight(call, transfer.scheduler.get_outstanding_count());
  context_.statistics.fragment_retransmissions += lost_count;
  if (call.is_timed()) call.extras->timing.retransmission_count += lost_count;
  // The whole request has arrived, and its answer has not.
  if (transfer.scheduler.is_finished()) query_call(call);
  return lost_count;
}

}  // namespace crpc::detail
