#pragma once

#include <memory>

#include "core/core_context.h"
#include "core/server/server_connection.h"
#include "core/server/server_group.h"
#include "util/id_table.h"

namespace crpc::detail {

/// The lifetime of incoming connections: their limits, confirmation, keys, expiry and RESET.
class ConnectionTable {
 public:
  /// A connection expires unless its client confirms it within this time.
  static constexpr Duration kUnconfirmedTimeout = std::chrono::seconds(5);

  /// Without `group` the endpoint is a server by itself.
  ConnectionTable(CoreContext& context, ServerMemory& memory, std::shared_ptr<ServerGroup> group,
                  std::size_t socket_index);

  /// True if every entry of max_connections belongs to a confirmed connection.
  bool is_full() const {
    return count_confirmed_connections() >= max_connections_ || !connections_.has_unused_ids();
  }
  /// Returns how many connections can be added before that evicts an unconfirmed one.
  std::size_t count_free_entries() const {
    return std::min(max_connections_ - connections_.size(),
                    max_unconfirmed_connections_ - unconfirmed_count_);
  }
  std::size_t get_unconfirmed_count() const { return unconfirmed_count_; }
  std::size_t get_max_unconfirmed_count() const { return max_unconfirmed_connections_; }
  /// Adds an unconfirmed connection. The table is not full.
  ServerConnection& add_connection(const Channel& channel, TimePoint now);
  /// Lets other connections resume from `connection` until it ends.
  void keep_secrets(ServerConnection& connection, const ResumptionSecret& root) {
    resumptions_->add_connection(connection.id, root);
    connection.keeps_secrets = true;
  }
  ResumptionTable& get_resumptions() { return *resumptions_; }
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
  /// Gives each connection the first key that its client offers and the key ring now has.
  void handle_key_change();
  /// Applies `frame`, of the client's packet `packet_number` with `header`, unless a later offer has
  /// overtaken it. Returns the answer.
  KeyChoiceFrame handle_key_offer(ServerConnection& connection, const KeyOfferFrame& frame,
                                  const ClientHeader& header, std::uint64_t packet_number);
  /// True if the client should move its new calls to another connection.
  bool is_retiring(const ServerConnection& connection) const {
    return is_draining_ || connection.is_retired || !connection.has_valid_key;
  }

  std::uint64_t get_incarnation() const { return incarnation_; }
  IntrusiveList<ServerConnection, ExpiryTag>& get_confirmed_connections() { return confirmed_; }

 private:
  /// Returns this socket's part of a limit of its home thread.
  std::size_t divide_limit(std::size_t limit) const {
    return group_ ? group_->divide_limit(limit, socket_index_) : limit;
  }
  /// Sets the key of `connection` and its identity. Without a common key, it keeps its last identity.
  void select_key(ServerConnection& connection);
  std::size_t count_confirmed_connections() const { return connections_.size() - unconfirmed_count_; }
  void publish_connection_count();
  void postpone_expiry(ServerConnection& connection, TimePoint now);

  CoreContext& context_;
  ServerMemory& memory_;
  /// Null for a single thread.
  std::shared_ptr<ServerGroup> group_;
  const std::shared_ptr<ResumptionTable> resumptions_ =
      group_ ? group_->get_resumptions() : std::make_shared<ResumptionTable>();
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
};

}  // namespace crpc::detail
