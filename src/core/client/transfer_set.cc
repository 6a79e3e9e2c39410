#include "core/client/transfer_set.h"

#include <algorithm>
#include <new>

#include "core/client/delay_recorder.h"
#include "core/client/load_shedder.h"

namespace crpc::detail {
namespace {

/// Every n-th bulk batch serves the oldest transfer first, so that no priority starves.
constexpr std::uint32_t kOldestTransferPeriod = 8;
/// Short transfers go first until they have moved this much more than the long ones of their priority. Beyond
/// it the two kinds take turns, so a saturating stream leaves a long transfer half of the connection.
constexpr std::size_t kMaxOvertakingBytes = 4 * kMaxShortTransferBytes;
/// Below that of every priority, and even like those of long transfers.
constexpr int kResolutionRank = 2 * static_cast<int>(Priority::kLow) - 2;
/// A paused transfer asks this often whether it may continue.
constexpr int kProbesPerTimeout = 16;
constexpr Duration kMaxProbeInterval = std::chrono::milliseconds(100);
constexpr Duration kAllocationRetryInterval = std::chrono::milliseconds(1);

/// Makes room for a PUSH with the start of `byte_count` bytes.
[[gnu::always_inline]] inline bool reserve_push(PacketBuilder& builder, const MethodEncoder& methods,
                                                const Call& call, std::size_t byte_count) {
  return builder.reserve_bytes(methods.count_prefix_bytes(call.method) + kFrameBytes<PushFrame> +
                               std::min(byte_count, kMinFragmentBytes));
}

/// Returns the expected response if it is short. A request asks for this much at once, which saves a round
/// trip.
std::size_t get_allowance_bytes(const Call& call) {
  const std::size_t response_bytes = call.session->estimate_response_bytes(call.method);
  return response_bytes <= kMaxShortTransferBytes ? response_bytes : 0;
}

bool is_unsent(const Call& call) { return !call.is_transmitted; }

/// A response passes the requests of later calls, or its call would wait in the queue twice.
bool may_overtake(const DetachedCall& pull, const DetachedCall& other) {
  return other.state == CallState::kPushing && other.transfer->rank == pull.transfer->rank &&
         (other.submit_time > pull.submit_time ||
          (other.submit_time == pull.submit_time && is_unsent(other)));
}

}  // namespace

void TransferSet::start_push(DetachedCall& call) {
  if (call.message.body.empty()) call.message.body = Buffer::copy_from(call.get_request());
  // An empty request, which is pushed for its allowance, is scheduled as one byte.
  start_transfer(call, {{0, std::max<std::size_t>(call.message.size(), 1)}, 0});
}

void TransferSet::start_pull(DetachedCall& call, const DataFrame& frame, TimePoint now) {
  backoff_.record_admission(call);
  const std::size_t size = frame.response_bytes;
  start_transfer(call, {{0, size}, 0});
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

void TransferSet::start_transfer(DetachedCall& call, const RangeScheduler& scheduler) {
  if (!call.transfer) {
    call.transfer = std::make_unique<Transfer>();
    ++transfer_count_;
  }
  call.transfer->scheduler = scheduler;
  call.transfer->state = Transfer::State::kRunning;
  // A request counts with its allowance, or new calls would starve the pulls of earlier ones.
  const std::size_t byte_count =
      scheduler.get_unsent_bytes() + (call.state == CallState::kPushing ? get_allowance_bytes(call) : 0);
  call.transfer->rank = 2 * static_cast<int>(call.priority) + (byte_count <= kMaxShortTransferBytes ? 1 : 0);
  if (call.is_completed) return demote_pull(call);
  schedule_transfer(call);
}

void TransferSet::demote_pull(DetachedCall& call) {
  call.transfer->rank = kResolutionRank;
  schedule_transfer(call);
}

void TransferSet::apply_grant(DetachedCall& call, std::uint8_t rate_code, TimePoint now) {
  granted_rate_code_ = rate_code;
  if (rate_code != 0) return;
  if (call.state != CallState::kPushing && call.state != CallState::kPulling) return;
  if (call.transfer->state == Transfer::State::kRunning && !is_link_full_) return;
  call.transfer->state = Transfer::State::kPaused;
  probe_time_ = std::min(
      probe_time_, now + std::min((call.deadline - call.submit_time) / kProbesPerTimeout, kMaxProbeInterval));
}

void TransferSet::stop_transfer(DetachedCall& call) {
  unlink_element<QueueTag>(call);
  if (call.transfer && call.transfer->response) free_response(*call.transfer);
}

void TransferSet::visit_unsent_calls(const std::function<void(DetachedCall&)>& visitor) {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    DetachedCall& call = *next++;
    if (!call.is_transmitted) visitor(call);
  }
}

DetachedCall* TransferSet::find_first_unsent_call() {
  const auto call = std::find_if(transfers_.begin(), transfers_.end(), is_unsent);
  return call != transfers_.end() ? &*call : nullptr;
}

void TransferSet::schedule_transfer(DetachedCall& call) {
  unlink_element<QueueTag>(call);
  if (call.state == CallState::kPulling && !call.transfer->response)
    return pulls_awaiting_memory_.push_back(call);
  insert_by_rank(transfers_, call, [](const DetachedCall& element) { return element.transfer->rank; });
  if (call.state != CallState::kPulling) return;
  // The work stays proportional to the size of the response, however many requests are queued.
  constexpr std::size_t kBytesPerOvertakenTransfer = 1024;
  auto position = transfers_.iterator_to(call);
  for (std::size_t count = call.transfer->response_bytes / kBytesPerOvertakenTransfer;
       count > 0 && position != transfers_.begin() && may_overtake(call, *std::prev(position)); --count)
    --position;
  transfers_.splice(position, transfers_, transfers_.iterator_to(call));
}

void TransferSet::allocate_responses(TimePoint now) {
  allocation_retry_time_ = now + kAllocationRetryInterval;
  for (auto next = pulls_awaiting_memory_.begin(); next != pulls_awaiting_memory_.end();) {
    DetachedCall& call = *next++;
    if (try_allocate_response(*call.transfer)) {
      call.transfer->state = Transfer::State::kRunning;
      schedule_transfer(call);
    } else if (!call.transfer->allocation_failure_time) {
      return;
    }
  }
  response_memory_.cancel_wait();
  if (pulls_awaiting_memory_.empty()) allocation_retry_time_ = TimePoint::max();
}

bool TransferSet::try_allocate_response(Transfer& transfer) {
  const std::optional<TimePoint> failure_time = std::exchange(transfer.allocation_failure_time, std::nullopt);
  if (!response_memory_.try_charge_bytes(transfer.response_bytes)) return false;
  try {
    transfer.response.emplace(transfer.response_bytes, 0);
  } catch (const std::bad_alloc&) {
    response_memory_.refund_bytes(transfer.response_bytes);
    transfer.allocation_failure_time = failure_time.value_or(context_.clock->get_recent_time());
  }
  return transfer.response.has_value();
}

void TransferSet::free_response(Transfer& transfer) {
  response_memory_.refund_bytes(transfer.response_bytes);
  transfer.response.reset();
}

void TransferSet::yield_response_memory() {
  response_memory_.cancel_wait();
  allocation_retry_time_ = TimePoint::max();
  if (!response_memory_.has_waiters()) return;
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    DetachedCall& call = *next++;
    if (!call.transfer->response) continue;
    free_response(*call.transfer);
    call.transfer->scheduler.restart_message();
    update_credits(call);
    schedule_transfer(call);
  }
}

std::size_t TransferSet::get_reply_fragment_bytes() const {
  return compute_fragment_bytes(
      channel_.compute_plaintext_bytes(channel_.reply_datagram_limit, context_.protector.get_tag_bytes()));
}

void TransferSet::update_credits(DetachedCall& call) {
  const Transfer& transfer = *call.transfer;
  const auto count_further_fragments = [](std::size_t byte_count, std::size_t fragment_bytes) {
    return byte_count > 0 ? (byte_count - 1) / fragment_bytes : 0;
  };
  const std::size_t outstanding_bytes = transfer.scheduler.get_outstanding_bytes();
  const std::size_t credit_count =
      call.state == CallState::kPulling
          ? count_further_fragments(outstanding_bytes, get_reply_fragment_bytes())
          : count_further_fragments(outstanding_bytes, channel_.get_fragment_bytes()) +
                count_further_fragments(transfer.allowance_bytes, get_reply_fragment_bytes());
  // After the datagram size has shrunk, the same bytes make more fragments than they took credits.
  set_shared_credits(call, std::min<std::size_t>(credit_count, transfer.shared_credit_count +
                                                                   calls_.count_free_shared_credits(call)));
}

void TransferSet::set_shared_credits(DetachedCall& call, std::size_t credit_count) {
  const std::uint32_t previous_count =
      std::exchange(call.transfer->shared_credit_count, static_cast<std::uint32_t>(credit_count));
  CRPC_ASSERT(previous_count <= calls_.get_usage(call).shared_credit_count);
  calls_.get_usage(call).shared_credit_count += call.transfer->shared_credit_count - previous_count;
  context_.statistics.shared_credits_in_use += credit_count - previous_count;
}

std::optional<Buffer> TransferSet::store_fragment(DetachedCall& call, const DataFrame& frame) {
  Transfer& transfer = *call.transfer;
  if (!transfer.response) return std::nullopt;
  context_.client_bulk_delay.record_bytes(frame.payload_bytes);
  if (frame.response_bytes != transfer.response_bytes ||
      !transfer.response->store_range(frame.offset, get_payload(frame))) {
    ++context_.statistics.datagrams_malformed;
    return std::nullopt;
  }
  if (!transfer.response->is_complete()) return std::nullopt;
  return transfer.response->get_message().body;
}

void TransferSet::run_timers(TimePoint receive_horizon) {
  if (receive_horizon >= allocation_retry_time_) allocate_responses(receive_horizon);
  backoff_.expire_backoff(receive_horizon);
  if (receive_horizon < probe_time_) return;
  probe_time_ = TimePoint::max();
  for (DetachedCall& call : transfers_) {
    if (call.transfer->state == Transfer::State::kPaused) call.transfer->state = Transfer::State::kProbeDue;
  }
}

// Pushed bytes are delivered if their packet is acknowledged, pulled bytes if the reassembly has them.
std::size_t TransferSet::count_missing_bytes(const DetachedCall& call, const SentItem& item, bool is_acked) {
  if (item.kind == SentItem::Kind::kPush)
    return call.state == CallState::kPushing && !is_acked ? item.range.size() : 0;
  if (call.state != CallState::kPulling ||
      (item.kind == SentItem::Kind::kAllowance && call.transfer->allowance_bytes == 0))
    return 0;
  std::size_t count = 0;
  call.transfer->visit_missing_ranges(item.range, [&](Range gap) { count += gap.size(); });
  return count;
}

bool TransferSet::settle_range(DetachedCall& call, const SentItem& item, std::size_t missing_count) {
  Transfer& transfer = *call.transfer;
  const bool is_push = item.kind == SentItem::Kind::kPush;
  CRPC_ASSERT(transfer.unsettled_range_count > 0);
  --transfer.unsettled_range_count;
  if (!is_push) pulled_bytes_ -= item.range.size();
  if (item.kind == SentItem::Kind::kAllowance && std::exchange(transfer.allowance_bytes, 0) == 0)
    return false;
  if (call.state != (is_push ? CallState::kPushing : CallState::kPulling)) return false;

  transfer.scheduler.settle_bytes(item.range.size());
  if (transfer.state == Transfer::State::kProbeSent && missing_count == 0)
    transfer.state = Transfer::State::kRunning;
  if (!is_push && !transfer.response) {
    // Lost bytes would hold credits that the responses ahead of this one need to finish.
    transfer.scheduler.restart_message();
  } else if (missing_count > 0) {
    if (is_push) {
      transfer.scheduler.mark_lost(item.range);
    } else {
      transfer.visit_missing_ranges(item.range, [&](Range gap) { transfer.scheduler.mark_lost(gap); });
    }
    const std::size_t fragment_count = is_push ? 1 : (missing_count - 1) / get_reply_fragment_bytes() + 1;
    context_.statistics.fragment_retransmissions += fragment_count;
    if (call.extras != nullptr) call.extras->timing.retransmission_count += fragment_count;
  }
  update_credits(call);
  return true;
}

// Lost bytes still hold their credits.
std::size_t TransferSet::count_sendable_bytes(const DetachedCall& call) const {
  const Transfer& transfer = *call.transfer;
  const bool is_pull = call.state == CallState::kPulling;
  if (!call.has_sequence() && (calls_.count_free_sequences() == 0 || backoff_.is_blocking(call))) return 0;
  const RangeScheduler& scheduler = transfer.scheduler;
  if (scheduler.get_lost_bytes() > 0 || scheduler.get_unsent_bytes() == 0 ||
      transfer.state == Transfer::State::kPaused || transfer.state == Transfer::State::kProbeSent)
    return scheduler.get_lost_bytes();
  if (transfer.state == Transfer::State::kProbeDue)
    return scheduler.get_outstanding_bytes() > 0 ? 0
                                                 : std::min(scheduler.get_unsent_bytes(), kMinFragmentBytes);
  const std::size_t credit_bytes =
      (1 + transfer.shared_credit_count + calls_.count_free_shared_credits(call)) *
      (is_pull ? get_reply_fragment_bytes() : channel_.get_fragment_bytes());
  return std::min(scheduler.get_unsent_bytes(),
                  credit_bytes - std::min(credit_bytes, scheduler.get_outstanding_bytes()));
}

TransferSet::Demand TransferSet::get_demand() const {
  for (const DetachedCall& call : transfers_) {
    if (const std::size_t byte_count = count_sendable_bytes(call); byte_count > 0)
      return {byte_count, call.state == CallState::kPulling};
  }
  return {};
}

void TransferSet::write_frames(PacketBuilder& builder, std::size_t max_pull_bytes) {
  // A request that fits an entry is pushed only for its allowance, and its response may be small. Behind a
  // higher priority it therefore leaves at once, without an allowance, as a small call would.
  const int min_priority = transfers_.back().transfer->rank / 2;
  const auto first = std::find_if(transfers_.begin(), transfers_.end(), [&](const DetachedCall& call) {
    return call.transfer->rank / 2 == min_priority || count_sendable_bytes(call) > 0;
  });
  if (first->transfer->rank / 2 > min_priority) {
    std::size_t no_pull_budget = 0;
    for (auto next = first; next != transfers_.end();) {
      DetachedCall& call = *next++;
      if (call.state == CallState::kPushing && call.priority < first->priority &&
          call.get_entry_bytes() <= sizeof(RequestEntry) + channel_.get_small_message_limit() &&
          !write_ranges(builder, call, no_pull_budget))
        break;
    }
  }
  std::size_t pull_budget = max_pull_bytes;
  if (++batch_count_ % kOldestTransferPeriod == 0) {
    const auto is_older = [](const Call& left, const Call& right) {
      return left.submit_time < right.submit_time;
    };
    write_transfer(builder, *std::min_element(transfers_.begin(), transfers_.end(), is_older), pull_budget);
  }
  const int long_rank = transfers_.front().transfer->rank & ~1;
  if (overtaking_bytes_ > kMaxOvertakingBytes && transfers_.back().transfer->rank <= long_rank) {
    for (DetachedCall& call : transfers_) {
      if (call.transfer->rank == long_rank && !write_transfer(builder, call, pull_budget)) break;
    }
  }
  for (DetachedCall& call : transfers_) {
    if (!write_transfer(builder, call, pull_budget)) break;
  }
}

bool TransferSet::write_transfer(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget) {
  const Transfer& transfer = *call.transfer;
  const auto count_bytes = [&] {
    return pulled_bytes_ +
           (call.state == CallState::kPushing ? transfer.scheduler.get_outstanding_bytes() : 0);
  };
  const std::size_t previous_bytes = count_bytes();
  const bool has_room = write_ranges(builder, call, pull_budget);
  const std::size_t byte_count = count_bytes() - previous_bytes;
  overtaking_bytes_ = transfer.rank % 2 != 0
                          ? std::min(overtaking_bytes_ + byte_count, 2 * kMaxOvertakingBytes)
                          : overtaking_bytes_ - std::min(overtaking_bytes_, byte_count);
  return has_room;
}

bool TransferSet::write_ranges(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget) {
  for (std::size_t byte_count = 0; (byte_count = count_sendable_bytes(call)) > 0; update_credits(call)) {
    builder.record_call_timeout(call.deadline - call.submit_time);
    if (call.state == CallState::kPushing) {
      if (byte_count == call.transfer->scheduler.get_unsent_bytes())
        builder.reserve_pull_bytes(std::min(pull_budget, get_allowance_bytes(call)));
      if (!reserve_push(builder, method_encoder_, call, byte_count)) return false;
      write_push(builder, call, byte_count, pull_budget);
      continue;
    }
    // The reply is whole datagrams, and beyond one GSO batch whole batches.
    const std::size_t fragment_bytes = get_reply_fragment_bytes();
    const std::size_t batch_bytes = count_batch_fragments(fragment_bytes) * fragment_bytes;
    const std::size_t pulled_bytes = builder.get_batch_answer_bytes();
    const std::size_t total_bytes = pulled_bytes + std::min(pull_budget, builder.get_free_answer_bytes());
    const std::size_t rounded_bytes =
        total_bytes < batch_bytes ? total_bytes : total_bytes / batch_bytes * batch_bytes;
    std::size_t max_bytes = std::min(batch_bytes, rounded_bytes - std::min(rounded_bytes, pulled_bytes));
    if (max_bytes < std::min(byte_count, fragment_bytes)) return true;
    builder.reserve_pull_bytes(std::min(byte_count, max_bytes));
    max_bytes = std::min(max_bytes, builder.get_free_pull_bytes());
    if (byte_count > max_bytes) byte_count = max_bytes / fragment_bytes * fragment_bytes;
    if (byte_count == 0) return true;
    if (!builder.reserve_bytes(kFrameBytes<PullFrame>)) return false;
    const Range range = call.transfer->scheduler.take_range(byte_count);
    builder.get_writer().append_frame<PullFrame>(call.sequence, call.session->index, range.begin,
                                                 range.size());
    record_pull(builder, call, SentItem::Kind::kPull, range, pull_budget);
    if (call.transfer->state == Transfer::State::kProbeDue)
      call.transfer->state = Transfer::State::kProbeSent;
  }
  return true;
}

void TransferSet::record_pull(PacketBuilder& builder, DetachedCall& call, SentItem::Kind kind, Range range,
                              std::size_t& pull_budget) {
  builder.record_item(kind, call.sequence, range);
  ++call.transfer->unsettled_range_count;
  builder.add_answer_bytes(range.size());
  pull_budget -= range.size();
  pulled_bytes_ += range.size();
  context_.statistics.fragments_transferred += (range.size() - 1) / get_reply_fragment_bytes() + 1;
}

void TransferSet::write_push(PacketBuilder& builder, DetachedCall& call, std::size_t max_bytes,
                             std::size_t& pull_budget) {
  // A transfer takes its sequence only now, so that it does not hold the watermark back while it waits.
  if (!call.has_sequence()) {
    calls_.assign_sequence(call);
    if (call.is_timed()) call.record_transmission(builder.get_paced_time(), builder.get_time());
    call.transmission = TransmissionRecord(builder.get_time() - call.submit_time);
    call.transmission.set_flag(TransmissionRecord::kFurtherRoundTrips);
    call.is_transmitted = true;
    call.transfer->start_time = builder.get_time();
    LoadShedder::record_transmission(call, builder.get_time());
    ++context_.statistics.calls_transmitted;
    add_duration(call.session->peer->statistics->queue_nanoseconds, builder.get_time() - call.submit_time);
    backoff_.record_new_transfer(call, builder.get_time());
    // A refusal is likely, so only a few bytes leave until the server has answered them.
    if (backoff_.is_active(call)) {
      call.transfer->state = Transfer::State::kProbeDue;
      max_bytes = std::min(max_bytes, kMinFragmentBytes);
    }
  }
  BatchWriter& writer = builder.get_writer();
  Transfer& transfer = *call.transfer;
  const bool is_new_range = transfer.scheduler.get_lost_bytes() == 0;
  const MessageView message(call.message.body, call.message.metadata.get_view());
  const std::size_t message_bytes = message.size();
  const CallParameters parameters =
      call.make_parameters(method_encoder_.get_code(call.method), builder.get_time());
  const std::size_t expected_response_kib =
      PushFrame::encode_expected_size(call.session->estimate_response_bytes(call.method));
  if (transfer_count_ == 1 && max_bytes == message_bytes)
    writer.balance_batches(message_bytes, channel_.get_fragment_bytes());
  do {
    method_encoder_.write_prefix(writer, call.method);
    Range range =
        transfer.scheduler.take_range(std::min(max_bytes, writer.get_free_bytes() - kFrameBytes<PushFrame>));
    max_bytes -= range.size();
    builder.record_item(SentItem::Kind::kPush, call.sequence, range);
    ++transfer.unsettled_range_count;
    ++context_.statistics.fragments_transferred;

    auto& frame =
        writer.append_frame<PushFrame>(call.sequence, call.session->index, parameters, call.request_bytes,
                                       call.get_metadata_bytes(), 0U, expected_response_kib, range.begin, 0U);
    if (range.end >= message_bytes) {
      range.end = message_bytes;
      if (is_new_range) frame.allowance_bytes = grant_allowance(builder, call, pull_budget);
    }
    frame.payload_bytes = range.size();
    writer.append_range(message, range);
  } while (max_bytes > 0 && reserve_push(builder, method_encoder_, call, max_bytes));
  if (transfer.state == Transfer::State::kProbeDue) transfer.state = Transfer::State::kProbeSent;
}

std::size_t TransferSet::grant_allowance(PacketBuilder& builder, DetachedCall& call,
                                         std::size_t& pull_budget) {
  std::size_t byte_count = get_allowance_bytes(call);
  if (byte_count == 0) return 0;
  update_credits(call);
  const std::size_t credit_bytes = (1 + calls_.count_free_shared_credits(call)) * get_reply_fragment_bytes();
  byte_count = std::min({byte_count, credit_bytes, pull_budget, builder.get_free_pull_bytes()});
  call.transfer->allowance_bytes = static_cast<std::uint32_t>(byte_count);
  if (byte_count > 0) record_pull(builder, call, SentItem::Kind::kAllowance, {0, byte_count}, pull_budget);
  return byte_count;
}

std::optional<Bottleneck> TransferSet::find_bottleneck() const {
  for (const DetachedCall& call : transfers_) {
    if (call.transfer->scheduler.get_unsent_bytes() == 0) continue;
    return calls_.count_free_shared_credits(call) == 0 ? Bottleneck::kCredits : Bottleneck::kCongestionWindow;
  }
  return std::nullopt;
}

}  // namespace crpc::detail
