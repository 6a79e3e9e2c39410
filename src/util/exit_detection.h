#pragma once

namespace crpc::detail {

/// True if `exit` is among the callers. A destructor learns from it that its thread will never return from
/// the handler, callback or task that it is in. It unwinds the stack, so check cheaper conditions first.
bool is_current_thread_exiting();

}  // namespace crpc::detail
