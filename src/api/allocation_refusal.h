#pragma once

#include "crpc/call_result.h"

namespace crpc::detail {

/// Completes a call whose submission has failed with std::bad_alloc.
inline constexpr Completion kAllocationRefusal{
    .status = Status::kResourceExhausted,
    .execution = Execution::kNotExecuted,
    .error = {"the client could not allocate memory for the call (std::bad_alloc)"}};

}  // namespace crpc::detail
