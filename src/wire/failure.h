#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "wire/entries.h"

namespace crpc::detail {

inline constexpr std::string_view kDroppedCallMessage = "the handler dropped the call without answering it";

/// Stands for Status::kUnavailable with Completion::is_retry_exhausted. A client that does not know it
/// reports kUnavailable too.
inline constexpr Status kRetryExhaustedStatus{255};

/// A server without Status::kHandlerAborted reports an aborted handler as a decline with one of two messages.
inline bool is_legacy_abort(const FailureHeader& header, std::string_view message) {
  return header.status == Status::kHandlerError && header.execution == Execution::kExecuted &&
         header.error_code == 0U &&
         (message.starts_with("handler threw: ") || message == kDroppedCallMessage);
}

/// Returns the header to send. A decline that resembles a legacy abort gets status 0, which every client
/// decodes as the generic status of its execution.
inline FailureHeader encode_failure(FailureHeader header, std::string_view message) {
  if (is_legacy_abort(header, message)) header.status = Status::kOk;
  return header;
}

/// Returns the outcome that a received header states, with a defined status and execution.
inline FailureHeader decode_failure(FailureHeader header, std::string_view message) {
  constexpr std::array kGenericStatusByExecution{Status::kHandlerError, Status::kUnavailable,
                                                 Status::kOutcomeUnknown};
  if (is_legacy_abort(header, message)) return {Status::kHandlerAborted, Execution::kUnknown, 0};
  header.execution = std::min(header.execution, Execution::kUnknown);
  if (header.status == Status::kOk || header.status > kLastStatus)
    header.status = kGenericStatusByExecution[static_cast<std::size_t>(header.execution)];
  return header;
}

}  // namespace crpc::detail
