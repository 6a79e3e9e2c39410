#include <algorithm>

#include "core/client/call_exchange.h"

namespace crpc::detail {
namespace {

/// Every n-th bulk batch serves the oldest transfer first, so that no priority starves.
constexpr std::uint32_t kOldestTransferPeriod = 8;
/// A loss holds the watermark back for a few round trips, during which new calls still need sequences.
constexpr std::size_t kWindowHeadroom = 4;

/// Makes room for a PUSH with the start of `byte_count` bytes.
[[gnu::always_inline]] inline bool reserve_push(PacketBuilder& builder, std::size_t byte_count) {
  return builder.reserve_bytes(kFrameBytes<PushFrame> + std::min(byte_count, kMinFragmentBytes));
}

}  // namespace

ClientHeader CallExchange::make_header(std::size_t queued_count) const {
  const std::size_t demand = kWindowHeadroom * (call_count_ + queued_count);
  return {window_.get_watermark(), channel_.reply_datagram_limit,
          static_cast<std::uint8_t>(std::min<std::size_t>(std::bit_width(demand), kMaxWindowOrder))};
}

// A gap in the server's packet numbers reveals a lost outcome, unless it was in the last packet. The timer
// covers that case: first just after an outcome is usually due, then ever more rarely.
TimePoint CallExchange::get_timer_time(Duration probe_timeout) const {
  const TimePoint transfer_time =
      std::min({allocation_retry_time_, turn_query_time_,
                is_transfer_backoff_active_ ? transfer_backoff_.get_end_time() : TimePoint::max()});
  if (pending_count_ == 0 || is_poll_timer_due_) return transfer_time;
  const TimePoint poll_time =
      std::max(pending_change_time_ + deferred_time_ * 3 / 2, last_poll_time_ + get_poll_backoff());
  return std::min(transfer_time, poll_time + probe_timeout);
}

void CallExchange::run_timers(TimePoint receive_horizon, Duration probe_timeout) {
  if (receive_horizon >= allocation_retry_time_) allocate_responses(receive_horizon);
  if (receive_horizon >= turn_query_time_) {
    turn_query_time_ = TimePoint::max();
    for (const DetachedCall& call : transfers_) {
      if (!call.transfer->is_waiting) continue;
      lost_queries_.push_back(call.sequence);
      turn_query_time_ = receive_horizon + kTurnQueryInterval;
    }
  }
  is_transfer_backoff_active_ &= receive_horizon < transfer_backoff_.get_end_time();
  is_poll_timer_due_ |= receive_horizon >= get_timer_time(probe_timeout);
}

TimePoint CallExchange::compute_backoff_end_time() const {
  std::uint64_t sequence = std::max(next_unsent_, window_.get_watermark());
  while (window_[sequence].state != CallState::kUnsent) ++sequence;
  return shedder_.compute_batch_time(window_[sequence].submit_time, window_[sequence].deadline);
}

void CallExchange::shed_oldest_calls(Duration smoothed_rtt, TimePoint now) {
  for (next_unsent_ = std::max(next_unsent_, window_.get_watermark()); unsent_count_ > 0; ++next_unsent_) {
    Call& call = window_[next_unsent_];
    if (call.state != CallState::kUnsent) continue;
    if (!call.is_too_late(now, shedder_.get_send_margin(smoothed_rtt))) break;
    const CallError error = shed_call(call);
    queues_.fail_call(remove_unsent_call(call), error);
  }
  window_.advance_watermark();
}

void CallExchange::record_item(const PacketBuilder& builder, SentItem::Kind kind, std::uint64_t sequence,
                               Range range) {
  items_.push_back({builder.get_writer().get_packet_number(), sequence, range, kind});
}

void CallExchange::write_small_frames(PacketBuilder& builder, std::size_t max_call_count,
                                      TimePoint paced_time) {
  paced_time_ = paced_time;
  const bool has_new_watermark = release_time_ != TimePoint::max();
  if (!write_releases(builder) || !write_queries(builder)) return;
  for (; !lost_requests_.empty(); lost_requests_.pop_front()) {
    Range& sequences = lost_requests_.front();
    sequences.begin = write_requests(builder, sequences, Transmission::kRepeated);
    if (sequences.begin < sequences.end) return;
  }
  next_unsent_ = std::max(next_unsent_, window_.get_watermark());
  next_unsent_ =
      write_requests(builder, {next_unsent_, std::min(window_.get_end(), next_unsent_ + max_call_count)},
                     Transmission::kFirst);
  if (queues_.has_failures()) window_.advance_watermark();
  if (builder.is_empty() && has_new_watermark) builder.write_frame<PingFrame>();
}

// Every packet carries the watermark, and the PTO repeats packets until one is acknowledged.
bool CallExchange::write_releases(PacketBuilder& builder) {
  for (; !releases_.empty(); releases_.pop_front()) {
    if (!builder.write_frame<ReleaseFrame>(releases_.front().begin, releases_.front().size())) return false;
    record_item(builder, SentItem::Kind::kRelease, 0, releases_.front());
  }
  release_time_ = TimePoint::max();
  unreleased_bytes_ = 0;
  return true;
}

bool CallExchange::write_queries(PacketBuilder& builder) {
  if (builder.get_time() >= get_poll_time()) {
    // Outcomes in packets after the highest received one are probably still on their way.
    if (has_missing_reply_ || is_poll_timer_due_)
      poll_packet_number_ = channel_.received_packets.get_highest();
    if (!builder.write_frame<PollFrame>(is_poll_timer_due_ ? kMaxPacketNumber : poll_packet_number_))
      return false;
    record_item(builder, SentItem::Kind::kPoll, 0, {});
    has_missing_reply_ = has_more_outcomes_ = false;
    last_poll_time_ = builder.get_time();
  }
  is_poll_timer_due_ = false;
  for (; !lost_queries_.empty(); lost_queries_.pop_front()) {
    const DetachedCall* call = find_detached_call(lost_queries_.front());
    if (call == nullptr || !call->needs_query()) continue;
    if (!write_query(builder, *call)) return false;
    record_item(builder, SentItem::Kind::kQuery, call->sequence, {});
  }
  return true;
}

bool CallExchange::write_query(PacketBuilder& builder, const DetachedCall& call) {
  const bool has_room = call.is_completed
                            ? builder.write_frame<CancelFrame>(call.sequence, call.session->index)
                            : builder.write_frame<PullFrame>(call.sequence, call.session->index, 0U, 0U);
  if (has_room) builder.add_answer_bytes(scaled_answer_bytes_ / kAnswerBytesScale);
  return has_room;
}

// Byte ranges are not copied: usually only the last of their batch is lost, which the ack will show.
void CallExchange::write_probe_frames(PacketBuilder& builder) {
  for (std::size_t index = 0; index < items_.size(); ++index) {
    const SentItem& item = items_[index];
    if (item.kind == SentItem::Kind::kRequests) {
      if (write_requests(builder, item.range, Transmission::kProbe) < item.range.end) return;
    } else if (item.kind == SentItem::Kind::kQuery) {
      const DetachedCall* call = find_detached_call(item.sequence);
      if (call != nullptr && call->state == CallState::kQuerying && !write_query(builder, *call)) return;
    }
  }
}

void CallExchange::record_timing(Call& call, TimePoint now) const {
  CallTiming& timing = call.extras->timing;
  if (call.is_transmitted) {
    ++timing.retransmission_count;
    return;
  }
  const Duration elapsed = std::max(Duration::zero(), now - call.submit_time);
  timing.paced = std::clamp(paced_time_ - call.submit_time, Duration::zero(), elapsed);
  timing.queued = elapsed - timing.paced;
}

std::uint64_t CallExchange::write_requests(PacketBuilder& builder, Range sequences,
                                           Transmission transmission) {
  const bool is_first = transmission == Transmission::kFirst;
  std::uint64_t sequence = std::max(sequences.begin, window_.get_watermark());
  while (sequence < sequences.end) {
    Call& call = window_[sequence];
    if (call.state != (is_first ? CallState::kUnsent : CallState::kRequested)) {
      ++sequence;
    } else if (is_first &&
               call.is_too_late(builder.get_time(), shedder_.get_send_margin(builder.get_smoothed_rtt()))) {
      const CallError error = shed_call(call);
      queues_.fail_call(remove_unsent_call(call), error);
    } else if (call.get_entry_bytes() > sizeof(RequestEntry) + channel_.get_small_message_limit()) {
      // The datagram size has shrunk. A transmitted call keeps its sequence.
      is_first ? queues_.enqueue_call(remove_unsent_call(call), true)
               : start_push(detach_call(sequence, true));
    } else if (builder.reserve_bytes(kFrameBytes<RequestsFrame> + call.get_entry_bytes())) {
      sequence = write_run(builder, {sequence, sequences.end}, transmission);
    } else {
      break;
    }
  }
  return sequence;
}

std::uint64_t CallExchange::write_run(PacketBuilder& builder, Range sequences, Transmission transmission) {
  const bool is_first = transmission == Transmission::kFirst;
  const CallState state = is_first ? CallState::kUnsent : CallState::kRequested;
  const TimePoint now = builder.get_time();
  const Duration send_margin = shedder_.get_send_margin(builder.get_smoothed_rtt());
  const std::size_t answer_bytes = scaled_answer_bytes_ / kAnswerBytesScale;
  if (sequences.size() * answer_bytes > builder.get_free_answer_bytes())
    sequences.end = sequences.begin + (builder.get_free_answer_bytes() - 1) / answer_bytes + 1;
  BatchWriter& writer = builder.get_writer();
  auto& frame = writer.append_frame<RequestsFrame>(sequences.begin);
  const std::size_t max_bytes = writer.get_free_bytes();
  std::byte* const output = writer.get_cursor();

  // Consecutive entries lie together in their block, so the copy waits until that ends.
  std::size_t run_bytes = 0;
  std::span<std::byte> uncopied;
  const auto copy_entries = [&] { copy_bytes(output + run_bytes - uncopied.size(), uncopied); };
  std::uint64_t sequence = sequences.begin;
  for (; sequence < sequences.end; ++sequence) {
    Call& call = window_[sequence];
    const std::size_t entry_bytes = call.get_entry_bytes();
    if (call.state != state || run_bytes + entry_bytes > max_bytes ||
        (is_first && call.is_too_late(now, send_margin)))
      break;
    std::byte* const entry = const_cast<std::byte*>(call.request) - sizeof(RequestEntry);
    if (entry != uncopied.data() + uncopied.size()) {
      copy_entries();
      uncopied = {entry, std::size_t{0}};
    }
    uncopied = {uncopied.data(), uncopied.size() + entry_bytes};
    run_bytes += entry_bytes;
    if (call.is_timed()) [[unlikely]]
      record_timing(call, now);
    call.state = CallState::kRequested;
    call.is_transmitted = true;
    reinterpret_cast<RequestEntry*>(entry)->parameters = call.make_parameters(now);
  }
  copy_entries();
  writer.append_bytes(run_bytes);
  frame.payload_bytes = run_bytes;

  const std::size_t call_count = sequence - sequences.begin;
  CRPC_ASSERT(call_count > 0 && sequence <= window_.get_watermark() + sequence_window_);
  builder.add_answer_bytes(call_count * answer_bytes);
  Statistics& statistics = context_.statistics;
  if (is_first) {
    unsent_count_ -= call_count;
    unsent_bytes_ -= run_bytes;
    statistics.calls_transmitted += call_count;
    if (std::exchange(last_call_packet_number_, writer.get_packet_number()) != writer.get_packet_number())
      ++statistics.call_datagrams_sent;
  } else {
    statistics.retransmissions += call_count;
  }
  if (transmission != Transmission::kProbe)
    record_item(builder, SentItem::Kind::kRequests, 0, {sequences.begin, sequence});
  return sequence;
}

// Lost bytes still hold their credits.
std::size_t CallExchange::count_sendable_bytes(const DetachedCall& call) const {
  const Transfer& transfer = *call.transfer;
  const bool is_pull = call.state == CallState::kPulling;
  if (!call.has_sequence() && (window_.size() >= sequence_window_ || is_transfer_backoff_active_)) return 0;
  const RangeScheduler& scheduler = transfer.scheduler;
  if (scheduler.get_lost_bytes() > 0 || scheduler.get_unsent_bytes() == 0 || transfer.is_waiting)
    return scheduler.get_lost_bytes();
  const std::size_t credit_bytes =
      (1 + transfer.shared_credit_count + call.session->get_free_shared_credits()) *
      (is_pull ? get_reply_fragment_bytes() : channel_.get_fragment_bytes());
  return std::min(scheduler.get_unsent_bytes(),
                  credit_bytes - std::min(credit_bytes, scheduler.get_outstanding_bytes()));
}

CallExchange::BulkDemand CallExchange::get_bulk_demand() const {
  for (const DetachedCall& call : transfers_) {
    if (const std::size_t byte_count = count_sendable_bytes(call); byte_count > 0)
      return {byte_count, call.state == CallState::kPulling};
  }
  return {};
}

void CallExchange::write_bulk_frames(PacketBuilder& builder, std::size_t max_pull_bytes) {
  std::size_t pull_budget = max_pull_bytes;
  if (!releases_.empty() && !write_releases(builder)) return;
  if (++bulk_batch_count_ % kOldestTransferPeriod == 0) {
    const auto is_older = [](const Call& left, const Call& right) {
      return left.submit_time < right.submit_time;
    };
    write_transfer(builder, *std::min_element(transfers_.begin(), transfers_.end(), is_older), pull_budget);
  }
  for (DetachedCall& call : transfers_) {
    if (!write_transfer(builder, call, pull_budget)) break;
  }
}

bool CallExchange::write_transfer(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget) {
  for (std::size_t byte_count = 0; (byte_count = count_sendable_bytes(call)) > 0; update_credits(call)) {
    if (call.state == CallState::kPushing) {
      if (byte_count == call.transfer->scheduler.get_unsent_bytes())
        builder.reserve_pull_bytes(std::min(pull_budget, predict_response_bytes(call.method)));
      if (!reserve_push(builder, byte_count)) return false;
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
  }
  return true;
}

void CallExchange::record_pull(PacketBuilder& builder, DetachedCall& call, SentItem::Kind kind, Range range,
                               std::size_t& pull_budget) {
  record_item(builder, kind, call.sequence, range);
  ++call.transfer->unsettled_range_count;
  builder.add_answer_bytes(range.size());
  pull_budget -= range.size();
  pulled_bytes_ += range.size();
  context_.statistics.fragments_transferred += (range.size() - 1) / get_reply_fragment_bytes() + 1;
}

void CallExchange::write_push(PacketBuilder& builder, DetachedCall& call, std::size_t max_bytes,
                              std::size_t& pull_budget) {
  // A transfer takes its sequence only now, so that it does not hold the watermark back while it waits.
  if (!call.has_sequence()) {
    call.sequence = window_.get_end();
    window_.append_call([] { return Call(); });
    detached_calls_.insert(detached_calls_.end(), call);
    if (call.is_timed()) record_timing(call, builder.get_time());
    call.is_transmitted = true;
    ++context_.statistics.calls_transmitted;
    transfer_backoff_.record_transmission(builder.get_time());
    is_transfer_backoff_active_ = builder.get_time() < transfer_backoff_.get_end_time();
    // A refusal is likely, so only one fragment leaves until the server answers RECEIVING.
    set_waiting(call, is_transfer_backoff_active_, builder.get_time());
  }
  BatchWriter& writer = builder.get_writer();
  Transfer& transfer = *call.transfer;
  const bool is_new_range = transfer.scheduler.get_lost_bytes() == 0;
  const std::size_t message_bytes = call.message.size();
  const CallParameters parameters = call.make_parameters(builder.get_time());
  Range range;
  do {
    range =
        transfer.scheduler.take_range(std::min(max_bytes, writer.get_free_bytes() - kFrameBytes<PushFrame>));
    max_bytes -= range.size();
    record_item(builder, SentItem::Kind::kPush, call.sequence, range);
    ++transfer.unsettled_range_count;
    ++context_.statistics.fragments_transferred;

    auto& frame =
        writer.append_frame<PushFrame>(call.sequence, call.session->index, parameters, call.request_bytes,
                                       call.metadata_bytes, 0U, range.begin, 0U);
    if (range.end >= message_bytes) {
      range.end = message_bytes;
      if (is_new_range) frame.allowance_bytes = grant_allowance(builder, call, pull_budget);
    }
    frame.payload_bytes = range.size();
    call.message.visit_pieces(range, [&](ByteView piece) {
      std::memcpy(writer.append_bytes(piece.size()), piece.data(), piece.size());
    });
  } while (max_bytes > 0 && !transfer.is_waiting && reserve_push(builder, max_bytes));
  writer.set_prefetch_range(call.message.get_body_from(range.end));
}

std::size_t CallExchange::grant_allowance(PacketBuilder& builder, DetachedCall& call,
                                          std::size_t& pull_budget) {
  std::size_t byte_count = predict_response_bytes(call.method);
  if (byte_count == 0) return 0;
  update_credits(call);
  const std::size_t credit_bytes = (1 + call.session->get_free_shared_credits()) * get_reply_fragment_bytes();
  byte_count = std::min({byte_count, credit_bytes, pull_budget, builder.get_free_pull_bytes()});
  call.transfer->allowance_bytes = static_cast<std::uint32_t>(byte_count);
  if (byte_count > 0) record_pull(builder, call, SentItem::Kind::kAllowance, {0, byte_count}, pull_budget);
  return byte_count;
}

}  // namespace crpc::detail
