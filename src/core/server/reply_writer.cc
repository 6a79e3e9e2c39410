#include "core/server/reply_writer.h"

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// Covers a hand-over to another thread and back.
constexpr Duration kMinHoldDuration = std::chrono::microseconds(20);
/// A reply with nothing but PENDING loses little by a hold up to this long, so it ignores the score.
constexpr Duration kMaxUnconditionalHoldDuration = std::chrono::microseconds(100);
constexpr int kMaxHoldScore = 16;
/// While holding does not pay, every n-th reply is held anyway, to notice when it does again.
constexpr std::uint32_t kHoldTrialPeriod = 64;
/// An echo header covers 64 packets, and the reply that resumes a held one may answer 48 more.
constexpr std::uint64_t kMaxHeldPacketCount = 16;

}  // namespace

void ReplyWriter::begin_reply(ServerConnection& connection) {
  end_reply();
  connection_ = &connection;
  arrival_time_.reset();
  has_deferral_ = false;
  initial_packet_number_ = connection.channel.received_packets.get_highest();
  can_hold_ = connection.held_reply_serial == 0;
  if (!can_hold_) {
    resumed_reply_ = held_replies_.take_reply(connection);
    arrival_time_ = resumed_reply_.arrival_time;
    hold_score_ = std::min(kMaxHoldScore, hold_score_ + 1);
  }
  begin_train();
}

void ReplyWriter::end_reply() {
  if (connection_ == nullptr) return;
  if (resumed_reply_.key_count > 0) write_resumed_outcomes();
  const TimePoint now = context_.clock->get_time();
  if (has_deferral_ && can_hold_ && hold_reply(now)) {
    connection_ = nullptr;
    return;
  }
  if (arrival_time_) {
    context_.statistics.server_delay.record_duration(now - *arrival_time_);
    write_echo_header(EchoHeader::kDelayFlag, now - *arrival_time_);
  } else {
    write_echo_header(0, {});
  }
  writer_.end_train(now);
  connection_->last_reply_time = now;
  connection_ = nullptr;
}

bool ReplyWriter::hold_reply(TimePoint now) {
  if (connection_->channel.received_packets.get_highest() - initial_packet_number_ > kMaxHeldPacketCount)
    return false;
  HeldReply reply{connection_->id, now + std::max(kMinHoldDuration, batch_delay_.get_delay()), arrival_time_};
  bool is_holdable = true;
  bool has_final_answer = false;
  for (std::size_t index = 0; is_holdable && index < writer_.get_datagram_count(); ++index) {
    decode_server_frames(writer_.get_plaintext(index).subspan(sizeof(EchoHeader)), [&](const auto& frame) {
      has_final_answer |= frame.kType != FrameType::kPending;
      is_holdable &= (frame.kType == FrameType::kPending || frame.kType == FrameType::kResponse) &&
                     reply.add_key(frame.key);
    });
  }
  const bool is_unconditional =
      !has_final_answer && batch_delay_.get_delay() <= kMaxUnconditionalHoldDuration;
  // Final answers wait only while the server is short of processor time.
  if (!is_holdable || (has_final_answer && batch_delay_.get_delay() < kMinHoldDuration) ||
      (!is_unconditional && hold_score_ < 0 && ++skipped_hold_count_ % kHoldTrialPeriod != 0)) {
    return false;
  }
  held_replies_.hold_reply(*connection_, reply);
  return true;
}

void ReplyWriter::write_resumed_outcomes() {
  bool has_running_call = false;
  while (resumed_reply_.key_count > 0) {
    const CallKey key = resumed_reply_.keys[0];
    const Slot& slot =
        slots_.get_slot(*connection_->find_session(key.get_session_index()), key.get_slot_index());
    if (slot.get_sequence() == key.sequence) {
      has_running_call |=
          slot.get_record() != nullptr && slot.get_record()->kind == CallRecord::Kind::kRunning;
      write_outcome(slot, key);
    } else {
      resumed_reply_.remove_key(key);
    }
  }
  if (has_running_call) hold_score_ = std::max(-kMaxHoldScore, hold_score_ - 2);
}

void ReplyWriter::release_held_replies(TimePoint now) {
  while (held_replies_.get_release_time() <= now) {
    if (ServerConnection* connection =
            connections_.find_connection(held_replies_.get_oldest_connection_id())) {
      begin_reply(*connection);
      end_reply();
    } else {
      held_replies_.discard_oldest_reply();
    }
  }
}

void ReplyWriter::begin_train() {
  writer_.begin_train(connection_->channel, DatagramType::kServerData);
  writer_.append_bytes(sizeof(EchoHeader));
}

void ReplyWriter::begin_datagram() {
  write_echo_header(0, {});
  if (writer_.has_datagram_capacity()) {
    writer_.begin_datagram();
    writer_.append_bytes(sizeof(EchoHeader));
  } else {
    writer_.end_train(context_.clock->get_time());
    begin_train();
  }
}

// The header is written when its datagram is complete, so it echoes only packets whose answers are in
// this datagram or an earlier one. The client's loss detection depends on that.
void ReplyWriter::write_echo_header(std::uint8_t flags, Duration delay) {
  if (connections_.is_retiring(*connection_)) flags |= EchoHeader::kRetireFlag;
  if (context_.overflow_detector.has_recent_overflow()) flags |= EchoHeader::kOverflowFlag;
  flags |= std::bit_width(static_cast<std::uint32_t>(batch_delay_.count_other_connections()))
           << EchoHeader::kPeerOrderShift;
  const PacketWindow packets =
      resumed_reply_.key_count == 0 ? connection_->channel.received_packets : PacketWindow();
  const auto batch_delay_us =
      static_cast<std::uint64_t>(batch_delay_.get_next_interval() / std::chrono::microseconds(1));
  new (writer_.get_datagram_start()) EchoHeader{flags, packets.get_highest(), packets.get_recent_mask(),
                                                encode_ticks<3>(delay), batch_delay_us};
}

bool ReplyWriter::reserve_bytes(std::size_t byte_count) {
  if (sizeof(EchoHeader) + byte_count > connection_->channel.max_plaintext_bytes) return false;
  if (byte_count > writer_.get_free_bytes()) begin_datagram();
  return true;
}

void ReplyWriter::write_slot(const Slot& slot, const CallKey& key) {
  CallRecord* record = slot.get_record();
  if (record == nullptr) {
    const RefusalReason reason = slot.get_refusal();
    if (reason != RefusalReason::kNone) write_frame<RefusalFrame>({}, key, reason, get_refusal_limit(reason));
    return;
  }
  // TIMING never fills a datagram ahead of its answer: a shallow queue would drop that answer every time.
  const bool is_timed = record->handler_ticks != 0;
  switch (record->kind) {
    case CallRecord::Kind::kAnswered:
      if (is_timed && reserve_bytes(kFrameBytes<TimingFrame> + record->body_bytes)) {
        write_frame<TimingFrame>({}, key, record->handler_ticks);
      }
      std::memcpy(append_bytes(record->body_bytes), record->get_body<std::byte>(), record->body_bytes);
      break;
    case CallRecord::Kind::kLargeResponse:
      write_fragments(key, *record->get_body<Buffer>(), {0, 1});
      if (is_timed) write_frame<TimingFrame>({}, key, record->handler_ticks);
      break;
    case CallRecord::Kind::kRunning:
      write_frame<PendingFrame>({}, key);
      break;
    case CallRecord::Kind::kReassembling:
      break;
  }
}

void ReplyWriter::write_fragments(const CallKey& key, const Buffer& response, FragmentRange range) {
  for (std::size_t index = range.first; index < std::size_t{range.first} + range.count; ++index) {
    const ByteView fragment =
        get_fragment(response.get_view(), index, connection_->channel.get_fragment_bytes());
    if (fragment.empty()) break;
    write_frame<FragmentFrame>(fragment, key, MethodId{0}, TimeBudget{0}, response.size(), index);
    writer_.set_prefetch_range({fragment.end(), response.get_view().end()});
  }
}

std::size_t ReplyWriter::get_refusal_limit(RefusalReason reason) const {
  const Limits& limits = context_.options.limits;
  switch (reason) {
    case RefusalReason::kRequestTooLarge:
      return connection_->channel.max_message_bytes;
    case RefusalReason::kMemoryLimit:
      return limits.max_server_memory_bytes;
    case RefusalReason::kDeferredCallLimit:
      return limits.max_deferred_calls;
    case RefusalReason::kSessionLimit:
      return limits.max_sessions;
    default:
      return 0;
  }
}

}  // namespace crpc::detail
