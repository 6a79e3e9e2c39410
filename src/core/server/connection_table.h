#pragma once

#include <memory>
#include <optional>
#include <unordered_map>

#include "core/core_context.h"
#include "core/server/server_connection.h"
#include "core/server/server_group.h"
#include "util/id_table.h"

namespace crpc::detail {

/// Calls that were already on their way when a key was retired still run.
inline constexpr Duration kRetiredKeyGracePeriod = std::chrono::milliseconds(500);

/// The lifetime of incoming connections: handshake, confirmation, expiry, retirement and RESET.
class ConnectionTable {
 public:
  /// Without `group` the endpoint is a server by itself.
  ConnectionTable(CoreContext& context, ServerMemory& memory, std::shared_ptr<ServerGroup> group,
                  std::size_t socket_index);

  void handle_hello(ByteView datagram, const ReceivedBatch& batch, TimePoint now);
  /// Handles a HELLO that another socket has authenticated and assigned to this one.
  void accept_forwarded_hello(const ReceivedHello& received, TimePoint now);
  /// Tells the sender of `batch` that the connection of `datagram` does not exist.
  void send_reset(const DataHeader& header, ByteView datagram, const ReceivedBatch& batch);

  bool empty() const { return connections_.size() == 0; }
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
  /// True if a connection with unacknowledged calls has expired since start_drain.
  bool has_expired_calls() const { return has_expired_calls_; }
  /// Starts the grace period of each connection whose key has left the key ring.
  void retire_removed_keys(TimePoint now);
  /// True if the client should move its new calls to another connection.
  bool is_retiring(const ServerConnection& connection) const {
    return is_draining_ || connection.key_expiry_time != TimePoint::max();
  }

  std::uint64_t get_incarnation() const { return incarnation_; }
  IntrusiveList<ServerConnection, ExpiryTag>& get_confirmed_connections() { return confirmed_; }

 private:
  /// Returns this socket's part of a limit of its home thread.
  std::size_t divide_limit(std::size_t limit) const {
    return group_ ? group_->divide_limit(limit, socket_index_) : limit;
  }
  /// Applies the current name of the connection's key.
  void assign_identity(ServerConnection& connection);
  bool owns_dialled_address(const ReceivedHello& received) const;
  void send_notice(const ReceivedHello& received, NoticeReason reason, std::uint64_t value);
  /// Ignores a retransmitted HELLO, whose nonce is in `wrong_service_nonces_`.
  void count_wrong_service_handshake(const Nonce& client_nonce);
  /// Returns the id of the predecessor of `hello`, or of the last of its confirmed successors. Returns
  /// nothing if `hello` is a late copy from the handshake of one of those.
  std::optional<std::uint64_t> find_entry_holder(const Hello& hello) const;
  /// Accepts or refuses a connection that was assigned to this socket.
  void admit_connection(const ReceivedHello& received, TimePoint now);
  ServerConnection& accept_connection(const ReceivedHello& received, TimePoint now);
  /// Returns the connection that shares the entry of `predecessor_id`, or null, and clears its
  /// `shares_entry`.
  ServerConnection* detach_successor(std::uint64_t predecessor_id);
  std::size_t count_used_entries() const {
    return connections_.size() - replacement_ids_.size() - successor_ids_.size();
  }
  std::size_t count_confirmed_connections() const { return connections_.size() - unconfirmed_count_; }
  void publish_connection_count();
  void postpone_expiry(ServerConnection& connection, TimePoint now);

  CoreContext& context_;
  ServerMemory& memory_;
  /// Null for a single thread.
  std::shared_ptr<ServerGroup> group_;
  std::uint64_t incarnation_;
  std::size_t socket_index_;
  std::size_t max_connections_ = divide_limit(context_.options.limits.max_connections);
  std::size_t max_unconfirmed_connections_ =
      std::max<std::size_t>(1, divide_limit(context_.options.limits.max_unconfirmed_connections));
  bool is_draining_ = false;
  bool has_expired_calls_ = false;
  IdTable<ServerConnection> connections_;
  /// Both lists are in order of expiry_time.
  IntrusiveList<ServerConnection, ExpiryTag> confirmed_;
  IntrusiveList<ServerConnection, ExpiryTag> unconfirmed_;
  std::size_t unconfirmed_count_ = 0;
  /// From the id of each connection with `is_superseded` to that of its confirmed successor.
  std::unordered_map<std::uint64_t, std::uint64_t> replacement_ids_;
  /// From the id of an unconfirmed connection to that of its predecessor.
  std::unordered_map<std::uint64_t, std::uint64_t> predecessor_ids_;
  /// From the id of a predecessor to that of the connection with `shares_entry`.
  std::unordered_map<std::uint64_t, std::uint64_t> successor_ids_;
  /// Those of the latest handshakes that expected another service name, newest first.
  std::array<Nonce, 8> wrong_service_nonces_{};
};

}  // namespace crpc::detail
