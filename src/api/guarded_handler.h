#pragma once

#include "crpc/method_options.h"
#include "crpc/server_call.h"

namespace crpc::detail {

/// Returns a handler that checks the caller's identity, runs `interceptor` and then `handler`. A step that is
/// not configured adds no wrapper. The result refers to `interceptor`, so that all methods share its state.
Handler make_guarded_handler(Handler handler, const MethodOptions& options, const Interceptor& interceptor);

}  // namespace crpc::detail
