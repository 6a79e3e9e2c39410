#include "core/client/connection_link.h"

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

constexpr std::uint64_t kRetirementSequence = WireInteger<6>::kMax / 2;
constexpr std::uint64_t kRetirementPacketNumber = kMaxPacketNumber / 2;

std::optional<Duration> read_ack_delay(const AckHeader& ack) {
  if ((ack.flags & AckHeader::kDelayFlag) == 0) return std::nullopt;
  return kTick * std::int64_t{ack.ack_delay_ticks};
}

}  // namespace

ConnectionLink::ConnectionLink(CoreContext& context, CallQueues& queues, const Peer& peer, Liveness& liveness,
                               const Channel& opened_channel, const Welcome& welcome, Duration initial_rtt)
    : channel(opened_channel),
      exchange(context, queues, channel, welcome.incarnation, peer.statistics),
      flows(context.client_link,
            static_cast<std::uint32_t>(welcome.handshake.client_connection_id ^ welcome.connection_id)),
      recovery(initial_rtt, flows, context.statistics),
      mtu(context, channel, context.clock->get_time()),
      scheduler(context, peer, channel, exchange, flows, recovery, mtu),
      keys(context.key_ring, channel, peer.key_scope),
      incarnation(welcome.incarnation),
      thread_count(welcome.thread_count),
      max_slots(welcome.max_slots),
      max_credits(welcome.max_credits),
      is_translated(welcome.owns_address == 0),
      context_(context),
      queues_(queues),
      liveness_(liveness),
      connection_id_(welcome.handshake.client_connection_id) {
  liveness.start_monitoring(recovery, std::chrono::milliseconds(std::uint32_t{welcome.idle_timeout_ms}));
}

inline void ConnectionLink::handle_ack(const AckHeader& ack, std::uint64_t packet_number,
                                       Duration hold_duration, TimePoint arrival_time, Duration queue_delay,
                                       TimePoint now) {
  PacketWindow& packets = channel.received_packets;
  const bool is_reordered = packet_number < packets.get_highest();
  const bool has_gap = packet_number > packets.get_highest() + 1;
  recovery.record_reply(packet_number, packets.get_highest(), arrival_time);
  scheduler.record_reply(packet_number, packets.get_highest());
  if (has_gap) {
    exchange.record_missing_reply();
    mtu.record_missing_reply(now);
  }
  packets.mark_received(packet_number);
  const TimePoint previous_send_time = recovery.get_acked_send_time();
  const int previous_client_count = recovery.get_client_count();
  recovery.handle_ack(ack, arrival_time, now, hold_duration);
  scheduler.handle_ack(ack, arrival_time, hold_duration);
  const TimePoint send_time = recovery.get_acked_send_time();
  const std::optional<Duration> ack_delay = read_ack_delay(ack);
  if (send_time != previous_send_time) {
    const bool is_bulk = recovery.get_acked_class() == TrafficClass::kBulk;
    context_.pull_pacer.record_batch(is_bulk && context_.client_bulk_delay.get_byte_count() > 0, queue_delay);
    if (is_bulk) context_.client_bulk_delay.record_batch(connection_id_, queue_delay, now);
    std::optional<Duration> server_delay;
    if (ack_delay) server_delay = *ack_delay - std::min(*ack_delay, hold_duration);
    // The first acks after a stall, or of a new server, state too few clients.
    const bool has_few_clients =
        previous_send_time != TimePoint{} &&
        std::max(previous_client_count, recovery.get_client_count()) < AnswerDelayLog::kMinClientCount;
    if (has_few_clients) {
      context_.answer_delays.forget_server(channel.address);
    } else if (server_delay && !is_bulk) {  // A byte range also waits behind its own batch.
      context_.answer_delays.record_answer(
          channel.address, arrival_time - send_time - hold_duration - recovery.get_rtt().get_base_rtt(),
          *server_delay, arrival_time);
    }
    liveness_.record_new_ack(server_delay);
    exchange.get_shedder().record_socket_delay(queue_delay, send_time, now);
  }
  liveness_.record_datagram();
  DelayRecorder& delays = exchange.get_delays();
  delays.begin_datagram(arrival_time, now, has_gap);
  if (!ack_delay || is_reordered) return;
  const Duration network_rtt = arrival_time - send_time - *ack_delay;
  delays.record_network_rtt(network_rtt, *ack_delay);
  scheduler.record_burst_lag(send_time, network_rtt, hold_duration, now);
}

std::optional<ConnectionLink::Reply> ConnectionLink::handle_datagram(const DataHeader& header,
                                                                     ByteView datagram,
                                                                     TimePoint arrival_time,
                                                                     Duration queue_delay, TimePoint now) {
  PlaintextBuffer buffer;
  const std::optional<ByteView> plaintext = context_.open_datagram(channel, header, datagram, buffer);
  if (!plaintext || !context_.accept_packet(channel, header.packet_number)) return std::nullopt;
  const auto* ack = read_layout<AckHeader>(*plaintext);
  const std::optional<ReplySummary> summary =
      ack != nullptr && recovery.is_ack_valid(*ack)
          ? validate_server_frames(plaintext->subspan(sizeof(AckHeader)))
          : std::nullopt;
  if (!summary) {
    ++context_.statistics.datagrams_malformed;
    return std::nullopt;
  }

  handle_ack(*ack, header.packet_number, summary->hold_duration, arrival_time, queue_delay, now);
  const ByteView frames = plaintext->subspan(sizeof(AckHeader));
  if (starts_with_path_frame(frames)) [[unlikely]]
    handle_path_frames(frames);
  Reply reply{.ack_delay = read_ack_delay(*ack),
              .is_closed = summary->is_closed,
              .has_retire_flag = (ack->flags & AckHeader::kRetireFlag) != 0,
              .lacks_common_key = keys.has_pending_offer() && !keys.handle_reply(*ack, frames)};
  if (reply.ack_delay) *reply.ack_delay -= std::min(*reply.ack_delay, summary->hold_duration);
  const bool has_concurrent_calls = exchange.get_call_count() > 1;
  // Further slots also lengthen a wait behind slow callbacks, which delays only this client.
  const RttEstimator& rtt = recovery.get_rtt();
  if (reply.ack_delay) commit_duration_ = std::min(summary->commit_duration, summary->hold_duration);
  exchange.handle_frames(*ack, frames,
                         rtt.get_latest_rtt() - rtt.get_base_rtt() - commit_duration_ + queue_delay / 4, now);
  if (exchange.take_small_call_flag()) {
    flows.record_small_call();
    // Neither transfers nor calls that are made one at a time gain from a parallel connection.
    reply.is_saturated = has_concurrent_calls && (ack->flags & AckHeader::kSaturationFlag) != 0;
  }
  unsettled_arrival_time_ = arrival_time;
  // Only the last datagram of a reply has an RTT sample.
  if (reply.ack_delay || exchange.get_delays().has_gap()) settle_datagrams();
  return reply;
}

void ConnectionLink::settle_datagrams() {
  if (!unsettled_arrival_time_) return;
  const TimePoint arrival_time = *std::exchange(unsettled_arrival_time_, std::nullopt);
  exchange.pass_answered_calls(arrival_time);
  detect_losses(arrival_time);
  exchange.get_delays().end_datagram();
  scheduler.detect_idle_flows();
}

void ConnectionLink::handle_path_frames(ByteView frames) {
  decode_server_frames(frames, [&]<class Frame>(const Frame& frame) {
    if constexpr (std::is_same_v<Frame, MtuReplyFrame>) mtu.handle_reply(frame);
    if constexpr (std::is_same_v<Frame, PathChallengeFrame>) challenge_token_ = frame.token;
  });
}

void ConnectionLink::detect_losses(TimePoint receive_horizon) {
  recovery.settle_packets(
      receive_horizon,
      [&](std::uint64_t packet_number, bool is_acked, bool is_overdue) {
        const PacketVerdict verdict =
            exchange.settle_packet(packet_number, is_acked, is_overdue, receive_horizon);
        if (verdict.is_settled) {
          exchange.get_delays().settle_packet(recovery.get_send_time(packet_number),
                                              is_acked && verdict.lost_fraction == 0, receive_horizon);
        }
        return mtu.settle_packet({packet_number, recovery.get_shape(packet_number), is_acked, is_overdue},
                                 verdict, receive_horizon);
      },
      [&](std::uint64_t first_number) {
        const std::size_t count = exchange.settle_acked_pushes(first_number, recovery, receive_horizon);
        for (std::uint64_t number = first_number; number < first_number + count; ++number) {
          mtu.settle_packet({number, recovery.get_shape(number), true, true}, {.is_settled = true},
                            receive_horizon);
        }
        return count;
      });
  scheduler.expedite_late_call();
}

void ConnectionLink::run_timers(TimePoint receive_horizon, TimePoint now) {
  if (challenge_token_) {
    PacketBuilder builder = begin_control_datagram(now);
    builder.write_frame<PathResponseFrame>(*std::exchange(challenge_token_, std::nullopt));
    builder.send_batch();
  }
  if (receive_horizon >= recovery.get_loss_time()) detect_losses(receive_horizon);
  exchange.run_timers(receive_horizon, recovery.get_probe_timeout());
}

TimePoint ConnectionLink::get_next_timeout(bool is_validated, TimePoint now) const {
  const TimePoint time =
      std::min({recovery.get_probe_time(), recovery.get_loss_time(), exchange.get_min_deadline(),
                exchange.get_timer_time(recovery.get_probe_timeout()),
                scheduler.compute_small_batch_time(is_validated), scheduler.get_copy_time()});
  return !exchange.get_transfers().empty() && now < scheduler.get_bulk_time()
             ? std::min(time, scheduler.get_bulk_time())
             : time;
}

bool ConnectionLink::is_exhausted() const {
  return exchange.get_next_sequence() >= kRetirementSequence ||
         std::max(channel.next_packet_number, channel.received_packets.get_highest()) >=
             kRetirementPacketNumber;
}

PacketBuilder ConnectionLink::begin_control_datagram(TimePoint now) {
  const bool has_offer = keys.has_pending_offer();
  if (has_offer) keys.prepare_offer();
  PacketBuilder builder = scheduler.begin_datagram(now);
  if (has_offer) keys.write_offer(builder.get_writer());
  return builder;
}

void ConnectionLink::send_probe(bool copies_frames, TimePoint now) {
  PacketBuilder builder = begin_control_datagram(now);
  if (copies_frames && !keys.has_pending_offer()) exchange.write_probe_frames(builder);
  builder.send_batch();
}

void ConnectionLink::send_close(bool is_final, TimePoint now) {
  PacketBuilder builder = begin_control_datagram(now);
  builder.write_frame<CloseFrame>(is_final ? CloseFrame::kFinalFlag : std::uint8_t{0});
  ++context_.statistics.closes_sent;
  builder.send_batch();
}

void ConnectionLink::admit_queued_call(ClientSession& session, DetachedCall& call, TimePoint now) {
  if (session.is_pinned && session.pinned_incarnation == 0) session.pinned_incarnation = incarnation;
  if (session.is_pinned && session.pinned_incarnation != incarnation) {
    queues_.fail_queued_call(
        call, {Status::kServerRestarted,
               {"the server restarted, and the session is pinned to its earlier incarnation"}});
  } else if (const std::size_t limit = channel.max_message_bytes; call.request_bytes > limit) {
    queues_.fail_queued_call(
        call, {Status::kRequestTooLarge, {kServerMessageLimitFormat, call.request_bytes, limit}});
  } else if (exchange.get_shedder().is_too_late(call, recovery.get_rtt().get_smoothed_rtt(), now)) {
    queues_.fail_queued_call(call, exchange.shed_call(call, now));
  } else if (const auto error = exchange.check_transfer_backlog(call)) {
    queues_.fail_queued_call(call, *error);
  } else {
    exchange.admit_queued_call(call);
  }
}

CallError ConnectionLink::record_timeout(const Call& call) {
  const bool is_small =
      exchange.is_small_call(*call.session, call.method, call.request_bytes, call.get_metadata_bytes());
  recovery.record_call_timeout(is_small ? TrafficClass::kSmall : TrafficClass::kBulk,
                               call.deadline - call.submit_time);
  // The calls that expire while the server is silent say nothing of its capacity.
  if ((!call.is_transmitted || call.is_transferring()) && !liveness_.is_silent())
    exchange.get_shedder().record_failure(call, call.deadline);
  const char* format = "the call was not answered within its timeout of {value} us";
  if (liveness_.is_silent()) {
    format = describe_silence(context_.path_errors.find_cause(channel.address, context_.clock->get_time()),
                              SilenceEffect::kCallTimeout);
  } else if (!call.is_transmitted) {
    format = describe_queue_timeout(call).text.format;
  } else if (call.state == CallState::kPending) {
    format = "the handler did not answer within the timeout of {value} us";
  }
  return {Status::kTimeout, {format, call.get_timeout_us()}};
}

}  // namespace crpc::detail
