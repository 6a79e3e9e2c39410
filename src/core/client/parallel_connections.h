#pragma once

// The rules for a peer's parallel connections, which use further threads of its server. Such a connection
// only follows Peer::connection: it goes to the same server by the same route, and retires when that no
// longer holds. Slots and credits are counted per session, so they bound all connections together.

#include "core/client/peer.h"

namespace crpc::detail {

/// Returns the connection of `peer` that has room and the fewest calls, or else Peer::connection.
ClientConnection* find_least_loaded_connection(const Peer& peer);
/// True if the next queued call is for `connection` and not for another of its peer.
bool is_due_for_queued_call(const ClientConnection& connection);

/// The server, which has `thread_count` threads, reports that a connection of `peer` saturates one. Sets
/// Peer::needs_parallel_connection if another one may be opened.
void record_saturation(Peer& peer, std::size_t thread_count, TimePoint now);

// `connection` is a parallel connection.

/// True if Peer::connection has ended, or leads elsewhere.
bool is_orphaned(const ClientConnection& connection);
/// Returns when take_parallel_retirement has work.
TimePoint get_parallel_check_time(const ClientConnection& connection);
/// Returns whether `connection` is to retire now.
bool take_parallel_retirement(const ClientConnection& connection, TimePoint now);

}  // namespace crpc::detail
