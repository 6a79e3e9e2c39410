#include "crpc/session.h"

#include "api/resolution_state.h"
#include "api/result_awaiter.h"

namespace crpc {

struct CallAwaitable::StopRegistration {
  std::optional<std::stop_callback<std::function<void()>>> callback;
};

[[gnu::always_inline]] inline CallId CallAwaitable::submit_call(CallCallback&& callback) {
  const detail::Submission submission{
      .method = method_, .request = request_, .storage = storage_.empty() ? nullptr : &storage_};
  if (!options_.track_resolution) return backend_->submit_call(submission, options_, std::move(callback));
  CallOptions options = options_;
  resolution_ = detail::ResolutionState::track_call(backend_, options);
  return backend_->submit_call(submission, options, std::move(callback));
}

void CallAwaitable::submit_stoppable_call(CallCallback&& callback) {
  if (stop_token_.stop_requested()) {
    if (CallOptions options = options_; options.track_resolution)
      resolution_ = detail::ResolutionState::track_call(backend_, options);
    return callback.invoke({.status = Status::kCancelled,
                            .execution = Execution::kNotExecuted,
                            .error = {"a stop was requested before the call was awaited"}});
  }
  // After the submission, another thread may destroy this object.
  const auto registration = stop_registration_ = std::make_shared<StopRegistration>();
  const std::stop_token stop_token = stop_token_;
  auto backend = backend_;
  const CallId id = submit_call(std::move(callback));
  registration->callback.emplace(stop_token, [backend = std::move(backend), id] {
    // The cancellation may resume the coroutine, which destroys this function. The task has its own
    // reference.
    backend->dispatch_task([backend, id] { backend->cancel_call(id); });
  });
}

bool CallAwaitable::await_suspend(std::coroutine_handle<> coroutine) {
  const bool is_pending = start_operation(coroutine, Repetition::kForbidden, [this](CallCallback&& callback) {
    if (stop_token_.stop_possible()) return submit_stoppable_call(std::move(callback));
    submit_call(std::move(callback));
  });
  // A coroutine that repeats a refused call must let the event loop run, or the refusals never end.
  return is_pending || resume_later(*std::shared_ptr(backend_));
}

void CallAwaitable::attach_resolution(CallResult& result) { resolution_->attach_to_result(result); }

void Session::throw_empty_error() {
  throw Error(
      "Session is empty: it was default-constructed or moved from; assign the result of open_session");
}

CallResult Session::submit_and_wait(const detail::Submission& submission, const CallOptions& options) const {
  if (options.on_resolution && get_backend().has_own_thread()) {
    throw Error(
        "CallOptions::on_resolution could run before call_blocking of a Client returns: set "
        "track_resolution instead, and use CallResult::get_resolution");
  }
  if (!options.track_resolution) return get_backend().call_blocking(submission, options);
  CallOptions tracked_options = options;
  const auto resolution = detail::ResolutionState::track_call(share_backend(), tracked_options);
  CallResult result = backend_->call_blocking(submission, tracked_options);
  resolution->attach_to_result(result);
  return result;
}

}  // namespace crpc
