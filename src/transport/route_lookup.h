#pragma once

#include <cstdint>

#include "crpc/address.h"

namespace crpc::detail {

/// Returns the MTU of the route to `destination`, as lowered by ICMP messages, or zero if there is no route
/// or no free descriptor. It sends nothing.
std::uint32_t look_up_route_mtu(const Address& destination);

}  // namespace crpc::detail
