#include "core/client/client_connection.h"

#include <fmt/core.h>

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// From this many unanswered probes on, new calls stay queued, where they remain safe to issue again.
constexpr std::uint32_t kSilentProbeCount = 3;
constexpr std::uint32_t kMaxCloseProbeCount = 12;
/// A destructor cannot wait for the echo of CLOSE, and a lost one delays the server's drain.
constexpr int kFinalCloseCount = 2;
/// After this much silence probes also ask the server's own address for its incarnation.
constexpr Duration kInquirySilence = std::chrono::milliseconds(10);
constexpr ConnectionError kConnectionForgotten{Status::kSessionReset,
                                               {"the server no longer has the connection"}};
/// A connection that has never been echoed holds no call, so it is cheap to replace.
constexpr Duration kUnconfirmedGiveUpTimeout = std::chrono::seconds(2);
constexpr std::uint32_t kMaxPacedSmallTrains = 3;
constexpr std::size_t kCompleteBatchBytes = 16384;
/// Below this, a second train costs more than its overlap saves (journal/client-runtime.md).
constexpr std::size_t kMinSplitBytes = 6000;
/// Leaves more sequences than one train can use.
constexpr std::uint64_t kRetirementSequence = kMaxSequence - (std::uint64_t{1} << 33);

}  // namespace

ClientConnection::Link::Link(ClientConnection& connection, const Channel& opened_channel,
                             const Welcome& welcome, Duration initial_rtt)
    : channel(opened_channel),
      path(connection.context_.options.tuning.congestion_control, initial_rtt,
           static_cast<std::uint32_t>(connection.id_ ^ welcome.connection_id), connection.context_.statistics,
           connection.context_.delay_tail, std::chrono::milliseconds(std::uint32_t{welcome.idle_timeout_ms})),
      exchange(connection.context_, connection.calls_, connection.peer_, connection, connection.id_, channel,
               path),
      builder(connection.context_, connection.calls_, connection.peer_, connection, connection.id_,
              welcome.incarnation, channel, path, exchange),
      incarnation(welcome.incarnation),
      endpoint_index(welcome.endpoint_index),
      is_translated(welcome.owns_address == 0),
      validity_period(Duration(std::chrono::milliseconds(std::uint32_t{welcome.idle_timeout_ms})) / 2) {}

ClientConnection::ClientConnection(std::uint64_t id, CoreContext& context, CallTable& calls, Peer& peer)
    : id_(id),
      context_(context),
      calls_(calls),
      peer_(peer),
      handshake_(context, peer.address, id, std::exchange(peer.eviction_count, 0)) {
  peer_.connection = this;
  ++peer_.connection_count;
  ++context_.statistics.client_connections;
}

ClientConnection::~ClientConnection() {
  if (link_) context_.protector.erase_keys(link_->channel.keys);
  --peer_.connection_count;
  --context_.statistics.client_connections;
}

void ClientConnection::set_state(State state) {
  state_ = state;
  if (state > State::kEstablished && peer_.connection == this) peer_.connection = nullptr;
}

void ClientConnection::handle_welcome(const Welcome& welcome, const Address& source, TimePoint arrival_time) {
  if (state_ != State::kConnecting || !handshake_.verify_answer(welcome, source)) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  const std::optional<Channel> channel = handshake_.open_channel(welcome);
  if (!channel) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  link_.emplace(*this, *channel, welcome, handshake_.estimate_rtt(arrival_time));
  welcome_source_ = source;
  CallTable::set_server_limits(peer_, welcome.max_slots, welcome.max_credits);
  set_state(State::kEstablished);
  ++context_.statistics.handshakes_completed;
}

void ClientConnection::handle_notice(const Notice& notice, const Address& source) {
  if (!handshake_.verify_answer(notice, source)) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  const std::optional<ConnectionError> error = handshake_.handle_notice(notice);
  if (state_ == State::kConnecting && error) {
    calls_.fail_queued_calls(peer_, error->status, error->text);
    set_state(State::kClosed);
  } else if (link_ && notice.reason == NoticeReason::kIncarnation && notice.value != link_->incarnation) {
    abort_connection(kServerRestarted);
  }
}

void ClientConnection::handle_reset(const Reset& reset, const Address& source) {
  const bool is_same_incarnation = reset.incarnation == link_->incarnation;
  // Other threads and other servers do not know the connection either. If a restarted server answers from
  // a new address, ask_incarnation detects the restart.
  const bool is_from_peer =
      is_same_incarnation ? reset.endpoint_index == link_->endpoint_index
                          : has_same_ip_and_port(source, link_->channel.address) || source == welcome_source_;
  if (!link_->path.is_reset_current(reset) || !is_from_peer) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  if (is_same_incarnation && peer_.connection == this && link_->path.get_echoed_send_time() == TimePoint{}) {
    peer_.eviction_count = handshake_.get_min_backoff_exponent() + 1;
  }
  reset_error_ = is_same_incarnation ? &kConnectionForgotten : &kServerRestarted;
  // Any server of the cluster can sign a RESET for a datagram that was copied to it, and a source address can
  // be forged. With calls at stake, the real server therefore gets a few probes to contradict it.
  if (slot_holder_count == 0 || is_silent()) abort_connection(*reset_error_);
}

void ClientConnection::handle_data(const DataHeader& header, ByteView datagram, const Address& source,
                                   TimePoint arrival_time, TimePoint now) {
  if (!link_ || (link_->is_translated && !has_same_ip_and_port(source, link_->channel.address))) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  const std::optional<ByteView> plaintext = context_.open_datagram(link_->channel, header, datagram, now);
  if (!plaintext) return;
  const auto* echo = read_layout<EchoHeader>(*plaintext);
  if (echo == nullptr || !link_->path.is_echo_valid(*echo) ||
      !decode_server_frames(plaintext->subspan(sizeof(EchoHeader)), [](const auto& /*frame*/) {})) {
    ++context_.statistics.datagrams_malformed;
    return;
  }

  PacketWindow& packets = link_->channel.received_packets;
  if (header.packet_number < packets.get_highest()) link_->path.record_reordering();
  if (header.packet_number > packets.get_highest() + 1) link_->path.record_missing_reply();
  packets.mark_received(header.packet_number);
  reset_error_ = nullptr;
  batch_delay_ = std::min<Duration>(std::chrono::microseconds(std::uint16_t{echo->batch_delay_us}),
                                    context_.options.tuning.max_batch_delay);
  link_->path.handle_echo(*echo, context_.overflow_detector.has_recent_overflow(), arrival_time);
  link_->exchange.handle_frames(plaintext->subspan(sizeof(EchoHeader)), now);
  link_->exchange.detect_losses(arrival_time);
  if (peer_.call_count == 0) idle_start_time_ = std::min(idle_start_time_, now);

  if ((echo->flags & EchoHeader::kRetireFlag) != 0) start_retirement();
  if (state_ == State::kClosing && link_->path.get_probe_time() == TimePoint::max())
    set_state(State::kClosed);
}

bool ClientConnection::is_validated(TimePoint now) const {
  const TimePoint send_time = link_->path.get_echoed_send_time();
  return reset_error_ == nullptr && send_time != TimePoint{} && now < send_time + link_->validity_period;
}

// The batch delay counts from the oldest queued call, because the time before that call delays nobody. A
// call that follows a whole idle interval leaves at once.
TimePoint ClientConnection::get_batch_end_time() const {
  const TimePoint interval_end_time = batch_start_time_ + batch_delay_;
  if (peer_.first_queued_time >= interval_end_time) return interval_end_time;
  return std::max(interval_end_time, peer_.first_queued_time + batch_delay_);
}

bool ClientConnection::is_batch_complete() const {
  if (peer_.queued_high_priority_count > 0) return true;
  // Calls that did not fit the window have already waited for one batch delay.
  if (truncated_train_count_ == 1) return true;
  // Sending into every sliver of window that an echo frees would give an overloaded server the
  // shortest, and so the most expensive, trains.
  return (peer_.queued_inline_bytes >= kCompleteBatchBytes || peer_.call_count >= peer_.total_slot_count) &&
         link_->path.get_free_window(TrafficClass::kSmall) >=
             std::min(peer_.queued_inline_bytes, kCompleteBatchBytes);
}

// If one train carried all of the endpoint's calls to a server with spare time, the two would take turns
// being idle.
std::size_t ClientConnection::compute_train_call_limit() const {
  if (batch_delay_ > Duration::zero() || peer_.queued_inline_bytes < kMinSplitBytes) return peer_.call_count;
  return (context_.statistics.queued_calls + context_.statistics.slots_in_use + 1) / 2;
}

bool ClientConnection::is_silent() const { return link_->path.get_probe_count() >= kSilentProbeCount; }

// A server that asks for batching has little spare time, and back-to-back bulk trains would queue ahead
// of the small calls of every other client.
TimePoint ClientConnection::get_bulk_time() const {
  return std::max(link_->path.get_departure_time(), last_bulk_time_ + batch_delay_);
}

bool ClientConnection::needs_validation(TimePoint now) const {
  return !is_validated(now) && link_->path.get_probe_time() == TimePoint::max() &&
         (has_queued_calls() || slot_holder_count > 0);
}

TimePoint ClientConnection::compute_small_train_time(TimePoint now) const {
  const CallExchange& exchange = link_->exchange;
  TimePoint time = exchange.resend_queue.empty() ? exchange.release_time : batch_start_time_;
  if (has_queued_calls() && is_validated(now)) {
    time = std::min(time, is_batch_complete() ? batch_start_time_ : get_batch_end_time());
  }
  if (time == TimePoint::max() || is_silent() || link_->path.get_free_window(TrafficClass::kSmall) == 0)
    return TimePoint::max();
  return std::max(time, link_->path.get_departure_time());
}

TimePoint ClientConnection::compute_wake_time(TimePoint now) const {
  if (!link_) return handshake_.get_hello_time();
  const Path& path = link_->path;
  if (state_ == State::kClosing) return path.get_probe_time();
  if (needs_validation(now) || (state_ == State::kRetiring && slot_holder_count == 0)) return TimePoint{};
  TimePoint time = std::min({path.get_probe_time(), path.get_loss_time(), link_->exchange.get_poll_time(),
                             compute_small_train_time(now)});
  if (!link_->exchange.transfers.empty() && now < get_bulk_time()) time = std::min(time, get_bulk_time());
  if (slot_holder_count > 0 && path.get_probe_time() == TimePoint::max()) {
    // A long pacing gap must not let the connection expire under its calls.
    time = std::min(time, path.get_echoed_send_time() + link_->validity_period);
  }
  return state_ == State::kEstablished ? std::min(time, peer_.close_time) : time;
}

void ClientConnection::run_due_work(TimePoint receive_horizon, TimePoint now) {
  if (!link_) {
    run_handshake(receive_horizon, now);
    return;
  }
  CallExchange& exchange = link_->exchange;
  if (receive_horizon >= link_->path.get_loss_time()) exchange.detect_losses(receive_horizon);
  if (receive_horizon >= exchange.get_poll_time()) exchange.poll_waiting_calls(receive_horizon);
  if (receive_horizon >= link_->path.get_probe_time()) handle_probe_timeout(now);
  if (now >= peer_.close_time) start_retirement();
  if (state_ > State::kRetiring) return;

  if (state_ == State::kRetiring && slot_holder_count == 0) {
    set_state(State::kClosing);
    link_->builder.send_close(now);
  } else if (needs_validation(now)) {
    link_->builder.send_probe(false, now);
  } else if (now >= compute_small_train_time(now)) {
    send_small_train(now);
  }
}

void ClientConnection::run_handshake(TimePoint receive_horizon, TimePoint now) {
  if (peer_.call_count == 0) {
    set_state(State::kClosed);
  } else if (receive_horizon >= handshake_.get_hello_time()) {
    handshake_.send_hello(now);
  }
}

void ClientConnection::send_small_train(TimePoint now) {
  if (now > idle_start_time_) link_->path.record_idle_period(now - idle_start_time_);
  idle_start_time_ = TimePoint::max();
  if (link_->path.is_pacing() && find_sendable_transfer(now) != nullptr &&
      ++paced_small_train_count_ > kMaxPacedSmallTrains) {
    send_bulk_train(link_->channel.get_fragment_bytes(), now);
    return;
  }
  link_->builder.send_small_train(has_queued_calls() && is_validated(now) ? compute_train_call_limit() : 0,
                                  now);
  if (now >= batch_start_time_ + batch_delay_) truncated_train_count_ = 0;
  truncated_train_count_ = has_queued_calls() ? truncated_train_count_ + 1 : 0;
  batch_start_time_ = now;
  if (link_->builder.get_last_sequence() >= kRetirementSequence) start_retirement();
}

void ClientConnection::handle_probe_timeout(TimePoint now) {
  Path& path = link_->path;
  Duration give_up_timeout = context_.options.tuning.give_up_timeout;
  if (path.get_echoed_send_time() == TimePoint{})
    give_up_timeout = std::min(give_up_timeout, kUnconfirmedGiveUpTimeout);
  if (reset_error_ != nullptr && is_silent()) {
    abort_connection(*reset_error_);
    return;
  }
  if (state_ == State::kClosing && path.get_probe_count() >= kMaxCloseProbeCount) {
    set_state(State::kClosed);
    return;
  }
  if (is_silent() && path.get_silence_duration() >= give_up_timeout) {
    abort_connection({Status::kSessionReset,
                      {"the server was silent for the give_up_timeout of {limit} ms", 0,
                       static_cast<std::uint64_t>(give_up_timeout / std::chrono::milliseconds(1))}});
    return;
  }
  path.record_probe(now);
  ++context_.statistics.probes_sent;
  if (state_ == State::kClosing) {
    link_->builder.send_close(now);
    return;
  }
  link_->builder.send_probe(path.get_probe_count() == 1, now);
  // On the server's own port a restart shows as RESET, unless the connection's key was retired with it.
  const bool is_redirected = link_->channel.address.port != peer_.address.port;
  if (is_silent() && path.get_silence_duration() >= kInquirySilence + 8 * path.get_probe_timeout() &&
      (is_redirected || path.get_probe_count() % 8 == 0)) {
    handshake_.ask_incarnation();
  }
}

const Transfer* ClientConnection::find_sendable_transfer(TimePoint now) const {
  if (!link_ || link_->exchange.transfers.empty() || now < get_bulk_time() || is_silent() ||
      !is_validated(now))
    return nullptr;
  return link_->builder.find_sendable_transfer();
}

void ClientConnection::send_bulk_train(std::size_t max_pull_bytes, TimePoint now) {
  paced_small_train_count_ = 0;
  last_bulk_time_ = now;
  link_->builder.send_bulk_train(max_pull_bytes, now);
}

std::size_t ClientConnection::get_pulled_bytes() const {
  if (!link_ || state_ > State::kRetiring || is_silent()) return 0;
  return link_->path.get_pulled_fragment_count() * link_->channel.get_fragment_bytes();
}

void ClientConnection::abandon_call(Call& call, Status status, const ErrorText& error, TimePoint now) {
  link_->exchange.hold_fragment_credits(call);
  if (calls_.abandon_call(call, status, error, now)) link_->exchange.query_call(call);
}

ConnectionError ClientConnection::explain_timeout(const Call& call) const {
  if (!link_) return handshake_.explain_timeout(call.get_timeout_us());
  const char* format = "the call was not answered within its timeout of {value} us";
  if (is_silent()) {
    format = "the timeout of {value} us expired while the server answered no probe";
  } else if (!call.is_transmitted) {
    format = kQueueTimeoutFormat;
  } else if (call.state == CallState::kWaiting || call.pending_time != TimePoint{}) {
    format = "the handler did not answer within the timeout of {value} us";
  }
  if (link_->path.has_only_losses()) {
    format =
        "the timeout of {value} us expired while the path lost every datagram but the probes; "
        "it may drop packets of the configured mtu, {limit} bytes";
  }
  return {Status::kTimeout, {format, call.get_timeout_us(), context_.options.tuning.mtu}};
}

void ClientConnection::start_retirement() {
  if (state_ > State::kEstablished) return;
  set_state(link_ ? State::kRetiring : State::kClosed);
  for (Call* call : peer_.list_slot_holders(*this)) {
    if (!call->is_transmitted) calls_.requeue_call(*call);
  }
}

void ClientConnection::abort_connection(const ConnectionError& error) {
  if (state_ != State::kClosing && error.status != Status::kClosed) {
    ++context_.statistics.connections_lost;
    context_.options.log(
        LogLevel::kInfo,
        fmt::format("lost the connection to {}: {}", peer_.address.to_string(), error.text.format_message()));
  }
  set_state(State::kClosed);
  for (Call* call : peer_.list_slot_holders(*this)) {
    if (call->is_transmitted) {
      calls_.fail_call(*call, error.status, error.text);
    } else {
      calls_.requeue_call(*call);
    }
  }
}

void ClientConnection::close_immediately(const ConnectionError& error, TimePoint now) {
  for (int count = 0; link_ && count < kFinalCloseCount; ++count) link_->builder.send_close(now);
  abort_connection(error);
}

Bottleneck ClientConnection::find_bottleneck(TimePoint now) const {
  if (!link_) return Bottleneck::kHandshake;
  if (is_silent()) return Bottleneck::kPeerSilent;
  if (state_ != State::kEstablished) return Bottleneck::kDraining;
  const Path& path = link_->path;
  const bool is_paced = now < path.get_departure_time();
  if (has_queued_calls()) {
    if (!is_validated(now)) return Bottleneck::kHandshake;
    return is_paced || path.get_free_window(TrafficClass::kSmall) == 0 ? Bottleneck::kCongestionWindow
                                                                       : Bottleneck::kBatchDelay;
  }
  for (const Transfer& transfer : link_->exchange.transfers) {
    if (transfer.scheduler.get_unsent_count() == 0) continue;
    return transfer.call.session->get_free_shared_credits() == 0 ? Bottleneck::kCredits
                                                                 : Bottleneck::kCongestionWindow;
  }
  if (peer_.call_count > slot_holder_count) return Bottleneck::kSlots;
  for (const Call* call : peer_.list_slot_holders(*this)) {
    if (call->pending_time != TimePoint{} && call->state != CallState::kPulling) return Bottleneck::kHandler;
  }
  return Bottleneck::kApplication;
}

ConnectionInfo ClientConnection::describe_connection(TimePoint now) const {
  ConnectionInfo info{.peer = peer_.address,
                      .is_outgoing = true,
                      .bottleneck = find_bottleneck(now),
                      .session_count = peer_.get_session_count(),
                      .calls_in_flight = slot_holder_count,
                      .batch_delay = batch_delay_};
  for (const auto& session : peer_.sessions) {
    if (session && peer_.connection == this) info.queued_calls += session->queued_count;
  }
  if (link_) {
    info.server_incarnation = link_->incarnation;
    info.window_bytes = link_->path.get_window_bytes();
    info.bytes_in_flight = link_->path.get_bytes_in_flight();
    info.smoothed_rtt = link_->path.get_rtt().get_smoothed_rtt();
  }
  return info;
}

}  // namespace crpc::detail
