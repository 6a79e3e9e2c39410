#include "crpc/server_call.h"

#include "util/exception_text.h"

namespace crpc {
namespace {

/// Set while a coroutine handler that threw is destroyed.
constinit thread_local const std::string* exception_message = nullptr;

}  // namespace

void detail::drop_unanswered_call(CallContext& context) noexcept {
  if (exception_message == nullptr) return context.drop_call();
  context.send_reply({Status::kHandlerError, Execution::kExecuted, as_bytes(*exception_message)});
}

void detail::fail_dropped_calls(const std::function<void()>& destroy_handler) {
  const std::string message = "handler threw: " + describe_current_exception();
  const std::string* const outer_message = std::exchange(exception_message, &message);
  destroy_handler();
  exception_message = outer_message;
}

void ServerCall::forward_result(const CallResult& result) {
  if (result.is_ok()) {
    send_reply({.payload = result.response(), .storage = result.get_completion().storage});
  } else if (result.execution == Execution::kNotExecuted) {
    refuse(result.get_error_message());
  } else if (result.execution == Execution::kExecuted) {
    // The status tells a handler that failed from one whose response was lost.
    send_reply({result.status, Execution::kExecuted, as_bytes(result.get_error_message())});
  } else {
    report_unknown_outcome(result.get_error_message());
  }
}

}  // namespace crpc
