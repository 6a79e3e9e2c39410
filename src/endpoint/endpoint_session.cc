#include "endpoint/endpoint_session.h"

#include <algorithm>

#include "crpc/detail/virtual_waiter.h"
#include "endpoint/event_loop.h"

namespace crpc::detail {
namespace {

/// Returns the waiter if the simulation must poll `loop` instead of the calling thread, or else null.
VirtualWaiter* find_virtual_waiter(const EventLoop* loop) {
  return loop != nullptr && loop->is_simulated() ? VirtualWaiter::current : nullptr;
}

}  // namespace

std::shared_ptr<SessionBackend> EndpointSession::make_handle(std::shared_ptr<EndpointSession> session) {
  EndpointSession* const pointer = session.get();
  const auto release_on_endpoint_thread = [session = std::move(session)](EndpointSession* released) {
    // The endpoint's own reference keeps the session until the task has run.
    released->dispatch_task([released] {
      unlink_element<EndpointSession>(*released);  // Another thread may free it.
      released->get_owner()->get_client().release_session(*released);
    });
  };
  return {pointer, release_on_endpoint_thread};
}

inline EventLoop* EndpointSession::get_loop() const {
  if (get_owner() == nullptr || get_owner()->is_inherited()) [[unlikely]]
    return nullptr;
  get_owner()->get_ownership().check_access();
  return get_owner();
}

CallId EndpointSession::submit_call(const Submission& submission, const CallOptions& options,
                                    CallCallback&& callback) {
  if (!callback) throw Error("Session::call: the callback is empty");
  if (EventLoop* loop = get_loop()) [[likely]]
    return loop->get_client().submit_call(*this, submission, options, std::move(callback));
  callback.invoke({.status = Status::kClosed,
                   .execution = Execution::kNotExecuted,
                   .error = get_owner() != nullptr ? kSessionInherited : kEndpointDestroyed.text});
  return ~CallId{0};
}

CallResult EndpointSession::call_blocking(const Submission& submission, const CallOptions& options) {
  EventLoop* const loop = get_loop();  // A callback may destroy the last handle of this session.
  if (loop != nullptr && EventLoop::get_current_endpoint() != nullptr) {
    return CallResult(
        Completion{.status = Status::kWouldDeadlock,
                   .execution = Execution::kNotExecuted,
                   .error = {"a blocking call was made inside a handler or callback of an endpoint"}});
  }
  CallOptions ordered_options = options;
  if (options.on_resolution) {
    // The poll that completes the call may also resolve it, before this function has returned.
    ordered_options.on_resolution = [loop, callback = options.on_resolution](const CallResult& resolution) {
      if (!loop->post_continuation([callback, resolution] { callback(resolution); })) callback(resolution);
    };
  }
  std::optional<CallResult> result;
  submit_call(submission, ordered_options,
              [&result](const CallResult& completed) { result.emplace(completed); });
  const bool is_refused = result.has_value();
  if (VirtualWaiter* waiter = find_virtual_waiter(loop)) {
    waiter->wait_until([&] { return result && !is_refused; }, is_refused ? kRefusalWait : Duration::max());
  } else if (is_refused && loop != nullptr) {
    loop->run_once(kRefusalWait);
  }
  while (!result) loop->run_once(Duration::max());
  return std::move(*result);
}

void EndpointSession::cancel_call(CallId id) {
  if (EventLoop* loop = get_loop()) {
    loop->get_client().cancel_call(*this, id);
    loop->wake_foreign_loop();
  }
}

void EndpointSession::notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) {
  if (EventLoop* loop = get_loop()) {
    loop->get_client().notify_on_capacity(*this, request_bytes, std::move(callback));
    loop->wake_foreign_loop();
  } else {
    callback();
  }
}

void EndpointSession::close_session() {
  if (EventLoop* loop = get_loop()) {
    loop->get_client().close_session(*this);
    loop->wake_foreign_loop();
  }
  if (redirected_session_) redirected_session_->close_session();
}

bool EndpointSession::has_closed() const {
  EventLoop* const loop = get_loop();
  if (loop == nullptr) return true;
  const std::optional<CallError> error = loop->get_client().check_admission(*this, 0);
  return error && error->status == Status::kClosed;
}

std::shared_ptr<RetryBudget> EndpointSession::share_retry_budget(double ratio, std::uint32_t burst) {
  if (get_owner() == nullptr || get_owner()->is_inherited()) return nullptr;
  return loop_handle_->retry_budgets.share_budget(peer->routes.get_name(), ratio, burst);
}

std::shared_ptr<SessionBackend> EndpointSession::follow_redirect(const Address& address,
                                                                 const AttemptStart& attempt_start) {
  EventLoop* const loop = get_loop();
  if (loop == nullptr || is_pinned || is_closed || peer->resolver) return nullptr;
  if (!redirected_session_) redirected_session_ = loop->open_session(peer->routes.get_name(), options, true);
  loop->get_client().get_connections().apply_redirect(
      *static_cast<EndpointSession&>(*redirected_session_).peer, address, attempt_start, loop->get_time());
  return redirected_session_;
}

bool EndpointSession::has_connection() const {
  return get_loop() != nullptr &&
         std::any_of(peer->connections.begin(), peer->connections.end(),
                     [](const ClientConnection* connection) { return connection->get_channel() != nullptr; });
}

bool EndpointSession::post_continuation(std::function<void()> continuation) {
  EventLoop* const loop = get_loop();
  return loop != nullptr && loop->post_continuation(std::move(continuation));
}

TimePoint EndpointSession::get_time() const {
  return get_owner() != nullptr ? get_owner()->get_time() : std::chrono::steady_clock::now();
}

void EndpointSession::run_loop_until(const std::function<bool()>& condition, Duration timeout) {
  if (VirtualWaiter* waiter = find_virtual_waiter(get_owner())) return waiter->wait_until(condition, timeout);
  if (EventLoop* loop = get_loop()) {
    const TimePoint deadline = add_saturating(loop->get_time(), timeout);
    while (!condition()) {
      loop->run_once(deadline - loop->get_time());
      if (loop->get_time() >= deadline) break;
    }
  }
}

}  // namespace crpc::detail
