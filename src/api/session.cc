#include "crpc/session.h"

#include "api/resolution_state.h"
#include "api/result_awaiter.h"

namespace crpc {

bool CallAwaitable::await_suspend(std::coroutine_handle<> coroutine) {
  const detail::Submission submission{
      .method = method_, .request = request_, .storage = storage_.empty() ? nullptr : &storage_};
  const bool is_pending = start_operation(coroutine, [&](CallCallback&& callback) {
    if (!options_.track_resolution) return backend_->submit_call(submission, options_, std::move(callback));
    CallOptions options = options_;
    resolution_ = detail::ResolutionState::track_call(backend_, options);
    return backend_->submit_call(submission, options, std::move(callback));
  });
  // A coroutine that repeats a refused call must let the event loop run, or the refusals never end.
  return is_pending || resume_later(*std::shared_ptr(backend_));
}

CallResult CallAwaitable::await_resume() {
  CallResult result = take_result();
  if (resolution_) resolution_->attach_to_result(result);
  return result;
}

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
