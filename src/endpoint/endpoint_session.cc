#include "endpoint/endpoint_session.h"

#include "endpoint/event_loop.h"

namespace crpc::detail {

EndpointSession::~EndpointSession() {
  if (loop_ != nullptr) loop_->get_client().release_session(session_);
}

CallId EndpointSession::submit_call(const Submission& submission, const CallOptions& options,
                                    CallCallback&& callback) {
  if (!callback) throw Error("Session::call: the callback is empty");
  if (loop_ != nullptr)
    return loop_->get_client().submit_call(session_, submission, options, std::move(callback));
  callback.invoke({.status = kEndpointDestroyed.status,
                   .execution = Execution::kNotExecuted,
                   .error = kEndpointDestroyed.text});
  return ~CallId{0};
}

CallResult EndpointSession::call_blocking(const Submission& submission, const CallOptions& options) {
  if (EventLoop::get_current_endpoint() != nullptr) {
    return CallResult(
        Completion{.status = Status::kWouldDeadlock,
                   .execution = Execution::kNotExecuted,
                   .error = {"a blocking call was made inside a handler or callback of an endpoint"}});
  }
  std::optional<CallResult> result;
  submit_call(submission, options, [&result](const CallResult& completed) { result.emplace(completed); });
  EventLoop* const loop = loop_;  // A callback may destroy the last handle of this session.
  while (!result) loop->run_once(Duration::max());
  return *result;
}

void EndpointSession::cancel_call(CallId id) {
  if (loop_ != nullptr) loop_->get_client().cancel_call(session_, id);
}

void EndpointSession::notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) {
  if (loop_ != nullptr) {
    loop_->get_client().notify_on_capacity(session_, request_bytes, std::move(callback));
  } else {
    callback();
  }
}

void EndpointSession::close_session() {
  if (loop_ != nullptr) loop_->get_client().close_session(session_);
}

}  // namespace crpc::detail
