#include "core/client/client_connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/client/address_balancer.h"
#include "core/client/parallel_connections.h"
#include "crpc/builtin_methods.h"

namespace crpc::detail {
namespace {

/// A destructor cannot wait for the ack of CLOSE, and a lost one delays the server's drain.
constexpr int kFinalCloseCount = 2;
/// Calls that one session moves out of its queue before the next ready session has its turn.
constexpr std::uint32_t kCallsPerSessionTurn = 32;
/// The HELLO of a parallel connection may wait behind the calls of the saturated thread.
constexpr Duration kParallelHelloTimeout = std::chrono::milliseconds(100);
/// A handshake has no round-trip time yet, and its HELLOs may wait behind those of other clients.
constexpr Duration kUnknownAnswerDelay = 3 * ProbeBackoff::kMaxInterval;

// A session's transfers continue on a server that has been replaced, so the lowest limits apply.
void apply_server_limits(Peer& peer) {
  std::uint32_t max_slots = UINT32_MAX;
  std::uint32_t max_credits = UINT32_MAX;
  for (const ClientConnection* connection : peer.connections) {
    const ConnectionLink* const link = connection->find_link();
    if (link == nullptr) continue;
    max_slots = std::min<std::uint32_t>(max_slots, link->max_slots);
    max_credits = std::min<std::uint32_t>(max_credits, link->max_credits);
  }
  if (max_slots != UINT32_MAX) CallQueues::set_server_limits(peer, max_slots, max_credits);
}

/// Gives new calls the slots of the server of `incarnation`. No connection to another server takes any.
void change_server(Peer& peer, std::uint64_t incarnation, TimePoint now) {
  for (ClientConnection* connection : std::vector(peer.parallel_connections)) {
    const ConnectionLink* const link = connection->find_link();
    if (link != nullptr && link->incarnation != incarnation) connection->start_retirement();
  }
  CallQueues::change_server(peer, incarnation, now);
}

bool is_close_due(const Peer& peer) {
  return peer.abandoned_connection && peer.abandoned_connection->is_close_due();
}

/// A new connection has reached `incarnation` on `route`.
void close_abandoned_connection(Peer& peer, const Route& route, std::uint64_t incarnation, TimePoint now) {
  const std::unique_ptr<AbandonedConnection> connection = std::move(peer.abandoned_connection);
  if (connection && connection->get_incarnation() == incarnation) connection->send_close(route, now);
}

/// Returns the timeout of the next call of `peer`, or Duration::max() if none is ready.
Duration get_ready_call_timeout(Peer& peer) {
  if (peer.ready_sessions.empty()) return Duration::max();
  const Call& call = *peer.ready_sessions.front().get_ready_call();
  return call.deadline - call.submit_time;
}

}  // namespace

ClientConnection::ClientConnection(std::uint64_t id, CoreContext& context, CallQueues& queues, Peer& peer)
    : id_(id),
      context_(context),
      queues_(queues),
      peer_(peer),
      handshake_(context, route_.get_route(), id, std::exchange(peer.eviction_count, 0), peer.key_id,
                 peer.key_scope, peer.resumption_role) {
  if (peer_.connection != nullptr) {
    peer_.parallel_connections.push_back(this);
  } else {
    peer_.connection = this;
  }
  peer_.connections.push_back(this);
  select_peer_statistics();
  ++context_.statistics.client_connections;
}

ClientConnection::~ClientConnection() {
  std::erase(peer_.connections, this);
  --context_.statistics.client_connections;
  const auto has_same_server = [this](const ClientConnection* other) {
    return other->link_ && other->link_->incarnation == link_->incarnation;
  };
  if (link_ && std::ranges::none_of(peer_.connections, has_same_server))
    peer_.former_usage.erase(link_->incarnation);
  apply_server_limits(peer_);
}

void ClientConnection::select_peer_statistics() {
  const std::string address =
      get_route().address.port != 0 ? get_route().address.to_string() : peer_.routes.get_name().to_string();
  peer_.statistics = context_.statistics.peers.share_row(address, peer_.verifier.get_service_name());
}

void ClientConnection::set_state(State state) {
  CRPC_ASSERT(state >= state_);
  state_ = state;
  if (state <= State::kEstablished) return;
  if (state > State::kRetiring) resumption_source_.reset();
  if (peer_.connection == this) peer_.connection = nullptr;
  std::erase(peer_.parallel_connections, this);
}

// Until the WELCOME.

void ClientConnection::run_handshake(TimePoint receive_horizon, TimePoint now) {
  const Duration silence_duration = handshake_.get_silence_duration();
  if (peer_.queued_count > 0) peer_.health.record_demand(now);
  // The next attempt would lose the retry time, and start with a burst of HELLOs.
  if (!peer_.health.has_recent_demand(now) && !handshake_.is_postponed()) {
    peer_.health.mark_up();
    return set_state(State::kClosed);
  }
  if (receive_horizon < handshake_.get_hello_time()) return;
  if (!route_.is_current()) return set_state(State::kClosed);
  if (!handshake_.has_unanswered_hello()) {
    peer_.routes.refresh_name(now);
  } else {
    const Duration failure_timeout = context_.options.tuning.failure_timeout;
    const bool has_path_error = context_.path_errors.find_cause(get_route().address, now).has_value();
    if (!handshake_.has_recent_answer() && context_.source_ports.can_receive_answers(get_route()) &&
        silence_duration >= failure_timeout)
      detect_down_server(has_path_error ? Duration::zero() : failure_timeout + kUnknownAnswerDelay, now);
    // A closed port is normal during a restart, so it hastens the search only if there is another address.
    const bool is_definite =
        handshake_.has_refusal() || (has_path_error && peer_.routes.get_name().get_addresses().size() > 1);
    if (is_definite) handshake_.hasten_hellos();
    // The probes of a search would triple the load of a handshake on a server that answers, only late. The
    // first report only starts its timer.
    const bool is_late =
        peer_.routes.is_searching() &&
        context_.answer_delays.find_delay(get_route().address, silence_duration, now).duration >
            Duration::zero();
    if ((is_definite || !is_late) && route_.report_failure(is_definite, now))
      return set_state(State::kClosed);
  }

  const bool is_inspection = !peer_.ready_sessions.empty() && peer_.large_ready_sessions.empty() &&
                             is_inspection_method(peer_.ready_sessions.front().get_ready_call()->method);
  handshake_.send_hello(is_inspection ? HelloPurpose::kInspect : HelloPurpose::kConnect,
                        peer_.verifier.get_service_name(), liveness_.record_hello(silence_duration), now);
}

// It repeats no HELLO, because the next report of saturation causes another attempt.
void ClientConnection::run_parallel_handshake(TimePoint receive_horizon, TimePoint now) {
  if (receive_horizon < handshake_.get_hello_time()) return;
  if (handshake_.has_unanswered_hello() || is_orphaned(*this)) return set_state(State::kClosed);
  handshake_.send_hello(HelloPurpose::kConnect, peer_.verifier.get_service_name(), kParallelHelloTimeout,
                        now);
}

void ClientConnection::handle_wrong_service(bool fails_calls, TimePoint now) {
  const CallError error{Status::kWrongService, {}, &peer_.verifier.get_mismatch_message()};
  handshake_.record_refusal(error);
  if (!fails_calls) return;
  if (!route_.report_failure(true, now)) queues_.fail_queued_calls(peer_, error);
  set_state(State::kClosed);
}

void ClientConnection::handle_welcome(const ReceivedWelcome& received) {
  const TimePoint arrival_time = received.arrival_time;
  std::optional<ResumptionSecret> resumption_root;
  const std::optional<Channel> channel = handshake_.open_channel(received, resumption_root);
  if (!channel) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  select_peer_statistics();  // The server may have stated its service name.
  link_.emplace(context_, queues_, peer_, liveness_, *channel, received.welcome,
                handshake_.estimate_rtt(arrival_time));
  link_->recovery.record_handshake_rtt(arrival_time - handshake_.get_exchange_start_time(), arrival_time);
  if (const auto* source =
          ResumptionSource::find_source(context_.resumption_sources, get_route().address, arrival_time))
    liveness_.inherit_batch_cost(source->liveness);
  if (resumption_root)
    resumption_source_ =
        std::make_unique<ResumptionSource>(context_.resumption_sources, get_route().address, received.welcome,
                                           *resumption_root, link_->recovery, liveness_);
  route_.attach_link(*link_, received.source);
  change_server(peer_, link_->incarnation, arrival_time);
  apply_server_limits(peer_);
  set_state(handshake_.get_purpose() == HelloPurpose::kInspect ? State::kInspecting : State::kEstablished);
  ++context_.statistics.handshakes_completed;
}

// Events.

void ClientConnection::handle_key_change(TimePoint idle_offer_time, TimePoint now) {
  if (!link_) return handshake_.restart_key_exchange(peer_.key_id);
  // If the server has expired the connection, an offer would only draw a RESET.
  link_->keys.handle_key_change(liveness_.has_recent_ack(now) ? idle_offer_time : TimePoint::max());
}

void ClientConnection::handle_notice(const Notice& notice, Duration retry_delay, const Address& source,
                                     TimePoint now) {
  if (!handshake_.verify_answer(notice, source)) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  if (route_.is_current()) peer_.health.mark_up();
  if (is_awaiting_answer()) {
    // These reasons ask for another HELLO, which meets the same queue.
    if (notice.reason >= NoticeReason::kUseOtherKey && handshake_.has_unanswered_hello())
      retry_delay =
          std::max(retry_delay, liveness_.record_handshake_delay(now - handshake_.get_first_hello_time()));
    const std::optional<CallError> error = handshake_.handle_notice(notice, retry_delay, now);
    peer_.key_id = handshake_.get_key_id();
    // The next HELLO finds the entry free.
    if (!error || (notice.reason == NoticeReason::kConnectionLimit && peer_.abandoned_connection &&
                   peer_.abandoned_connection->record_refusal(notice.incarnation)))
      return;
    // Behind a load balancer or a name, another server may be ready for the calls.
    if (!is_parallel() && (notice.reason != NoticeReason::kDraining || !route_.report_failure(true, now)))
      queues_.fail_queued_calls(peer_, *error);
    set_state(State::kClosed);
  } else if (notice.reason == NoticeReason::kKeyNotAccepted) {
    if (!liveness_.is_silent()) return;
    // The notice is unauthenticated, so the transmitted calls stay. The next handshake reports the cause.
    liveness_.record_key_rejection();
    start_retirement();
  } else if ((notice.reason == NoticeReason::kIncarnation ||
              notice.reason == NoticeReason::kVersionMismatch) &&
             notice.incarnation != link_->incarnation && liveness_.is_silent()) {
    // Anyone who has seen the nonce can make another server of the cluster sign such a notice.
    abort_connection(kServerRestarted, now);
  } else if (notice.incarnation == link_->incarnation) {
    liveness_.record_answer();
  }
}

void ClientConnection::handle_reset(const Reset& reset, const Address& source, TimePoint now) {
  const bool is_same_incarnation = reset.incarnation == link_->incarnation;
  // Other threads and other servers do not know the connection either. If a restarted server answers from
  // a new address, ask_incarnation detects the restart.
  const bool is_from_peer = is_same_incarnation ? reset.thread_index == link_->channel.thread_index
                                                : route_.is_server_address(source);
  if (!link_->recovery.is_reset_current(reset) || !is_from_peer) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  if (route_.is_current()) peer_.health.mark_up();
  if (is_same_incarnation && peer_.connection == this && !liveness_.has_ack())
    peer_.eviction_count = handshake_.get_min_backoff_exponent() + 1;
  const CallError& error = liveness_.record_reset(is_same_incarnation);
  // Any server of the cluster can sign a RESET for a datagram that was copied to it, and a source address can
  // be forged. With calls at stake, the real server therefore gets a few probes to contradict it.
  if (get_call_count() == link_->exchange.get_unsent_count() || liveness_.is_silent())
    abort_connection(error, now);
}

void ClientConnection::handle_data(const DataHeader& header, ByteView datagram, const Address& source,
                                   TimePoint arrival_time, Duration queue_delay, TimePoint now) {
  if (!link_ || state_ == State::kClosed ||
      (link_->is_translated && !has_same_ip_and_port(source, link_->channel.address))) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  const std::optional<ConnectionLink::Reply> reply =
      link_->handle_datagram(header, datagram, arrival_time, queue_delay, now);
  if (!reply) return;
  if (peer_.health.is_down() && route_.is_current()) [[unlikely]]
    peer_.health.mark_up();
  if (peer_.failures.has_failures() && route_.is_current()) [[unlikely]]
    peer_.failures.record_loss_rate(link_->recovery.get_round_trip_loss_rate());
  if (reply->is_saturated) [[unlikely]]
    record_saturation(peer_, link_->thread_count, arrival_time);
  if (!peer_.parallel_connections.empty() && peer_.connection == this && reply->ack_delay)
    peer_.connection_count.record_ack_delay(*reply->ack_delay, arrival_time);
  if (reply->is_closed) return abort_connection(kConnectionForgotten, now);

  if (reply->lacks_common_key) start_retirement();
  if (reply->has_retire_flag) {
    handle_retirement_notice(now);
  } else {
    if (state_ == State::kInspecting) set_state(State::kEstablished);
    if (peer_.routes.is_searching()) report_route_progress();
  }
  route_.avoid_lossy_port(peer_.connection == this, now);
  // Only poll_transmit may end the connection: a server's reply may be open now, and further acks may follow.
  has_hung_call_ = link_->exchange.has_hung_call();
  if (state_ == State::kClosing && link_->recovery.get_probe_time() == TimePoint::max())
    set_state(State::kClosed);
}

void ClientConnection::handle_retirement_notice(TimePoint now) {
  liveness_.record_retirement_notice(now);
  if (state_ != State::kInspecting || get_call_count() > link_->exchange.get_unsent_count() ||
      get_call_count() + peer_.queued_count == 0)
    start_retirement();
}

void ClientConnection::report_route_progress() {
  if (!route_.is_current()) return;
  // Only a completed search shows a silent connection that its thread is stuck, and lets it retire.
  const auto awaits_search = [this](const ClientConnection* other) {
    if (other == this || !other->link_ || !other->liveness_.is_silent()) return false;
    return other->takes_new_calls() ||
           (other->state_ == State::kRetiring && !other->liveness_.is_thread_stuck() &&
            other->get_route() == get_route() && other->link_->incarnation == link_->incarnation);
  };
  if (std::ranges::none_of(peer_.connections, awaits_search)) peer_.routes.record_progress();
  context_.path_errors.record_delivery(link_->channel.address);
}

// Transmission.

// While the server may be gone, calls stay in their queues, and a session is not pinned to it.
bool ClientConnection::can_admit_queued_call(TimePoint now) const {
  return has_queued_calls() && can_take_call() && is_validated(now) &&
         (state_ != State::kInspecting || get_call_count() == 0) &&
         (peer_.parallel_connections.empty() || is_due_for_queued_call(*this));
}

void ClientConnection::admit_queued_calls(TimePoint now) {
  // Queued calls are cold, so a poll moves one batch of them. It first moves as many as have replaced
  // completed calls since the previous poll, or the queue of a closed loop would never drain
  // (journal/client-costs.md).
  const RequestWriter& requests = link_->exchange.get_requests();
  std::size_t max_bytes = SIZE_MAX;
  const auto has_room = [&] {
    if (max_bytes == SIZE_MAX &&
        (get_call_count() >= previous_call_count_ || peer_.queued_count <= previous_queued_count_))
      max_bytes = requests.get_unsent_bytes() + kFullBatchBytes;
    return can_admit_queued_call(now) && requests.get_unsent_bytes() < max_bytes && queues_.can_fail_call();
  };
  const ClientSession* previous_session = nullptr;
  for (std::uint32_t count = 1; has_room(); ++count) {
    const bool is_in_turn = peer_.large_ready_sessions.empty();
    ClientSession& session = is_in_turn ? peer_.ready_sessions.front() : peer_.large_ready_sessions.front();
    if (std::exchange(previous_session, &session) != &session) CallQueues::prefetch_next_sessions(peer_);
    DetachedCall& call = session.select_next_call();
    if (state_ == State::kInspecting && !is_inspection_method(call.method)) return start_retirement();
    session.progress_time = now;
    link_->admit_queued_call(session, call, now);
    if (is_in_turn && (count % kCallsPerSessionTurn == 0 || !has_room())) session.ready_hook.unlink();
    CallQueues::update_readiness(session);
  }
  previous_call_count_ = get_call_count();
  previous_queued_count_ = peer_.queued_count;
}

TimePoint ClientConnection::get_keepalive_time(TimePoint now) const {
  if (liveness_.is_notice_answer_due()) return TimePoint{};
  // A new connection confirms itself even if its calls have ended, or the server would expire it.
  const bool has_calls =
      has_queued_calls() || get_call_count() > 0 || (takes_new_calls() && !liveness_.has_ack());
  const TimePoint offer_time = link_->keys.get_offer_time(has_calls);
  if (!has_calls || link_->recovery.get_probe_time() != TimePoint::max()) return offer_time;
  if (!liveness_.has_recent_ack(now)) return TimePoint{};
  // A pacing gap, a slow handler or a wait for response memory must not look like a crash to the server.
  const bool is_retiring = state_ == State::kRetiring;
  return std::min(offer_time, liveness_.get_keepalive_time(
                                  is_retiring, is_retiring && link_->exchange.has_unanswered_request()));
}

TimePoint ClientConnection::get_next_timeout(TimePoint now) const {
  if (!link_) return is_close_due(peer_) ? TimePoint{} : handshake_.get_hello_time();
  if (link_->has_path_challenge()) return TimePoint{};
  if (state_ == State::kClosing) return link_->recovery.get_probe_time();
  const TimePoint keepalive_time = get_keepalive_time(now);
  if (now >= keepalive_time || (state_ == State::kRetiring && get_call_count() == 0) ||
      link_->exchange.is_stalled() || has_hung_call_)
    return TimePoint{};
  if (can_admit_queued_call(now)) return link_->scheduler.get_last_batch_time();
  TimePoint time = std::min(keepalive_time, link_->get_next_timeout(is_validated(now), now));
  if (is_parallel()) time = std::min(time, get_parallel_check_time(*this));
  return state_ == State::kRetiring ? time : std::min(time, peer_.close_time);
}

void ClientConnection::poll_transmit(TimePoint receive_horizon, TimePoint now) {
  if (state_ == State::kClosed) return;
  if (!link_ && is_close_due(peer_)) peer_.abandoned_connection->send_close(get_route(), now);
  if (!link_) {
    if (receive_horizon >= handshake_.get_hello_time())
      handshake_.defer_hello(get_ready_call_timeout(peer_), receive_horizon, now);
    return is_parallel() ? run_parallel_handshake(receive_horizon, now) : run_handshake(receive_horizon, now);
  }
  if (is_parallel() && take_parallel_retirement(*this, now)) start_retirement();
  const std::uint64_t callback_count = context_.callback_count;
  link_->run_timers(receive_horizon, now);
  if (receive_horizon >= link_->recovery.get_probe_time() && !is_stuck_verdict_pending())
    liveness_.defer_probe(link_->channel.address,
                          get_min_deadline() != TimePoint::max() || has_waiting_call(),
                          get_ready_call_timeout(peer_), receive_horizon, now);
  if (link_->exchange.is_stalled()) {
    abort_connection(
        make_give_up_error(
            "the server acknowledged packets, but a call made no progress for the give_up_timeout "
            "of {limit} ms",
            context_.options.tuning.give_up_timeout),
        now);
  } else if (receive_horizon >= link_->recovery.get_probe_time()) {
    handle_probe_timeout(now);
  }
  if (std::exchange(has_hung_call_, false)) give_up_hung_calls(now);
  if (now >= peer_.close_time || link_->is_exhausted()) start_retirement();
  if (state_ > State::kRetiring || context_.callback_count != callback_count) return;

  admit_queued_calls(now);
  if (state_ == State::kRetiring && get_call_count() == 0) {
    set_state(State::kClosing);
    link_->send_close(!has_given_up_calls_, now);
  } else if (now >= get_keepalive_time(now)) {
    if (!liveness_.has_ack()) close_abandoned_connection(peer_, get_route(), link_->incarnation, now);
    liveness_.record_keepalive();
    ++context_.statistics.keepalives_sent;
    link_->send_probe(false, now);
  } else {
    link_->scheduler.send_due_small_batch(is_validated(now), now);
    if (receive_horizon >= link_->scheduler.get_copy_time()) link_->scheduler.send_copies(now);
  }
}

bool ClientConnection::expire_calls(TimePoint now) {
  if (!link_ || now < link_->exchange.get_min_deadline()) return false;
  link_->exchange.expire_calls([this](const Call& call) { return record_timeout(call); }, now);
  return true;
}

TransferSet::Demand ClientConnection::get_bulk_demand(TimePoint now) const {
  if (!link_ || link_->exchange.get_transfers().empty() || !is_validated(now)) return {};
  // A poll retires only a few connections, and until then no call may start on the way to a replaced server.
  if (is_parallel() && is_orphaned(*this)) return {};
  return link_->scheduler.get_bulk_demand(now);
}

void ClientConnection::send_bulk_batch(std::size_t max_pull_bytes, TimePoint now) {
  link_->scheduler.send_bulk_batch(max_pull_bytes, now);
}

std::size_t ClientConnection::compute_pull_charge() const {
  if (state_ > State::kRetiring || !is_server_answering()) return 0;
  return link_->flows.estimate_socket_bytes(link_->exchange.get_transfers().get_pulled_bytes(),
                                            link_->recovery.get_rtt().get_smoothed_rtt());
}

// Silence, and the end of the connection.

bool ClientConnection::has_waiting_call() const {
  // A resolver holds calls back until its own, which have no deadline, have opened the connection.
  return link_->exchange.get_unsent_count() > 0 || link_->exchange.is_admission_paused() ||
         (takes_new_calls() &&
          (peer_.queued_count > 0 || peer_.health.get_demand_time() > link_->recovery.get_last_send_time()));
}

// One probe timeout starts the route search, and RouteSearch::kAttemptCount further ones show that the
// server's thread is stuck. If they were deferred, the waiting calls would expire first.
bool ClientConnection::is_stuck_verdict_pending() const {
  return takes_new_calls() && has_waiting_call() && liveness_.has_timed_out() &&
         (!peer_.routes.is_searching() || peer_.routes.would_server_accept_connection(link_->incarnation));
}

void ClientConnection::handle_probe_timeout(TimePoint now) {
  const bool is_close_timed_out = state_ == State::kClosing && liveness_.is_close_timed_out();
  if (const std::optional<CallError> error = liveness_.find_failure(); error || is_close_timed_out) {
    // The server may never have confirmed a connection without an ack.
    if (!liveness_.has_reset() && (liveness_.has_ack() || !peer_.abandoned_connection))
      peer_.abandoned_connection = std::make_unique<AbandonedConnection>(
          context_, link_->channel, link_->exchange.make_header(0), link_->incarnation);
    return is_close_timed_out ? set_state(State::kClosed) : abort_connection(*error, now);
  }
  // The server may still run these calls, so only the end of the connection can free their slots.
  const ClientConnection* const successor = peer_.connection;
  if (const std::optional<CallError> error = liveness_.detect_thread_failure(
          successor != nullptr && successor->is_server_answering() && successor->liveness_.has_ack());
      error && link_->exchange.is_blocking_session())
    return close_immediately(*error, false, now);
  if (liveness_.is_suspect()) link_->exchange.get_transfers().yield_response_memory();
  if (state_ == State::kEstablished && !has_waiting_call() &&
      liveness_.can_skip_probe(get_call_count(), get_min_deadline() != TimePoint::max(), now)) {
    // The server may be back by the next call, which therefore waits for a probe.
    if (peer_.connection == this) peer_.health.mark_up();
    return liveness_.skip_probe(now);
  }
  if (liveness_.is_silent()) {
    link_->exchange.get_delays().record_silence();
    if (liveness_.is_server_down())
      detect_down_server(
          std::min(2 * link_->recovery.get_probe_timeout(), context_.options.tuning.failure_timeout), now);
    if (state_ != State::kClosing) handle_silence(now);
    if (liveness_.is_server_down() && !peer_.resolver) end_repeatable_calls(now);
  }
  const bool copies_frames = liveness_.record_probe();
  liveness_.schedule_probe(now);
  if (state_ == State::kClosing) return link_->send_close(!has_given_up_calls_, now);
  link_->send_probe(copies_frames, now);
  if (liveness_.take_incarnation_query()) handshake_.ask_incarnation();
}

// The calls of a peer with a resolver wait for the server that it finds.
void ClientConnection::detect_down_server(Duration min_search_duration, TimePoint now) {
  const Duration failure_timeout = context_.options.tuning.failure_timeout;
  if (peer_.connection != this || peer_.resolver ||
      !peer_.routes.is_search_unanswered(min_search_duration, now))
    return;
  const auto cause = context_.path_errors.find_cause(get_route().address, now);
  if (!peer_.health.mark_down(describe_silence(cause, SilenceEffect::kServerDown))) return;
  for (ClientConnection* connection : peer_.connections) {
    if (connection->takes_new_calls()) connection->link_->exchange.return_unsent_calls();
  }
  if (peer_.queued_count > 0)
    queues_.fail_calls_to_down_server(peer_, peer_.health.record_refusal(failure_timeout, now));
}

// A transmitted call could not run on another server anyway: only its own has the connection's keys.
void ClientConnection::handle_silence(TimePoint now) {
  RouteSelector& routes = peer_.routes;
  if (route_.is_current() && !liveness_.has_timed_out()) {
    if (liveness_.is_suspect() && !routes.is_searching()) route_.report_failure(true, now);
    return;
  }
  if (!liveness_.is_thread_stuck()) {
    if (!route_.report_failure(true, now)) {
      const bool has_calls = get_call_count() + peer_.queued_count > 0;
      if (!liveness_.record_silence(has_calls && routes.would_server_accept_connection(link_->incarnation)))
        return;
      // If search_own_server moves this connection, the peer's route must not look like that of another
      // server.
      routes.change_route(routes.get_route(), link_->incarnation);
      return start_retirement();
    }
    if (routes.get_incarnation() == link_->incarnation) return route_.move_to_route(routes.get_route(), now);
  }
  start_retirement();
  route_.search_own_server(now);
}

void ClientConnection::end_repeatable_calls(TimePoint now) {
  const auto select_call = [&](const Call& call) -> std::optional<CallError> {
    const ClientSession& session = *call.session;
    if (session.is_pinned || !call.is_repeatable() ||
        (route_.is_current() && !(session.balancer && session.balancer->has_alternative(session, now))))
      return std::nullopt;
    return CallError{Status::kSessionReset,
                     {"the server of an idempotent call is down, and another answers"}};
  };
  abandon_calls(select_call, now);
}

// The server forgets such calls only with the connection, which therefore ends once its other calls have.
void ClientConnection::give_up_hung_calls(TimePoint now) {
  if (state_ > State::kRetiring || !link_->exchange.has_hung_call()) return;
  start_retirement();
  has_given_up_calls_ = true;
  link_->exchange.fail_hung_calls(
      make_give_up_error("a handler did not answer a cancelled call within the give_up_timeout of {limit} ms",
                         context_.options.tuning.give_up_timeout),
      now);
}

void ClientConnection::start_retirement() {
  if (state_ > State::kEstablished) return;
  set_state(link_ ? State::kRetiring : State::kClosed);
  if (link_) link_->exchange.return_unsent_calls();
}

void ClientConnection::abort_connection(const CallError& error, TimePoint now) {
  if (state_ != State::kClosing && error.status != Status::kClosed) {
    ++context_.statistics.connections_lost;
    context_.options.log(LogLevel::kInfo,
                         fmt::format("lost the connection to {}: {}", get_route().address.to_string(),
                                     error.text.format_message()));
  }
  set_state(State::kClosed);
  if (!link_) return;
  // A request in a sealed batch must not leave after its call has completed.
  context_.writer.flush_batches();
  link_->exchange.return_unsent_calls();
  link_->exchange.fail_calls(error, now);
}

void ClientConnection::close_immediately(const CallError& error, bool is_final, TimePoint now) {
  // Its watermark has passed calls without an answer, so it must send nothing more.
  if (state_ == State::kClosed) return;
  for (int count = 0; link_ && count < kFinalCloseCount; ++count) link_->send_close(is_final, now);
  abort_connection(error, now);
}

}  // namespace crpc::detail
