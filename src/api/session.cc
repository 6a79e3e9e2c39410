#include "crpc/session.h"

#include <new>

#include "api/allocation_refusal.h"
#include "api/refusal_delivery.h"
#include "api/resolution_state.h"
#include "api/result_awaiter.h"
#include "crpc/typed.h"
#include "runtime/endpoint_thread.h"

namespace crpc {

struct CallAwaitable::Extension {
  using StopRegistration = std::optional<std::stop_callback<std::function<void()>>>;

  CallOptions options;
  Buffer metadata;
  std::stop_token stop_token;
  std::shared_ptr<StopRegistration> stop_registration;
  std::shared_ptr<detail::ResolutionState> resolution;
  bool has_allocation_failed = false;
};

CallAwaitable::CallAwaitable(std::shared_ptr<detail::SessionBackend> backend, MethodId method,
                             ByteView request, const CallOptions& options, const std::stop_token& stop_token)
    : CallAwaitable(std::move(backend), method, Buffer(), options, stop_token) {
  try {
    storage_ = Buffer::copy_from(request);
    request_ = storage_.get_view();
  } catch (const std::bad_alloc&) {
    record_allocation_failure(options, stop_token);
  }
}

void CallAwaitable::record_allocation_failure(const CallOptions& options, const std::stop_token& stop_token) {
  if (!extension_) create_extension(options, stop_token);
  extension_->has_allocation_failed = true;
}

void CallAwaitable::ExtensionDeleter::operator()(Extension* extension) const noexcept { delete extension; }

void CallAwaitable::create_extension(const CallOptions& options, const std::stop_token& stop_token) {
  extension_.reset(new Extension{options, Buffer::copy_from(options.metadata.get_bytes()), stop_token});
  extension_->options.metadata = MetadataView(extension_->metadata.get_view());
}

inline detail::Submission CallAwaitable::make_submission() const {
  return {.method = method_,
          .request = request_,
          .storage = storage_.empty() ? nullptr : &storage_,
          .stream_role = stream_role_};
}

void CallAwaitable::submit_extended_call(CallCallback&& callback) {
  Extension& extension = *extension_;
  if (extension.options.track_resolution) {
    extension.resolution = detail::ResolutionState::track_call(backend_, extension.options);
    set_response_space({});
  }
  if (extension.has_allocation_failed) return callback.invoke(detail::get_allocation_refusal(*backend_));
  if (!extension.stop_token.stop_possible()) {
    backend_->submit_call(make_submission(), extension.options, std::move(callback));
    return;
  }
  if (extension.stop_token.stop_requested()) {
    return callback.invoke({.status = Status::kCancelled,
                            .execution = Execution::kNotExecuted,
                            .error = {"a stop was requested before the call was awaited"}});
  }
  // After the submission, another thread may destroy this object.
  const auto registration = extension.stop_registration = std::make_shared<Extension::StopRegistration>();
  const std::stop_token stop_token = extension.stop_token;
  auto backend = backend_;
  const CallId id = backend->submit_call(make_submission(), extension.options, std::move(callback));
  registration->emplace(stop_token, [backend = std::move(backend), id] {
    // The cancellation may resume the coroutine, which destroys this function. The task has its own
    // reference.
    backend->dispatch_task([backend, id] { backend->cancel_call(id); });
  });
}

bool CallAwaitable::await_suspend(std::coroutine_handle<> coroutine) {
  const auto submit_call = [this](CallCallback&& callback) {
    if (extension_) return submit_extended_call(std::move(callback));
    backend_->submit_call(make_submission(),
                          {.timeout = timeout_,
                           .deadline = deadline_,
                           .priority = priority_,
                           .wait_for_ready = waits_for_ready_},
                          std::move(callback));
  };
  const bool is_pending = start_operation(coroutine, Repetition::kForbidden, submit_call, request_);
  // A coroutine that repeats a refused call must let the event loop run, or the refusals never end.
  return is_pending || resume_later(*std::shared_ptr(backend_));
}

void CallAwaitable::attach_resolution(CallResult& result) {
  if (extension_->resolution) extension_->resolution->attach_to_result(result);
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

// A callback that repeats the call would recurse without bound if it ran inside the submission.
CallId detail::refuse_unallocated_call(const Session& session, CallCallback callback) {
  SessionBackend& backend = session.get_backend();
  const auto shared_callback = std::make_shared<CallCallback>(std::move(callback));
  const bool is_posted = backend.post_continuation(
      [shared_callback, refusal = get_allocation_refusal(backend)] { shared_callback->invoke(refusal); });
  if (!is_posted) deliver_refusal(std::move(*shared_callback), kClosedRefusal);
  return ~CallId{0};
}

CallResult detail::refuse_unallocated_blocking_call(const Session& session, const CallOptions& options) {
  // A callback of the poll may destroy `session`.
  const std::shared_ptr<SessionBackend> backend(std::make_shared<Session>(session), &session.get_backend());
  CallResult result(get_allocation_refusal(*backend));
  if (options.track_resolution) std::make_shared<ResolutionState>(backend)->attach_to_result(result);
  if (!backend->has_own_thread() && !EndpointThread::is_any_current())
    backend->run_loop_until([] { return false; }, SessionBackend::kRefusalWait);
  return result;
}

}  // namespace crpc
