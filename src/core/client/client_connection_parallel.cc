// A parallel connection only follows Peer::connection: it goes to the same server by the same route,
// and retires when that no longer holds. Slots and credits are counted per session, so they bound
// all connections together.
#include "core/client/client_connection.h"

namespace crpc::detail {
namespace {

/// A connection takes queued calls until it has this many more than the least loaded one, plus a quarter.
constexpr std::size_t kMaxImbalanceCalls = 2;
/// The HELLO may wait behind the calls of the saturated thread.
constexpr Duration kParallelHelloTimeout = std::chrono::milliseconds(100);

}  // namespace

ClientConnection* ClientConnection::find_least_loaded(const Peer& peer) {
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
bool ClientConnection::is_due_for_queued_call() const {
  if (!peer_.large_ready_sessions.empty())
    return !is_parallel_ || (!is_orphaned() && peer_.connection->is_silent());
  const std::size_t min_count = find_least_loaded(peer_)->get_call_count();
  return get_call_count() <= min_count + min_count / 4 + kMaxImbalanceCalls;
}

void ClientConnection::record_saturation(TimePoint now) {
  requests_parallel_connection_ |= peer_.connection_count.record_saturation(now) &&
                                   peer_.parallel_connections.size() + 1 < link_->thread_count;
}

// It sends one HELLO, because the next report of saturation causes another attempt.
void ClientConnection::run_parallel_handshake(TimePoint receive_horizon, TimePoint now) {
  if (receive_horizon < handshake_.get_hello_time()) return;
  if (handshake_.has_unanswered_hello() || is_orphaned()) return set_state(State::kClosed);
  handshake_.send_hello(HelloPurpose::kConnect, peer_.verifier.get_service_name(), kParallelHelloTimeout,
                        now);
}

bool ClientConnection::verify_parallel_server(std::uint64_t incarnation) {
  if (is_orphaned() || peer_.connection->link_->incarnation != incarnation) set_state(State::kClosed);
  return state_ != State::kClosed;
}

bool ClientConnection::is_orphaned() const {
  const ClientConnection* const first = peer_.connection;
  return first == nullptr || !first->link_ || first->handshake_.get_route() != handshake_.get_route() ||
         (link_ && link_->incarnation != first->link_->incarnation);
}

TimePoint ClientConnection::get_parallel_check_time() const {
  if (is_orphaned()) return TimePoint{};
  return peer_.parallel_connections.back() == this ? peer_.connection_count.get_decrease_time()
                                                   : TimePoint::max();
}

void ClientConnection::check_parallel_retirement(TimePoint now) {
  if (now >= get_parallel_check_time() && (is_orphaned() || peer_.connection_count.take_decrease(now)))
    start_retirement();
}

}  // namespace crpc::detail
