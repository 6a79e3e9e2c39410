#include "core/client/connection_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "core/client/address_balancer.h"
#include "core/client/connection_report.h"
#include "core/client/parallel_connections.h"

namespace crpc::detail {
namespace {

/// A connection outlives its last session by this long, so that session churn causes no handshakes.
constexpr Duration kLingerDuration = std::chrono::seconds(1);
/// A send takes several microseconds, during which answers and new calls wait.
constexpr std::size_t kMaxConnectionsPerPoll = 4;
/// The key offers of idle connections are spread over this time, so that no call waits behind a burst of
/// them.
constexpr Duration kKeyOfferSpread = std::chrono::milliseconds(250);
constexpr Duration kMaxKeyOfferInterval = std::chrono::microseconds(500);

/// True if `server` has a successful lookup of its own, which lacks the address that `routes` uses.
bool contradicts_route(const ServerName& server, const RouteSelector& routes) {
  if (!routes.has_host_name() || NameState::find_state(server) == NameState::find_state(routes.get_name()))
    return false;
  const std::vector<Address> addresses = server.get_addresses();
  return !addresses.empty() && std::ranges::count(addresses, routes.get_route().address) == 0;
}

/// Requires that `peers` holds `peer`.
auto find_entry(std::multimap<std::string, Peer>& peers, const Peer& peer) {
  return std::find_if(peers.lower_bound(peer.key), peers.end(),
                      [&peer](const auto& entry) { return &entry.second == &peer; });
}

/// Makes the sessions that are pinned to a server other than `incarnation` fail even if that server returns.
void invalidate_pinned_sessions(const Peer& peer, std::uint64_t incarnation) {
  for (const auto& session : peer.sessions) {
    if (session && session->pinned_incarnation != 0 && session->pinned_incarnation != incarnation)
      session->pinned_incarnation = kLostIncarnation;
  }
}

/// True if `notice` reports a drain, and the calls of `connection` are to wait for the search for another
/// server.
bool awaits_other_server(ClientConnection& connection, const Notice& notice) {
  return notice.reason == NoticeReason::kDraining && connection.is_awaiting_answer() &&
         !connection.is_parallel() &&
         connection.get_handshake().get_silence_duration() < ServerVerifier::kGracePeriod &&
         connection.get_peer().routes.has_other_address();
}

}  // namespace

ConnectionPool::ConnectionPool(CoreContext& context, CallQueues& queues, std::size_t max_pulled_bytes)
    : context_(context),
      queues_(queues),
      scheduler_(max_pulled_bytes, context.pull_pacer),
      connections_(context.client_id = draw_random<std::uint64_t>(context.entropy)) {}

Peer& ConnectionPool::find_or_create_peer(const ServerName& server, const std::string& service_name,
                                          std::uint32_t connection_index, bool follows_redirects,
                                          KeyScope key_scope) {
  const std::string key =
      fmt::format("{}={}#{}{}{}", server.to_string(), service_name, connection_index,
                  follows_redirects ? ">" : "", key_scope == KeyScope::kOwnIdentity ? "!" : "");
  // The newest peer comes first, because an older one may follow an outdated lookup.
  const auto [begin, end] = peers_.equal_range(key);
  for (auto entry = end; entry != begin;) {
    Peer& existing_peer = (--entry)->second;
    if (follows_redirects || !contradicts_route(server, existing_peer.routes)) return existing_peer;
  }
  const std::uint64_t id = ++last_peer_id_;
  // The subscription comes first, so that no change follows the selector's copy of the addresses unnoticed.
  std::shared_ptr<const NameState::Listener> listener;
  if (NameState* state = NameState::find_state(server)) {
    listener = peer_timers_.make_listener(id);
    state->add_listener(listener);
  }
  Peer& peer =
      peers_
          .emplace(std::piecewise_construct, std::forward_as_tuple(key),
                   std::forward_as_tuple(id,
                                         RouteSelector(server, context_.source_ports, context_.entropy,
                                                       context_.options.tuning.failure_timeout),
                                         service_name))
          ->second;
  peer.key = key;
  peer.key_scope = key_scope;
  peer.name_listener = std::move(listener);
  peers_by_id_[id] = &peer;
  return peer;
}

Peer* ConnectionPool::find_peer(std::uint64_t id) const {
  const auto entry = peers_by_id_.find(id);
  return entry != peers_by_id_.end() ? entry->second : nullptr;
}

void ConnectionPool::add_session(std::shared_ptr<ClientSession> session, const ServerName& server,
                                 const SessionOptions& options) {
  Peer& peer = find_or_create_peer(server, options.service_name, options.connection_index,
                                   session->follows_redirects, session->key_scope);
  if (peer.get_session_count() == kMaxSessionsPerConnection) {
    throw Error(fmt::format("this endpoint already has the maximum of {} sessions to {}",
                            kMaxSessionsPerConnection, server.to_string()));
  }
  if (peer.free_session_indices.empty()) {
    peer.free_session_indices.push_back(static_cast<std::uint32_t>(peer.sessions.size()));
    peer.sessions.emplace_back();
  }
  const std::uint32_t index = peer.free_session_indices.back();
  peer.free_session_indices.pop_back();
  session->attach_session(peer, index, options);
  peer.sessions[index] = std::move(session);
  peer.close_time = TimePoint::max();
  ++context_.statistics.client_sessions;
  // The timer repeats the lookup, which an unused or balanced session needs without a connection of `peer`.
  if (peer.routes.has_host_name() && peer.timer_time == TimePoint::max())
    arm_peer_timer(peer, context_.clock->get_recent_time());
}

// No call refers to the session, so all of its slots are resolved and its index can be reused.
void ConnectionPool::destroy_session(ClientSession& session, TimePoint now) {
  CRPC_ASSERT(session.usage.slot_count == 0 && session.usage.deferred_count == 0 &&
              session.queued_count == 0 && session.usage.large_request_count == 0 &&
              session.usage.shared_credit_count == 0);
  Peer& peer = *session.peer;
  peer.total_slot_count -= session.slot_limit;
  peer.free_session_indices.push_back(session.index);
  peer.sessions[session.index].reset();
  --context_.statistics.client_sessions;
  if (peer.get_session_count() > 0) return;
  peer.close_time = now + kLingerDuration;
  schedule_peer(peer, now);
  erase_unused_peer(peer, now);
}

void ConnectionPool::erase_unused_peer(Peer& peer, TimePoint now) {
  if (peer.get_session_count() > 0 || !peer.connections.empty()) return;
  // The next session must not repeat the search that has left the first address.
  if (now < peer.close_time && peer.routes.has_left_first_address())
    return peer_timers_.move_timer(peer.id, peer.timer_time, std::min(peer.timer_time, peer.close_time));
  peer_timers_.move_timer(peer.id, peer.timer_time, TimePoint::max());
  peers_by_id_.erase(peer.id);
  peers_.erase(find_entry(peers_, peer));
}

void ConnectionPool::schedule_peer(Peer& peer, TimePoint now) {
  const bool may_connect = !peer.resolver || peer.resolver->handle_queue_change(now);
  if (peer.connection == nullptr && peer.get_session_count() == 0) peer.health.mark_up();
  // Also without a free slot, because another server may answer.
  if (peer.connection == nullptr && (peer.queued_count > 0 || peer.health.is_down()) && may_connect)
    connections_.create_object(context_, queues_, peer);
  if (peer.connection != nullptr && peer.connection != receiving_connection_)
    scheduler_.schedule_connection(*peer.connection, now);
  for (ClientConnection* connection : peer.parallel_connections) {
    if (connection != receiving_connection_) scheduler_.schedule_connection(*connection, now);
  }
}

void ConnectionPool::connect_peer(Peer& peer, TimePoint now) {
  peer.health.record_demand(now);
  if (peer.connection == nullptr) connections_.create_object(context_, queues_, peer);
  schedule_peer(peer, now);
}

void ConnectionPool::update_connection(ClientConnection& connection, TimePoint now) {
  if (&connection == receiving_connection_) {
    connection.settle_datagrams();
    receiving_connection_ = nullptr;
  }
  Peer& peer = connection.get_peer();
  if (peer.resolver) peer.resolver->handle_connection_change(connection, now);
  scheduler_.schedule_connection(connection, now);
  if (std::exchange(peer.needs_parallel_connection, false) && connection.takes_new_calls() &&
      peer.connection != nullptr) [[unlikely]]
    connections_.create_object(context_, queues_, peer);
  if (peer.connection == &connection && peer.parallel_connections.empty()) return;
  // One connection frees slots, and returns calls, for the others.
  schedule_peer(peer, now);
  if (connection.get_state() <= ClientConnection::State::kEstablished) return;
  if (peer.timer_time == TimePoint::max()) arm_peer_timer(peer, now);
  if (connection.get_state() != ClientConnection::State::kClosed) return;
  if (const Channel* channel = connection.get_channel()) local_ids_.erase(channel->peer_connection_id);
  connections_.destroy_object(connection);
  erase_unused_peer(peer, now);
}

void ConnectionPool::update_receiving_connection(TimePoint now) {
  if (receiving_connection_ != nullptr) update_connection(*receiving_connection_, now);
}

ClientConnection* ConnectionPool::find_connection(std::uint64_t id) {
  ClientConnection* connection = connections_.find_object(id);
  if (connection == nullptr) ++context_.statistics.datagrams_stale;
  return connection;
}

template <class Body>
const Body* ConnectionPool::open_authenticated(ByteView datagram) {
  const Body* body = context_.open_control<Body>(datagram);
  if (body == nullptr || context_.key_ring.has_key(body->header.key_id)) return body;
  if constexpr (std::is_same_v<Body, Notice>) {
    if (body->reason == NoticeReason::kKeyNotAccepted) return body;
  }
  ++context_.statistics.datagrams_unauthenticated;
  return nullptr;
}

void ConnectionPool::handle_data(ByteView datagram, const Address& source, TimePoint arrival_time,
                                 Duration queue_delay, TimePoint now) {
  const auto* header = read_layout<DataHeader>(datagram);
  if (header == nullptr) {
    ++context_.statistics.datagrams_malformed;
  } else if (ClientConnection* connection = find_connection(header->connection_id)) {
    if (connection != receiving_connection_) {
      connection->prefetch_receive_state();
      update_receiving_connection(now);
    }
    receiving_connection_ = connection;
    connection->handle_data(*header, datagram, source, arrival_time, queue_delay, now);
  }
}

template <class Answer>
const Answer* ConnectionPool::open_hello_answer(ByteView datagram, HandshakeParameters& parameters) {
  const auto* answer = open_authenticated<Answer>(datagram);
  if (answer == nullptr) return nullptr;
  if constexpr (std::is_same_v<Answer, Notice>) {
    if (answer->reason == NoticeReason::kVersionMismatch) return answer;  // The rest is of another version.
  }
  const std::optional<HandshakeParameters> decoded = read_handshake_parameters<Answer>(datagram);
  if (!decoded || std::is_same_v<Answer, Welcome> != decoded->key_exchange.has_value()) {
    ++context_.statistics.datagrams_malformed;
    return nullptr;
  }
  parameters = *decoded;
  return answer;
}

bool ConnectionPool::verify_server(ClientConnection& connection, std::uint64_t incarnation,
                                   std::string_view service_name, TimePoint now) {
  Peer& peer = connection.get_peer();
  if (connection.is_parallel()) {
    const bool is_same_server =
        !is_orphaned(connection) && peer.connection->find_link()->incarnation == incarnation;
    if (!is_same_server) connection.start_retirement();
    return is_same_server;
  }
  peer.health.mark_up();
  const bool is_redirect_target = peer.routes.record_server(incarnation);
  connection.follow_route_change();
  if (peer.connection != &connection) return false;
  const ServerVerifier::Verdict verdict =
      peer.verifier.verify_server(peer.routes.get_name(), peer.routes.get_route().address, incarnation,
                                  service_name, is_redirect_target, now);
  if (verdict != ServerVerifier::Verdict::kAccepted)
    connection.handle_wrong_service(verdict == ServerVerifier::Verdict::kRefused, now);
  return verdict == ServerVerifier::Verdict::kAccepted;
}

void ConnectionPool::handle_welcome(ByteView datagram, const Address& source, TimePoint arrival_time,
                                    TimePoint now) {
  HandshakeParameters parameters;
  const auto* welcome = open_hello_answer<Welcome>(datagram, parameters);
  ClientConnection* connection =
      welcome != nullptr ? find_connection(welcome->handshake.client_connection_id) : nullptr;
  if (connection == nullptr) return;
  const bool is_answer = connection->get_handshake().verify_answer(*welcome, source);
  // After the first ack, a WELCOME may be a replay.
  if (const ConnectionLink* link = connection->find_link();
      is_answer && (link == nullptr || link->recovery.get_acked_send_time() == TimePoint{}))
    connection->get_handshake().record_answer_delay(parameters.timestamp_us, arrival_time);
  if (!is_answer || !connection->is_awaiting_answer()) {
    if (is_answer) connection->handle_repeated_welcome();
    ++context_.statistics.datagrams_stale;
    return;
  }
  Peer& peer = connection->get_peer();
  const std::uint64_t former_incarnation = peer.server_incarnation;
  if (verify_server(*connection, welcome->incarnation, parameters.service_name, now))
    connection->handle_welcome(
        {*welcome, *parameters.key_exchange, source, arrival_time, parameters.keeps_secrets});
  if (peer.server_incarnation != former_incarnation) {
    for (const auto& session : peer.sessions) {
      if (session && session->balancer) session->balancer->assign_servers(now);
    }
  }
  if (const Channel* channel = connection->get_channel()) {
    local_ids_[channel->peer_connection_id] = connection->get_id();
    invalidate_pinned_sessions(peer, welcome->incarnation);
  }
  arm_peer_timer(peer, now);
  update_connection(*connection, now);
}

void ConnectionPool::handle_route_answer(const Notice& notice, std::string_view service_name,
                                         const Address& source, TimePoint now) {
  Peer* const peer = find_peer(notice.handshake.client_connection_id);
  RouteProbe* probe = peer != nullptr ? peer->routes.find_probe(notice.handshake.client_nonce) : nullptr;
  for (std::size_t index = 0; peer != nullptr && probe == nullptr && index < peer->connections.size();
       ++index)
    probe = peer->connections[index]->find_probe(notice.handshake.client_nonce);
  if (probe == nullptr || !is_from_dialled_server(notice, source, probe->route.address)) {
    ++context_.statistics.datagrams_stale;
  } else if ((notice.value & Notice::kDrainingFlag) == 0 && peer->verifier.accepts_service(service_name)) {
    peer->health.mark_up();
    probe->incarnation = notice.incarnation;
    probe->is_server_full = (notice.value & Notice::kFullFlag) != 0;
    arm_peer_timer(*peer, now);
  }
}

void ConnectionPool::handle_notice(ByteView datagram, const Address& source, TimePoint arrival_time,
                                   TimePoint now) {
  HandshakeParameters parameters;
  const auto* notice = open_hello_answer<Notice>(datagram, parameters);
  if (notice != nullptr && notice->reason == NoticeReason::kRouteAlive)
    return handle_route_answer(*notice, parameters.service_name, source, now);
  ClientConnection* connection =
      notice != nullptr ? find_connection(notice->handshake.client_connection_id) : nullptr;
  if (connection == nullptr) return;
  if (connection->is_awaiting_answer() && notice->reason != NoticeReason::kKeyNotAccepted &&
      connection->get_handshake().verify_answer(*notice, source))
    connection->get_handshake().record_answer_delay(parameters.timestamp_us, arrival_time);
  if (awaits_other_server(*connection, *notice) &&
      connection->get_handshake().verify_answer(*notice, source)) {
    connection->get_handshake().record_refusal(kServerIsDraining);
  } else if (notice->reason != NoticeReason::kWrongService) {
    connection->handle_notice(*notice, std::chrono::microseconds(parameters.retry_delay_us.value_or(0)),
                              source, now);
  } else if (connection->is_awaiting_answer() && connection->get_handshake().verify_answer(*notice, source)) {
    verify_server(*connection, notice->incarnation, parameters.service_name, now);
  } else {
    ++context_.statistics.datagrams_stale;
  }
  update_connection(*connection, now);
}

void ConnectionPool::arm_peer_timer(Peer& peer, TimePoint now) {
  const TimePoint time = peer.routes.compute_timer_time(now);
  if (time < peer.timer_time) peer_timers_.move_timer(peer.id, peer.timer_time, time);
}

void ConnectionPool::update_route(Peer& peer, TimePoint now) {
  ClientConnection* const connection = peer.connection;
  if (connection != nullptr) connection->follow_route_change();
  arm_peer_timer(peer, now);
  if (connection != nullptr) return update_connection(*connection, now);
  erase_unused_peer(peer, now);
}

void ConnectionPool::apply_redirect(Peer& peer, const Address& address, const AttemptStart& attempt_start,
                                    TimePoint now) {
  peer.routes.apply_redirect(address, attempt_start);
  peer.health.mark_up();
  update_route(peer, now);
}

void ConnectionPool::run_peer_timers(TimePoint now) {
  for (const std::uint64_t id : peer_timers_.take_changed_peers()) {
    Peer* const peer = find_peer(id);
    if (peer == nullptr) continue;
    peer->routes.apply_addresses();
    peer->health.mark_up();
    // The first address of a list may have just returned.
    if (!peer->routes.has_host_name()) peer_timers_.move_timer(id, peer->timer_time, now);
    update_route(*peer, now);
  }
  for (std::size_t count = 0; count < kMaxConnectionsPerPoll; ++count) {
    const std::optional<std::uint64_t> id = peer_timers_.find_due_peer(now);
    if (!id) break;
    Peer& peer = *find_peer(*id);
    peer_timers_.move_timer(*id, peer.timer_time, TimePoint::max());
    send_route_probes(context_, peer.routes.run_timer(now), peer);
    update_route(peer, now);
  }
}

void ConnectionPool::handle_reset(ByteView datagram, const Address& source, TimePoint arrival_time,
                                  TimePoint now) {
  const auto* reset = open_authenticated<Reset>(datagram);
  if (reset == nullptr) return;
  const auto entry = local_ids_.find(reset->connection_id);
  if (entry == local_ids_.end()) {
    ++context_.statistics.datagrams_stale;
  } else if (ClientConnection* connection = find_connection(entry->second)) {
    if (const ConnectionLink& link = *connection->find_link(); link.recovery.is_reset_current(*reset)) {
      // A RESET states no delay, so all of it counts as the server's.
      const Duration delay = arrival_time - link.recovery.get_send_time(reset->packet_number) -
                             link.recovery.get_rtt().get_base_rtt();
      context_.answer_delays.record_answer(link.channel.address, delay, delay, arrival_time);
    }
    connection->handle_reset(*reset, source, now);
    update_connection(*connection, now);
  }
}

void ConnectionPool::abandon_calls(Peer& peer, const CallExchange::CallSelector& select_call, TimePoint now) {
  if (peer.resolver) peer.resolver->abandon_calls(select_call, now);
  // A callback can add a connection.
  for (ClientConnection* connection : std::vector(peer.connections)) {
    connection->abandon_calls(select_call, now);
    update_connection(*connection, now);
  }
}

bool ConnectionPool::run_connections(TimePoint receive_horizon, TimePoint now,
                                     const std::function<bool()>& finish_callbacks) {
  update_receiving_connection(now);
  if (get_next_wake_time() > now) return false;
  if (peer_timers_.get_next_wake_time() <= now) [[unlikely]]
    run_peer_timers(now);

  boost::container::static_vector<ClientConnection*, kMaxConnectionsPerPoll + 1> due_connections;
  while (due_connections.size() < kMaxConnectionsPerPoll) {
    ClientConnection* connection = scheduler_.take_due_connection(now);
    if (connection == nullptr) break;
    due_connections.push_back(connection);
  }
  if (ClientConnection* connection = scheduler_.take_due_backlog(now)) due_connections.push_back(connection);
  // After a callback has replaced the addresses of a name, or the keys have changed, no call may leave until
  // the next poll has moved it.
  bool is_transmit_postponed = false;
  const auto finish_callbacks_and_check_names = [&] {
    is_transmit_postponed = finish_callbacks() || peer_timers_.has_changed_peers();
  };
  for (ClientConnection* connection : due_connections) {
    if (connection != due_connections.front()) now = context_.clock->get_time();
    if (connection->expire_calls(now)) finish_callbacks_and_check_names();
    const std::uint64_t callback_count = context_.callback_count;
    if (!is_transmit_postponed) connection->poll_transmit(receive_horizon, now);
    const bool is_closed = connection->get_state() == ClientConnection::State::kClosed;
    update_connection(*connection, now);
    if (is_closed || context_.callback_count != callback_count) finish_callbacks_and_check_names();
  }

  // A deadline must not wait for its connection's turn.
  for (const std::uint64_t id : scheduler_.take_expired_connections(now)) {
    ClientConnection* connection = connections_.find_object(id);
    if (connection == nullptr) continue;
    // A request in a sealed batch must not leave after its call has completed.
    context_.writer.flush_batches();
    const bool has_expired_calls = connection->expire_calls(now);
    update_connection(*connection, now);
    if (!has_expired_calls) continue;
    finish_callbacks_and_check_names();
    now = context_.clock->get_time();
  }
  if (is_transmit_postponed) return true;

  // A pull costs the thread as much as a batch of small calls, which must not wait behind several.
  const std::size_t max_pull_count = scheduler_.has_due_connection(now) ? 1 : kMaxConnectionsPerPoll;
  for (std::size_t count = 0; count < max_pull_count; ++count) {
    ClientConnection* connection = scheduler_.take_pulling_connection(now);
    if (connection == nullptr) break;
    send_bulk_batch(*connection);
  }
  if (ClientConnection* connection = scheduler_.take_pushing_connection()) {
    context_.writer.flush_batches();
    send_bulk_batch(*connection);
  }
  return true;
}

void ConnectionPool::send_bulk_batch(ClientConnection& connection) {
  const TimePoint now = context_.clock->get_time();
  if (connection.get_bulk_demand(now).byte_count > 0)
    connection.send_bulk_batch(scheduler_.get_pull_budget(), now);
  update_connection(connection, now);
}

void ConnectionPool::handle_key_change(TimePoint now) {
  for (auto& [name, peer] : peers_) peer.key_id = kInsecureKeyId;
  const Duration interval =
      std::min(kMaxKeyOfferInterval, kKeyOfferSpread / static_cast<std::int64_t>(connections_.size() + 1));
  TimePoint idle_offer_time = now;
  connections_.visit_objects([&](ClientConnection& connection) {
    connection.handle_key_change(idle_offer_time, now);
    scheduler_.schedule_connection(connection, now);
    idle_offer_time += interval;
  });
}

void ConnectionPool::close_connections(const CallError& error, TimePoint now) {
  connections_.visit_objects(
      [&](ClientConnection& connection) { connection.close_immediately(error, true, now); });
  for (auto& [name, peer] : peers_) {
    if (peer.resolver) peer.resolver->fail_calls(error, now);
    queues_.fail_queued_calls(peer, error);
  }
}

void ConnectionPool::list_connections(std::vector<ConnectionInfo>& output, TimePoint now) const {
  connections_.visit_objects([&](const ClientConnection& connection) {
    output.push_back(describe_connection(connection, context_.key_ring, now));
  });
}

}  // namespace crpc::detail
