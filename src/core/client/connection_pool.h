#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "core/client/connection_scheduler.h"
#include "core/client/peer_timers.h"
#include "util/id_table.h"

namespace crpc::detail {

/// Owns the peers, their sessions and their connections, and routes datagrams and timers to them.
class ConnectionPool {
 public:
  ConnectionPool(CoreContext& context, CallQueues& queues, std::size_t max_pulled_bytes);

  /// `wake_endpoint` runs on any thread when a name has changed, and may outlive the pool.
  void set_wake_callback(std::function<void()> wake_endpoint) {
    peer_timers_.set_wake_callback(std::move(wake_endpoint));
  }

  /// `options` are valid. Throws Error at the session limit.
  void add_session(std::shared_ptr<ClientSession> session, const ServerName& server,
                   const SessionOptions& options);
  void destroy_session(ClientSession& session, TimePoint now);

  /// Call it when the peer's queues have changed. It connects if calls wait without a connection.
  void schedule_peer(Peer& peer, TimePoint now);
  /// Connects to `peer`, or keeps probing its server, as if a call were waiting.
  void connect_peer(Peer& peer, TimePoint now);
  /// Call it after every change to `connection`. It destroys a closed connection.
  void update_connection(ClientConnection& connection, TimePoint now);

  Peer* find_peer(std::uint64_t id) const;
  /// True if the servers of `peer` are down, unless its name may just have got other addresses.
  bool is_peer_down(const Peer& peer) const {
    return peer.health.is_down() && !peer_timers_.has_changed_peers();
  }
  std::size_t get_peer_count() const { return peers_.size(); }
  /// True if `connection` is handling datagrams, after which it is scheduled anyway.
  bool is_receiving(const ClientConnection& connection) const { return &connection == receiving_connection_; }
  bool is_receiving() const { return receiving_connection_ != nullptr; }

  void handle_data(ByteView datagram, const Address& source, TimePoint arrival_time, Duration queue_delay,
                   TimePoint now);
  void handle_welcome(ByteView datagram, const Address& source, TimePoint arrival_time, TimePoint now);
  void handle_reset(ByteView datagram, const Address& source, TimePoint arrival_time, TimePoint now);
  void handle_notice(ByteView datagram, const Address& source, TimePoint arrival_time, TimePoint now);

  /// Serves a bounded number of connections, small frames before bulk. Returns whether there was work.
  /// `finish_callbacks` runs between callbacks and the next transmission, so that a call which they cancel
  /// does not leave. If it returns true, nothing more is transmitted.
  bool run_connections(TimePoint receive_horizon, TimePoint now,
                       const std::function<bool()>& finish_callbacks);
  TimePoint get_next_wake_time() const {
    return std::min({scheduler_.get_next_wake_time(), peer_timers_.get_next_wake_time()});
  }

  /// Applies CallExchange::abandon_calls to every connection of `peer`.
  void abandon_calls(Peer& peer, const CallExchange::CallSelector& select_call, TimePoint now);
  /// Sends the untransmitted calls of `peer` to `address`; see RouteSelector::apply_redirect. Not for use
  /// inside a callback.
  void apply_redirect(Peer& peer, const Address& address, const AttemptStart& attempt_start, TimePoint now);
  /// Makes each connection offer the keys that the ring now has.
  void handle_key_change(TimePoint now);
  /// Closes every connection and fails every call.
  void close_connections(const CallError& error, TimePoint now);
  void list_connections(std::vector<ConnectionInfo>& output, TimePoint now) const;

 private:
  /// As CoreContext::open_control, and requires a key of the ring.
  template <class Body>
  const Body* open_authenticated(ByteView datagram);
  /// Counts the datagram as stale if there is no such connection.
  ClientConnection* find_connection(std::uint64_t id);
  void update_receiving_connection(TimePoint now);
  void send_bulk_batch(ClientConnection& connection);
  Peer& find_or_create_peer(const ServerName& server, const std::string& service_name,
                            std::uint32_t connection_index, bool follows_redirects, KeyScope key_scope);
  void erase_unused_peer(Peer& peer, TimePoint now);

  /// As open_authenticated for a Welcome or a Notice, and sets `parameters`.
  template <class Answer>
  const Answer* open_hello_answer(ByteView datagram, HandshakeParameters& parameters);
  /// Applies the verdict on the server that answered the handshake of `connection`. True if it is accepted.
  bool verify_server(ClientConnection& connection, std::uint64_t incarnation, std::string_view service_name,
                     TimePoint now);
  void handle_route_answer(const Notice& notice, std::string_view service_name, const Address& source,
                           TimePoint now);
  void run_peer_timers(TimePoint now);
  /// Call it after the route of `peer` may have changed without a failure, or a lookup has ended.
  void update_route(Peer& peer, TimePoint now);
  /// Never postpones the timer.
  void arm_peer_timer(Peer& peer, TimePoint now);

  CoreContext& context_;
  CallQueues& queues_;
  /// By Peer::key, then by age. A host name has several peers if its lookups return different addresses.
  std::multimap<std::string, Peer> peers_;
  std::unordered_map<std::uint64_t, Peer*> peers_by_id_;
  std::uint64_t last_peer_id_ = 0;
  ConnectionScheduler scheduler_;
  PeerTimers peer_timers_;
  IdTable<ClientConnection> connections_;
  /// From the id that the server issued to the local one, for RESET.
  std::unordered_map<std::uint64_t, std::uint64_t> local_ids_;
  /// The connection that handled the latest data datagram and has not been updated since.
  ClientConnection* receiving_connection_ = nullptr;
};

}  // namespace crpc::detail
