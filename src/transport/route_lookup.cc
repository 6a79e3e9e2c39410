#include "transport/route_lookup.h"

#include "transport/socket_address.h"
#include "util/file_descriptor.h"

namespace crpc::detail {

std::uint32_t look_up_route_mtu(const Address& destination) {
  SocketAddress address{};
  const socklen_t address_length = encode_socket_address(destination, address);
  const FileDescriptor descriptor(socket(address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() || connect(descriptor.get(), &address.generic, address_length) != 0) return 0;
  const bool is_ipv4 = destination.is_ipv4();
  std::uint32_t mtu = 0;
  socklen_t mtu_length = sizeof(mtu);
  getsockopt(descriptor.get(), is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? IP_MTU : IPV6_MTU, &mtu, &mtu_length);
  return mtu;
}

}  // namespace crpc::detail
