// A parallel connection only follows Peer::connection: it goes to the same server by the same route with the
// same key, and retires when that no longer holds. Slots and credits are counted per session, so they bound
// all connections together.
#include "core/client/client_connection.h"

namespace crpc::detail {
namespace {

/// A connection takes queued calls until it has this many more than the least loaded one, plus a quarter.
constexpr std::size_t kMaxImbalanceCalls = 2;
/// The HELLO may wait behind the calls of the saturated thread.
constexpr Duration kParallelHelloTimeout = std::chrono::milliseconds(100);
/// After this much silence a successor gives up, and an ordinary handshake, which can change the route,
/// follows.
constexpr Duration kSuccessorHelloTimeout = std::chrono::seconds(1);
/// The same holds after more than this many consecutive evictions.
constexpr std::uint32_t kMaxSuccessorEvictionCount = 6;

}  // namespace

ClientConnection* ClientConnection::find_least_loaded(const Peer& peer) {
  ClientConnection* best_connection = peer.connection;
  std::size_t min_count = best_connection != nullptr && best_connection->can_take_call()
                              ? best_connection->get_call_count()
                              : SIZE_MAX;
  for (ClientConnection* connection : peer.parallel_connections) {
    if (connection->get_call_count() >= min_count || !connection->can_take_call() ||
        connection->is_successor())
      continue;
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

// Unless it is a successor, it sends one HELLO, because the next report of saturation causes another attempt.
void ClientConnection::run_parallel_handshake(TimePoint receive_horizon, TimePoint now) {
  if (receive_horizon < handshake_.get_hello_time()) return;
  const Duration silence_duration = handshake_.get_silence_duration();
  const bool is_timed_out =
      is_successor() ? silence_duration >= kSuccessorHelloTimeout : handshake_.has_unanswered_hello();
  if (is_timed_out || is_orphaned()) return set_state(State::kClosed);
  if (is_successor() && handshake_.get_key_id() == peer_.connection->get_channel()->key_id) {
    predecessor_id_ = 0;  // The server has rejected every earlier key, so the predecessor stays.
    return set_state(State::kClosed);
  }
  // At max_connections a repeated HELLO evicts the connection of the first.
  const Duration min_backoff = is_successor()
                                   ? std::max(compute_min_backoff(silence_duration, now),
                                              peer_.connection->link_->recovery.get_probe_timeout())
                                   : kParallelHelloTimeout;
  handshake_.send_hello(HelloPurpose::kConnect, peer_.verifier.get_service_name(),
                        is_successor() ? peer_.connection->describe_as_predecessor() : Predecessor{},
                        min_backoff, now);
}

ClientConnection* ClientConnection::finish_succession(TimePoint now) {
  if (state_ == State::kConnecting || (state_ == State::kEstablished && !is_validated(now))) return nullptr;
  ClientConnection* const predecessor = peer_.connection;
  const bool takes_over = state_ == State::kEstablished && !is_orphaned();
  if (!takes_over) start_retirement();
  const std::uint64_t predecessor_id = std::exchange(predecessor_id_, 0);
  if (predecessor == nullptr || predecessor->id_ != predecessor_id) return nullptr;
  if (reset_error_ != nullptr && peer_.eviction_count > 0 &&
      peer_.eviction_count <= kMaxSuccessorEvictionCount)
    return predecessor;
  predecessor->start_retirement();
  if (takes_over) {
    // Calls would queue behind an initial window.
    link_->flows[TrafficClass::kSmall].inherit_state(predecessor->link_->flows[TrafficClass::kSmall]);
    is_parallel_ = false;
    std::erase(peer_.parallel_connections, this);
    peer_.connection = this;
  }
  return predecessor;
}

bool ClientConnection::verify_parallel_server(std::uint64_t incarnation) {
  if (is_orphaned() || peer_.connection->link_->incarnation != incarnation) set_state(State::kClosed);
  return state_ != State::kClosed;
}

bool ClientConnection::is_orphaned() const {
  const ClientConnection* const first = peer_.connection;
  return first == nullptr || !first->link_ || first->handshake_.get_route() != handshake_.get_route() ||
         (is_successor() ? first->id_ != predecessor_id_
                         : link_ && link_->channel.key_id != first->link_->channel.key_id) ||
         (link_ && link_->incarnation != first->link_->incarnation);
}

TimePoint ClientConnection::get_parallel_check_time() const {
  if (is_orphaned()) return TimePoint{};
  return peer_.parallel_connections.back() == this && !is_successor()
             ? peer_.connection_count.get_decrease_time()
             : TimePoint::max();
}

void ClientConnection::check_parallel_retirement(TimePoint now) {
  if (now >= get_parallel_check_time() && (is_orphaned() || peer_.connection_count.take_decrease(now)))
    start_retirement();
}

}  // namespace crpc::detail
