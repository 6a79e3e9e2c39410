#pragma once

#include "crpc/types.h"

namespace crpc::detail {

/// Reserved methods from here on keep a replicated service alive. Neither an overload, the limit of deferred
/// calls, a drain nor the client's full endpoint queue refuses their calls, and they may use the memory that
/// is kept for inspection.
inline constexpr MethodId kFirstControlMethod = 0xFF10;
constexpr bool is_control_method(MethodId method) {
  return method >= kFirstControlMethod && method <= kLastMethodNumber;
}

}  // namespace crpc::detail
