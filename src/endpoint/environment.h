#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "core/congestion/link_meter.h"
#include "crpc/statistics.h"
#include "transport/socket_group.h"
#include "transport/transport.h"
#include "util/clock.h"
#include "util/entropy.h"

namespace crpc::detail {

class SocketPool;

/// What an endpoint, or a socket of a pool, takes from its surroundings. An empty member selects the real
/// implementation.
struct Environment {
  /// Each of these three moves its member out, or creates the real one. `statistics` outlives the transport.
  std::unique_ptr<Transport> take_transport(const EndpointOptions& options, Statistics& statistics);
  std::shared_ptr<const Clock> take_clock();
  EntropySource take_entropy();

  /// If set, EndpointOptions::faults is ignored and `listen` only decides whether the endpoint serves.
  std::unique_ptr<Transport> transport;
  std::shared_ptr<const Clock> clock;
  EntropySource entropy;
  /// Replaces blocking in the kernel. It may return before the given time.
  std::function<void(TimePoint)> wait_until;
  /// Set for the threads of a multi-threaded Server. Their own transports carry only outgoing connections.
  std::shared_ptr<SocketPool> pool;
  std::size_t thread_index = 0;
  /// Set for the threads of a Server or Client, whose outgoing connections share a link.
  std::shared_ptr<LinkMeter> client_link_meter;
  /// The real sockets of `pool`. They are created in order of index.
  std::shared_ptr<SocketGroup> sockets;
};

}  // namespace crpc::detail
