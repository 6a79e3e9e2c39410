#pragma once

#include <memory>

#include "crpc/options.h"
#include "crpc/statistics.h"
#include "transport/socket_group.h"
#include "transport/transport.h"

namespace crpc::detail {

/// Opens the UDP transport that `options` describe, wrapped in fault injection if `options.faults` is
/// enabled. An empty `options.listen` binds a free port that reaches IPv4 and IPv6. `options.log` is
/// set, and `statistics` outlives the transport. Throws Error.
std::unique_ptr<Transport> open_transport(const EndpointOptions& options, Statistics& statistics,
                                          SocketGroup* group = nullptr);

}  // namespace crpc::detail
