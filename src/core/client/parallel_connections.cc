#include "core/client/parallel_connections.h"

#include "core/client/client_connection.h"

namespace crpc::detail {
namespace {

/// A connection takes queued calls until it has this many more than the least loaded one, plus a quarter.
constexpr std::size_t kMaxImbalanceCalls = 2;

}  // namespace

ClientConnection* find_least_loaded_connection(const Peer& peer) {
  ClientConnection* best_connection = peer.connection;
  std::size_t min_count = best_connection != nullptr && best_connection->can_take_call()
                              ? best_connection->get_call_count()
                              : SIZE_MAX;
  for (ClientConnection* connection : peer.parallel_connections) {
    if (connection->get_call_count() >= min_count || !connection->can_take_call()) continue;
    best_connection = connection;
    min_count = connection->get_call_count();
  }
  return best_connection;
}

// Large requests stay on one connection, which orders them by priority and finishes one after another. While
// that is silent, as when a handler blocks its socket, they must not hold up the calls behind them.
bool is_due_for_queued_call(const ClientConnection& connection) {
  const Peer& peer = connection.get_peer();
  if (!peer.large_ready_sessions.empty())
    return !connection.is_parallel() || (!is_orphaned(connection) && !peer.connection->is_server_answering());
  const std::size_t min_count = find_least_loaded_connection(peer)->get_call_count();
  return connection.get_call_count() <= min_count + min_count / 4 + kMaxImbalanceCalls;
}

void record_saturation(Peer& peer, std::size_t thread_count, TimePoint now) {
  peer.needs_parallel_connection |=
      peer.connection_count.record_saturation(now) && peer.parallel_connections.size() + 1 < thread_count;
}

bool is_orphaned(const ClientConnection& connection) {
  const ClientConnection* const first = connection.get_peer().connection;
  const ConnectionLink* const link = connection.find_link();
  return first == nullptr || first->find_link() == nullptr || first->get_route() != connection.get_route() ||
         (link != nullptr && link->incarnation != first->find_link()->incarnation);
}

TimePoint get_parallel_check_time(const ClientConnection& connection) {
  if (is_orphaned(connection)) return TimePoint{};
  const Peer& peer = connection.get_peer();
  return peer.parallel_connections.back() == &connection ? peer.connection_count.get_decrease_time()
                                                         : TimePoint::max();
}

bool take_parallel_retirement(const ClientConnection& connection, TimePoint now) {
  return now >= get_parallel_check_time(connection) &&
         (is_orphaned(connection) || connection.get_peer().connection_count.take_decrease(now));
}

}  // namespace crpc::detail
