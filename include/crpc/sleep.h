#pragma once

#include <coroutine>
#include <stop_token>
#include <utility>

#include "crpc/session.h"

namespace crpc {

/// The result of sleep_for. `co_await` resumes the coroutine on the endpoint's thread. It returns true after
/// the delay, or false earlier if a stop is requested or the endpoint is destroyed.
class [[nodiscard]] SleepAwaitable : public detail::ResultAwaiter {
 public:
  SleepAwaitable(Session session, Duration delay, std::stop_token stop_token)
      : session_(std::move(session)), delay_(delay), stop_token_(std::move(stop_token)) {}

  bool await_suspend(std::coroutine_handle<> coroutine);
  bool await_resume() { return take_result().is_ok(); }

 private:
  Session session_;  ///< If empty, the current endpoint is used.
  Duration delay_;
  std::stop_token stop_token_;
};

/// Suspends a coroutine without blocking its thread, on the clock of the endpoint of `session`. Any thread
/// may request the stop.
inline SleepAwaitable sleep_for(const Session& session, SaturatingDuration delay,
                                const std::stop_token& stop_token = detail::kNoStopToken) {
  session.get_backend();  // Throws if `session` is empty.
  return {session, delay, stop_token};
}

/// As above, on Endpoint::get_current(), as in an inline handler. `co_await` throws Error if that is null.
inline SleepAwaitable sleep_for(SaturatingDuration delay,
                                const std::stop_token& stop_token = detail::kNoStopToken) {
  return {Session(), delay, stop_token};
}

}  // namespace crpc
