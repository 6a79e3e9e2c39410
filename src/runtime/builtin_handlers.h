#pragma once

#include "runtime/thread_group.h"

namespace crpc::detail {

/// Registers the methods of crpc/builtin_methods.h on `endpoint`, which belongs to `threads`.
void register_builtin_methods(Endpoint& endpoint, const ThreadGroup& threads);

}  // namespace crpc::detail
