#pragma once

// Forward secrecy keeps the holder of a cluster key from decrypting recorded traffic. An audit or a debugger
// that has to gets the traffic keys from here, as with SSLKEYLOGFILE in TLS.

#include <functional>
#include <optional>
#include <string>

#include "crpc/options.h"
#include "crypto/connection_keys.h"

namespace crpc::detail {

/// Gets the id that the server issued, and the keys of the server's side.
using KeyObserver = std::function<void(std::uint64_t connection_id, const ConnectionKeys& server_keys)>;

/// For simulations: `observer` gets the keys of each connection that a server accepts on this thread.
void set_thread_key_observer(KeyObserver observer);

/// Creates `path` if it is missing. Returns the cause of a failure. A symbolic link, or a file that another
/// user can access, is not written.
std::optional<std::string> append_to_private_file(const std::string& path, std::string_view text);

/// Passes the keys to the thread's observer, and appends them to the file that CRPC_KEY_LOG_FILE names. That
/// is off by default, because the file decrypts every connection in it; see journal/handshake.md.
void log_connection_keys(std::uint64_t connection_id, const ConnectionKeys& server_keys,
                         const EndpointOptions& options);

}  // namespace crpc::detail
