#include "transport/route_lookup.h"

#include <net/if.h>
#include <sys/ioctl.h>

#include "transport/socket_address.h"
#include "util/file_descriptor.h"
#include "util/ip_address.h"

namespace crpc::detail {
namespace {

ByteView get_ip_bytes(const Address& address) {
  return std::as_bytes(std::span(address.ip)).last(address.is_ipv4() ? sizeof(in_addr) : sizeof(in6_addr));
}

/// Returns the attributes of the route of `flow`, which are empty if there is none.
std::vector<std::byte> query_route(NetlinkSocket& netlink, const UdpFlow& flow, unsigned flags = 0) {
  const bool is_ipv4 = flow.destination.is_ipv4();
  const bool has_source = !is_wildcard_address(flow.source) && flow.source.is_ipv4() == is_ipv4;
  const auto prefix_length = static_cast<std::uint8_t>(8 * get_ip_bytes(flow.destination).size());
  const rtmsg header{.rtm_family = static_cast<std::uint8_t>(is_ipv4 ? AF_INET : AF_INET6),
                     .rtm_dst_len = prefix_length,
                     .rtm_src_len = has_source ? prefix_length : std::uint8_t{0},
                     .rtm_tos = flow.traffic_class,
                     .rtm_flags = flags};
  std::vector<std::byte> request(sizeof(header));
  std::memcpy(request.data(), &header, sizeof(header));
  const auto append_integer = [&](std::uint16_t type, auto value) {
    append_attribute(request, type, std::as_bytes(std::span(&value, 1)));
  };
  append_attribute(request, RTA_DST, get_ip_bytes(flow.destination));
  if (has_source) append_attribute(request, RTA_SRC, get_ip_bytes(flow.source));
  if (flow.destination.scope_id != 0) append_integer(RTA_OIF, flow.destination.scope_id);
  append_integer(RTA_IP_PROTO, std::uint8_t{IPPROTO_UDP});
  append_integer(RTA_SPORT, std::uint16_t{htons(flow.source.port)});
  append_integer(RTA_DPORT, std::uint16_t{htons(flow.destination.port)});

  std::vector<std::byte> attributes;
  netlink.run_request(RTM_GETROUTE, 0, request, [&](ByteView reply) {
    if (reply.size() > sizeof(rtmsg)) attributes.assign(reply.begin() + sizeof(rtmsg), reply.end());
  });
  return attributes;
}

std::uint32_t read_integer_attribute(ByteView attributes, int type) {
  return read_netlink_value<std::uint32_t>(find_attribute(attributes, type));
}

std::uint32_t read_interface_mtu(std::uint32_t interface_index) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  request.ifr_ifindex = static_cast<int>(interface_index);
  const bool is_known = ioctl(descriptor.get(), SIOCGIFNAME, &request) == 0 &&
                        ioctl(descriptor.get(), SIOCGIFMTU, &request) == 0;
  return is_known ? static_cast<std::uint32_t>(request.ifr_mtu) : 0;
}

}  // namespace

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

std::uint32_t look_up_configured_mtu(const Address& destination) {
  NetlinkSocket netlink;
  const UdpFlow flow{.destination = destination};
  // The entry of the routing table has no cached MTU, but it lists every interface of a multipath route.
  const std::vector<std::byte> entry = query_route(netlink, flow, RTM_F_FIB_MATCH);
  const std::uint32_t mtu = read_integer_attribute(find_attribute(entry, RTA_METRICS), RTAX_MTU);
  return mtu != 0 ? mtu : read_interface_mtu(read_integer_attribute(query_route(netlink, flow), RTA_OIF));
}

std::optional<Address> look_up_next_hop(NetlinkSocket& netlink, const UdpFlow& flow) {
  const std::vector<std::byte> route = query_route(netlink, flow);
  if (route.empty()) return std::nullopt;
  ByteView ip = find_attribute(route, RTA_GATEWAY);
  // An IPv6 gateway of an IPv4 route.
  if (const ByteView via = find_attribute(route, RTA_VIA); !via.empty())
    ip = via.subspan(sizeof(sa_family_t));
  return decode_neighbor(ip.empty() ? get_ip_bytes(flow.destination) : ip,
                         read_integer_attribute(route, RTA_OIF));
}

}  // namespace crpc::detail
