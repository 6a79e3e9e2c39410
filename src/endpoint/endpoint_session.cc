#include "endpoint/endpoint_session.h"

#include "crpc/detail/virtual_waiter.h"
#include "endpoint/event_loop.h"

namespace crpc::detail {
namespace {

/// Returns the waiter if the simulation must poll `loop` instead of the calling thread, or else null.
VirtualWaiter* find_virtual_waiter(const EventLoop* loop) {
  return loop != nullptr && loop->is_simulated() ? VirtualWaiter::current : nullptr;
}

}  // namespace

std::shared_ptr<EndpointSession> EndpointSession::create_session(EventLoop& loop, ClientSession& session) {
  const auto destroy_on_endpoint_thread = [](EndpointSession* pointer) {
    std::unique_ptr<EndpointSession> backend(pointer);
    EventLoop* const owner = backend->loop_;
    if (owner == nullptr) return;
    if (owner->is_inherited()) {
      retain_inherited_object(backend.release());
    } else if (owner->get_ownership().is_owned_by_other_thread()) {
      owner->post_task([backend = std::shared_ptr(std::move(backend))] {});
    }
  };
  return {new EndpointSession(loop, session), destroy_on_endpoint_thread};
}

EndpointSession::~EndpointSession() {
  if (loop_ != nullptr) loop_->get_client().release_session(session_);
}

inline EventLoop* EndpointSession::get_loop() const {
  if (loop_ == nullptr || loop_->is_inherited()) [[unlikely]]
    return nullptr;
  loop_->get_ownership().check_access();
  return loop_;
}

CallId EndpointSession::submit_call(const Submission& submission, const CallOptions& options,
                                    CallCallback&& callback) {
  if (!callback) throw Error("Session::call: the callback is empty");
  if (EventLoop* loop = get_loop()) [[likely]]
    return loop->get_client().submit_call(session_, submission, options, std::move(callback));
  callback.invoke({.status = Status::kClosed,
                   .execution = Execution::kNotExecuted,
                   .error = loop_ != nullptr ? kSessionInherited : kEndpointDestroyed.text});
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
  // A caller that repeats a refused call must let the event loop run, or the refusals never end.
  constexpr Duration kRefusalWait = std::chrono::microseconds(1);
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
  if (EventLoop* loop = get_loop()) loop->get_client().cancel_call(session_, id);
}

void EndpointSession::notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) {
  if (EventLoop* loop = get_loop()) {
    loop->get_client().notify_on_capacity(session_, request_bytes, std::move(callback));
  } else {
    callback();
  }
}

void EndpointSession::close_session() {
  if (EventLoop* loop = get_loop()) loop->get_client().close_session(session_);
}

bool EndpointSession::post_continuation(std::function<void()> continuation) {
  EventLoop* const loop = get_loop();
  return loop != nullptr && loop->post_continuation(std::move(continuation));
}

TimePoint EndpointSession::get_time() const {
  return loop_ != nullptr ? loop_->get_time() : std::chrono::steady_clock::now();
}

void EndpointSession::run_loop_until(const std::function<bool()>& condition, Duration timeout) {
  if (VirtualWaiter* waiter = find_virtual_waiter(loop_)) return waiter->wait_until(condition, timeout);
  if (EventLoop* loop = get_loop()) {
    const TimePoint deadline = add_saturating(loop->get_time(), timeout);
    while (!condition()) {
      loop->run_once(deadline - loop->get_time());
      if (loop->get_time() >= deadline) break;
    }
  }
}

}  // namespace crpc::detail
