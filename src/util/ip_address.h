#pragma once

#include <arpa/inet.h>

#include <algorithm>

#include "crpc/address.h"

namespace crpc::detail {

/// Returns the size of the IP and UDP headers of a datagram to or from `address`.
inline std::uint32_t get_ip_udp_header_bytes(const Address& address) { return address.is_ipv4() ? 28 : 48; }

inline bool has_same_ip_and_port(const Address& left, const Address& right) {
  return left.ip == right.ip && left.port == right.port;
}

/// True for 0.0.0.0 and [::].
inline bool is_wildcard_address(const Address& address) {
  return std::all_of(address.ip.end() - (address.is_ipv4() ? 4 : 16), address.ip.end(),
                     [](std::uint8_t byte) { return byte == 0; });
}

/// True if the host of `text`, a HOST:PORT, needs no lookup.
inline bool is_ip_literal(std::string_view text) {
  in_addr parsed{};
  return text.starts_with('[') ||
         inet_pton(AF_INET, std::string(text.substr(0, text.rfind(':'))).c_str(), &parsed) == 1;
}

}  // namespace crpc::detail
