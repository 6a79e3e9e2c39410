#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "core/server/server_group.h"
#include "transport/socket_group.h"
#include "transport/transport.h"
#include "util/clock.h"
#include "util/entropy.h"

namespace crpc::detail {

/// What an endpoint takes from its surroundings. An empty member selects the real implementation.
struct Environment {
  /// If set, EndpointOptions::faults is ignored and `listen` only decides whether the endpoint serves.
  std::unique_ptr<Transport> transport;
  std::shared_ptr<const Clock> clock;
  EntropySource entropy;
  /// Replaces blocking in the kernel. It may return before the given time.
  std::function<void(TimePoint)> wait_until;
  /// Set for the endpoints of a multi-threaded Server.
  std::shared_ptr<ServerGroup> group;
  std::uint16_t group_index = 0;
  /// Endpoints are created in the order of `group_index`.
  std::shared_ptr<SocketGroup> sockets;
};

}  // namespace crpc::detail
