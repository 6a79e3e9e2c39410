#pragma once

#include "crpc/call_result.h"
#include "crpc/detail/session_backend.h"

namespace crpc::detail {

inline constexpr Completion kClosedRefusal{
    .status = Status::kClosed, .execution = Execution::kNotExecuted, .error = {"the session was closed"}};

inline constexpr Completion kAllocationRefusal{
    .status = Status::kResourceExhausted,
    .execution = Execution::kNotExecuted,
    .error = {"the client could not allocate memory for the call (std::bad_alloc)"}};

/// Returns the completion of a call whose submission to `backend` has failed with std::bad_alloc.
inline const Completion& get_allocation_refusal(const SessionBackend& backend) {
  return backend.has_closed() ? kClosedRefusal : kAllocationRefusal;
}

}  // namespace crpc::detail
