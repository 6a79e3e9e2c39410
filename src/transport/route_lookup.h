#pragma once

#include <cstdint>
#include <optional>

#include "crpc/address.h"
#include "transport/netlink_socket.h"

namespace crpc::detail {

/// Returns the MTU of the route to `destination`, as lowered by ICMP messages, or zero if there is no route
/// or no free descriptor. It sends nothing.
std::uint32_t look_up_route_mtu(const Address& destination);

/// Returns the MTU that the route to `destination` or its interface is configured with, whatever ICMP
/// messages have reported, or zero if it is unknown.
std::uint32_t look_up_configured_mtu(const Address& destination);

/// The inputs of policy routing and of the ECMP hash. A wildcard `source` leaves its IP to the route.
struct UdpFlow {
  Address source;
  Address destination;
  std::uint8_t traffic_class = 0;
};

/// Returns the gateway of `flow`, or its destination if that is on a local subnet, as decode_neighbor does.
std::optional<Address> look_up_next_hop(NetlinkSocket& netlink, const UdpFlow& flow);

}  // namespace crpc::detail
