#pragma once

#include <vector>

#include "crpc/address.h"

namespace crpc::detail {

/// Returns the hosts whose ARP or IPv6 neighbor request is unanswered, as decode_neighbor does. The result
/// is empty if the process may not open a netlink socket.
std::vector<Address> read_unresolved_neighbors();

}  // namespace crpc::detail
