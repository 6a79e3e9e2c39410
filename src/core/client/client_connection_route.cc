#include <fmt/format.h>

#include <algorithm>

#include "core/client/client_connection.h"
#include "crpc/builtin_methods.h"
#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// A silent server may only be paused, so its calls keep their slots after another server has taken over.
/// From this much silence on they give way to calls that wait for a slot or for credits.
constexpr Duration kSupersededSilence = std::chrono::milliseconds(1500);
/// The same after the application has named the successor, as when it promotes a standby.
constexpr Duration kReplacedSilence = std::chrono::milliseconds(40);
/// The silence may have begun with a pause of the whole server, so this much of it must follow the detection
/// of a stuck thread.
constexpr Duration kMinStuckDuration = std::chrono::milliseconds(500);
constexpr CallError kSuperseded{Status::kSessionReset,
                                {"the server was silent, and another one answers for its name or address"}};
constexpr CallError kThreadStuck{Status::kSessionReset,
                                 {"the server answers, but the thread of this connection was silent"}};
/// The answers to the probes of a PortComparison get two probe timeouts, and at least this long.
constexpr Duration kMinTrialDuration = std::chrono::milliseconds(20);
/// A route search can take longer than the calls that started it, so without calls an unanswered handshake
/// continues until this much silence.
constexpr Duration kMaxSearchSilence = std::chrono::seconds(1);

}  // namespace

bool ClientConnection::is_searching_other_address() const {
  return is_awaiting_answer() && handshake_.has_unanswered_hello() &&
         handshake_.get_silence_duration() < kMaxSearchSilence && peer_.routes.has_other_address();
}

void ClientConnection::run_handshake(TimePoint receive_horizon, TimePoint now) {
  const bool is_needed = peer_.queued_count > 0;
  // A new call starts another handshake, so that it does not wait for the backoff of this one.
  if (is_needed ? is_search_only_ : !is_searching_other_address()) return set_state(State::kClosed);
  is_search_only_ = !is_needed;
  if (receive_horizon < handshake_.get_hello_time()) return;
  const Route& route = handshake_.get_route();
  if (peer_.routes.get_route() != route) return set_state(State::kClosed);
  if (!handshake_.has_unanswered_hello()) {
    peer_.routes.refresh_name(now);
  } else {
    // A closed port is normal during a restart, so it hastens the search only if there is another address.
    const bool is_definite =
        handshake_.has_refusal() || (context_.path_errors.find_cause(route.address, now) &&
                                     peer_.routes.get_name().get_addresses().size() > 1);
    if (report_route_failure(is_definite, now)) return set_state(State::kClosed);
  }

  awaits_inspection_ = !peer_.ready_sessions.empty() && peer_.large_ready_sessions.empty() &&
                       is_inspection_method(peer_.ready_sessions.front().get_ready_call()->method);
  const Duration silence_duration = handshake_.get_silence_duration();
  silent_peer_entry_.set_silent(true);
  handshake_.send_hello(awaits_inspection_ ? HelloPurpose::kInspect : HelloPurpose::kConnect,
                        peer_.verifier.get_service_name(), compute_min_backoff(silence_duration, now), now);
}

void ClientConnection::handle_wrong_service(bool fails_calls, TimePoint now) {
  const CallError error{Status::kWrongService, {}, &peer_.verifier.get_mismatch_message()};
  handshake_.record_refusal(error);
  if (!fails_calls) return;
  if (!report_route_failure(true, now)) queues_.fail_queued_calls(peer_, error);
  set_state(State::kClosed);
}

void ClientConnection::follow_route_change() {
  if (detect_route_change()) start_retirement();
}

bool ClientConnection::report_route_failure(bool is_definite, TimePoint now) {
  RouteSelector& routes = peer_.routes;
  if (routes.get_route() != handshake_.get_route()) return true;
  send_route_probes(context_, routes.record_failure(is_definite, link_ ? link_->incarnation : 0, now), peer_);
  return detect_route_change();
}

bool ClientConnection::detect_route_change() {
  const RouteSelector& routes = peer_.routes;
  const Route& route = routes.get_route();
  if (route == handshake_.get_route()) return false;
  ++context_.statistics.route_changes;
  context_.options.log(
      LogLevel::kInfo,
      fmt::format(
          "{} is now reached at {}{}", routes.get_name().to_string(), route.address.to_string(),
          route.source_port != handshake_.get_route().source_port ? " from another source port" : ""));
  return true;
}

void ClientConnection::report_route_progress() {
  if (peer_.routes.get_route() != handshake_.get_route()) return;
  // Only a completed search shows a silent connection that its thread is stuck, and lets it retire.
  const auto awaits_search = [this](const ClientConnection* other) {
    if (other == this || !other->link_ || !other->is_silent()) return false;
    return other->state_ == State::kEstablished ||
           (other->state_ == State::kRetiring && other->stuck_probe_count_ < RouteSearch::kAttemptCount &&
            other->handshake_.get_route() == handshake_.get_route() &&
            other->link_->incarnation == link_->incarnation);
  };
  if (std::ranges::none_of(peer_.connections, awaits_search)) peer_.routes.record_progress();
  context_.path_errors.record_delivery(link_->channel.address);
}

// A transmitted call could not run on another server anyway: only its own has the connection's keys.
void ClientConnection::handle_silence(TimePoint now) {
  RouteSelector& routes = peer_.routes;
  if (preemption_ && !preemption_->is_for_hung_calls) preemption_.reset();
  const bool is_stuck = stuck_probe_count_ == RouteSearch::kAttemptCount;
  if (!is_stuck && !report_route_failure(false, now)) {
    const bool has_calls = get_call_count() + peer_.queued_count > 0;
    stuck_probe_count_ =
        has_calls && routes.would_server_accept_connection(link_->incarnation) ? stuck_probe_count_ + 1 : 0;
    if (stuck_probe_count_ == RouteSearch::kAttemptCount) {
      // If search_own_server moves this connection, the peer's route must not look like that of another
      // server.
      routes.change_route(routes.get_route(), link_->incarnation);
      stuck_time_ = now;
      had_parallel_connections_ = !peer_.parallel_connections.empty();
      start_retirement();
    }
    return;
  }
  if (!is_stuck && routes.get_incarnation() == link_->incarnation)
    return move_to_route(routes.get_route(), now);
  start_retirement();
  const bool is_replaced =
      routes.is_chosen_by_application() && routes.get_route().address != link_->channel.address;
  Duration excess_silence =
      link_->recovery.get_silence_duration() - (is_replaced ? kReplacedSilence : kSupersededSilence);
  if (is_stuck && !is_replaced)
    excess_silence = std::min(excess_silence, now - stuck_time_ - kMinStuckDuration);
  // A session with more calls than slots always waits for one, although its other connections serve it.
  const bool awaits_handler = is_stuck && !is_replaced && had_parallel_connections_ &&
                              has_progress_on_other_connection(now - kSupersededSilence);
  if (excess_silence >= Duration::zero()) {
    preemption_ = Preemption{now - excess_silence, is_stuck && !is_replaced ? kThreadStuck : kSuperseded,
                             false, !awaits_handler};
    check_preemption(now);
    if (state_ == State::kClosed) return;
  }
  search_own_server(now);
}

bool ClientConnection::has_progress_on_other_connection(TimePoint min_send_time) const {
  return std::ranges::any_of(peer_.connections, [&](const ClientConnection* other) {
    return other != this && other->link_ && other->link_->incarnation == link_->incarnation &&
           other->link_->recovery.get_acked_send_time() >= min_send_time;
  });
}

void ClientConnection::compare_source_ports(TimePoint now) {
  if (!port_comparison_)
    port_comparison_ = std::make_unique<PortComparison>(context_.source_ports, context_.entropy);
  const Route& route = handshake_.get_route();
  const bool is_current = peer_.connection == this && peer_.routes.get_route() == route;
  if (port_comparison_->has_trial()) {
    const std::optional<Route> new_route = port_comparison_->finish_due_trial(link_->incarnation, now);
    if (new_route && is_current && new_route->address == route.address) {
      peer_.routes.change_route(*new_route, link_->incarnation);
      if (detect_route_change()) move_to_route(*new_route, now);
    }
  } else if (is_current) {
    const Duration timeout = std::max(kMinTrialDuration, 2 * link_->recovery.get_probe_timeout());
    send_route_probes(context_, port_comparison_->start_due_trial(route, timeout, now), peer_);
  }
  is_comparing_ports_ = port_comparison_->has_trial();
}

void ClientConnection::search_own_server(TimePoint now) {
  if (!own_search_) own_search_ = std::make_unique<RouteSearch>(context_.source_ports, context_.entropy, now);
  const RouteProbe* answer = own_search_->find_best_answer(link_->incarnation);
  if (answer != nullptr && answer->incarnation == link_->incarnation &&
      answer->route != handshake_.get_route()) {
    move_to_route(answer->route, now);
    own_search_.reset();
  } else if (own_search_->is_round_due(now)) {
    send_route_probes(context_, own_search_->start_round(handshake_.get_route(), {}, now), peer_);
  }
}

RouteProbe* ClientConnection::find_probe(const ProbeNonce& nonce) {
  RouteProbe* probe = own_search_ ? own_search_->find_probe(nonce) : nullptr;
  return probe == nullptr && port_comparison_ ? port_comparison_->find_probe(nonce) : probe;
}

void ClientConnection::move_to_route(const Route& route, TimePoint now) {
  handshake_.set_route(route);
  link_->channel.address = welcome_source_ = route.address;
  link_->channel.local_address = route.get_local_address();
  link_->mtu.handle_route_change(now);
}

void ClientConnection::handle_path_frames(ByteView frames) {
  decode_server_frames(frames, [&]<class Frame>(const Frame& frame) {
    if constexpr (std::is_same_v<Frame, MtuReplyFrame>) link_->mtu.handle_reply(frame);
    if constexpr (std::is_same_v<Frame, PathChallengeFrame>) link_->challenge_token = frame.token;
  });
}

void ClientConnection::send_path_response(TimePoint now) {
  PacketBuilder builder = begin_control_datagram(now);
  builder.write_frame<PathResponseFrame>(*std::exchange(link_->challenge_token, std::nullopt));
  builder.send_batch();
}

}  // namespace crpc::detail
