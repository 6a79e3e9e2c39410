#include "core/client/connection_pool.h"

#include <fmt/format.h>

#include <boost/container/static_vector.hpp>

namespace crpc::detail {
namespace {

constexpr std::uint32_t kDefaultSharedCreditCount = 1024;
/// A connection outlives its last session by this long, so that session churn causes no handshakes.
constexpr Duration kLingerDuration = std::chrono::seconds(1);
/// Below the size of a receive batch, so that answers cannot accumulate faster than they are read.
constexpr std::size_t kMaxConnectionsPerPoll = 16;
/// Bounds both the cost of scanning the connections that await a poll, and the lateness of their timeouts.
constexpr Duration kExpiryScanInterval = std::chrono::milliseconds(1);

}  // namespace

ConnectionPool::ConnectionPool(CoreContext& context, CallQueues& queues, std::size_t max_pulled_bytes)
    : context_(context),
      queues_(queues),
      scheduler_(max_pulled_bytes),
      connections_(draw_random<std::uint64_t>(context.entropy)) {}

Peer& ConnectionPool::find_or_create_peer(const ServerName& server) {
  std::string key = server.to_string();
  if (const auto entry = peers_.find(key); entry != peers_.end()) return entry->second;
  Peer& peer = peers_
                   .try_emplace(std::move(key), ++last_peer_id_,
                                RouteSelector(server, context_.source_ports, context_.entropy))
                   .first->second;
  peers_by_id_[peer.id] = &peer;
  return peer;
}

void ConnectionPool::add_session(std::shared_ptr<ClientSession> session, const ServerName& server,
                                 SessionOptions options) {
  if (options.credit_count == 0) options.credit_count = options.slot_count + kDefaultSharedCreditCount;
  Peer& peer = find_or_create_peer(server);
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
  peer.total_slot_count += options.slot_count;
  peer.close_time = TimePoint::max();
  ++context_.statistics.client_sessions;
}

// No call refers to the session, so all of its slots are resolved and its index can be reused.
void ConnectionPool::destroy_session(ClientSession& session, TimePoint now) {
  CRPC_ASSERT(session.used_slot_count == 0 && session.queued_count == 0 && session.large_request_count == 0 &&
              session.used_shared_credit_count == 0);
  Peer& peer = *session.peer;
  peer.total_slot_count -= session.options.slot_count;
  peer.free_session_indices.push_back(session.index);
  peer.sessions[session.index].reset();
  --context_.statistics.client_sessions;
  if (peer.get_session_count() > 0) return;
  peer.close_time = now + kLingerDuration;
  schedule_peer(peer, now);
  erase_unused_peer(peer);
}

void ConnectionPool::erase_unused_peer(const Peer& peer) {
  if (peer.get_session_count() > 0 || !peer.connections.empty()) return;
  peers_by_id_.erase(peer.id);
  peers_.erase(peer.routes.get_name().to_string());
}

void ConnectionPool::schedule_peer(Peer& peer, TimePoint now) {
  if (peer.connection == nullptr && !peer.ready_sessions.empty())
    connections_.create_object(context_, queues_, peer);
  if (peer.connection != nullptr && peer.connection != receiving_connection_)
    scheduler_.schedule_connection(*peer.connection, now);
}

void ConnectionPool::update_connection(ClientConnection& connection, TimePoint now) {
  if (&connection == receiving_connection_) receiving_connection_ = nullptr;
  scheduler_.schedule_connection(connection, now);
  Peer& peer = connection.get_peer();
  if (peer.connection == &connection) return;
  // A retiring connection frees slots, and returns calls, for its successor.
  schedule_peer(peer, now);
  if (connection.get_state() != ClientConnection::State::kClosed) return;
  if (const Channel* channel = connection.get_channel()) local_ids_.erase(channel->peer_connection_id);
  connections_.destroy_object(connection);
  erase_unused_peer(peer);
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
                                 TimePoint now) {
  const auto* header = read_layout<DataHeader>(datagram);
  if (header == nullptr) {
    ++context_.statistics.datagrams_malformed;
  } else if (ClientConnection* connection = find_connection(header->connection_id)) {
    if (connection != receiving_connection_) {
      connection->prefetch_receive_state();
      update_receiving_connection(now);
    }
    receiving_connection_ = connection;
    connection->handle_data(*header, datagram, source, arrival_time, now);
  }
}

void ConnectionPool::handle_welcome(ByteView datagram, const Address& source, TimePoint arrival_time,
                                    TimePoint now) {
  const auto* welcome = open_authenticated<Welcome>(datagram);
  ClientConnection* connection =
      welcome != nullptr ? find_connection(welcome->handshake.client_connection_id) : nullptr;
  if (connection == nullptr) return;
  connection->handle_welcome(*welcome, source, arrival_time);
  if (const Channel* channel = connection->get_channel())
    local_ids_[channel->peer_connection_id] = connection->get_id();
  update_connection(*connection, now);
}

void ConnectionPool::handle_route_answer(const Notice& notice, const Address& source) {
  const auto entry = peers_by_id_.find(notice.handshake.client_connection_id);
  const RouteProbe* probe =
      entry != peers_by_id_.end() ? entry->second->routes.find_probe(notice.handshake.client_nonce) : nullptr;
  if (probe == nullptr || !is_from_dialled_server(notice, source, probe->route.address)) {
    ++context_.statistics.datagrams_stale;
  } else if (notice.value == 0) {
    entry->second->routes.record_answer(*probe, notice.incarnation);
  }
}

void ConnectionPool::handle_notice(ByteView datagram, const Address& source, TimePoint now) {
  const auto* notice = open_authenticated<Notice>(datagram);
  if (notice != nullptr && notice->reason == NoticeReason::kRouteAlive)
    return handle_route_answer(*notice, source);
  ClientConnection* connection =
      notice != nullptr ? find_connection(notice->handshake.client_connection_id) : nullptr;
  if (connection == nullptr) return;
  connection->handle_notice(*notice, source, now);
  update_connection(*connection, now);
}

void ConnectionPool::handle_reset(ByteView datagram, const Address& source, TimePoint now) {
  const auto* reset = open_authenticated<Reset>(datagram);
  if (reset == nullptr) return;
  const auto entry = local_ids_.find(reset->connection_id);
  if (entry == local_ids_.end()) {
    ++context_.statistics.datagrams_stale;
  } else if (ClientConnection* connection = find_connection(entry->second)) {
    connection->handle_reset(*reset, source, now);
    update_connection(*connection, now);
  }
}

void ConnectionPool::abandon_calls(Peer& peer, const CallExchange::CallSelector& select_call, TimePoint now) {
  // A callback can add a connection.
  for (ClientConnection* connection : std::vector(peer.connections)) {
    connection->abandon_calls(select_call, now);
    update_connection(*connection, now);
  }
}

bool ConnectionPool::run_connections(TimePoint receive_horizon, TimePoint now,
                                     const std::function<void()>& finish_callbacks) {
  update_receiving_connection(now);
  if (scheduler_.get_next_wake_time() > now) return false;

  boost::container::static_vector<ClientConnection*, kMaxConnectionsPerPoll> due_connections;
  while (due_connections.size() < kMaxConnectionsPerPoll) {
    ClientConnection* connection = scheduler_.take_due_connection(now);
    if (connection == nullptr) break;
    due_connections.push_back(connection);
  }
  // A deadline must not wait behind the transmissions of other connections.
  if (due_connections.size() == kMaxConnectionsPerPoll && now >= expiry_scan_time_) {
    expiry_scan_time_ = now + kExpiryScanInterval;
    for (const std::uint64_t id : scheduler_.list_due_connections(now)) {
      ClientConnection* connection = connections_.find_object(id);
      if (connection == nullptr || !connection->expire_calls(now)) continue;
      update_connection(*connection, now);
      finish_callbacks();
      now = context_.clock->get_time();
    }
  }
  for (ClientConnection* connection : due_connections) {
    if (connection != due_connections.front()) now = context_.clock->get_time();
    if (connection->expire_calls(now)) finish_callbacks();
    connection->poll_transmit(receive_horizon, now);
    const bool is_closed = connection->get_state() == ClientConnection::State::kClosed;
    update_connection(*connection, now);
    if (is_closed) finish_callbacks();
  }

  for (std::size_t count = 0; count < kMaxConnectionsPerPoll; ++count) {
    ClientConnection* connection = scheduler_.take_pulling_connection();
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
    connection.send_bulk_batch(scheduler_.get_free_pull_bytes(), now);
  update_connection(connection, now);
}

void ConnectionPool::handle_key_change(TimePoint now) {
  connections_.visit_objects([&](ClientConnection& connection) {
    const Channel* channel = connection.get_channel();
    if (channel == nullptr || channel->key_id == context_.key_ring.get_key_ids().front()) return;
    connection.start_retirement();
    update_connection(connection, now);
  });
}

void ConnectionPool::close_connections(const CallError& error, TimePoint now) {
  connections_.visit_objects([&](ClientConnection& connection) { connection.close_immediately(error, now); });
  for (auto& [name, peer] : peers_) queues_.fail_queued_calls(peer, error);
}

void ConnectionPool::list_connections(std::vector<ConnectionInfo>& output, TimePoint now) const {
  connections_.visit_objects(
      [&](const ClientConnection& connection) { output.push_back(connection.describe_connection(now)); });
}

}  // namespace crpc::detail
