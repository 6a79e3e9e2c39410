#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "crpc/address.h"

namespace crpc::detail {

inline constexpr std::array<std::uint8_t, 12> kIpv4MappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

/// Returns the length of `output`. IPv4 gives AF_INET, which a dual-stack socket also sends to.
inline socklen_t encode_socket_address(const Address& address, SocketAddress& output) {
  if (address.is_ipv4()) {
    output.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&output.ipv4.sin_addr, &address.ip[kIpv4MappedPrefix.size()], sizeof(in_addr));
    return sizeof(output.ipv4);
  }
  output.ipv6 = {
      .sin6_family = AF_INET6, .sin6_port = htons(address.port), .sin6_scope_id = address.scope_id};
  std::memcpy(&output.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  return sizeof(output.ipv6);
}

inline std::array<std::uint8_t, 16> map_ipv4_address(in_addr input) {
  std::array<std::uint8_t, 16> ip{};
  std::memcpy(ip.data(), kIpv4MappedPrefix.data(), kIpv4MappedPrefix.size());
  std::memcpy(&ip[kIpv4MappedPrefix.size()], &input, sizeof(input));
  return ip;
}

inline Address decode_socket_address(const SocketAddress& input) {
  Address address;
  if (input.generic.sa_family == AF_INET) {
    address.ip = map_ipv4_address(input.ipv4.sin_addr);
    address.port = ntohs(input.ipv4.sin_port);
  } else {
    std::memcpy(address.ip.data(), &input.ipv6.sin6_addr, sizeof(in6_addr));
    address.scope_id = input.ipv6.sin6_scope_id;
    address.port = ntohs(input.ipv6.sin6_port);
  }
  return address;
}

}  // namespace crpc::detail
