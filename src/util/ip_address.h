#pragma once

#include <algorithm>

#include "crpc/address.h"

namespace crpc::detail {

/// True for 0.0.0.0 and [::].
inline bool is_wildcard_address(const Address& address) {
  return std::all_of(address.ip.end() - (address.is_ipv4() ? 4 : 16), address.ip.end(),
                     [](std::uint8_t byte) { return byte == 0; });
}

}  // namespace crpc::detail
