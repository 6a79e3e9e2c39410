#include "core/server/reply_writer.h"

#include "core/congestion/queue_target.h"
#include "core/server/thread_context.h"

namespace crpc::detail {
namespace {

/// Covers a hand-over to another thread and back.
constexpr Duration kMinHoldDuration = std::chrono::microseconds(20);
/// A busy server holds for its batch delay. Beyond this, the ack delay would look like its queue to the
/// client.
constexpr Duration kMaxHoldDuration = std::chrono::milliseconds(1);
/// Four datagrams at 1 Gbit/s.
constexpr Duration kMaxAckDelay = std::chrono::microseconds(50);
/// The senders of an incast wait for this part of the interval between their datagrams.
constexpr double kIncastHoldFraction = 1.0 / 16;
/// A POLL takes no part of the congestion window, so its reply is short.
constexpr std::uint64_t kMaxDatagramsPerPoll = 4;

/// Returns the part of `hold_duration` that further calls would not lengthen. The backlog over the hold is
/// the utilization of the holder, which has no queue below a half (journal/commit-slots.md).
Duration compute_commit_duration(const HeldCallState& calls, Duration hold_duration) {
  // A shorter one would not change a session's slots.
  constexpr Duration kMinCommitDuration = std::chrono::microseconds(50);
  if (calls.holder == nullptr || hold_duration < kMinCommitDuration) return Duration::zero();
  const Duration backlog = calls.holder->get_backlog(calls.connection_id);
  return std::min(hold_duration, 2 * (hold_duration - std::min(backlog, hold_duration)));
}

}  // namespace

void ReplyWriter::begin_reply(ServerConnection& connection) {
  end_reply();
  connection_ = &connection;
  first_unacked_number_ =
      connection.channel.received_packets.get_highest() + 1 - connection.unacked_packet_count;
  has_deferral_ = is_ack_delayable_ = has_sent_batch_ = false;
  must_send_ = !connection.side_table.unreported_entries.empty();
  begin_batch();
}

void ReplyWriter::end_reply() {
  if (connection_ == nullptr) return;
  if (!(has_deferral_ || is_ack_delayable_) || must_send_ || has_frames() ||
      connection_->find_ack_queue() != nullptr)
    return send_reply();
  const Duration duration = has_deferral_
                                ? std::clamp(std::max(batch_delay_.get_delay(), compute_incast_hold()),
                                             kMinHoldDuration, kMaxHoldDuration)
                                : kMaxAckDelay;
  held_replies_.push_back(
      {connection_->id, connection_->channel.next_packet_number, context_.clock->get_time() + duration});
  writer_.discard_batch();
  connection_ = nullptr;
}

Duration ReplyWriter::compute_incast_hold() const {
  const double mean_rate = decode_rate(link_load_.mean_rate);
  if (connection_->backlogged_rate == 0 || mean_rate >= kIncastShare * decode_rate(link_load_.total_rate))
    return Duration::zero();
  return from_microseconds(kIncastHoldFraction * kDatagramBytes / mean_rate);
}

void ReplyWriter::send_reply() {
  auto& entries = connection_->side_table.unreported_entries;
  for (auto next = entries.begin(); next != entries.end();) {
    if (SideEntry& entry = *next++; entry.is_finished()) write_side_entry(entry);
  }
  const bool has_new_answer = run_ != nullptr && run_type_ != RunType::kRepeatedAnswers;
  for (; !entries.empty(); entries.pop_front()) {
    SideEntry& entry = entries.front();
    const AnswerKind kind = entry.request ? AnswerKind::kReceiving : AnswerKind::kPending;
    write_entry(RunType::kRepeatedAnswers, entry.sequence, kind, {});
    entry.allowance_bytes = 0;  // The client takes it back with this ack.
  }
  end_run();
  const TimePoint now = context_.clock->get_time();
  link_load_ = context_.server_link.update_load(now);
  PacketAck ack = make_current_ack();
  if (!needs_late_ack()) ack.arrival_time = std::exchange(connection_->arrival_time, {});
  AckQueue* const acks = connection_->find_ack_queue();
  if (acks == nullptr) write_ack_header(ack, now);
  if (acks == nullptr || write_queued_acks(*acks, ack, now)) {
    const std::size_t datagram_count = writer_.get_datagram_count();
    if (datagram_count == 1 && !has_frames()) ++context_.statistics.bare_acks_sent;
    if (has_new_answer && is_repeatable_ && datagram_count <= connection_->owed_copy_count) [[unlikely]] {
      connection_->owed_copy_count -= static_cast<std::uint8_t>(datagram_count);
      writer_.end_batch_twice(now);
    } else {
      writer_.end_batch(now);
    }
    if (connection_->side_table.count_running_calls() == 0) connection_->owed_copy_count = 0;
    connection_->last_reply_time = now;
  } else {
    writer_.discard_batch();
  }
  connection_->unacked_packet_count = 0;
  connection_ = nullptr;
}

void ReplyWriter::move_ack_range(std::uint64_t number) {
  ServerConnection& connection = *connection_;
  const std::uint64_t highest_number = connection.channel.received_packets.get_highest();
  const bool is_in_range = connection.unacked_packet_count < AckQueue::kMaxAckedPackets &&
                           number < first_unacked_number_ && highest_number < number + kAckMaskBits;
  if (connection.unacked_packet_count > 0 && !is_in_range && !try_append_ack()) {
    send_reply();
    begin_reply(connection);
  }
  first_unacked_number_ = number;
}

bool ReplyWriter::try_append_ack() {
  if (has_frames() || !connection_->is_highest_packet_bulk || !is_ack_complete()) return false;
  begin_datagram();
  connection_->unacked_packet_count = 0;
  return true;
}

bool ReplyWriter::write_queued_acks(AckQueue& acks, const PacketAck& current_ack, TimePoint now) {
  const bool has_new_call = acks.needs_ack();
  if (has_new_call || connection_->unacked_packet_count > 0) acks.add_ack(current_ack);
  const auto write_hold_frame = [&](TimePoint hold_time) {
    writer_.append_frame<HoldFrame>(encode_ticks<3>(std::max(now - hold_time, kTick)));
  };
  if (!acks.has_ready_ack()) {
    const bool is_empty = writer_.get_datagram_count() == 1 && !has_frames();
    if (!is_empty || current_ack.is_bulk) acks.record_other_call();
    if (has_new_call && is_empty) return false;
    reserve_bytes(kFrameBytes<HoldFrame>);
    write_hold_frame(acks.get_hold_time());
    write_intermediate_ack();
    return true;
  }
  for (;; open_next_datagram()) {
    const PacketAck ack = acks.take_ready_ack();
    const bool is_held = ack.hold_time != TimePoint::max();
    const Duration commit_duration =
        is_held ? compute_commit_duration(*connection_->held_calls, now - ack.hold_time) : Duration::zero();
    reserve_bytes((commit_duration > Duration::zero() ? 2 : 1) * kFrameBytes<HoldFrame>);
    if (commit_duration > Duration::zero()) write_hold_frame(now - commit_duration);
    if (is_held) write_hold_frame(ack.hold_time);
    write_ack_header(ack, now);
    if (!acks.has_ready_ack()) return true;
  }
}

void ReplyWriter::send_close(ServerConnection& connection) {
  if (connection_ != &connection) begin_reply(connection);
  reserve_bytes(kFrameBytes<CloseFrame>);
  writer_.append_frame<CloseFrame>();
  send_reply();
}

void ReplyWriter::release_held_replies(TimePoint now) {
  for (; get_release_time() <= now; held_replies_.pop_front()) {
    ServerConnection* connection = connections_.find_connection(held_replies_.front().connection_id);
    if (connection == nullptr ||
        connection->channel.next_packet_number != held_replies_.front().packet_number)
      continue;
    begin_reply(*connection);
    send_reply();
  }
}

void ReplyWriter::begin_batch() {
  is_repeatable_ = true;
  writer_.begin_batch(connection_->channel, DatagramType::kServerData);
  writer_.append_bytes(sizeof(AckHeader));
}

void ReplyWriter::reserve_bytes(std::size_t byte_count) {
  end_run();
  if (byte_count > writer_.get_free_bytes()) begin_datagram();
}

void ReplyWriter::begin_datagram() {
  write_intermediate_ack();
  open_next_datagram();
}

void ReplyWriter::open_next_datagram() {
  must_send_ = true;
  if (writer_.has_datagram_capacity()) {
    writer_.begin_datagram();
    writer_.append_bytes(sizeof(AckHeader));
  } else {
    writer_.end_batch(context_.clock->get_time());
    has_sent_batch_ = true;
    begin_batch();
  }
}

Duration ReplyWriter::get_next_interval(bool is_bulk) const {
  if (!is_bulk) return batch_delay_.get_next_interval();
  return context_.server_bulk_delay.get_next_interval(
      std::min(batch_delay_.get_delay(), kMaxBulkTimePerByte * std::int64_t{kMaxBatchBytes}));
}

PacketAck ReplyWriter::make_current_ack() const {
  const PacketWindow& packets = connection_->channel.received_packets;
  PacketAck ack{.largest_number = packets.get_highest(),
                .mask = packets.get_recent_mask(),
                .is_bulk = connection_->is_highest_packet_bulk};
  if (!needs_late_ack()) [[likely]]
    return ack;
  // An earlier packet may only count as received, because it has left the window.
  ack.largest_number = ack.mask = 0;
  for (std::uint64_t number = first_unacked_number_; number < first_unacked_number_ + kAckMaskBits;
       ++number) {
    if (!packets.is_received(number)) continue;
    ack.mask = (ack.mask == 0 ? 0 : ack.mask << (number - ack.largest_number)) | 1;
    ack.largest_number = number;
  }
  return ack.mask != 0 ? ack : PacketAck{};
}

void ReplyWriter::write_intermediate_ack() {
  write_ack_header(is_ack_complete() ? make_current_ack() : PacketAck{}, {});
}

// The header is written when its datagram is complete, so it acknowledges only packets whose answers are in
// this datagram or an earlier one. The client's loss detection depends on that.
void ReplyWriter::write_ack_header(const PacketAck& ack, TimePoint now) {
  std::uint8_t flags = 0;
  Duration ack_delay{};
  if (ack.arrival_time != TimePoint{}) {
    flags = AckHeader::kDelayFlag;
    ack_delay = now - ack.arrival_time;
    context_.thread->statistics.server_delay.record_duration(ack_delay);
  }
  if (connections_.is_retiring(*connection_)) flags |= AckHeader::kRetireFlag;
  if (saturation_.is_saturating(connection_->id)) flags |= AckHeader::kSaturationFlag;
  context_.server_link.record_packet(LoadReport::kSent, writer_.get_used_bytes() + kPacketHeaderBytes,
                                     connection_->backlogged_rate);
  flags |= std::bit_width(static_cast<std::uint32_t>(batch_delay_.count_other_clients()))
           << AckHeader::kPeerOrderShift;
  const auto batch_delay_us =
      std::min<std::uint64_t>(get_next_interval(ack.is_bulk) / std::chrono::microseconds(1), UINT16_MAX);
  const auto window_order = static_cast<std::uint8_t>(connection_->window.get_order());
  // A copy of the batch would state the smaller window after the larger one.
  if (std::exchange(stated_window_order_, window_order) != window_order && writer_.get_datagram_count() > 1)
    is_repeatable_ = false;
  new (writer_.get_datagram_start())
      AckHeader{flags,          ack.largest_number, ack.mask,  encode_ticks<3>(ack_delay),
                batch_delay_us, window_order,       link_load_};
}

void ReplyWriter::begin_run(RunType type, std::uint64_t sequence, std::size_t entry_bytes) {
  reserve_bytes(kFrameBytes<AnswersFrame> + entry_bytes);
  std::byte* const type_byte = writer_.get_cursor();
  run_ = &writer_.append_frame<AnswersFrame>(sequence);
  run_type_ = type;
  if (type == RunType::kOutcomes) *type_byte = static_cast<std::byte>(FrameType::kOutcomes);
}

void ReplyWriter::end_run() {
  if (run_ == nullptr) return;
  run_->payload_bytes = get_run_bytes();
  if (run_type_ == RunType::kNewAnswers) connection_->window.retain_answers(*run_, next_run_key_, memory_);
  run_ = nullptr;
  next_run_key_ = kNoRun;
}

void ReplyWriter::write_deferral(SideEntry& entry, bool is_new_call) {
  // Between inline answers, PENDING keeps their run in one piece.
  if (is_new_call && next_run_key_ == make_run_key(RunType::kNewAnswers, entry.sequence)) {
    write_new_answer(entry.sequence, AnswerKind::kPending, {});
    is_repeatable_ = false;
    return;
  }
  has_deferral_ = true;
  write_side_entry(entry);
}

void ReplyWriter::write_late_answer(SideEntry& entry) {
  SideTable& table = connection_->side_table;
  if (table.count_running_calls() == 0 || compute_incast_hold() < kMinHoldDuration)
    return write_side_entry(entry);
  if (!is_linked<SideEntry>(entry)) table.unreported_entries.push_back(entry);
  has_deferral_ = true;
  must_send_ = writer_.get_datagram_count() > 1;
}

void ReplyWriter::write_side_entry(SideEntry& entry, bool is_polled) {
  SideTable& table = connection_->side_table;
  if (!entry.is_finished()) {
    if (!is_linked<SideEntry>(entry)) table.unreported_entries.push_back(entry);
    return;
  }
  if (entry.packet_number != 0 && entry.answer != nullptr)
    context_.server_link.record_repetition(entry.answer->get_entry_bytes(), connection_->backlogged_rate);
  write_outcome(entry, is_polled);
  entry.packet_number = writer_.get_packet_number();
  unlink_element<SideEntry>(entry);
  table.sent_outcomes.push_back(entry);
}

void ReplyWriter::write_outcome(SideEntry& entry, bool is_polled) {
  const bool is_timed = entry.handler_ticks != 0;
  const auto write_timing = [&](std::size_t following_bytes) {
    reserve_bytes(kFrameBytes<TimingFrame> + following_bytes);
    writer_.append_frame<TimingFrame>(entry.sequence, entry.queued_ticks, entry.handler_ticks);
  };
  const Channel& channel = connection_->channel;
  const ByteView payload = entry.answer != nullptr ? entry.answer->get_payload() : ByteView();
  const bool is_whole =
      entry.answer != nullptr &&
      (entry.answer->get_kind() != AnswerKind::kResponse || payload.empty() ||
       payload.size() + (is_timed ? kFrameBytes<TimingFrame> : 0) <= channel.get_small_message_limit());
  if (is_whole) {
    if (is_timed) write_timing(kFrameBytes<OutcomesFrame> + entry.answer->get_entry_bytes());
    write_entry(RunType::kOutcomes, entry.sequence, entry.answer->get_kind(), payload);
  } else {
    if (is_timed) write_timing(kFrameBytes<DataFrame> + kMinFragmentBytes);
    const std::size_t allowance_bytes = std::exchange(entry.allowance_bytes, 0);
    const std::size_t first_bytes = is_polled ? kMinFragmentBytes : channel.get_fragment_bytes();
    write_range(entry.sequence, entry.answer != nullptr ? MessageView(payload) : MessageView(entry.response),
                {0, std::max(allowance_bytes, first_bytes)}, false);
  }
}

void ReplyWriter::answer_repeated_request(std::uint64_t sequence) {
  // A request that is sent twice covers the loss of its answer only if the two answers take two datagrams.
  if (run_ != nullptr && run_type_ == RunType::kNewAnswers && sequence >= run_->first_sequence &&
      make_run_key(RunType::kNewAnswers, sequence) < next_run_key_) {
    end_run();
    begin_datagram();
  }
  const std::byte* const cursor = writer_.get_cursor();
  repeat_answer(sequence);
  const bool is_unanswered =
      cursor == writer_.get_cursor() && connection_->side_table.count_running_calls() > 0;
  if (is_unanswered && connection_->backlogged_rate == 0 && connection_->owed_copy_count < kMaxBatchDatagrams)
    ++connection_->owed_copy_count;
}

void ReplyWriter::repeat_answer(std::uint64_t sequence) {
  if (SideEntry* entry = connection_->side_table.find_entry(sequence)) return write_side_entry(*entry);
  const SequenceState* state = connection_->window.find_state(sequence);
  if (state == nullptr || *state == SequenceState::kUnseen) return;
  if (*state != SequenceState::kAdmitted) {
    const Refusal refusal = describe_refusal(static_cast<RefusalReason>(*state));
    return write_entry(RunType::kRepeatedAnswers, sequence, AnswerKind::kRefusal, get_layout_bytes(refusal));
  }
  if (run_type_ == RunType::kNewAnswers) end_run();
  const AnswerEntry* answer = connection_->window.find_answer(sequence);
  if (answer == nullptr || answer->get_kind() == AnswerKind::kPending) return;  // It is held or released.
  const Channel& channel = connection_->channel;
  if (answer->get_kind() == AnswerKind::kResponse &&
      answer->get_payload().size() > channel.get_small_message_limit()) {
    write_range(sequence, MessageView(answer->get_payload()), {0, channel.get_fragment_bytes()}, true);
  } else {
    context_.server_link.record_repetition(answer->get_entry_bytes(), connection_->backlogged_rate);
    write_entry(RunType::kRepeatedAnswers, sequence, answer->get_kind(), answer->get_payload());
  }
}

void ReplyWriter::write_range(std::uint64_t sequence, const MessageView& response, Range range,
                              bool is_in_window) {
  range.end = std::min(range.end, response.size());
  if (range.begin == 0) writer_.balance_batches(range.end, connection_->channel.get_fragment_bytes());
  while (range.begin < range.end) {
    reserve_bytes(kFrameBytes<DataFrame> + std::min(range.size(), kMinFragmentBytes));
    const std::size_t size = std::min(range.size(), writer_.get_free_bytes() - kFrameBytes<DataFrame>);
    is_repeatable_ = false;
    writer_.append_frame<DataFrame>(sequence, is_in_window, response.size(), range.begin, size);
    writer_.append_range(response, {range.begin, range.begin + size});
    range.begin += size;
  }
}

void ReplyWriter::repeat_outcomes(std::uint64_t max_packet_number) {
  const std::uint64_t first_packet_number = writer_.get_packet_number();
  max_packet_number = std::min(max_packet_number, connection_->channel.next_packet_number - 1);
  auto& outcomes = connection_->side_table.sent_outcomes;
  while (!outcomes.empty() && outcomes.front().packet_number <= max_packet_number) {
    if (writer_.get_packet_number() >= first_packet_number + kMaxDatagramsPerPoll - 1) {
      reserve_bytes(kFrameBytes<MoreOutcomesFrame>);
      writer_.append_frame<MoreOutcomesFrame>();
      return;
    }
    write_side_entry(outcomes.front(), true);
  }
}

Refusal ReplyWriter::describe_refusal(RefusalReason reason) const {
  const Limits& limits = context_.options.limits;
  switch (reason) {
    case RefusalReason::kRequestTooLarge:
      return {reason, connection_->channel.max_message_bytes};
    case RefusalReason::kMemoryLimit:
    case RefusalReason::kResponseMemoryLimit:
      return {reason, limits.max_server_memory_bytes};
    case RefusalReason::kDeferredCallLimit:
      return {reason, limits.max_deferred_calls};
    case RefusalReason::kOverloaded: {
      // Zero would leave the delay to the client.
      const std::int64_t delay_us =
          (connection_->retry_time - context_.clock->get_recent_time()) / std::chrono::microseconds(1);
      return {reason, static_cast<std::uint64_t>(std::max<std::int64_t>(delay_us, 1))};
    }
    default:
      return {reason, 0};
  }
}

}  // namespace crpc::detail
