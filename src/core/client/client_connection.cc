#include "core/client/client_connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

constexpr int kProbesPerValidityPeriod = 4;
constexpr Duration kMaxQueueBackoff = std::chrono::seconds(1);
/// A destructor cannot wait for the ack of CLOSE, and a lost one delays the server's drain.
constexpr int kFinalCloseCount = 2;
constexpr CallError kConnectionForgotten{Status::kSessionReset, {"the server no longer has the connection"}};
constexpr std::size_t kMaxUnsentBytes = std::size_t{256} << 10;

}  // namespace

ClientConnection::Link::Link(CoreContext& context, CallQueues& queues, const Channel& opened_channel,
                             const Welcome& welcome, Duration initial_rtt)
    : channel(opened_channel),
      exchange(context, queues, channel),
      recovery(initial_rtt,
               static_cast<std::uint32_t>(welcome.handshake.client_connection_id ^ welcome.connection_id),
               context.statistics, context.client_load),
      mtu(context, channel, context.clock->get_time()),
      incarnation(welcome.incarnation),
      is_translated(welcome.owns_address == 0),
      validity_period(Duration(std::chrono::milliseconds(std::uint32_t{welcome.idle_timeout_ms})) / 2) {
  // Probes keep a connection alive, so several must leave before the server's idle timeout.
  recovery.set_max_probe_timeout(
      std::max<Duration>(validity_period / kProbesPerValidityPeriod, std::chrono::milliseconds(1)));
}

ClientConnection::ClientConnection(std::uint64_t id, CoreContext& context, CallQueues& queues, Peer& peer)
    : id_(id),
      context_(context),
      queues_(queues),
      peer_(peer),
      handshake_(context, peer.routes.get_route(), id, std::exchange(peer.eviction_count, 0)) {
  peer_.connection = this;
  peer_.connections.push_back(this);
  ++context_.statistics.client_connections;
}

ClientConnection::~ClientConnection() {
  if (link_) context_.protector.erase_keys(link_->channel.keys);
  std::erase(peer_.connections, this);
  --context_.statistics.client_connections;
}

void ClientConnection::set_state(State state) {
  state_ = state;
  if (state > State::kEstablished && peer_.connection == this) peer_.connection = nullptr;
}

void ClientConnection::handle_welcome(const Welcome& welcome, const Address& source, TimePoint arrival_time) {
  const std::optional<Channel> channel = handshake_.open_channel(welcome);
  if (!channel) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  link_.emplace(context_, queues_, *channel, welcome, handshake_.estimate_rtt(arrival_time));
  welcome_source_ = source;
  peer_.answer_delay = arrival_time - handshake_.get_first_hello_time();
  silent_peer_entry_.set_silent(false);
  CallQueues::set_server_limits(peer_, welcome.max_slots, welcome.max_credits);
  set_state(State::kEstablished);
  ++context_.statistics.handshakes_completed;
}

void ClientConnection::handle_notice(const Notice& notice, const Address& source, TimePoint now) {
  if (!handshake_.verify_answer(notice, source)) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  const std::optional<CallError> error = handshake_.handle_notice(notice);
  if (state_ == State::kConnecting && error) {
    // Behind a load balancer or a name, another server may be ready for the calls.
    if (notice.reason != NoticeReason::kDraining || !report_route_failure(true, now))
      queues_.fail_queued_calls(peer_, *error);
    set_state(State::kClosed);
  } else if (link_ && notice.reason == NoticeReason::kIncarnation && notice.value != link_->incarnation) {
    abort_connection(kServerRestarted, now);
  }
}

void ClientConnection::handle_reset(const Reset& reset, const Address& source, TimePoint now) {
  const bool is_same_incarnation = reset.incarnation == link_->incarnation;
  // Other threads and other servers do not know the connection either. If a restarted server answers from
  // a new address, ask_incarnation detects the restart.
  const bool is_from_peer =
      is_same_incarnation ? reset.thread_index == link_->channel.thread_index
                          : has_same_ip_and_port(source, link_->channel.address) || source == welcome_source_;
  if (!link_->recovery.is_reset_current(reset) || !is_from_peer) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  peer_.answer_delay = now - link_->recovery.get_send_time(reset.packet_number);
  if (is_same_incarnation && peer_.connection == this &&
      link_->recovery.get_acked_send_time() == TimePoint{}) {
    peer_.eviction_count = handshake_.get_min_backoff_exponent() + 1;
  }
  reset_error_ = is_same_incarnation ? &kConnectionForgotten : &kServerRestarted;
  // Any server of the cluster can sign a RESET for a datagram that was copied to it, and a source address can
  // be forged. With calls at stake, the real server therefore gets a few probes to contradict it.
  if (get_call_count() == link_->exchange.get_unsent_count() || is_silent())
    abort_connection(*reset_error_, now);
}

void ClientConnection::handle_data(const DataHeader& header, ByteView datagram, const Address& source,
                                   TimePoint arrival_time, TimePoint now) {
  if (!link_ || (link_->is_translated && !has_same_ip_and_port(source, link_->channel.address))) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  PlaintextBuffer buffer;
  const std::optional<ByteView> plaintext = context_.open_datagram(link_->channel, header, datagram, buffer);
  if (!plaintext || !context_.accept_packet(link_->channel, header.packet_number)) return;
  const auto* ack = read_layout<AckHeader>(*plaintext);
  if (ack == nullptr || !link_->recovery.is_ack_valid(*ack) ||
      !validate_server_frames(plaintext->subspan(sizeof(AckHeader)))) {
    ++context_.statistics.datagrams_malformed;
    return;
  }

  PacketWindow& packets = link_->channel.received_packets;
  if (header.packet_number < packets.get_highest()) link_->recovery.record_reordering();
  if (header.packet_number > packets.get_highest() + 1) {
    link_->recovery.record_missing_reply();
    link_->exchange.record_missing_reply();
    link_->mtu.record_missing_reply(now);
  }
  packets.mark_received(header.packet_number);
  reset_error_ = nullptr;
  batch_delay_ = std::min<Duration>(std::chrono::microseconds(std::uint16_t{ack->batch_delay_us}),
                                    context_.options.tuning.max_batch_delay);
  ack_arrival_time_ = arrival_time;
  const TimePoint previous_send_time = link_->recovery.get_acked_send_time();
  link_->recovery.handle_ack(*ack, arrival_time, now);
  if (const TimePoint send_time = link_->recovery.get_acked_send_time(); send_time != previous_send_time)
    peer_.answer_delay = arrival_time - send_time;
  silent_peer_entry_.set_silent(is_silent());
  max_unsent_bytes_ = std::clamp(link_->recovery.get_window_bytes(), kFullBatchBytes, kMaxUnsentBytes);
  const ByteView frames = plaintext->subspan(sizeof(AckHeader));
  if (starts_with_path_frame(frames)) [[unlikely]]
    handle_path_frames(frames);
  link_->exchange.handle_frames(*ack, frames, now);
  if (link_->exchange.take_small_call_flag()) link_->recovery.record_small_call();
  detect_losses(arrival_time);
  if (get_call_count() + peer_.queued_count == 0) link_->recovery.record_idle_state();

  if ((ack->flags & AckHeader::kRetireFlag) != 0) {
    if (!awaits_inspection_ || get_call_count() + peer_.queued_count == 0) start_retirement();
  } else if (peer_.routes.is_searching()) {
    report_route_progress();
  }
  give_up_hung_calls(now);
  if (state_ == State::kClosing && link_->recovery.get_probe_time() == TimePoint::max())
    set_state(State::kClosed);
}

void ClientConnection::detect_losses(TimePoint receive_horizon) {
  link_->recovery.settle_packets(
      receive_horizon,
      [&](std::uint64_t packet_number, bool is_acked, bool is_overdue) {
        const PacketVerdict verdict =
            link_->exchange.settle_packet(packet_number, is_acked, is_overdue, receive_horizon);
        return link_->mtu.settle_packet(
            {packet_number, link_->recovery.get_shape(packet_number), is_acked, is_overdue}, verdict,
            receive_horizon);
      },
      [&](std::uint64_t first_number) {
        const std::size_t count =
            link_->exchange.settle_acked_pushes(first_number, link_->recovery, receive_horizon);
        for (std::uint64_t number = first_number; number < first_number + count; ++number) {
          link_->mtu.settle_packet({number, link_->recovery.get_shape(number), true, true},
                                   {.is_settled = true}, receive_horizon);
        }
        return count;
      });
}

// Probes and HELLOs are outside the congestion window. If the clients sent several per queueing delay of the
// server, its queue would feed itself. The PTO follows that delay too slowly, and a new connection has none.
Duration ClientConnection::compute_min_backoff(Duration silence_duration) const {
  Duration queue_backoff = std::min(peer_.answer_delay, kMaxQueueBackoff);
  if (link_) queue_backoff = std::min(queue_backoff, link_->validity_period / kProbesPerValidityPeriod);
  return std::max(queue_backoff, silent_peer_entry_.compute_min_backoff(silence_duration));
}

CallError ClientConnection::record_timeout(const Call& call) {
  if (!link_) return handshake_.explain_timeout(call.get_timeout_us());
  link_->exchange.get_shedder().record_late_call();
  const char* format = "the call was not answered within its timeout of {value} us";
  if (is_silent()) {
    format = describe_silence(
        context_.path_errors.find_cause(link_->channel.address, context_.clock->get_time()), false);
  } else if (!call.is_transmitted) {
    format = describe_queue_timeout(call).text.format;
  } else if (call.state == CallState::kPending) {
    format = "the handler did not answer within the timeout of {value} us";
  }
  return {Status::kTimeout, {format, call.get_timeout_us()}};
}

void ClientConnection::start_retirement() {
  if (state_ > State::kEstablished) return;
  set_state(link_ ? State::kRetiring : State::kClosed);
  if (link_) link_->exchange.return_unsent_calls();
}

void ClientConnection::abort_connection(const CallError& error, TimePoint now) {
  if (state_ != State::kClosing && error.status != Status::kClosed) {
    ++context_.statistics.connections_lost;
    context_.options.log(LogLevel::kInfo, fmt::format("lost the connection to {}: {}",
                                                      handshake_.get_route().address.to_string(),
                                                      error.text.format_message()));
  }
  set_state(State::kClosed);
  if (!link_) return;
  // A request in a sealed batch must not leave after its call has completed.
  context_.writer.flush_batches();
  link_->exchange.return_unsent_calls();
  link_->exchange.fail_calls(error, now);
}

void ClientConnection::close_immediately(const CallError& error, TimePoint now) {
  for (int count = 0; link_ && count < kFinalCloseCount; ++count) send_close(now);
  abort_connection(error, now);
}

Bottleneck ClientConnection::find_bottleneck(TimePoint now) const {
  if (!link_) return Bottleneck::kHandshake;
  if (is_silent()) return Bottleneck::kPeerSilent;
  if (state_ != State::kEstablished) return Bottleneck::kDraining;
  const LossRecovery& recovery = link_->recovery;
  const bool is_paced = now < recovery.get_departure_time();
  if (has_queued_calls() || link_->exchange.get_unsent_count() > 0) {
    if (!is_validated(now)) return Bottleneck::kHandshake;
    return is_paced || recovery.get_free_window(TrafficClass::kSmall) == 0 ? Bottleneck::kCongestionWindow
                                                                           : Bottleneck::kBatchDelay;
  }
  const Bottleneck bottleneck = link_->exchange.find_bottleneck();
  const bool is_transferring =
      bottleneck == Bottleneck::kCredits || bottleneck == Bottleneck::kCongestionWindow;
  return !is_transferring && peer_.queued_count > 0 ? Bottleneck::kSlots : bottleneck;
}

ConnectionInfo ClientConnection::describe_connection(TimePoint now) const {
  ConnectionInfo info{.peer = handshake_.get_route().address,
                      .is_outgoing = true,
                      .bottleneck = find_bottleneck(now),
                      .session_count = peer_.get_session_count(),
                      .queued_calls = peer_.connection == this ? peer_.queued_count : 0,
                      .calls_in_flight = get_call_count(),
                      .batch_delay = batch_delay_};
  if (link_) {
    info.key_id = link_->channel.key_id;
    info.key_name = context_.key_ring.get_name(info.key_id);
    info.send_mtu = link_->mtu.get_send_mtu();
    info.receive_mtu = link_->mtu.get_receive_mtu();
    info.server_incarnation = link_->incarnation;
    info.window_bytes = link_->recovery.get_window_bytes();
    info.bytes_in_flight = link_->recovery.get_bytes_in_flight();
    info.smoothed_rtt = link_->recovery.get_rtt().get_smoothed_rtt();
  }
  return info;
}

}  // namespace crpc::detail
