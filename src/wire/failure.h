#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "wire/entries.h"

namespace crpc::detail {

inline constexpr std::string_view kDroppedCallMessage = "the handler dropped the call without answering it";

/// Stands for Status::kUnavailable with Completion::is_retry_exhausted.
inline constexpr Status kRetryExhaustedStatus{255};

/// Returns the outcome that a received header states, with a defined status and execution.
inline FailureHeader decode_failure(FailureHeader header) {
  constexpr std::array kGenericStatusByExecution{Status::kHandlerError, Status::kUnavailable,
                                                 Status::kOutcomeUnknown};
  header.execution = std::min(header.execution, Execution::kUnknown);
  if (header.status == Status::kOk || header.status > kLastStatus)
    header.status = kGenericStatusByExecution[static_cast<std::size_t>(header.execution)];
  return header;
}

}  // namespace crpc::detail
