#include "transport/local_route.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstddef>
#include <span>

#include "util/file_descriptor.h"

namespace crpc::detail {
namespace {

struct RouteMessage {
  nlmsghdr header;
  rtmsg route;
  rtattr attribute;
  std::array<std::uint8_t, 16> destination;
};

}  // namespace

// A trial bind would accept any address under ip_nonlocal_bind, and getifaddrs omits local prefixes.
bool has_local_route(const Address& address) {
  const auto ip = std::span(address.ip).last(address.is_ipv4() ? 4 : 16);
  RouteMessage message{};
  message.header.nlmsg_len = static_cast<std::uint32_t>(offsetof(RouteMessage, destination) + ip.size());
  message.header.nlmsg_type = RTM_GETROUTE;
  message.header.nlmsg_flags = NLM_F_REQUEST;
  message.route.rtm_family = address.is_ipv4() ? AF_INET : AF_INET6;
  message.attribute = {static_cast<std::uint16_t>(sizeof(rtattr) + ip.size()), RTA_DST};
  std::copy(ip.begin(), ip.end(), message.destination.begin());

  // The kernel answers inside send, and recv discards the attributes that do not fit.
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  return netlink.is_open() && send(netlink.get(), &message, message.header.nlmsg_len, 0) > 0 &&
         recv(netlink.get(), &message, sizeof(message), 0) > 0 && message.header.nlmsg_type == RTM_NEWROUTE &&
         message.route.rtm_type == RTN_LOCAL;
}

}  // namespace crpc::detail
