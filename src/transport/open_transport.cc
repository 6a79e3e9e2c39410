#include "transport/open_transport.h"

#include <utility>

#include "transport/fault_injecting_transport.h"
#include "transport/udp_transport.h"

namespace crpc::detail {

std::unique_ptr<Transport> open_transport(const EndpointOptions& options, Statistics& statistics) {
  auto transport = std::make_unique<UdpTransport>(options, statistics);
  if (!options.faults.is_enabled()) return transport;
  return std::make_unique<FaultInjectingTransport>(std::move(transport), options.faults, statistics);
}

}  // namespace crpc::detail
