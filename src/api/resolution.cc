#include "crpc/resolution.h"

#include "api/resolution_state.h"
#include "api/result_awaiter.h"
#include "crpc/task.h"
#include "util/assert.h"
#include "util/clock.h"

namespace crpc {
namespace detail {

std::shared_ptr<ResolutionState> ResolutionState::track_call(std::shared_ptr<SessionBackend> backend,
                                                             CallOptions& options) {
  if (options.on_resolution)
    throw Error("CallOptions: set either track_resolution or on_resolution, not both");
  auto state = std::make_shared<ResolutionState>(std::move(backend));
  options.track_resolution = false;
  options.on_resolution = [state](const CallResult& result) { state->set_result(result); };
  return state;
}

void ResolutionState::attach_to_result(CallResult& result) {
  if (result.execution != Execution::kUnknown) set_result(result);
  result.resolution_ = shared_from_this();
}

void ResolutionState::set_result(const CallResult& result) {
  std::unique_lock lock(mutex_);
  CRPC_ASSERT(!result_);
  result_.emplace(result);
  std::vector<CallCallback> callbacks = std::move(callbacks_);
  lock.unlock();
  condition_.notify_all();
  std::exception_ptr exception;
  for (CallCallback& callback : callbacks) {
    try {
      callback.invoke(result_->get_completion());
    } catch (...) {
      exception = std::current_exception();
    }
  }
  if (exception) std::rethrow_exception(exception);
}

void ResolutionState::notify_on_result(CallCallback callback) {
  fork_detector_.check_not_inherited("Resolution");
  if (const std::lock_guard lock(mutex_); !result_) {
    callbacks_.push_back(std::move(callback));
    return;
  }
  const CallResult result = *result_;  // The callback may destroy the last handle.
  callback.invoke(result.get_completion());
}

CallResult ResolutionState::wait_for_result(Duration timeout) {
  fork_detector_.check_not_inherited("Resolution");
  check_blocking_allowed("Resolution::wait_for_result");
  const auto has_result = [this] { return result_.has_value(); };
  if (!backend_->has_own_thread()) backend_->run_loop_until(has_result, timeout);
  std::unique_lock lock(mutex_);
  if (backend_->has_own_thread())
    condition_.wait_until(lock, add_saturating(std::chrono::steady_clock::now(), timeout), has_result);
  if (result_) return *result_;
  return CallResult({.status = Status::kTimeout,
                     .execution = Execution::kUnknown,
                     .error = {"the call was not resolved within {value} us",
                               static_cast<std::uint64_t>(timeout / std::chrono::microseconds(1))}});
}

}  // namespace detail

const std::shared_ptr<detail::ResolutionState>& Resolution::get_state() const {
  if (!state_)
    throw Error(
        "Resolution is empty: it needs a blocking or awaited call with CallOptions::track_resolution");
  return state_;
}

void Resolution::notify_on_result(CallCallback callback) const {
  if (!callback) throw Error("Resolution::notify_on_result: the callback is empty");
  get_state()->notify_on_result(std::move(callback));
}

CallResult Resolution::wait_for_result(SaturatingDuration timeout) const {
  return get_state()->wait_for_result(std::max<Duration>(timeout, Duration::zero()));
}

bool Resolution::Awaiter::await_suspend(std::coroutine_handle<> coroutine) {
  return start_operation(coroutine, Repetition::kAllowed, [state = state_](CallCallback callback) {
    state->notify_on_result(std::move(callback));
  });
}

}  // namespace crpc
