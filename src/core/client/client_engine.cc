#include "core/client/client_engine.h"

namespace crpc::detail {
namespace {

constexpr ConnectionError kSessionClosed{Status::kClosed, {"the session was closed"}};
constexpr ConnectionError kCallCancelled{Status::kCancelled, {"the call was cancelled"}};

}  // namespace

ClientSession& ClientEngine::open_session(const Address& server, const SessionOptions& options) {
  validate_options(options);
  if (server.port == 0)
    throw Error("the server address " + server.to_string() + " needs a port from 1 to 65535");
  return connections_.create_session(server, options);
}

inline std::optional<ConnectionError> ClientEngine::check_admission(const ClientSession& session,
                                                                    std::size_t request_bytes) const {
  const Limits& limits = context_.options.limits;
  if (is_shut_down_) return kEndpointDestroyed;
  if (session.is_closed) return kSessionClosed;
  if (request_bytes > limits.max_message_bytes) {
    return ConnectionError{Status::kRequestTooLarge,
                           {"the request has {value} bytes, but the client's max_message_bytes is {limit}",
                            request_bytes, limits.max_message_bytes}};
  }
  if (session.queued_count >= session.options.max_queued_calls) {
    return ConnectionError{Status::kQueueFull,
                           {"the client's session queue is full: max_queued_calls is {limit}", 0,
                            session.options.max_queued_calls}};
  }
  if (context_.statistics.queued_calls >= limits.max_queued_calls) {
    return ConnectionError{
        Status::kQueueFull,
        {"the client's endpoint queue is full: max_queued_calls is {limit}", 0, limits.max_queued_calls}};
  }
  // An empty queue accepts any legal message, so that waiting for capacity always ends.
  const std::size_t queued_bytes = context_.statistics.queued_bytes;
  if (queued_bytes > 0 && queued_bytes + request_bytes > limits.max_queued_bytes) {
    return ConnectionError{
        Status::kQueueFull,
        {"the client's endpoint queue has no room for {value} bytes: max_queued_bytes is {limit}",
         request_bytes, limits.max_queued_bytes}};
  }
  return std::nullopt;
}

CallId ClientEngine::submit_call(ClientSession& session, const Submission& submission,
                                 const CallOptions& options, CallCallback&& callback) {
  const CallId id = submission.id != 0 ? submission.id : ++session.last_call_id;
  ++context_.statistics.calls_submitted;
  if (const auto error = check_admission(session, submission.request.size())) [[unlikely]] {
    refuse_call(std::move(callback), *error);
    return id;
  }
  const TimePoint submit_time =
      calls_.create_call(session, id, submission, options, std::move(callback)).submit_time;
  // A connection that is already due needs no new wake time.
  const ClientConnection* connection = session.peer.connection;
  if (connection == nullptr || connection->wake_time > submit_time)
    connections_.schedule_peer(session.peer, submit_time);
  return id;
}

// A callback that answers a refusal with another call would recurse without bound, so a nested refusal
// waits for the next poll.
void ClientEngine::refuse_call(CallCallback&& callback, const ConnectionError& error) {
  ++context_.statistics.calls_failed;
  RefusedCall refused_call{
      std::move(callback),
      {.status = error.status, .execution = Execution::kNotExecuted, .error = error.text}};
  if (is_delivering_refusal_) {
    refused_calls_.push_back(std::move(refused_call));
  } else {
    deliver_refusal(refused_call);
  }
}

void ClientEngine::deliver_refusal(RefusedCall& refused_call) {
  const bool was_delivering = std::exchange(is_delivering_refusal_, true);
  context_.run_callback([&] { refused_call.callback.invoke(refused_call.completion); });
  is_delivering_refusal_ = was_delivering;
}

void ClientEngine::cancel_call(ClientSession& session, CallId id) {
  if (id != 0) schedule_abandonment(session, id, kCallCancelled);
}

void ClientEngine::close_session(ClientSession& session) {
  if (std::exchange(session.is_closed, true)) return;
  checked_dequeue_count_.reset();
  schedule_abandonment(session, 0, kSessionClosed);
}

void ClientEngine::schedule_abandonment(ClientSession& session, CallId id, const ConnectionError& error) {
  ++session.reference_count;
  commands_.emplace_back([this, &session, id, error](TimePoint now) {
    std::vector<Call*> selected_calls;
    const auto select_call = [&](Call* call) {
      if (call != nullptr && !call->is_completed) selected_calls.push_back(call);
    };
    if (id != 0) {
      select_call(CallTable::find_call(session, id));
    } else {
      for (Call* call : session.slots) select_call(call);
      for (Call& call : session.large_queue) select_call(&call);
      for (Call& call : session.queue) select_call(&call);
    }
    for (Call* call : selected_calls) abandon_call(*call, error, now);
    calls_.release_session(session);
  });
}

void ClientEngine::abandon_call(Call& call, const ConnectionError& error, TimePoint now) {
  if (ClientConnection* connection = call.connection) {
    connection->abandon_call(call, error.status, error.text, now);
    connections_.update_connection(*connection, now);
  } else {
    calls_.fail_call(call, error.status, error.text);
  }
}

bool ClientEngine::expire_calls(TimePoint now) {
  bool has_expired = false;
  for (Call* call = calls_.find_earliest_call(); call != nullptr && call->deadline <= now;
       call = calls_.find_earliest_call()) {
    const ClientConnection* connection =
        call->connection != nullptr ? call->connection : call->session->peer.connection;
    abandon_call(*call,
                 connection != nullptr
                     ? connection->explain_timeout(*call)
                     : ConnectionError{Status::kTimeout, {kQueueTimeoutFormat, call->get_timeout_us()}},
                 now);
    has_expired = true;
  }
  return has_expired;
}

void ClientEngine::notify_on_capacity(ClientSession& session, std::size_t request_bytes,
                                      std::function<void()> callback) {
  ++session.reference_count;
  capacity_waiters_.push_back({&session, request_bytes, std::move(callback)});
  checked_dequeue_count_.reset();
}

void ClientEngine::notify_capacity_waiters() {
  checked_dequeue_count_ = calls_.get_dequeue_count();
  std::vector<CapacityWaiter> waiters = std::exchange(capacity_waiters_, {});
  std::erase_if(waiters, [this](const CapacityWaiter& waiter) {
    const auto error = check_admission(*waiter.session, waiter.request_bytes);
    if (error && error->status == Status::kQueueFull) return false;
    context_.run_callback(waiter.callback);
    calls_.release_session(*waiter.session);
    return true;
  });
  // Waiters that the callbacks added go after those that are still waiting.
  capacity_waiters_.insert(capacity_waiters_.begin(), std::make_move_iterator(waiters.begin()),
                           std::make_move_iterator(waiters.end()));
}

void ClientEngine::handle_key_change() {
  commands_.emplace_back([this](TimePoint now) { connections_.handle_key_change(now); });
}

bool ClientEngine::has_commands() const {
  return !commands_.empty() || !refused_calls_.empty() || calls_.has_failures() ||
         calls_.has_unreferenced_sessions() ||
         (!capacity_waiters_.empty() && checked_dequeue_count_ != calls_.get_dequeue_count());
}

void ClientEngine::run_commands(TimePoint now) {
  for (const auto& command : std::exchange(commands_, {})) command(now);
  calls_.deliver_failures(now);
  for (RefusedCall& refused_call : std::exchange(refused_calls_, {})) deliver_refusal(refused_call);
  notify_capacity_waiters();
  for (ClientSession* session : calls_.take_unreferenced_sessions())
    connections_.destroy_session(*session, now);
}

bool ClientEngine::run_pending_work(TimePoint receive_horizon, TimePoint now) {
  const bool has_work = expire_calls(now) || has_commands();
  if (has_work) {
    run_commands(now);
    // A failure callback may have cancelled calls or closed its session. Those calls must not leave.
    if (!commands_.empty()) run_commands(now);
    now = context_.clock->get_time();
  }
  return connections_.run_connections(receive_horizon, now) || has_work;
}

TimePoint ClientEngine::get_next_deadline() const {
  if (has_commands()) return TimePoint{};
  const Call* call = calls_.find_earliest_call();
  return std::min(connections_.get_next_wake_time(), call != nullptr ? call->deadline : TimePoint::max());
}

void ClientEngine::shut_down() {
  const TimePoint now = context_.clock->get_time();
  is_shut_down_ = true;
  checked_dequeue_count_.reset();
  connections_.close_connections(kEndpointDestroyed, now);
  while (has_commands()) run_commands(now);
}

}  // namespace crpc::detail
