#include "transport/netlink_socket.h"

#include <sys/socket.h>

#include <array>

#include "transport/socket_address.h"

namespace crpc::detail {
namespace {

/// The kernel fits the parts of a dump to the reader's buffer, from a minimum of 8 KiB.
constexpr std::size_t kReplyBytes = 8192;

}  // namespace

NetlinkSocket::NetlinkSocket()
    : descriptor_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)),
      reply_(kReplyBytes / sizeof(nlmsghdr)) {}

void NetlinkSocket::run_request(std::uint16_t type, std::uint16_t flags, ByteView payload,
                                const std::function<void(ByteView)>& handle_reply) {
  nlmsghdr request{.nlmsg_len = static_cast<std::uint32_t>(NLMSG_LENGTH(payload.size())),
                   .nlmsg_type = type,
                   .nlmsg_flags = static_cast<std::uint16_t>(NLM_F_REQUEST | flags)};
  std::array<iovec, 2> parts{
      {{&request, sizeof(request)}, {const_cast<std::byte*>(payload.data()), payload.size()}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  if (!descriptor_.is_open() || sendmsg(descriptor_.get(), &message, 0) < 0) return;
  for (;;) {
    // The kernel produces each part of the reply inside the preceding system call.
    ssize_t remaining_bytes = recv(descriptor_.get(), reply_.data(), kReplyBytes, 0);
    if (remaining_bytes <= 0) return;
    for (const nlmsghdr* header = reply_.data(); NLMSG_OK(header, remaining_bytes);
         header = NLMSG_NEXT(header, remaining_bytes)) {
      if (header->nlmsg_type < NLMSG_MIN_TYPE) return;
      handle_reply({reinterpret_cast<const std::byte*>(header + 1), header->nlmsg_len - sizeof(nlmsghdr)});
      if ((header->nlmsg_flags & NLM_F_MULTI) == 0) return;
    }
  }
}

ByteView find_attribute(ByteView attributes, int type) {
  auto remaining_bytes = static_cast<int>(attributes.size());
  for (const auto* attribute = reinterpret_cast<const rtattr*>(attributes.data());
       RTA_OK(attribute, remaining_bytes); attribute = RTA_NEXT(attribute, remaining_bytes)) {
    if ((attribute->rta_type & NLA_TYPE_MASK) == type)
      return {reinterpret_cast<const std::byte*>(attribute + 1), attribute->rta_len - sizeof(rtattr)};
  }
  return {};
}

void append_attribute(std::vector<std::byte>& attributes, std::uint16_t type, ByteView value) {
  const rtattr header{.rta_len = static_cast<std::uint16_t>(RTA_LENGTH(value.size())), .rta_type = type};
  const std::size_t offset = attributes.size();
  attributes.resize(offset + RTA_SPACE(value.size()));
  std::memcpy(&attributes[offset], &header, sizeof(header));
  std::memcpy(&attributes[offset + sizeof(header)], value.data(), value.size());
}

Address decode_neighbor(ByteView ip, std::uint32_t interface_index) {
  return {.ip = ip.size() == sizeof(in_addr) ? map_ipv4_address(read_netlink_value<in_addr>(ip))
                                             : read_netlink_value<decltype(Address::ip)>(ip),
          .scope_id = interface_index};
}

}  // namespace crpc::detail
