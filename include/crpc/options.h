#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "crpc/callback.h"
#include "crpc/client_call.h"
#include "crpc/credentials.h"
#include "crpc/fault_options.h"
#include "crpc/method_options.h"
#include "crpc/security_event.h"
#include "crpc/service_name.h"
#include "crpc/types.h"

namespace crpc {

enum class LogLevel : std::uint8_t { kInfo, kWarning, kError };

/// Runs on endpoint threads, possibly on several at once. The reports of a stuck thread have their own
/// thread.
using LogCallback = ConcurrentCallback<LogLevel, std::string_view>;

/// Resource limits of one endpoint, that is, of one thread of a Server or Client.
struct Limits {
  /// Largest request or response: at most 1 GiB. The lower value of the two peers applies.
  std::size_t max_message_bytes = std::size_t{16} << 20;

  /// Client: calls that wait for a slot, over all sessions.
  std::size_t max_queued_calls = std::size_t{1} << 18;
  /// Client: request bytes that wait for a slot, over all sessions.
  std::size_t max_queued_bytes = std::size_t{256} << 20;
  /// Client: large responses that are being received. Further ones wait in the server.
  std::size_t max_response_memory_bytes = std::size_t{256} << 20;

  /// Server: reassembly buffers, requests of deferred calls, retained responses and sequence windows.
  std::size_t max_server_memory_bytes = std::size_t{512} << 20;
  /// Server: calls whose handler has returned without answering.
  std::size_t max_deferred_calls = std::size_t{1} << 16;
  /// Server: connections, at most 2^24.
  std::size_t max_connections = std::size_t{1} << 20;
  /// Server: connections that have sent nothing since their handshake. The oldest is replaced.
  std::size_t max_unconfirmed_connections = std::size_t{1} << 14;
  /// Server: the limits that it sets for its clients' sessions.
  std::uint32_t max_slots_per_session = 4096;
  std::uint32_t max_credits_per_session = 16384;
};

/// Transport and timing settings of one endpoint.
struct Tuning {
  /// Upper limit of path MTU discovery: 576 to 9,000. The lower value of the two peers applies.
  std::uint32_t mtu = 9000;
  /// Never blocks in the kernel, which removes the wake-up latency. Off by default because it occupies
  /// a core while idle; turn it on for threads with a core of their own (journal/core-design.md).
  bool busy_poll = false;
  /// Uses UDP segmentation and receive offload (GSO and GRO).
  bool offload = true;
  /// Requested size of each socket buffer. The kernel caps it at net.core.rmem_max and wmem_max.
  std::size_t socket_buffer_bytes = std::size_t{4} << 20;
  /// Upper limit of the batch delay, for which calls wait under load to share a datagram. A server asks for
  /// no more, and a client waits for no more. Zero disables the delay.
  Duration max_batch_delay = std::chrono::milliseconds(2);
  /// Server: forgets a connection that was silent for this long.
  Duration idle_timeout = std::chrono::seconds(60);
  /// Client: abandons a connection whose probes were unanswered, or whose calls made no progress, for
  /// this long.
  Duration give_up_timeout = std::chrono::seconds(30);
  /// The Differentiated Services code point of every datagram that this side sends: 0 to 63.
  std::uint32_t dscp = 0;
  /// Client: a server that has answered no probe for this long is down until its next packet. Untransmitted
  /// calls then go to another address, or fail unless they set CallOptions::wait_for_ready.
  Duration failure_timeout = std::chrono::milliseconds(250);
  /// Statistics::slow_calls keeps the latest calls that took this long: at least 1 us. Duration::max() keeps
  /// none.
  Duration slow_call_threshold = std::chrono::milliseconds(10);
};

struct EndpointOptions {
  /// The address to serve, such as "0.0.0.0:7400"; port 0 selects a free port. If empty, the endpoint
  /// is a client only.
  std::string listen{};
  Credentials credentials{};
  Limits limits{};
  Tuning tuning{};
  FaultOptions faults{};
  /// If empty, warnings and errors go to standard error, without waiting for its reader.
  LogCallback log{};
  Interceptor interceptor{};
  /// Required with `listen`: the name that sessions must expect, such as "balances/shard-7", or
  /// ServiceName::make_unnamed(). Servers share a name only if any of them may run its calls.
  ServiceName service_name{};
  /// Gets the denied calls and wrong keys that `log` gets as warnings (docs/security.md).
  SecurityEventCallback on_security_event{};
  /// Runs for the outgoing calls of every session.
  ClientInterceptor client_interceptor{};
};

/// Throws Error if a value is out of range or the credentials or a server's service name are missing.
void validate_options(const EndpointOptions& options);

}  // namespace crpc
