#include "replication/client/shard_resolver.h"

#include <fmt/format.h>

#include <algorithm>

#include "crpc/replication/recovery.h"

namespace crpc::replication::detail {
namespace {

/// A silent connection that finishes not even its oldest call between two ticks makes the client watch for a
/// takeover. That is early enough to have connections to the backups before an election ends.
constexpr Duration kTickInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxTickInterval = std::chrono::milliseconds(500);
/// A primary that answers probes is almost always just slow, and a watch for each of its calls would cost
/// more than the calls. But its log thread may hang, so a call of this age counts as a stall too.
constexpr Duration kAnsweredStallAge = std::chrono::seconds(1);
/// A connection among hundreds probes so rarely that it counts as silent only long after an election.
constexpr Duration kUnansweredStallAge = std::chrono::milliseconds(30);
/// As kAnsweredStallAge, for an opening or a resolution.
constexpr Duration kAnsweredWaitAge = std::chrono::milliseconds(500);
/// A connection is awaited for this long after a call, which may expire before any watch or repeated opening.
constexpr Duration kMinWaitDuration = std::chrono::milliseconds(100);
/// A primary whose answer was late may be silent for twice that delay, up to this limit. One that has
/// postponed a HELLO gets the whole limit.
constexpr Duration kMaxAnswerGap = std::chrono::milliseconds(500);
/// A primary hands over if most clients have had no answer for this long.
constexpr Duration kCutOffAge = std::chrono::milliseconds(100);
constexpr Duration kMinAttemptBackoff = std::chrono::microseconds(500);
constexpr Duration kMaxAttemptBackoff = std::chrono::milliseconds(50);
/// A backoff adds at most the stall so far, divided by this, to a gap.
constexpr int kAttemptBackoffDivisor = 16;
/// The witness learns this often of commands that it cannot tell from queries.
constexpr Duration kConfirmInterval = std::chrono::seconds(4);
constexpr Duration kConfirmRetryInterval = std::chrono::milliseconds(500);
constexpr Duration kClaimInterval = std::chrono::seconds(1);
/// It covers the transfer of a large result. A new primary gets a new request at once.
constexpr Duration kResolveTimeout = std::chrono::seconds(30);
/// After this long the release of a connection is left to its expiry.
constexpr Duration kReleaseTimeout = std::chrono::seconds(2);
/// A client that has found commits missing connects this often, in case the complete history returns.
constexpr Duration kRollbackRetryInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxDelayedCalls = 16384;

constexpr CallError kPrimaryDeposed{Status::kSessionReset, {"its server is no longer the shard's primary"}};
constexpr CallError kShardRolledBack{Status::kUnavailable,
                                     {"the shard was rolled back: it lacks commits that this client has "
                                      "seen. Its calls resume once 'crpc shard "
                                      "recover' has accepted the loss"}};
constexpr CallError kConnectionNotOpened{
    Status::kTimeout, {"the shard's primary has not opened the connection within the call's timeout"}};

ResolvedOutcome make_unknown_outcome(std::string_view reason) {
  return {Status::kOutcomeUnknown, Execution::kUnknown, 0, as_bytes(reason)};
}

/// True if `connection` repeats its HELLO or probes, and nothing that it has sent in the `min_age` before
/// `horizon` has an answer.
bool lacks_answer(ClientConnection& connection, TimePoint horizon, Duration min_age = kUnansweredStallAge) {
  if (connection.is_awaiting_answer()) {
    const crpc::detail::Handshake& handshake = connection.get_handshake();
    return handshake.has_unanswered_hello() && handshake.get_first_hello_time() + min_age <= horizon;
  }
  const crpc::detail::ConnectionLink* const link = connection.find_link();
  return link != nullptr && link->recovery.get_probe_count() > 0 &&
         link->recovery.get_acked_send_time() + min_age <= horizon;
}

/// Returns the age from which the oldest call of `connection` is stalled. Requires a link.
Duration get_min_stall_age(ClientConnection& connection, TimePoint horizon) {
  if (!connection.is_server_answering()) return kTickInterval;
  return lacks_answer(connection, horizon) ? kUnansweredStallAge : kAnsweredStallAge;
}

/// True if the primary has postponed the latest HELLO. It is then alive, and overloaded by all of its
/// clients.
bool awaits_retry_time(ClientConnection* connection) {
  return connection != nullptr && connection->is_awaiting_answer() &&
         connection->get_handshake().is_postponed() && !connection->get_handshake().has_unanswered_hello();
}

}  // namespace

ServerName ShardResolver::make_shard_name(const std::shared_ptr<const ShardDirectory>& directory,
                                          std::uint32_t shard_index) {
  using crpc::detail::NameState;
  // Sessions share a peer if this text is equal.
  std::string text =
      fmt::format("{}@{}", directory->make_service_name(shard_index), directory->seeds.to_string());
  if (const std::size_t number = directory->cluster->get_number(); number > 0)
    text += fmt::format("~{}", number);
  const auto state = std::make_shared<NameState>(std::move(text), directory->seeds.get_addresses(), nullptr);
  state->resolver_factory = [directory, shard_index, name = state.get()](
                                crpc::detail::EventLoop& loop, const crpc::detail::ClientSession& session) {
    return std::make_shared<ShardResolver>(loop, session, NameState::make_name(name->shared_from_this()),
                                           directory, shard_index);
  };
  return NameState::make_name(state);
}

ShardResolver::ShardResolver(crpc::detail::EventLoop& loop, const crpc::detail::ClientSession& session,
                             ServerName name, const std::shared_ptr<const ShardDirectory>& directory,
                             std::uint32_t shard_index)
    : loop_(loop),
      peer_(*session.peer),
      name_(std::move(name)),
      connection_index_(session.options.connection_index),
      service_name_(directory->make_service_name(shard_index)),
      locator_(ShardLocator::find_or_create(loop, directory, shard_index)),
      tick_share_(locator_->get_budget().make_tick_share()),
      retained_calls_(loop.get_client().get_queues()),
      confirm_time_(loop.get_time() + kConfirmInterval) {
  locator_->add_listener(*this);
  if (const auto& location = locator_->get_location()) {
    peer_.routes.set_only_address(location->primary);
    connect_time_ = TimePoint{};
  } else {
    refusal_reason_ = fmt::format("no seed of {} has answered", name_.to_string());
  }
  peer_.statistics = loop.get_context().statistics.peers.share_row(
      peer_.routes.get_route().address.to_string(), service_name_);
}

// The core's notifications.

bool ShardResolver::handle_queue_change(TimePoint now) {
  has_queue_change_ = true;
  queue_change_time_ = now;
  start_ticks(now);
  // An urgent task precedes the transmission of the new call, so the request needs no datagram of its own.
  if (now >= confirm_time_) [[unlikely]] {
    confirm_time_ = now + kConfirmInterval;
    loop_.post_urgent_task([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->confirm_commands();
    });
  }
  return now >= connect_time_ && !has_new_primary_;
}

void ShardResolver::handle_connection_change(ClientConnection& connection, TimePoint now) {
  start_ticks(now);
  crpc::detail::CallExchange* const exchange = connection.find_exchange();
  if (exchange == nullptr) {
    if (!awaits_retry_time(&connection)) return;
    overdue_time_ = connection.get_handshake().get_hello_time() + kMaxAnswerGap;
    record_opening_progress(now);
    return;
  }
  if (const TimePoint send_time = connection.find_link()->recovery.get_acked_send_time();
      send_time > acked_send_time_)
    record_answer(acked_send_time_ = send_time);
  if (!exchange->has_resolver()) {
    record_answer(connection.get_handshake().get_first_hello_time());
    record_opening_progress(now);
    set_tick_time(std::min(tick_time_, now + kTickInterval));
    exchange->attach_resolver(*this, connection.get_id());
    exchange->set_admission_paused(true);
    connections_[connection.get_id()].core = &connection;
    schedule_step(TimePoint{});
  }
  if (connection.get_state() != ClientConnection::State::kClosed) return;
  Connection& ended = connections_.at(connection.get_id());
  // Unless the client has ended it, a takeover is the likely cause. The backups get a tick to report that,
  // which saves handshakes with the old primary.
  const bool is_deposed = ended.state == ConnectionState::kDeposed;
  const TimePoint request_time = is_deposed ? now : now + kTickInterval;
  ended = {.state = ConnectionState::kEnded,
           .proof = ended.proof,
           .epoch = ended.epoch,
           .replicated_methods = std::move(ended.replicated_methods),
           .query_methods = std::move(ended.query_methods),
           .request_time = request_time,
           .request_number = ended.request_number + 1,
           .end_time = now};
  if (!is_deposed && retained_calls_.has_unresolved_calls(connection.get_id())) {
    record_failure(now);
    connect_time_ = std::max(connect_time_, request_time);
  }
  schedule_step(TimePoint{});
}

void ShardResolver::record_answer(TimePoint send_time) {
  const TimePoint horizon = loop_.get_receive_horizon();
  overdue_time_ = horizon + std::min(2 * (horizon - send_time), kMaxAnswerGap);
}

void ShardResolver::record_opening_progress(TimePoint now) {
  if (has_failure_) return;
  if (wait_time_ != TimePoint::max()) wait_time_ = now;
  stall_time_ = TimePoint::max();
  locator_->end_stall(*this);
}

// The other errors concern the client's own configuration, so waiting would only delay their report.
bool ShardResolver::handle_connect_error(const CallError& error) {
  if (error.status != Status::kServerDraining && error.status != Status::kWrongService &&
      error.status != Status::kServerOverloaded)
    return false;
  connect_time_ = record_failure(loop_.get_time());
  set_refusal_reason(Status::kUnavailable,
                     fmt::format("the primary of {} refused the connection: {}", service_name_,
                                 error.message != nullptr ? *error.message : error.text.format_message()));
  return true;
}

std::optional<CallError> ShardResolver::explain_queue_timeout() const {
  if (witness_.has_loss()) return kShardRolledBack;
  if (!refusal_reason_.empty()) return CallError{refusal_status_, {}, &refusal_reason_};
  // The core would take these timeouts for an overload, and shed the next calls once the connection is open.
  if (has_connection(ConnectionState::kUnopened) && !has_connection(ConnectionState::kOpen))
    return kConnectionNotOpened;
  return std::nullopt;
}

bool ShardResolver::handle_refusal(std::uint64_t connection_id, const Call& call, const Completion& refusal,
                                   bool is_from_handler, TimePoint now) {
  const bool is_server_leaving =
      refusal.status == Status::kServerDraining &&
      (!is_from_handler || as_text(refusal.payload) == crpc::detail::kServerStoppingMessage);
  if (is_server_leaving ||
      (refusal.status == Status::kUnavailable && refusal.error_code == kNotServingErrorCode)) {
    Connection& connection = connections_.at(connection_id);
    connection.state = std::max(connection.state, ConnectionState::kRefusing);
    connection.core->find_exchange()->set_admission_paused(true);
    connect_time_ = std::max(record_failure(now, refusal.error_code), now + kTickInterval);
    set_refusal_reason(Status::kUnavailable, CallResult(refusal).get_error_message());
    return !call.is_completed;
  }
  // Each delay doubles the call's age, so an overloaded shard gets few repetitions, and none that is late.
  return refusal.status == Status::kServerOverloaded && !call.is_completed &&
         call.deadline - now > 3 * std::max(now - call.submit_time, kTickInterval) &&
         retained_calls_.get_delayed_count() < kMaxDelayedCalls;
}

void ShardResolver::take_refused_call(DetachedCall& call, const Completion& refusal, TimePoint now) {
  if (refusal.status != Status::kServerOverloaded) return retained_calls_.add_repeated_call(call);
  retained_calls_.add_delayed_call(call, now + (now - call.submit_time));
  schedule_step(call.deadline);
}

void ShardResolver::take_unresolved_call(std::uint64_t connection_id, DetachedCall& call) {
  retained_calls_.add_unresolved_call(connection_id, call);
}

void ShardResolver::abandon_calls(const CallSelector& select_call, TimePoint now) {
  retained_calls_.abandon_calls(select_call, now);
}

void ShardResolver::fail_calls(const CallError& error, TimePoint now) {
  is_shut_down_ = true;
  locator_->end_stall(*this);
  retained_calls_.fail_calls(error, now);
}

// The locator's notifications.

// Without calls, the resolver follows only at its next one, so that idle connections do not delay the others.
void ShardResolver::handle_new_primary() {
  const ShardLocation& location = *locator_->get_location();
  const bool has_same_address = peer_.routes.get_route().address == location.primary;
  for (auto& [id, connection] : connections_) {
    const bool may_continue =
        connection.epoch == 0 ? stall_time_ == TimePoint::max() : connection.epoch == location.epoch;
    if (connection.core == nullptr || (has_same_address && may_continue)) continue;
    connection.state = ConnectionState::kDeposed;
    connection.core->find_exchange()->set_admission_paused(true);
  }
  has_new_primary_ = true;
  locator_->end_stall(*this);
  if (tick_time_ != TimePoint::max()) schedule_step(TimePoint{});
}

void ShardResolver::handle_end_of_wait() {
  if (is_refused_) schedule_step(TimePoint{});
}

void ShardResolver::set_refusal_reason(Status status, std::string reason) {
  // A seed's timeout must not hide the error in the configuration that another has reported.
  if (!locator_->get_location() && status == Status::kUnavailable && refusal_status_ != status) return;
  refusal_status_ = status;
  refusal_reason_ = std::move(reason);
}

bool ShardResolver::has_connection(ConnectionState state) const {
  return std::ranges::any_of(connections_,
                             [state](const auto& entry) { return entry.second.state == state; });
}

template <class Predicate>
bool ShardResolver::has_primary_connection(Predicate predicate) const {
  if (std::ranges::any_of(peer_.connections, predicate)) return true;
  ClientConnection* const core =
      retained_calls_.has_unresolved_calls() ? locator_->find_primary_connection() : nullptr;
  return core != nullptr && (core->is_awaiting_answer() || core->get_call_count() > 0) && predicate(core);
}

bool ShardResolver::is_primary_silent() const {
  return !witness_.has_loss() && !has_primary_connection([](ClientConnection* connection) {
    return connection->is_server_answering();
  });
}

bool ShardResolver::is_cut_off() const {
  const TimePoint horizon = loop_.get_receive_horizon();
  return !witness_.has_loss() && stall_time_ <= horizon - kCutOffAge && horizon >= overdue_time_ &&
         !has_primary_connection([horizon](ClientConnection* connection) {
           // A recent handshake may have replaced a silent connection, so it counts only with an answer.
           return connection->is_awaiting_answer() ? connection->get_handshake().is_postponed()
                                                   : !lacks_answer(*connection, horizon, kCutOffAge);
         });
}

bool ShardResolver::is_primary_slow() const {
  return refusal_reason_.empty() && !witness_.has_loss() &&
         loop_.get_receive_horizon() < overdue_time_ + kCutOffAge;
}

void ShardResolver::handle_serving_location(const ShardLocation& location) {
  if (location.epoch >= witness_.get_max_epoch() || loop_.get_time() < claim_time_) return;
  claim_time_ = loop_.get_time() + kClaimInterval;
  RollbackWitness::ConnectionIds connection_ids;
  const Buffer request = encode_client_message(
      ReleaseRequest{{}, list_claims(connection_ids), locator_->get_expected_cluster_id()});
  const auto apply_verdicts = [weak_self = weak_from_this(), connection_ids](const CallResult& result) {
    const auto self = weak_self.lock();
    const auto response = decode_client_message<ReleaseResponse>(result.response());
    if (self && response) self->witness_.apply_verdicts(connection_ids, response->findings);
  };
  try {
    locator_->open_replica_session(location.primary)
        .call(kReleaseConnectionMethod, request, {}, apply_verdicts);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): this host lacks the address's IP version.
  }
}

// Steps.

void ShardResolver::schedule_step(TimePoint time) {
  if (time == TimePoint::max() || (timer_ && timer_->first <= time)) return;
  if (timer_) loop_.cancel_timer(*timer_);
  timer_ = loop_.start_timer(time, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->run_step();
  });
}

void ShardResolver::start_ticks(TimePoint now) {
  if (tick_time_ != TimePoint::max()) [[likely]]
    return;
  set_connecting(connections_.empty());
  set_tick_time(locator_->get_location() ? now + kTickInterval : now);
  schedule_step(has_new_primary_ || has_connection(ConnectionState::kUnopened) ? TimePoint{} : tick_time_);
}

void ShardResolver::set_tick_time(TimePoint time) {
  tick_time_ = time;
  tick_share_.set_active(time != TimePoint::max());
}

void ShardResolver::set_connecting(bool is_connecting) {
  if (std::exchange(is_connecting_, is_connecting) != is_connecting)
    locator_->add_connecting_listeners(is_connecting ? 1 : -1);
}

TimePoint ShardResolver::record_failure(TimePoint now, std::uint32_t error_code) {
  stall_time_ = std::min(stall_time_, now);
  has_failure_ = true;
  is_refused_ = error_code == kNotServingErrorCode;
  set_connecting(false);
  schedule_step(TimePoint{});
  return now + locator_->get_budget().scale_tick_interval(std::clamp(
                   (now - stall_time_) / kAttemptBackoffDivisor, kMinAttemptBackoff, kMaxAttemptBackoff));
}

void ShardResolver::run_step() {
  if (timer_) loop_.cancel_timer(*std::exchange(timer_, std::nullopt));
  if (is_shut_down_) return;
  // Without sessions the peer has no call, and the end of its last connection destroys it.
  if (peer_.get_session_count() == 0) {
    record_contact();
    set_tick_time(TimePoint::max());
    locator_->end_stall(*this);
    return;
  }
  const TimePoint now = loop_.get_time();
  try {
    advance_calls(now);
  } catch (const std::exception& error) {  // No memory, or a replica's address family is not available.
    schedule_step(std::min(now + kTickInterval, retained_calls_.get_min_deadline()));
    set_refusal_reason(Status::kUnavailable, error.what());
  }
}

void ShardResolver::advance_calls(TimePoint now) {
  if (has_new_primary_) follow_new_primary(now);
  end_connections(now);
  retained_calls_.expire_calls(refusal_reason_, now);
  if (now >= tick_time_) run_tick(now);
  report_stall(now);
  retained_calls_.queue_repeated_calls();
  if (peer_.queued_count > 0) get_pool().schedule_peer(peer_, now);
  if (!is_refused_ || !locator_->is_awaiting_service()) send_requests(now);
  schedule_step(std::min({tick_time_, retained_calls_.get_min_deadline(),
                          connect_time_ > now ? connect_time_ : TimePoint::max()}));
}

void ShardResolver::report_stall(TimePoint now) {
  if (stall_time_ > now || awaits_retry_time(peer_.connection)) return locator_->end_stall(*this);
  if (now < watch_time_) return schedule_step(watch_time_);
  if (is_connecting_ && now < compute_connecting_watch_time())  // The delay falls.
    return schedule_step(now + std::max(kTickInterval, (now - stall_time_) / 4));
  locator_->start_stall(*this, stall_time_);
}

// The stall ends soon after its calls have expired, so a later watch would never be sent.
TimePoint ShardResolver::compute_connecting_watch_time() {
  if (peer_.queued_count == 0 && !retained_calls_.has_unresolved_calls()) return stall_time_;
  const TimePoint time = stall_time_ + locator_->get_connecting_delay();
  if (peer_.ready_sessions.empty()) return time;
  const DetachedCall& call = *peer_.ready_sessions.front().get_ready_call();
  return std::min(time, call.submit_time + (call.deadline - call.submit_time) / 2);
}

void ShardResolver::record_contact() {
  for (const auto& [id, connection] : connections_) {
    if (connection.core != nullptr && connection.state == ConnectionState::kOpen)
      locator_->record_contact(connection.core->find_link()->recovery.get_acked_send_time());
  }
}

void ShardResolver::run_tick(TimePoint now) {
  record_contact();
  retained_calls_.release_delayed_calls(now);
  if (detect_stall(now)) {
    stall_time_ = std::min(stall_time_, now);
  } else {
    stall_time_ = TimePoint::max();
    has_failure_ = is_refused_ = false;
    if (wait_time_ == TimePoint::max()) set_connecting(false);
    if (locator_->get_location()) refusal_reason_.clear();
    if (has_connection(ConnectionState::kOpen)) {
      locator_->end_stall(*this);
      locator_->end_outage();
    }
  }
  const bool has_calls = std::min(stall_time_, wait_time_) <= now ||
                         peer_.queued_count + retained_calls_.get_delayed_count() > 0 ||
                         std::ranges::any_of(connections_, [](const auto& entry) {
                           ClientConnection* const core = entry.second.core;
                           return core != nullptr && core->find_exchange()->get_call_count() > 0;
                         });
  set_tick_time(has_calls ? now + compute_tick_interval(now) : TimePoint::max());
  const bool is_in_use = std::exchange(has_queue_change_, false) || has_calls;
  if (is_in_use && std::min(stall_time_, wait_time_) == TimePoint::max()) locator_->record_use(now);
  // The calls that callbacks submit cause no handle_queue_change.
  if (has_calls && now >= confirm_time_) {
    confirm_time_ = now + kConfirmInterval;
    confirm_commands();
  }
}

// The ticks of thousands of waiting shards would otherwise leave the thread no time for their answers.
Duration ShardResolver::compute_tick_interval(TimePoint now) const {
  if (retained_calls_.get_delayed_count() > 0) return kTickInterval;
  Duration interval = std::max(now - std::min(stall_time_, now), (now - std::min(wait_time_, now)) / 4);
  for (const auto& [id, connection] : connections_) {
    if (!has_queue_change_ && connection.oldest_submit_time < now)
      interval = std::max(interval, (now - connection.oldest_submit_time) / 4);
  }
  return std::clamp(locator_->get_budget().scale_tick_interval(interval), kTickInterval, kMaxTickInterval);
}

// Ages end at the receive horizon, because the answers may wait in the socket of a client that is behind.
bool ShardResolver::detect_stall(TimePoint now) {
  const TimePoint horizon = loop_.get_receive_horizon();
  bool has_open_connection = false;
  bool has_stalled_call = false;
  bool has_waiting_call =
      peer_.queued_count > 0 || (now < queue_change_time_ + kMinWaitDuration && peer_.connection != nullptr &&
                                 !peer_.connection->is_server_answering());
  for (auto& [id, connection] : connections_) {
    if (connection.core == nullptr) continue;
    const TimePoint submit_time = connection.core->find_exchange()->get_oldest_submit_time();
    // The calls of an overloaded primary are old too, but each tick finds another as the oldest.
    const TimePoint previous_time = std::exchange(connection.oldest_submit_time, submit_time);
    const Duration min_age =
        horizon < overdue_time_ ? kAnsweredStallAge : get_min_stall_age(*connection.core, horizon);
    has_stalled_call |= submit_time <= horizon - min_age &&
                        (submit_time == previous_time || previous_time == TimePoint::max());
    // A silent connection transmits no further call, so without an earlier one it would never count as
    // stalled.
    const bool is_blocked = submit_time == TimePoint::max() && !connection.core->is_server_answering();
    has_waiting_call |= is_blocked && connection.core->get_call_count() > 0;
    has_open_connection |=
        connection.state == ConnectionState::kOpen && connection.core->takes_new_calls() && !is_blocked;
  }
  const bool awaits_connection = has_waiting_call && !has_open_connection;
  const bool is_waiting = awaits_connection || retained_calls_.has_unresolved_calls();
  wait_time_ = is_waiting ? std::min(wait_time_, now - kTickInterval) : TimePoint::max();
  return has_stalled_call || (is_waiting && is_wait_overdue(awaits_connection, horizon));
}

// Openings and resolutions take several round trips and a commit, which is no sign of a takeover.
bool ShardResolver::is_wait_overdue(bool awaits_connection, TimePoint horizon) const {
  if (has_failure_ || !locator_->get_location()) return true;
  const bool awaits_welcome = peer_.connection != nullptr && peer_.connection->is_awaiting_answer();
  if (awaits_welcome && horizon < overdue_time_) return false;
  const bool has_unanswered_request =
      (awaits_connection && peer_.connection == nullptr) ||
      has_primary_connection([horizon](ClientConnection* core) { return lacks_answer(*core, horizon); });
  return wait_time_ <= horizon - (has_unanswered_request && horizon >= overdue_time_ ? kUnansweredStallAge
                                                                                     : kAnsweredWaitAge);
}

void ShardResolver::follow_new_primary(TimePoint now) {
  const ShardLocation& location = *locator_->get_location();
  const bool has_same_address = peer_.routes.get_route().address == location.primary;
  const bool is_first = connect_time_ == TimePoint::max();
  const bool keeps_handshakes = has_same_address && stall_time_ == TimePoint::max();
  if (!has_same_address || is_first) peer_.routes.set_only_address(location.primary);
  has_new_primary_ = false;
  connect_time_ = now;
  refusal_status_ = Status::kUnavailable;
  refusal_reason_.clear();
  stall_time_ = wait_time_ = TimePoint::max();
  has_failure_ = is_refused_ = false;
  if (!has_same_address) overdue_time_ = {};
  // The new primary may not serve yet. It gets a tick before the replicas are asked again.
  if (!is_first) watch_time_ = now + kTickInterval;
  set_tick_time(now + kTickInterval);
  for (auto& [id, connection] : connections_) {
    if (connection.state == ConnectionState::kEnded) {
      connection.request_time = now;
      ++connection.request_number;
    } else if (!has_same_address) {
      connection.state = ConnectionState::kDeposed;
    }
  }
  set_connecting(!has_connection(ConnectionState::kOpen));
  for (ClientConnection* connection : std::vector(peer_.connections)) {
    if (keeps_handshakes || connection->find_exchange() != nullptr) continue;
    connection->start_retirement();
    get_pool().update_connection(*connection, now);
  }
  end_connections(now);
  // Most unresolved calls are repeated, so their connection opens during the resolution.
  if (retained_calls_.has_unresolved_calls() && retained_calls_.get_min_deadline() != TimePoint::max())
    get_pool().connect_peer(peer_, now);
}

void ShardResolver::end_connections(TimePoint now) {
  for (auto& [id, connection] : connections_) {
    ClientConnection* const core = connection.core;
    if (connection.state == ConnectionState::kDeposed) {
      core->abort_connection(kPrimaryDeposed, now);
    } else if (connection.state == ConnectionState::kRefusing && core->takes_new_calls()) {
      core->start_retirement();
    } else {
      continue;
    }
    get_pool().update_connection(*core, now);
  }
}

// The resolver's own calls.

void ShardResolver::send_requests(TimePoint now) {
  std::erase_if(connections_, [&](const auto& entry) {
    const Connection& connection = entry.second;
    if (connection.state != ConnectionState::kEnded || retained_calls_.has_unresolved_calls(entry.first))
      return false;
    witness_.finish_connection(entry.first);
    return connection.epoch == 0 || now >= connection.end_time + kReleaseTimeout;
  });
  for (auto& [id, connection] : connections_) {
    if (connection.state != ConnectionState::kUnopened && connection.state != ConnectionState::kEnded)
      continue;
    if (now < connection.request_time) {
      schedule_step(connection.request_time);
      continue;
    }
    try {
      send_next_request(id, connection);
    } catch (const std::exception&) {
      connection.request_time = now;
      throw;
    }
  }
}

void ShardResolver::send_next_request(std::uint64_t id, Connection& connection) {
  if (connection.state == ConnectionState::kUnopened) {
    open_connection(id, connection);
  } else if (retained_calls_.has_unresolved_calls(id)) {
    connection.withheld_call ? fetch_response(id, connection) : resolve_calls(id, connection);
  } else {
    release_connection(id, connection);
  }
}

template <class Handler>
CallCallback ShardResolver::make_callback(std::uint64_t connection_id, Connection& connection,
                                          Handler handler) {
  connection.request_time = TimePoint::max();
  return [weak_self = weak_from_this(), connection_id, request_number = ++connection.request_number,
          handler = std::move(handler)](const CallResult& result) {
    const auto self = weak_self.lock();
    if (!self || self->is_shut_down_) return;
    const auto entry = self->connections_.find(connection_id);
    if (entry == self->connections_.end() || entry->second.request_number != request_number) return;
    self->schedule_step(TimePoint{});
    if (result.get_error_code() == kNotServingErrorCode) self->locator_->record_refusal();
    handler(entry->second, result);
  };
}

// The call takes the connection's next sequence even if admission is paused. If the connection returns it
// untransmitted, the pin of its session keeps it off every other connection.
void ShardResolver::submit_request(ClientConnection& core, MethodId method, ByteView request,
                                   CallCallback callback) {
  const TimePoint now = loop_.get_time();
  const auto handle = loop_.open_session(
      name_, {.pin_incarnation = true, .service_name = service_name_, .connection_index = connection_index_},
      false);
  auto& session = static_cast<crpc::detail::ClientSession&>(*handle);
  session.pinned_incarnation = crpc::detail::kLostIncarnation;
  ++loop_.get_context().statistics.calls_submitted;
  core.find_exchange()->admit_new_call({session,
                                        1,
                                        now,
                                        {.method = method, .request = request},
                                        {.deadline = TimePoint::max(), .priority = Priority::kHigh},
                                        callback});
  get_pool().update_connection(core, now);
}

ClientConnection* ShardResolver::find_connection(ConnectionState state, ByteView request) const {
  for (const auto& [id, connection] : connections_) {
    if (connection.state != state) continue;
    ClientConnection& core = *connection.core;
    const bool has_room = state == ConnectionState::kOpen ? core.can_take_call() : core.takes_new_calls();
    if (has_room && request.size() <= core.get_channel()->get_small_message_limit()) return &core;
  }
  return nullptr;
}

bool ShardResolver::is_opening_promptly() const {
  return is_connecting_ && peer_.connection != nullptr && stall_time_ == TimePoint::max();
}

void ShardResolver::open_connection(std::uint64_t connection_id, Connection& connection) {
  const bool has_recent_call =
      peer_.queued_count > 0 || loop_.get_time() < queue_change_time_ + kMinWaitDuration;
  if (!connection.core->takes_new_calls() || (connection.request_number > 0 && !has_recent_call)) return;
  connection.proof.secret = crpc::detail::draw_random<ConnectionSecret>(loop_.get_context().entropy);
  RollbackWitness::ConnectionIds checked_ids;
  const Buffer request = encode_client_message(
      OpenRequest{connection.proof.secret,
                  static_cast<std::uint32_t>(loop_.get_context().options.limits.max_message_bytes),
                  locator_->get_expected_cluster_id(), list_claims(checked_ids)});
  CallCallback callback =
      make_callback(connection_id, connection,
                    [this, connection_id, checked_ids](Connection& opened, const CallResult& result) {
                      handle_open_result(connection_id, opened, result, checked_ids);
                    });
  submit_request(*connection.core, kOpenConnectionMethod, request.get_view(), std::move(callback));
}

void ShardResolver::handle_open_result(std::uint64_t connection_id, Connection& connection,
                                       const CallResult& result,
                                       const RollbackWitness::ConnectionIds& checked_ids) {
  if (connection.state != ConnectionState::kUnopened) return;
  const auto response = decode_client_message<OpenResponse>(result.response());
  if (response && (!response->cluster_id || locator_->pin_cluster(*response->cluster_id))) {
    connection.proof.handle = response->handle;
    connection.epoch = response->epoch;
    if (response->findings) witness_.apply_verdicts(checked_ids, *response->findings);
    witness_.drop_recovered_claims(response->epoch);
    if (witness_.has_loss()) {
      connection.state = ConnectionState::kDeposed;
      connect_time_ = record_failure(loop_.get_time()) + kRollbackRetryInterval;
      return;
    }
    connection.core->find_exchange()->set_success_tracker(
        witness_.add_connection(connection_id, connection.proof, *response, checked_ids));
    connection.state = ConnectionState::kOpen;
    is_refused_ = false;
    set_tick_time(std::min(tick_time_, loop_.get_time() + kTickInterval));
    connection.replicated_methods = response->replicated_methods;
    connection.query_methods = response->query_methods.value_or(std::vector<MethodId>());
    // A replica of a release without this field never asks for the watermark.
    if (response->locations) connection.core->find_exchange()->extend_watermark_delay();
    connection.core->find_exchange()->set_admission_paused(false);
    set_connecting(false);
    record_opening_progress(loop_.get_time());
    refusal_reason_.clear();
    return locator_->record_opening(*response);
  }
  connection.request_time = record_failure(loop_.get_time(), result.get_error_code());
  if (result.execution != Execution::kNotExecuted) {
    connection.state = ConnectionState::kDeposed;
    connect_time_ = connection.request_time;
  } else if (result.status != Status::kServerRestarted) {
    const bool is_misconfigured =
        result.status == Status::kPermissionDenied || result.status == Status::kWrongService;
    set_refusal_reason(is_misconfigured ? result.status : Status::kUnavailable, result.get_error_message());
  }
}

ResolveRequest ShardResolver::make_resolve_request(const Connection& connection,
                                                   std::vector<UnresolvedCall> calls) const {
  return {connection.proof, std::move(calls),
          static_cast<std::uint32_t>(loop_.get_context().options.limits.max_message_bytes),
          locator_->get_expected_cluster_id()};
}

void ShardResolver::resolve_calls(std::uint64_t connection_id, Connection& connection) {
  const std::size_t max_bytes = loop_.get_context().options.limits.max_message_bytes;
  ResolveRequest request = make_resolve_request(
      connection,
      retained_calls_.list_unresolved_calls(connection_id, compute_max_resolved_calls(max_bytes)));
  const Buffer bytes = encode_client_message(request);
  // A short request shares the datagram and the entry of the opening. Any earlier, the new primary would
  // usually refuse it, and no call could be repeated yet.
  const bool joins_opening = is_opening_promptly() && bytes.size() <= crpc::detail::kMaxSmallMessageBytes;
  if (joins_opening && peer_.connection->is_awaiting_answer()) return;
  ClientConnection* const core =
      joins_opening ? find_connection(ConnectionState::kUnopened, bytes.get_view()) : nullptr;
  auto apply_outcomes = [this, connection_id, calls = std::move(request.calls)](Connection& ended,
                                                                                const CallResult& result) {
    const TimePoint now = loop_.get_time();
    const auto response = decode_client_message<ResolveResponse>(result.response());
    if (!response || response->outcomes.size() > calls.size()) {
      ended.request_time = record_failure(now, result.get_error_code());
      if (result.get_error_code() == kNotServingErrorCode || result.status == Status::kWrongService)
        set_refusal_reason(result.status, result.get_error_message());
      return;
    }
    ended.request_time = ended.end_time = now;
    if (response->has_withheld_response.value_or(false)) {
      ended.withheld_call = calls.front();
      return;
    }
    for (std::size_t index = 0; index < response->outcomes.size(); ++index) {
      const bool is_replicated = !ended.replicated_methods ||
                                 std::ranges::binary_search(*ended.replicated_methods, calls[index].method);
      ResolvedOutcome outcome = response->outcomes[index];
      const std::uint64_t sequence = calls[index].sequence;
      if (outcome.status == Status::kOk) witness_.record_success(connection_id, calls[index]);
      // The absence of a completion record proves nothing about a call that ran outside this log.
      if (outcome.execution == Execution::kNotExecuted && !is_replicated) {
        outcome = make_unknown_outcome(
            "the connection has ended, and its primary had not listed the method as a replicated one");
      } else if (outcome.execution == Execution::kNotExecuted &&
                 get_recovery_generation(ended.epoch) < response->first_intact_generation.value_or(0) &&
                 !std::ranges::binary_search(ended.query_methods, calls[index].method)) {
        // A repetition is safe: a later recovery keeps either this log or the other copy, never both.
        retained_calls_.mark_possibly_executed(connection_id, sequence,
                                               "the shard was recovered from a copy that may lack the call");
      }
      retained_calls_.resolve_call(connection_id, sequence, outcome, now);
    }
  };
  CallCallback callback = make_callback(connection_id, connection, std::move(apply_outcomes));
  if (core != nullptr)
    return submit_request(*core, kResolveCallsMethod, bytes.get_view(), std::move(callback));
  open_primary_session().call(kResolveCallsMethod, bytes,
                              {.timeout = kResolveTimeout, .priority = Priority::kHigh}, std::move(callback));
}

// After a failure, the next request is a resolution again: another primary may lack the method.
void ShardResolver::fetch_response(std::uint64_t connection_id, Connection& connection) {
  const UnresolvedCall call = *std::exchange(connection.withheld_call, std::nullopt);
  const auto apply_response = [this, connection_id, call](Connection& ended, const CallResult& result) {
    const TimePoint now = loop_.get_time();
    ended.request_time = result.is_ok() ? now : record_failure(now);
    if (!result.is_ok()) return;
    ended.end_time = now;
    witness_.record_success(connection_id, call);
    retained_calls_.resolve_call(connection_id, call.sequence, {.payload = result.response()}, now);
  };
  const Buffer request = encode_client_message(make_resolve_request(connection, {call}));
  open_primary_session().call(kFetchResponseMethod, request,
                              {.timeout = kResolveTimeout, .priority = Priority::kHigh},
                              make_callback(connection_id, connection, apply_response));
}

void ShardResolver::release_connection(std::uint64_t connection_id, Connection& connection) {
  // The release removes the evidence against a shorter history, so the claims are checked first.
  RollbackWitness::ConnectionIds checked_ids;
  const Buffer request = encode_client_message(
      ReleaseRequest{connection.proof, list_claims(checked_ids), locator_->get_expected_cluster_id()});
  ClientConnection* const core = find_connection(ConnectionState::kOpen, request.get_view());
  // It then leaves with the first calls of the next connection, whose opening causes another step.
  if (core == nullptr && is_opening_promptly()) return;
  const auto handle_result = [this, checked_ids](Connection& ended, const CallResult& result) {
    if (const auto response = decode_client_message<ReleaseResponse>(result.response()))
      witness_.apply_verdicts(checked_ids, response->findings);
    if (result.is_ok()) ended.epoch = 0;
    ended.request_time = loop_.get_time() + kMaxAttemptBackoff;
  };
  if (core != nullptr) {
    return submit_request(*core, kReleaseConnectionMethod, request.get_view(),
                          make_callback(connection_id, connection, handle_result));
  }
  open_primary_session().call(kReleaseConnectionMethod, request, {},
                              make_callback(connection_id, connection, handle_result));
}

std::vector<CommitClaim> ShardResolver::list_claims(RollbackWitness::ConnectionIds& connection_ids) const {
  return witness_.list_claims(loop_.get_context().options.limits.max_message_bytes, connection_ids);
}

void ShardResolver::confirm_commands() {
  if (witness_.take_unconfirmed_successes()) ++confirmation_number_;
  if (confirmed_number_ == confirmation_number_ || is_shut_down_ || peer_.get_session_count() == 0) return;
  const TimePoint now = loop_.get_time();
  confirm_time_ = now + kConfirmRetryInterval;
  const auto is_answering = [](const auto& entry) {
    return entry.second.state == ConnectionState::kOpen && entry.second.core->is_server_answering();
  };
  if (std::ranges::none_of(connections_, is_answering)) return;
  try {
    RollbackWitness::ConnectionIds connection_ids;
    const Buffer request = encode_client_message(
        ReleaseRequest{{}, list_claims(connection_ids), locator_->get_expected_cluster_id()});
    const auto apply_progress = [weak_self = weak_from_this(), connection_ids,
                                 number = confirmation_number_](const CallResult& result) {
      const auto self = weak_self.lock();
      const auto response = decode_client_message<ReleaseResponse>(result.response());
      if (!self) return;
      if (!result.is_ok()) {
        self->confirm_time_ = std::min(self->confirm_time_, self->loop_.get_time() + kConfirmRetryInterval);
        return;
      }
      self->confirmed_number_ = number;
      if (response) self->witness_.apply_progress(connection_ids, response->findings);
    };
    confirm_time_ = now + kConfirmInterval;
    if (ClientConnection* const core = find_connection(ConnectionState::kOpen, request.get_view())) {
      submit_request(*core, kReleaseConnectionMethod, request.get_view(), apply_progress);
    } else {
      open_primary_session().call(kReleaseConnectionMethod, request, {}, apply_progress);
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next interval repeats it.
  }
}

}  // namespace crpc::replication::detail
