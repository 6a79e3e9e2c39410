#include "crpc/status.h"

#include <array>

namespace crpc {

std::string_view to_string(Status status) {
  constexpr std::array kNames{"ok",
                              "timeout",
                              "cancelled",
                              "queue_full",
                              "server_overloaded",
                              "server_draining",
                              "unavailable",
                              "unknown_method",
                              "request_too_large",
                              "response_too_large",
                              "handler_error",
                              "session_reset",
                              "server_restarted",
                              "closed",
                              "authentication_failed",
                              "incompatible_peer",
                              "would_deadlock",
                              "invalid_message",
                              "outcome_unknown",
                              "resource_exhausted",
                              "permission_denied",
                              "handler_aborted",
                              "wrong_service",
                              "redirected"};
  static_assert(kNames.size() == static_cast<std::size_t>(detail::kLastStatus) + 1);
  const auto index = static_cast<std::size_t>(status);
  return index < kNames.size() ? kNames[index] : "unrecognized";
}

std::string_view to_string(Execution execution) {
  constexpr std::array kNames{"executed", "not_executed", "unknown"};
  return kNames.at(static_cast<std::size_t>(execution));
}

}  // namespace crpc
