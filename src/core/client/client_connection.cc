#include "core/client/client_connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

constexpr int kProbesPerValidityPeriod = 4;
/// A destructor cannot wait for the ack of CLOSE, and a lost one delays the server's drain.
constexpr int kFinalCloseCount = 2;
constexpr CallError kConnectionForgotten{Status::kSessionReset, {"the server no longer has the connection"}};
constexpr std::uint32_t kMaxCloseProbeCount = 12;
/// After this much silence a connection yields its response memory. A shorter one is usually a stall.
constexpr Duration kYieldSilence = std::chrono::milliseconds(100);
/// A connection that has never been acked holds no call, so it is cheap to replace.
constexpr Duration kUnconfirmedGiveUpTimeout = std::chrono::seconds(2);
/// A draining server stops waiting after DrainMonitor::kBusySilence, which is several times as long.
constexpr Duration kRetiringKeepaliveInterval = std::chrono::milliseconds(500);
/// If every transmission of a request was lost, that server waits only for DrainMonitor::kIdleSilence.
constexpr Duration kLostRequestKeepaliveInterval = std::chrono::milliseconds(25);
/// That many of the retirement notices within DrainMonitor::kIdleSilence follow such a gap.
constexpr std::uint8_t kMaxNoticeAnswerCount = 3;
constexpr Duration kMinNoticeAnswerGap = std::chrono::milliseconds(10);
/// A check reads every call of the connection.
constexpr Duration kMinPreemptionCheckInterval = std::chrono::milliseconds(1);
/// Calls that one session moves out of its queue before the next ready session has its turn.
constexpr std::uint32_t kCallsPerSessionTurn = 32;
/// Leaves enough sequences and packet numbers to finish the calls of the connection.
constexpr std::uint64_t kRetirementSequence = WireInteger<6>::kMax / 2;
constexpr std::uint64_t kRetirementPacketNumber = kMaxPacketNumber / 2;

std::uint64_t to_milliseconds(Duration duration) {
  return static_cast<std::uint64_t>(duration / std::chrono::milliseconds(1));
}

}  // namespace

ClientConnection::Link::Link(CoreContext& context, CallQueues& queues, const Peer& peer,
                             const Channel& opened_channel, const Welcome& welcome, Duration initial_rtt)
    : channel(opened_channel),
      exchange(context, queues, channel, peer.statistics),
      flows(context.client_link,
            static_cast<std::uint32_t>(welcome.handshake.client_connection_id ^ welcome.connection_id)),
      recovery(initial_rtt, flows, context.statistics),
      mtu(context, channel, context.clock->get_time()),
      scheduler(context, peer, channel, exchange, flows, recovery, mtu),
      keys(context.key_ring, channel),
      incarnation(welcome.incarnation),
      thread_count(welcome.thread_count),
      max_slots(welcome.max_slots),
      max_credits(welcome.max_credits),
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
      handshake_(context, peer.routes.get_route(), id, std::exchange(peer.eviction_count, 0), peer.key_id) {
  if (is_parallel_) {
    peer_.parallel_connections.push_back(this);
  } else {
    peer_.connection = this;
  }
  peer_.connections.push_back(this);
  select_peer_statistics();
  ++context_.statistics.client_connections;
}

ClientConnection::~ClientConnection() {
  if (link_) context_.protector.erase_keys(link_->channel.keys);
  std::erase(peer_.connections, this);
  --context_.statistics.client_connections;
  apply_server_limits();
}

// A session's transfers continue on a server that has been replaced, so the lowest limits apply.
void ClientConnection::apply_server_limits() {
  std::uint32_t max_slots = UINT32_MAX;
  std::uint32_t max_credits = UINT32_MAX;
  for (const ClientConnection* connection : peer_.connections) {
    if (!connection->link_) continue;
    max_slots = std::min<std::uint32_t>(max_slots, connection->link_->max_slots);
    max_credits = std::min<std::uint32_t>(max_credits, connection->link_->max_credits);
  }
  if (max_slots != UINT32_MAX) CallQueues::set_server_limits(peer_, max_slots, max_credits);
}

void ClientConnection::select_peer_statistics() {
  peer_.statistics = context_.statistics.peers.share_row(handshake_.get_route().address.to_string(),
                                                         peer_.verifier.get_service_name());
}

void ClientConnection::set_state(State state) {
  state_ = state;
  if (state <= State::kEstablished) return;
  if (peer_.connection == this) peer_.connection = nullptr;
  if (std::exchange(is_parallel_, false)) std::erase(peer_.parallel_connections, this);
}

void ClientConnection::handle_key_change(TimePoint idle_offer_time, TimePoint now) {
  if (!link_) return handshake_.restart_key_exchange(peer_.key_id);
  // If the server has expired the connection, an offer would only draw a RESET.
  link_->keys.handle_key_change(has_recent_ack(now) ? idle_offer_time : TimePoint::max());
}

void ClientConnection::handle_welcome(const ReceivedWelcome& received) {
  const Welcome& welcome = received.welcome;
  const TimePoint arrival_time = received.arrival_time;
  const std::optional<Channel> channel = handshake_.open_channel(received);
  if (!channel) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  select_peer_statistics();  // The server may have stated its service name.
  link_.emplace(context_, queues_, peer_, *channel, welcome, handshake_.estimate_rtt(arrival_time));
  link_->recovery.record_handshake_rtt(arrival_time - handshake_.get_exchange_start_time(), arrival_time);
  welcome_source_ = received.source;
  peer_.answer_delay.record_answer(arrival_time - handshake_.get_first_hello_time(), arrival_time);
  silent_peer_entry_.set_silent(false);
  apply_server_limits();
  set_state(State::kEstablished);
  ++context_.statistics.handshakes_completed;
}

void ClientConnection::handle_notice(const Notice& notice, const Address& source, TimePoint now) {
  if (!handshake_.verify_answer(notice, source)) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  if (state_ == State::kConnecting) {
    // These reasons ask for another HELLO, which meets the same queue.
    if (notice.reason >= NoticeReason::kUseOtherKey && handshake_.has_unanswered_hello())
      peer_.answer_delay.record_answer(now - handshake_.get_first_hello_time(), now);
    const std::optional<CallError> error = handshake_.handle_notice(notice, now);
    peer_.key_id = handshake_.get_key_id();
    if (!error) return;
    // Behind a load balancer or a name, another server may be ready for the calls.
    if (!is_parallel_ && (notice.reason != NoticeReason::kDraining || !report_route_failure(true, now)))
      queues_.fail_queued_calls(peer_, *error);
    set_state(State::kClosed);
  } else if (notice.reason == NoticeReason::kKeyNotAccepted) {
    if (!is_silent()) return;
    // The notice is unauthenticated, so the transmitted calls stay. The next handshake reports the cause.
    key_rejection_lifetime_ = Handshake::kRefusalLifetime;
    start_retirement();
  } else if ((notice.reason == NoticeReason::kIncarnation ||
              notice.reason == NoticeReason::kVersionMismatch) &&
             notice.incarnation != link_->incarnation) {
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
  peer_.answer_delay.record_answer(now - link_->recovery.get_send_time(reset.packet_number), now);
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

void ClientConnection::record_new_ack(std::optional<Duration> answer_delay, TimePoint arrival_time,
                                      Duration queue_delay, TimePoint now) {
  stuck_probe_count_ = 0;
  if (link_->recovery.get_acked_class() == TrafficClass::kBulk)
    context_.client_bulk_delay.record_batch(get_id(), queue_delay, now);
  if (answer_delay) peer_.answer_delay.record_answer(*answer_delay, arrival_time);
  // A probe would now find the server's socket full.
  if (peer_.answer_delay.is_long()) link_->recovery.postpone_probe(now + compute_min_backoff({}, now));
}

void ClientConnection::handle_retirement_notice(TimePoint now) {
  // The next probe may leave too late to tell a draining server that this client is alive.
  if (notice_answer_count_ < kMaxNoticeAnswerCount &&
      link_->recovery.get_last_send_time() <= now - kMinNoticeAnswerGap)
    is_notice_answer_due_ = true;
  if (!awaits_inspection_ || get_call_count() > link_->exchange.get_unsent_count() ||
      get_call_count() + peer_.queued_count == 0)
    start_retirement();
}

void ClientConnection::handle_data(const DataHeader& header, ByteView datagram, const Address& source,
                                   TimePoint arrival_time, Duration queue_delay, TimePoint now) {
  if (!link_ || state_ == State::kClosed ||
      (link_->is_translated && !has_same_ip_and_port(source, link_->channel.address))) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  PlaintextBuffer buffer;
  const std::optional<ByteView> plaintext = context_.open_datagram(link_->channel, header, datagram, buffer);
  if (!plaintext || !context_.accept_packet(link_->channel, header.packet_number)) return;
  const auto* ack = read_layout<AckHeader>(*plaintext);
  const std::optional<ReplySummary> summary =
      ack != nullptr && link_->recovery.is_ack_valid(*ack)
          ? validate_server_frames(plaintext->subspan(sizeof(AckHeader)))
          : std::nullopt;
  if (!summary) {
    ++context_.statistics.datagrams_malformed;
    return;
  }

  PacketWindow& packets = link_->channel.received_packets;
  const bool is_reordered = header.packet_number < packets.get_highest();
  const bool has_gap = header.packet_number > packets.get_highest() + 1;
  link_->recovery.record_reply(header.packet_number, packets.get_highest(), arrival_time);
  link_->scheduler.record_reply(header.packet_number, packets.get_highest());
  if (has_gap) {
    link_->exchange.record_missing_reply();
    link_->mtu.record_missing_reply(now);
  }
  packets.mark_received(header.packet_number);
  reset_error_ = nullptr;
  const TimePoint previous_send_time = link_->recovery.get_acked_send_time();
  link_->recovery.handle_ack(*ack, arrival_time, now, summary->hold_duration);
  link_->scheduler.handle_ack(*ack, arrival_time, summary->hold_duration);
  const TimePoint send_time = link_->recovery.get_acked_send_time();
  const bool has_ack_delay = (ack->flags & AckHeader::kDelayFlag) != 0;
  const Duration ack_delay = kTick * std::int64_t{ack->ack_delay_ticks};
  // After a gap, a lost reply may have acked the packet much earlier, so its age is no wait in the server.
  const std::optional<Duration> packet_age = has_gap ? std::nullopt : std::optional(arrival_time - send_time);
  const std::optional<Duration> answer_delay = has_ack_delay ? ack_delay : packet_age;
  if (send_time != previous_send_time) record_new_ack(answer_delay, arrival_time, queue_delay, now);
  silent_peer_entry_.set_silent(is_silent());
  DelayRecorder& delays = link_->exchange.get_delays();
  delays.begin_datagram(arrival_time, now, has_gap);
  if (has_ack_delay && !is_reordered) delays.record_network_rtt(arrival_time - send_time - ack_delay);
  const ByteView frames = plaintext->subspan(sizeof(AckHeader));
  if (starts_with_path_frame(frames)) [[unlikely]]
    handle_path_frames(frames);
  const bool lacks_common_key = link_->keys.has_pending_offer() && !link_->keys.handle_reply(*ack, frames);
  const bool has_concurrent_calls = get_call_count() > 1;
  link_->exchange.handle_frames(*ack, frames, now);
  const bool has_small_call = link_->exchange.take_small_call_flag();
  if (has_small_call) link_->flows.record_small_call();
  // Neither transfers nor calls that are made one at a time gain from a parallel connection.
  if (has_small_call && has_concurrent_calls && (ack->flags & AckHeader::kSaturationFlag) != 0) [[unlikely]]
    record_saturation(arrival_time);
  if (!peer_.parallel_connections.empty() && peer_.connection == this && has_ack_delay)
    peer_.connection_count.record_ack_delay(ack_delay - std::min(ack_delay, summary->hold_duration),
                                            arrival_time);
  detect_losses(arrival_time);
  delays.end_datagram();
  if (summary->is_closed) return abort_connection(kConnectionForgotten, now);
  link_->scheduler.detect_idle_flows();

  if (lacks_common_key) start_retirement();
  if ((ack->flags & AckHeader::kRetireFlag) != 0) {
    handle_retirement_notice(now);
  } else {
    awaits_inspection_ = false;
    if (peer_.routes.is_searching()) report_route_progress();
  }
  if (is_comparing_ports_ || link_->flows.get_path_loss_rate() > PortComparison::kMinLossRate) [[unlikely]]
    compare_source_ports(now);
  // Only poll_transmit may end the connection: a server's reply may be open now, and further acks may follow.
  if (state_ != State::kEstablished) preemption_.reset();
  has_hung_call_ = link_->exchange.measure_hang_duration() > Duration::zero();
  if (state_ == State::kClosing && link_->recovery.get_probe_time() == TimePoint::max())
    set_state(State::kClosed);
}

void ClientConnection::detect_losses(TimePoint receive_horizon) {
  link_->recovery.settle_packets(
      receive_horizon,
      [&](std::uint64_t packet_number, bool is_acked, bool is_overdue) {
        const PacketVerdict verdict =
            link_->exchange.settle_packet(packet_number, is_acked, is_overdue, receive_horizon);
        if (verdict.is_settled) {
          link_->exchange.get_delays().settle_packet(link_->recovery.get_send_time(packet_number),
                                                     is_acked && verdict.lost_fraction == 0, receive_horizon);
        }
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
  link_->scheduler.expedite_late_call();
}

Duration ClientConnection::compute_min_backoff(Duration silence_duration, TimePoint now) const {
  Duration queue_backoff = peer_.answer_delay.compute_backoff(now);
  Duration fleet_backoff = silent_peer_entry_.compute_min_backoff(silence_duration);
  if (link_) {
    queue_backoff = std::min(queue_backoff, link_->validity_period / kProbesPerValidityPeriod);
    fleet_backoff = std::min(fleet_backoff, link_->recovery.get_max_probe_interval());
  }
  return std::max(queue_backoff, fleet_backoff);
}

CallError ClientConnection::record_timeout(const Call& call) {
  if (!link_) return handshake_.explain_timeout(call.get_timeout_us());
  const bool is_small =
      link_->exchange.is_small_call(call.method, call.request_bytes, call.get_metadata_bytes());
  link_->recovery.record_call_timeout(is_small ? TrafficClass::kSmall : TrafficClass::kBulk,
                                      call.deadline - call.submit_time);
  // The calls that expire while the server is silent say nothing of its capacity.
  if ((!call.is_transmitted || call.is_transferring()) && !is_silent())
    link_->exchange.get_shedder().record_failure(call, call.deadline);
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

bool ClientConnection::has_recent_ack(TimePoint now) const {
  const TimePoint send_time = link_->recovery.get_acked_send_time();
  return reset_error_ == nullptr && send_time != TimePoint{} && now < send_time + link_->validity_period;
}

TimePoint ClientConnection::get_keepalive_time() const {
  Duration max_interval = Duration::max();
  if (state_ == State::kRetiring)
    max_interval =
        link_->exchange.has_unanswered_request() ? kLostRequestKeepaliveInterval : kRetiringKeepaliveInterval;
  return link_->recovery.get_acked_send_time() + std::min(link_->validity_period, max_interval);
}

bool ClientConnection::needs_validation(TimePoint now) const {
  if (is_notice_answer_due_ || now >= get_key_offer_time()) return true;
  return link_->recovery.get_probe_time() == TimePoint::max() &&
         (!has_recent_ack(now) || now >= get_keepalive_time()) &&
         (has_queued_calls() || get_call_count() > 0);
}

// While the server may be gone, calls stay in their queues, and a session is not pinned to it.
bool ClientConnection::can_admit_queued_call(TimePoint now) const {
  return has_queued_calls() && can_take_call() && is_validated(now) &&
         (!awaits_inspection_ || get_call_count() == 0) &&
         (peer_.parallel_connections.empty() || is_due_for_queued_call());
}

void ClientConnection::admit_queued_calls(TimePoint now) {
  // Queued calls are cold, so moving more than a batch at once would delay the thread's other connections.
  const std::size_t max_bytes = link_->exchange.get_requests().get_unsent_bytes() + kFullBatchBytes;
  const auto has_room = [&] {
    return can_admit_queued_call(now) && link_->exchange.get_requests().get_unsent_bytes() < max_bytes;
  };
  for (std::uint32_t count = 1; has_room(); ++count) {
    const bool is_in_turn = peer_.large_ready_sessions.empty();
    ClientSession& session = is_in_turn ? peer_.ready_sessions.front() : peer_.large_ready_sessions.front();
    DetachedCall& call = session.select_next_call();
    if (awaits_inspection_ && !is_inspection_method(call.method)) return start_retirement();
    if (session.is_pinned && session.pinned_incarnation == 0) session.pinned_incarnation = link_->incarnation;
    if (session.is_pinned && session.pinned_incarnation != link_->incarnation) {
      queues_.fail_queued_call(
          call, {Status::kServerRestarted,
                 {"the server restarted, and the session is pinned to its earlier incarnation"}});
    } else if (const std::size_t limit = link_->channel.max_message_bytes; call.request_bytes > limit) {
      queues_.fail_queued_call(
          call, {Status::kRequestTooLarge, {kServerMessageLimitFormat, call.request_bytes, limit}});
    } else if (link_->exchange.get_shedder().is_too_late(call, link_->recovery.get_rtt().get_smoothed_rtt(),
                                                         now)) {
      queues_.fail_queued_call(call, link_->exchange.shed_call(call, now));
    } else if (const auto error = link_->exchange.check_transfer_backlog(call)) {
      queues_.fail_queued_call(call, *error);
    } else {
      link_->exchange.admit_queued_call(call);
    }
    if (is_in_turn && (count % kCallsPerSessionTurn == 0 || !has_room())) session.ready_hook.unlink();
    CallQueues::update_readiness(session);
  }
}

TimePoint ClientConnection::get_next_timeout(TimePoint now) const {
  if (!link_) return is_search_only_ && peer_.queued_count > 0 ? TimePoint{} : handshake_.get_hello_time();
  const LossRecovery& recovery = link_->recovery;
  const CallExchange& exchange = link_->exchange;
  const SendScheduler& scheduler = link_->scheduler;
  if (link_->challenge_token) return TimePoint{};
  if (state_ == State::kClosing) return recovery.get_probe_time();
  if (needs_validation(now) || (state_ == State::kRetiring && get_call_count() == 0) ||
      exchange.is_stalled() || has_hung_call_)
    return TimePoint{};
  if (can_admit_queued_call(now)) return scheduler.get_last_batch_time();
  TimePoint time = std::min({recovery.get_probe_time(), recovery.get_loss_time(), exchange.get_min_deadline(),
                             exchange.get_timer_time(recovery.get_probe_timeout()),
                             scheduler.compute_small_batch_time(is_validated(now)), scheduler.get_copy_time(),
                             get_key_offer_time()});
  if (!exchange.get_transfers().empty() && now < scheduler.get_bulk_time())
    time = std::min(time, scheduler.get_bulk_time());
  if (get_call_count() > 0 && recovery.get_probe_time() == TimePoint::max()) {
    // A pacing gap, a slow handler or a wait for response memory must not look like a crash to the server.
    time = std::min(time, get_keepalive_time());
  }
  if (is_parallel_) time = std::min(time, get_parallel_check_time());
  if (state_ == State::kRetiring && preemption_) time = std::min(time, preemption_->check_time);
  return state_ == State::kEstablished ? std::min(time, peer_.close_time) : time;
}

void ClientConnection::poll_transmit(TimePoint receive_horizon, TimePoint now) {
  if (!link_)
    return is_parallel_ ? run_parallel_handshake(receive_horizon, now) : run_handshake(receive_horizon, now);
  if (is_parallel_) check_parallel_retirement(now);
  CallExchange& exchange = link_->exchange;
  if (link_->challenge_token) send_path_response(now);
  if (receive_horizon >= link_->recovery.get_loss_time()) detect_losses(receive_horizon);
  exchange.run_timers(receive_horizon, link_->recovery.get_probe_timeout());
  if (exchange.is_stalled()) {
    abort_connection({Status::kSessionReset,
                      {"the server acknowledged packets, but a call made no progress for the give_up_timeout "
                       "of {limit} ms",
                       0, to_milliseconds(context_.options.tuning.give_up_timeout)}},
                     now);
  } else if (receive_horizon >= link_->recovery.get_probe_time()) {
    handle_probe_timeout(now);
  }
  if (std::exchange(has_hung_call_, false)) give_up_hung_calls(now);
  if (state_ == State::kRetiring && preemption_ && receive_horizon >= preemption_->check_time)
    check_preemption(now);
  if (now >= peer_.close_time || exchange.get_next_sequence() >= kRetirementSequence ||
      std::max(link_->channel.next_packet_number, link_->channel.received_packets.get_highest()) >=
          kRetirementPacketNumber) {
    start_retirement();
  }
  if (state_ > State::kRetiring) return;

  admit_queued_calls(now);
  if (state_ == State::kRetiring && get_call_count() == 0) {
    set_state(State::kClosing);
    send_close(now);
  } else if (needs_validation(now)) {
    if (std::exchange(is_notice_answer_due_, false)) ++notice_answer_count_;
    send_probe(false, now);
  } else {
    if (now >= link_->scheduler.get_copy_time()) link_->scheduler.send_deferred_copies(now);
    link_->scheduler.send_due_small_batch(is_validated(now), now);
  }
}

bool ClientConnection::expire_calls(TimePoint now) {
  if (!link_ || now < link_->exchange.get_min_deadline()) return false;
  link_->exchange.expire_calls([this](const Call& call) { return record_timeout(call); }, now);
  return true;
}

PacketBuilder ClientConnection::begin_control_datagram(TimePoint now) {
  const bool has_offer = link_->keys.has_pending_offer();
  if (has_offer) link_->keys.prepare_offer();
  PacketBuilder builder = link_->scheduler.begin_datagram(now);
  if (has_offer) link_->keys.write_offer(builder.get_writer());
  return builder;
}

void ClientConnection::send_probe(bool copies_frames, TimePoint now) {
  PacketBuilder builder = begin_control_datagram(now);
  if (copies_frames && !link_->keys.has_pending_offer()) link_->exchange.write_probe_frames(builder);
  builder.send_batch();
}

void ClientConnection::send_close(TimePoint now) {
  PacketBuilder builder = begin_control_datagram(now);
  builder.write_frame<CloseFrame>();
  builder.send_batch();
}

// Only the end of the connection frees the slot of a call that its handler never answers. The other calls
// finish first, unless the hung ones block a session after a second give_up_timeout.
void ClientConnection::give_up_hung_calls(TimePoint now) {
  if (state_ > State::kRetiring || link_->exchange.measure_hang_duration() == Duration::zero()) return;
  start_retirement();
  const Duration timeout = context_.options.tuning.give_up_timeout;
  const CallError error{Status::kSessionReset,
                        {"a handler did not answer a cancelled call within the give_up_timeout of {limit} ms",
                         0, to_milliseconds(timeout)}};
  if (!link_->exchange.has_live_call()) return close_immediately(error, now);
  preemption_ = Preemption{link_->exchange.get_hang_start_time() + 2 * timeout, error, true};
}

bool ClientConnection::request_preemption() {
  if (state_ != State::kRetiring || !preemption_ || preemption_->check_time != TimePoint::max()) return false;
  preemption_->check_time = preemption_check_time_ + kMinPreemptionCheckInterval;
  return true;
}

void ClientConnection::check_preemption(TimePoint now) {
  preemption_->check_time = TimePoint::max();
  preemption_check_time_ = now;
  if (preemption_->is_for_hung_calls) {
    if (link_->exchange.is_hung_call_blocking_session()) close_immediately(preemption_->error, now);
  } else if (link_->exchange.is_blocking_session(preemption_->start_time, preemption_->is_for_slots)) {
    abort_connection(preemption_->error, now);
  }
}

void ClientConnection::handle_probe_timeout(TimePoint now) {
  LossRecovery& recovery = link_->recovery;
  Duration give_up_timeout = context_.options.tuning.give_up_timeout;
  if (recovery.get_acked_send_time() == TimePoint{})
    give_up_timeout = std::min(give_up_timeout, kUnconfirmedGiveUpTimeout);
  if (reset_error_ != nullptr && is_silent()) {
    abort_connection(*reset_error_, now);
    return;
  }
  if (state_ == State::kClosing && recovery.get_probe_count() >= kMaxCloseProbeCount) {
    set_state(State::kClosed);
    return;
  }
  if (is_silent() && recovery.get_silence_duration() >= give_up_timeout) {
    abort_connection({Status::kSessionReset,
                      {"the server was silent for the give_up_timeout of {limit} ms", 0,
                       to_milliseconds(give_up_timeout)}},
                     now);
    return;
  }
  if (is_silent()) link_->exchange.get_delays().record_silence();
  if (state_ != State::kClosing && is_silent()) handle_silence(now);
  if (state_ == State::kClosed) return;
  silent_peer_entry_.set_silent(is_silent());
  if (is_silent() && recovery.get_silence_duration() >= kYieldSilence)
    link_->exchange.get_transfers().yield_response_memory();
  const bool copies_frames =
      recovery.record_probe(now, compute_min_backoff(recovery.get_silence_duration(), now));
  ++context_.statistics.probes_sent;
  if (state_ == State::kClosing) {
    send_close(now);
    return;
  }
  send_probe(copies_frames, now);
  // A restart shows as RESET, unless the connection's key was retired with it.
  if (key_rejection_lifetime_ > 0) {
    --key_rejection_lifetime_;
    handshake_.ask_incarnation();
  } else if (is_silent() &&
             recovery.get_silence_duration() >=
                 RttEstimator::compute_stall_duration(recovery.get_probe_timeout()) &&
             recovery.get_probe_count() % 8 == 0) {
    handshake_.ask_incarnation();
  }
}

TransferSet::Demand ClientConnection::get_bulk_demand(TimePoint now) const {
  if (!link_ || link_->exchange.get_transfers().empty() || !is_validated(now)) return {};
  // A poll retires only a few connections, and until then no call may start on the way to a replaced server.
  if (is_parallel_ && is_orphaned()) return {};
  return link_->scheduler.get_bulk_demand(now);
}

void ClientConnection::send_bulk_batch(std::size_t max_pull_bytes, TimePoint now) {
  link_->scheduler.send_bulk_batch(max_pull_bytes, now);
}

std::size_t ClientConnection::get_pulled_bytes() const {
  return !link_ || state_ > State::kRetiring || is_silent()
             ? 0
             : link_->exchange.get_transfers().get_pulled_bytes();
}

Bottleneck ClientConnection::find_bottleneck(TimePoint now) const {
  if (!link_) return Bottleneck::kHandshake;
  if (is_silent()) return Bottleneck::kPeerSilent;
  if (state_ != State::kEstablished) return Bottleneck::kDraining;
  const Pacer& pacer = link_->flows.get_pacer(TrafficClass::kSmall);
  const bool is_paced = now < pacer.get_departure_time();
  if (has_queued_calls() || link_->exchange.get_unsent_count() > 0) {
    if (!is_validated(now)) return Bottleneck::kHandshake;
    return is_paced || pacer.get_free_window() == 0 ? Bottleneck::kCongestionWindow : Bottleneck::kBatchDelay;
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
                      .calls_in_flight = get_call_count()};
  if (link_) {
    info.key_id = link_->channel.key_id;
    info.key_name = context_.key_ring.get_name(info.key_id);
    info.send_mtu = link_->mtu.get_send_mtu();
    info.receive_mtu = link_->mtu.get_receive_mtu();
    info.server_incarnation = link_->incarnation;
    info.window_bytes = link_->flows.get_window_bytes();
    info.bytes_in_flight = link_->flows.get_bytes_in_flight();
    info.batch_delay = link_->scheduler.get_batch_delay();
    info.smoothed_rtt = link_->recovery.get_rtt().get_smoothed_rtt();
  }
  return info;
}

}  // namespace crpc::detail
