#include "endpoint/environment.h"

#include "transport/fault_injecting_transport.h"
#include "transport/udp_transport.h"
#include "util/steady_clock.h"

namespace crpc::detail {

std::unique_ptr<Transport> Environment::take_transport(const EndpointOptions& options,
                                                       Statistics& statistics) {
  if (transport) return std::move(transport);
  auto udp =
      pool ? UdpTransport::open_outgoing(options, statistics, *sockets)
           : std::make_unique<UdpTransport>(options, statistics, SocketApi::get_default(), sockets.get());
  if (!options.faults.is_enabled()) return udp;
  return std::make_unique<FaultInjectingTransport>(std::move(udp), options.faults, statistics);
}

std::shared_ptr<const Clock> Environment::take_clock() {
  return clock ? std::move(clock) : std::make_shared<SteadyClock>();
}

EntropySource Environment::take_entropy() { return entropy ? std::move(entropy) : fill_from_system_entropy; }

}  // namespace crpc::detail
