#include "transport/open_transport.h"

#include <utility>

#include "transport/fault_injecting_transport.h"
#include "transport/udp_transport.h"

namespace crpc::detail {

std::unique_ptr<Transport> open_transport(const EndpointOptions& options, Statistics& statistics,
                                          SocketGroup* group) {
  auto transport = std::make_unique<UdpTransport>(options, statistics, SocketApi::get_default(), group);
  if (!options.faults.is_enabled()) return transport;
  return std::make_unique<FaultInjectingTransport>(std::move(transport), options.faults, statistics);
}

}  // namespace crpc::detail
