#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "core/congestion/link_meter.h"
#include "crpc/statistics.h"
#include "transport/socket_group.h"
#include "transport/transport.h"
#include "util/clock.h"
#include "util/entropy.h"

namespace crpc::detail {

class SocketPool;

/// What the outgoing connections of a Server's or Client's threads share.
struct ClientGroup {
  std::shared_ptr<LinkMeter> link_meter = std::make_shared<LinkMeter>();
  /// See CoreContext::client_id. The endpoints are constructed one after another.
  std::optional<std::uint64_t> client_id;
};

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
  /// Set for the threads of a Server or Client.
  std::shared_ptr<ClientGroup> client_group;
  /// The real sockets of `pool`. They are created in order of index.
  std::shared_ptr<SocketGroup> sockets;
};

}  // namespace crpc::detail
