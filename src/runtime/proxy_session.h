#pragma once

#include <memory>

#include "runtime/client_thread.h"

namespace crpc::detail {

/// Returns a thread-safe session that forwards to a session of the endpoint of `thread`.
Session make_proxy_session(std::shared_ptr<ClientThread> thread, const ServerName& server,
                           const SessionOptions& options);

}  // namespace crpc::detail
