#include "core/server/reply_writer.h"

namespace crpc::detail {

void ReplyWriter::begin_reply(ServerConnection& connection) {
  end_reply();
  connection_ = &connection;
  arrival_time_.reset();
  begin_train();
}

void ReplyWriter::end_reply() {
  if (connection_ == nullptr) return;
  const TimePoint now = context_.clock->get_time();
  if (arrival_time_) {
    context_.statistics.server_delay.record_duration(now - *arrival_time_);
    write_echo_header(EchoHeader::kDelayFlag, now - *arrival_time_);
  } else {
    write_echo_header(0, {});
  }
  context_.writer.end_train(now);
  connection_ = nullptr;
}

void ReplyWriter::begin_train() {
  context_.writer.begin_train(connection_->channel, DatagramType::kServerData);
  context_.writer.append_bytes(sizeof(EchoHeader));
}

void ReplyWriter::begin_datagram() {
  write_echo_header(0, {});
  if (context_.writer.has_datagram_capacity()) {
    context_.writer.begin_datagram();
    context_.writer.append_bytes(sizeof(EchoHeader));
  } else {
    context_.writer.end_train(context_.clock->get_time());
    begin_train();
  }
}

// The header is written when its datagram is complete, so it echoes only packets whose answers are in
// this datagram or an earlier one. The client's loss detection depends on that.
void ReplyWriter::write_echo_header(std::uint8_t flags, Duration delay) {
  if (connections_.is_retiring(*connection_)) flags |= EchoHeader::kRetireFlag;
  if (context_.overflow_detector.has_recent_overflow()) flags |= EchoHeader::kOverflowFlag;
  const PacketWindow& packets = connection_->channel.received_packets;
  const auto batch_delay_us =
      static_cast<std::uint64_t>(batch_delay_.get_delay() / std::chrono::microseconds(1));
  new (context_.writer.get_datagram_start()) EchoHeader{
      flags, packets.get_highest(), packets.get_recent_mask(), encode_ticks<3>(delay), batch_delay_us};
}

bool ReplyWriter::reserve_bytes(std::size_t byte_count) {
  if (sizeof(EchoHeader) + byte_count > connection_->channel.max_plaintext_bytes) return false;
  if (byte_count > context_.writer.get_free_bytes()) begin_datagram();
  return true;
}

void ReplyWriter::write_outcome(const Slot& slot, const CallKey& key) {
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
