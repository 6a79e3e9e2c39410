#pragma once

#include <cstdint>
#include <string_view>

namespace crpc {

/// How a call completed. The numeric values appear on the wire.
enum class Status : std::uint8_t {
  kOk = 0,
  kTimeout = 1,
  kCancelled = 2,
  kQueueFull = 3,         ///< The client's queue is at its limit, or its thread is too far behind.
  kServerOverloaded = 4,  ///< The server is overloaded or at one of its limits. Never executed.
  kServerDraining = 5,
  kUnavailable = 6,  ///< The server is down, or its handler called ServerCall::refuse.
  kUnknownMethod = 7,
  kRequestTooLarge = 8,
  kResponseTooLarge = 9,
  kHandlerError = 10,  ///< The handler declined the call with ServerCall::fail, or the interceptor threw.
  kSessionReset = 11,  ///< The connection was lost.
  kServerRestarted = 12,
  kClosed = 13,  ///< The session was closed, or its Endpoint or Client destroyed.
  kAuthenticationFailed = 14,
  kIncompatiblePeer = 15,
  kWouldDeadlock = 16,      ///< A blocking call was made on an endpoint thread.
  kInvalidMessage = 17,     ///< A typed request or response did not parse.
  kOutcomeUnknown = 18,     ///< See ServerCall::report_unknown_outcome. Also a default or moved-from result.
  kResourceExhausted = 19,  ///< The client could not open the session or allocate the call.
  kPermissionDenied = 20,   ///< The server does not allow this caller to use the method.
  kHandlerAborted = 21,     ///< The handler threw or dropped the call, so its effect is Execution::kUnknown.
  kWrongService = 22,       ///< The server has another service name than the session expects.
  kRedirected = 23,         ///< The handler called ServerCall::redirect.
};

namespace detail {
inline constexpr Status kLastStatus = Status::kRedirected;
}  // namespace detail

/// What the client knows about the handler, independently of Status.
enum class Execution : std::uint8_t {
  kExecuted = 0,     ///< The handler ran once and answered.
  kNotExecuted = 1,  ///< The handler refused it, or did not run and never will. It is safe to issue again.
  kUnknown = 2,      ///< The call may have taken effect or may still do so, at most once.
};

/// Returns the snake_case name, such as "ok" or "server_restarted", or "unrecognized" for a value that
/// this version does not define.
std::string_view to_string(Status status);
/// Returns "executed", "not_executed" or "unknown".
std::string_view to_string(Execution execution);

}  // namespace crpc
