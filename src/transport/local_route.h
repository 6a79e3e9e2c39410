#pragma once

#include "crpc/address.h"

namespace crpc::detail {

/// True if the kernel delivers packets for the IP address of `address` to this host. Sends no packet.
bool has_local_route(const Address& address);

}  // namespace crpc::detail
