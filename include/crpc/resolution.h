#pragma once

#include <coroutine>
#include <memory>
#include <utility>

#include "crpc/detail/result_awaiter.h"

namespace crpc {

/// The final outcome of a blocking or awaited call that set CallOptions::track_resolution. It is reached
/// through the call's result, so it cannot overtake that result.
///
/// After Execution::kUnknown it is the server's answer (kExecuted with the response, or kNotExecuted), or
/// kUnknown again if the connection was lost first. After any other result it is that result. Copies refer
/// to the same outcome, and have the thread safety of the call's session.
class Resolution {
 public:
  class Awaiter : public detail::ResultAwaiter {
   public:
    explicit Awaiter(std::shared_ptr<detail::ResolutionState> state) : state_(std::move(state)) {}
    bool await_suspend(std::coroutine_handle<> coroutine);
    [[nodiscard]] CallResult await_resume() { return take_result(); }

   private:
    std::shared_ptr<detail::ResolutionState> state_;
  };

  /// An empty handle, whose other members throw Error.
  Resolution() = default;
  explicit Resolution(std::shared_ptr<detail::ResolutionState> state) : state_(std::move(state)) {}
  explicit operator bool() const { return state_ != nullptr; }

  /// Runs `callback` once: before returning if the outcome has arrived, otherwise on the endpoint's thread.
  void notify_on_result(CallCallback callback) const;
  /// Waits for the outcome; a session of an Endpoint runs the event loop meanwhile. After `timeout` it
  /// returns Status::kTimeout with Execution::kUnknown, and can be called again. Throws Error on an endpoint
  /// thread.
  [[nodiscard]] CallResult wait_for_result(SaturatingDuration timeout) const;
  Awaiter operator co_await() const { return Awaiter(get_state()); }

 private:
  const std::shared_ptr<detail::ResolutionState>& get_state() const;

  std::shared_ptr<detail::ResolutionState> state_;
};

inline Resolution CallResult::get_resolution() const { return Resolution(resolution_); }

}  // namespace crpc
