#pragma once

#include <memory>
#include <vector>

#include "core/core_context.h"
#include "core/server/server_connection.h"
#include "core/server/server_group.h"
#include "util/id_table.h"

namespace crpc::detail {

/// The lifetime of incoming connections: handshake, confirmation, expiry, retirement and RESET.
class ConnectionTable {
 public:
  /// Without `group` the endpoint is a server by itself.
  ConnectionTable(CoreContext& context, ServerMemory& memory, std::shared_ptr<const ServerGroup> group,
                  std::uint16_t group_index);

  void handle_hello(ByteView datagram, const Address& source, TimePoint now);
  /// Tells `source` that the connection of `datagram` does not exist.
  void send_reset(const DataHeader& header, ByteView datagram, const Address& source);

  ServerConnection* find_connection(std::uint64_t id) const { return connections_.find_object(id); }
  [[gnu::always_inline]] void prefetch_connection(std::uint64_t id) const { connections_.prefetch_entry(id); }
  /// Records an authenticated datagram, which confirms the connection and postpones its expiry.
  void record_activity(ServerConnection& connection, TimePoint now) {
    if (!connection.is_confirmed || connection.expiry_time < now + context_.options.tuning.idle_timeout) {
      postpone_expiry(connection, now);
    }
  }
  void remove_connection(ServerConnection& connection);
  void remove_all_connections();

  /// Removes a bounded number of connections that were silent up to `receive_horizon`.
  void expire_connections(TimePoint receive_horizon);
  TimePoint get_next_expiry_time() const;

  void start_drain();
  bool is_draining() const { return is_draining_; }
  /// Starts the grace period of each connection whose key has left the key ring.
  void retire_removed_keys(TimePoint now);
  /// True if the client should move its new calls to another connection.
  bool is_retiring(const ServerConnection& connection) const {
    return is_draining_ || connection.key_expiry_time != TimePoint::max();
  }

  std::uint64_t get_incarnation() const { return group_->incarnation; }
  IntrusiveList<ServerConnection, ExpiryTag>& get_confirmed_connections() { return confirmed_; }

 private:
  /// A recent assignment, so that a repeated HELLO does not skew the round-robin.
  struct Assignment {
    std::uint64_t client_connection_id = 0;
    std::size_t endpoint_index = 0;
  };

  bool owns_dialled_address(const Hello& hello, TimePoint now);
  std::size_t assign_endpoint(const Hello& hello);
  /// Applies the current name of the connection's key.
  void assign_identity(ServerConnection& connection);
  void accept_connection(const Hello& hello, const Address& source, TimePoint now);
  void postpone_expiry(ServerConnection& connection, TimePoint now);

  CoreContext& context_;
  ServerMemory& memory_;
  std::shared_ptr<const ServerGroup> group_;
  std::uint16_t group_index_;
  bool is_draining_ = false;
  IdTable<ServerConnection> connections_;
  /// Both lists are in order of expiry_time.
  IntrusiveList<ServerConnection, ExpiryTag> confirmed_;
  IntrusiveList<ServerConnection, ExpiryTag> unconfirmed_;
  std::size_t unconfirmed_count_ = 0;
  std::vector<Assignment> assignments_;
  std::size_t assignment_count_ = 0;
};

}  // namespace crpc::detail
