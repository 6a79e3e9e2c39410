#include "core/client/client_engine.h"

#include <algorithm>
#include <unordered_set>

#include "api/control_methods.h"
#include "api/stage_divider.h"
#include "core/client/parallel_connections.h"

namespace crpc::detail {
namespace {

constexpr CallError kAllocationFailed{Status::kResourceExhausted,
                                      {"the client could not allocate memory for the call (std::bad_alloc)"}};
constexpr std::size_t kMaxSortedCallsPerPoll = 4 * CallQueues::kMaxFailuresPerPoll;
/// A thread that polls this much after an expiry was due has been paused.
constexpr Duration kMinPauseDuration = std::chrono::milliseconds(20);
/// A caller that repeats such a call must let the thread poll, or no probe finds the server's return.
constexpr Duration kDownServerRefusalDelay = std::chrono::milliseconds(1);
constexpr Duration kCapacityCheckInterval = std::chrono::milliseconds(1);

CallError record_queue_timeout(const Call& call) {
  const Peer& peer = *call.session->peer;
  if (const auto error = peer.resolver ? peer.resolver->explain_queue_timeout() : std::nullopt) return *error;
  if (peer.connection != nullptr) return peer.connection->record_timeout(call);
  return describe_queue_timeout(call);
}

}  // namespace

void ClientEngine::open_session(const std::shared_ptr<ClientSession>& session, const ServerName& server,
                                const SessionOptions& options) {
  validate_options(options);
  const std::vector<Address> addresses = server.get_addresses();
  if (!addresses.empty() && addresses.front().port == 0)
    throw Error("the server address " + server.to_string() + " needs a port from 1 to 65535");
  connections_.add_session(session, server, options);
  // A list of one address shares its peer with that address, whose name has no state.
  const NameState* const name = NameState::find_state(session->peer->routes.get_name());
  session->has_address_choice =
      name != nullptr && !name->resolver_factory && !options.pin_incarnation && !session->follows_redirects;
  queues_.set_shared(is_queue_shared());
}

std::optional<CallError> ClientEngine::check_admission(const ClientSession& owner, std::size_t request_bytes,
                                                       std::size_t call_count) const {
  const ClientSession& session = owner.has_address_choice && owner.balancer && !owner.is_closed
                                     ? owner.balancer->find_limiting_session()
                                     : owner;
  return check_own_queue(session, request_bytes, call_count);
}

std::optional<CallError> ClientEngine::check_own_queue(const ClientSession& session,
                                                       std::size_t request_bytes,
                                                       std::size_t call_count) const {
  const std::optional<CallError> error = check_limits(session, request_bytes, call_count);
  return error || !is_over_expiry_limit(session) ? error : queues_.describe_excess_calls();
}

std::optional<CallError> ClientEngine::check_limits(const ClientSession& session, std::size_t request_bytes,
                                                    std::size_t call_count) const {
  const Limits& limits = context_.options.limits;
  if (is_shut_down_) return kEndpointDestroyed;
  if (session.is_closed) return kSessionClosed;
  if (request_bytes > limits.max_message_bytes) {
    return CallError{Status::kRequestTooLarge,
                     {"the request has {value} bytes, but the client's max_message_bytes is {limit}",
                      request_bytes, limits.max_message_bytes}};
  }
  if (session.queued_count + call_count > session.options.max_queued_calls) {
    return CallError{Status::kQueueFull,
                     {"the client's session queue is full: max_queued_calls is {limit}", 0,
                      session.options.max_queued_calls}};
  }
  const Peer& peer = *session.peer;
  if (context_.statistics.queued_calls + call_count + queues_.count_reserve(peer.queued_count) >
      limits.max_queued_calls) {
    return CallError{
        Status::kQueueFull,
        {"the client's endpoint queue is full: max_queued_calls is {limit}", 0, limits.max_queued_calls}};
  }
  // The oldest chunks of streams can exceed the limit, and would then get every small call refused.
  const std::size_t chunk_bytes = request_bytes > kMaxSmallMessageBytes ? peer.stream_chunk_bytes : 0;
  const std::size_t queued_bytes = queues_.count_queued_bytes() + chunk_bytes;
  const std::size_t reserved_bytes = queues_.count_reserve(peer.queued_bytes + chunk_bytes);
  // An empty queue accepts any legal message, so that waiting for capacity always ends.
  if (request_bytes > 0 && queued_bytes > 0 &&
      queued_bytes + request_bytes + reserved_bytes > limits.max_queued_bytes) {
    return CallError{
        Status::kQueueFull,
        {"the client's endpoint queue has no room for {value} bytes: max_queued_bytes is {limit}",
         request_bytes, limits.max_queued_bytes}};
  }
  return std::nullopt;
}

void ClientEngine::reclaim_queue_space(const ClientSession& session, std::size_t request_bytes,
                                       std::size_t call_count) {
  if (unshared_peer_id_ == 0 || unshared_peer_id_ == session.peer->id ||
      session.queued_count + call_count > session.options.max_queued_calls)
    return;
  const std::optional<CallError> error = check_limits(session, request_bytes, call_count);
  if (!error || error->status != Status::kQueueFull) return;
  if (const Peer* peer = connections_.find_peer(std::exchange(unshared_peer_id_, 0)))
    queues_.fail_calls_over_share(*peer);
}

[[gnu::noinline]] ClientSession& ClientEngine::select_session(ClientSession& owner,
                                                              const Submission& submission) {
  if (submission.stream_role != StreamRole::kNone || owner.is_closed || is_shut_down_) return owner;
  const TimePoint now = context_.clock->get_recent_time();
  try {
    if (!owner.balancer)
      owner.balancer = std::make_shared<AddressBalancer>(context_, queues_, connections_, owner);
    if (!owner.balancer->is_scheduled) {
      scheduled_balancers_.push_back(owner.balancer.get());
      owner.balancer->is_scheduled = true;
      ++owner.reference_count;
      balancer_check_time_ = std::min(balancer_check_time_, now + AddressBalancer::kCheckInterval);
    }
    return owner.balancer->select_session(submission.is_retry, now);
  } catch (const std::bad_alloc&) {
    return owner;
  }
}

void ClientEngine::check_balancers(TimePoint now) {
  std::erase_if(scheduled_balancers_, [&](AddressBalancer* balancer) {
    balancer->is_scheduled = !is_shut_down_ && balancer->check_members(now);
    if (!balancer->is_scheduled) queues_.release_session(balancer->get_owner());
    return !balancer->is_scheduled;
  });
  const Duration delay = queues_.is_over_visit_limit() ? Duration::zero() : AddressBalancer::kCheckInterval;
  balancer_check_time_ = scheduled_balancers_.empty() ? TimePoint::max() : now + delay;
}

CallId ClientEngine::submit_call(ClientSession& owner, const Submission& submission,
                                 const CallOptions& options, CallCallback&& callback) {
  const TimePoint submit_time =
      submission.submit_time != TimePoint{} ? submission.submit_time : context_.clock->get_recent_time();
  const CallId id = submission.id != 0 ? submission.id : ++last_call_id_;
  const bool needs_selection = owner.has_address_choice && (owner.is_balanced || submission.is_retry ||
                                                            owner.peer->failures.is_failing());
  ClientSession& session = needs_selection ? select_session(owner, submission) : owner;
  ++context_.statistics.calls_submitted;
  ClientConnection* connection = session.is_closed || is_shut_down_ ? nullptr : session.peer->connection;
  if (connection != nullptr && !session.peer->parallel_connections.empty()) [[unlikely]]
    connection = find_least_loaded_connection(*session.peer);
  const Call* call = nullptr;
  try {
    if (connection != nullptr)
      call = connection->try_submit_call({session, id, submit_time, submission, options, callback},
                                         [&] { return may_overtake(*connection, session, submission); });
  } catch (const std::bad_alloc&) {
    refuse_call({session, id, submit_time, submission, options, callback}, kAllocationFailed);
    return id;
  }
  if (call == nullptr) [[unlikely]] {
    queue_call({session, id, submit_time, submission, options, callback});
  } else if (!connections_.is_receiving(*connection) && connection->needs_scheduling(*call)) {
    connections_.schedule_peer(*session.peer, submit_time);
  }
  return id;
}

// A call costs the thread two to three times as much if it waits in a long queue, so a thread that queued
// every call behind a backlog could stay behind for ever (journal/takeover-at-peak.md). A connection with
// queued calls has room only while it waits for the thread. A closed loop, or a Client's ring, waits by
// itself.
[[gnu::noinline]] bool ClientEngine::may_overtake(const ClientConnection& connection,
                                                  const ClientSession& session,
                                                  const Submission& submission) const {
  return queues_.has_backlog() && connection.find_link()->exchange.has_room_to_overtake() &&
         session.usage.slot_count + session.queued_count < session.slot_limit &&
         !connections_.is_receiving() && submission.submit_time == TimePoint{} &&
         submission.stream_role == StreamRole::kNone;
}

// The application's sessions to a replica share their peer with the requests for the shard's map.
void ClientEngine::update_standby_state(Peer& peer, MethodId method, TimePoint now) {
  if (is_control_method(method)) {
    peer.is_standby |= is_long_poll(method) && !peer.resolver;
    return;
  }
  peer.has_had_application_call = true;
  if (!std::exchange(peer.is_standby, false) || peer.connection == nullptr) return;
  if (peer.connection->is_awaiting_answer()) peer.connection->get_handshake().drop_min_backoff(now);
  connections_.schedule_peer(peer, now);
}

[[gnu::noinline]] void ClientEngine::queue_call(const NewCall& call) {
  const Submission& submission = call.submission;
  CRPC_ASSERT(call.options.metadata.get_bytes().size() <= kMaxEncodedMetadataBytes);
  const ClientConnection* connection = call.session.peer->connection;
  const TimePoint now = context_.clock->get_recent_time();
  if (!call.session.peer->has_had_application_call) [[unlikely]]
    update_standby_state(*call.session.peer, submission.method, now);
  const bool is_due =
      connection != nullptr && (connection->wake_time <= now || connections_.is_receiving(*connection));
  if (Peer& peer = *call.session.peer; connections_.is_peer_down(peer) && !call.options.wait_for_ready &&
                                       !check_limits(call.session, submission.request.size(), 1)) {
    CallError error = peer.health.record_refusal(context_.options.tuning.failure_timeout, now);
    explain_missing_address(peer, error);
    if (peer.statistics) peer.statistics->count_refusal(now);
    if (down_server_calls_.size() >= context_.options.limits.max_queued_calls)
      return refuse_call(call, error);
    down_server_calls_.push_back(record_refusal(call, error));
    down_server_refusal_time_ = std::min({down_server_refusal_time_, now + kDownServerRefusalDelay,
                                          compute_deadline(call.options, call.submit_time)});
    return;
  }
  if (is_due && connection->has_sendable_calls()) ++overflow_count_;
  queues_.set_shared(is_queue_shared());
  if (!is_queue_shared()) unshared_peer_id_ = call.session.peer->id;
  const bool is_exempt = submission.stream_role == StreamRole::kOldestChunk &&
                         submission.request.size() <= context_.options.limits.max_message_bytes;
  const std::size_t request_bytes = is_exempt ? 0 : submission.request.size();
  reclaim_queue_space(call.session, request_bytes, 1);
  // A Client applies the expiry limit before its ring. Refusing a call here would cost as much as its expiry.
  const bool is_from_ring = submission.submit_time != TimePoint{};
  const auto error = is_from_ring ? check_limits(call.session, request_bytes, 1)
                                  : check_own_queue(call.session, request_bytes, 1);
  // The calls that fill the endpoint's queue may be waiting for a control call, such as the search for a
  // primary.
  const bool may_pass = is_control_method(submission.method) &&
                        call.session.queued_count < call.session.options.max_queued_calls;
  if (error && !(may_pass && error->status == Status::kQueueFull)) return refuse_call(call, *error);
  // A small call behind another one changes nothing for the connection.
  const bool is_behind = submission.request.size() <= kMaxSmallMessageBytes && !call.session.queue.empty();
  try {
    queues_.enqueue_call(queues_.make_detached_call(call), false);
  } catch (const std::bad_alloc&) {
    return refuse_call(call, kAllocationFailed);
  }
  if (queues_.has_backlog())
    queues_.set_exemption_share(*call.session.peer, is_answering(*call.session.peer));
  if (!is_due && !is_behind) connections_.schedule_peer(*call.session.peer, now);
}

ClientEngine::RefusedCall ClientEngine::record_refusal(const NewCall& call, const CallError& error) {
  queues_.count_call(call.submission.method, error.status);
  ++context_.statistics.calls_failed;
  const Completion completion{
      .status = error.status, .execution = Execution::kNotExecuted, .error = error.text};
  if (RetryHandler* handler = call.submission.retry_handler)
    handler->adopt_refused_call(call.submission, call.options, call.id, completion, call.callback);
  return {std::move(call.callback), completion, error.message != nullptr ? *error.message : std::string()};
}

void ClientEngine::release_down_server_calls() {
  std::ranges::move(down_server_calls_, std::back_inserter(refused_calls_));
  down_server_calls_ = std::vector<RefusedCall>();
  down_server_refusal_time_ = TimePoint::max();
}

// A callback that answers a refusal with another call would recurse without bound, so a nested refusal
// waits for the next poll.
void ClientEngine::refuse_call(const NewCall& call, const CallError& error) {
  RefusedCall refused_call = record_refusal(call, error);
  if (is_delivering_refusal_) {
    refused_calls_.push_back(std::move(refused_call));
  } else {
    deliver_refusal(refused_call);
  }
}

void ClientEngine::deliver_refusal(RefusedCall& refused_call) {
  const bool was_delivering = std::exchange(is_delivering_refusal_, true);
  refused_call.completion.payload = as_bytes(refused_call.message);
  context_.run_callback([&] { refused_call.callback.invoke(refused_call.completion); });
  is_delivering_refusal_ = was_delivering;
}

void ClientEngine::cancel_call(ClientSession& session, CallId id) {
  if (id != 0 && !session.is_closed) schedule_abandonment(session, id);
}

void ClientEngine::close_session(ClientSession& session) {
  if (std::exchange(session.is_closed, true)) return;
  checked_dequeue_count_.reset();
  schedule_abandonment(session, 0);
}

void ClientEngine::schedule_abandonment(ClientSession& session, CallId id) {
  ++session.reference_count;
  abandonments_.push_back({&session, id});
}

// A call that holds a slot has no index by id, which would cost every call. One pass over those of a peer
// serves all cancellations of a poll instead.
void ClientEngine::abandon_calls(TimePoint now) {
  const std::vector<Abandonment> abandonments = std::exchange(abandonments_, {});
  std::vector<Abandonment> cancellations;
  std::vector<ClientSession*> sessions;
  for (const auto& [owner, id] : abandonments) {
    if (id != 0) {
      if (DetachedCall* const call = queues_.find_queued_call(*owner, id % Call::kIdModulus)) {
        queues_.fail_queued_call(*call, kCallCancelled);
        continue;
      }
      cancellations.push_back({owner, id % Call::kIdModulus});
    }
    const auto add_session = [&, is_closing = id == 0](ClientSession* session) {
      sessions.push_back(session);
      if (!is_closing) return;
      session->is_closed = true;
      CallQueues::update_readiness(*session);
    };
    add_session(owner);
    if (owner->balancer) std::ranges::for_each(owner->balancer->list_sessions(), add_session);
  }
  std::ranges::sort(cancellations, {}, &Abandonment::id);
  const CallSelector select_call = [&](const Call& call) -> std::optional<CallError> {
    for (auto entry = std::ranges::lower_bound(cancellations, CallId{call.id}, {}, &Abandonment::id);
         entry != cancellations.end() && entry->id == call.id; ++entry) {
      if (CallQueues::is_call_of(call, *entry->session)) return kCallCancelled;
    }
    return call.session->is_closed ? std::optional(kSessionClosed) : std::nullopt;
  };
  std::unordered_set<const Peer*> visited_peers;
  for (ClientSession* session : sessions) {
    if (visited_peers.insert(session->peer).second)
      connections_.abandon_calls(*session->peer, select_call, now);
    if (session->is_closed) queues_.fail_session_calls(*session, kSessionClosed);
  }
  for (const Abandonment& abandonment : abandonments) queues_.release_session(*abandonment.session);
}

bool ClientEngine::expire_calls(TimePoint now) {
  QueuedDeadlines& deadlines = queues_.get_deadlines();
  if (now >= deadlines.get_sort_time()) [[unlikely]]
    deadlines.sort_calls(kMaxSortedCallsPerPoll, now);
  const TimePoint first_deadline = deadlines.get_next_deadline();
  if (first_deadline > now) return queues_.fail_excess_calls(CallQueues::kMaxFailuresPerPoll, now);
  // After a pause, one poll finishes every overdue call.
  const bool was_paused =
      now - std::max(first_deadline, std::exchange(last_expiry_time_, now)) > kMinPauseDuration;
  const std::size_t max_count =
      queues_.has_backlog() && !was_paused ? CallQueues::kMaxFailuresPerPoll : SIZE_MAX;
  if (max_count == SIZE_MAX) deadlines.sort_calls(max_count, now);
  for (std::size_t count = 0; count < max_count && deadlines.get_next_deadline() <= now; ++count) {
    DetachedCall& call = deadlines.get_earliest_call();
    queues_.fail_queued_call(call, call.session->is_closed ? kSessionClosed : record_queue_timeout(call));
  }
  return true;
}

void ClientEngine::notify_on_capacity(ClientSession& session, std::size_t request_bytes,
                                      std::function<void()> callback, std::size_t call_count) {
  ++session.reference_count;
  capacity_waiters_.add_waiter({&session, request_bytes, call_count, std::move(callback)});
  checked_dequeue_count_.reset();
}

void ClientEngine::notify_capacity_waiters() {
  if (std::exchange(checked_dequeue_count_, queues_.get_dequeue_count()) != queues_.get_dequeue_count()) {
    capacity_check_time_ = TimePoint::max();
    capacity_waiters_.start_pass();
  }
  capacity_waiters_.check_waiters([this](const CapacityWaiter& waiter) {
    reclaim_queue_space(*waiter.session, waiter.request_bytes, waiter.call_count);
    const auto error = check_admission(*waiter.session, waiter.request_bytes, waiter.call_count);
    if (error && error->status == Status::kQueueFull) {
      if (is_over_expiry_limit(*waiter.session))
        capacity_check_time_ = context_.clock->get_recent_time() + kCapacityCheckInterval;
      return false;
    }
    context_.run_callback(waiter.callback);
    queues_.release_session(*waiter.session);
    return true;
  });
}

bool ClientEngine::has_commands() const {
  return has_key_change_ || !abandonments_.empty() || !refused_calls_.empty() || queues_.has_failures() ||
         queues_.has_sweeps() || queues_.has_unreferenced_sessions() ||
         !capacity_waiters_.is_pass_complete() ||
         (!capacity_waiters_.empty() && checked_dequeue_count_ != queues_.get_dequeue_count());
}

void ClientEngine::run_commands(TimePoint now) {
  if (!abandonments_.empty()) abandon_calls(now);
  queues_.deliver_failures(now);
  for (RefusedCall& refused_call : std::exchange(refused_calls_, {})) deliver_refusal(refused_call);
  notify_capacity_waiters();
  for (ClientSession* session : queues_.take_unreferenced_sessions()) {
    if (session->has_address_choice && session->balancer) session->balancer->release_members();
    connections_.destroy_session(*session, now);
  }
}

bool ClientEngine::run_pending_work(TimePoint receive_horizon, TimePoint now,
                                    const std::function<void()>& apply_key_changes) {
  if (now >= capacity_check_time_) checked_dequeue_count_.reset();
  if (now >= down_server_refusal_time_) [[unlikely]]
    release_down_server_calls();
  queues_.reset_visit_count();
  if (queues_.has_sweeps()) [[unlikely]]
    queues_.continue_sweeps();
  if (now >= balancer_check_time_) [[unlikely]]
    check_balancers(now);
  const bool has_work = expire_calls(now) || has_commands();
  // Returns whether a key change is pending. That reschedules every connection, so not inside
  // run_connections.
  const auto finish_callbacks = [this, &apply_key_changes] {
    // A request in a sealed batch must not leave after its call has completed.
    context_.writer.flush_batches();
    run_commands(context_.clock->get_time());
    // A failure callback may have cancelled calls or closed its session. Those calls must not leave.
    if (!abandonments_.empty()) run_commands(context_.clock->get_time());
    apply_key_changes();  // A callback may have blocked.
    return has_key_change_;
  };
  if (has_work) {
    context_.writer.flush_batches();
    do {
      if (std::exchange(has_key_change_, false)) connections_.handle_key_change(context_.clock->get_time());
    } while (finish_callbacks());
    now = context_.clock->get_time();
  }
  const bool has_connection_work = connections_.run_connections(receive_horizon, now, finish_callbacks);
  if (queues_.has_postponed_callbacks()) {
    context_.writer.flush_batches();
    queues_.run_postponed_callbacks(context_.clock->get_time());
  }
  queues_.get_slabs().trim_slabs(now);
  return has_work || has_connection_work;
}

TimePoint ClientEngine::get_next_deadline() const {
  if (has_commands()) return TimePoint{};
  return std::min({connections_.get_next_wake_time(), queues_.get_deadlines().get_next_deadline(),
                   queues_.get_deadlines().get_sort_time(), queues_.get_excess_check_time(),
                   capacity_check_time_, down_server_refusal_time_, balancer_check_time_,
                   queues_.get_slabs().get_trim_time()});
}

void ClientEngine::shut_down() {
  const TimePoint now = context_.clock->get_time();
  is_shut_down_ = true;
  checked_dequeue_count_.reset();
  release_down_server_calls();
  check_balancers(now);
  queues_.run_postponed_callbacks(now);
  connections_.close_connections(kEndpointDestroyed, now);
  while (has_commands()) {
    has_key_change_ = false;  // No connection is left.
    queues_.reset_visit_count();
    queues_.continue_sweeps();
    run_commands(now);
  }
}

}  // namespace crpc::detail
