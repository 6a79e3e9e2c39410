#include "transport/neighbor_table.h"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "transport/socket_address.h"
#include "util/file_descriptor.h"

namespace crpc::detail {
namespace {

/// The largest part of a netlink dump.
constexpr std::size_t kReplyBytes = 32768;

struct NeighborMessage {
  nlmsghdr header;
  ndmsg entry;
};

void append_if_unresolved(const nlmsghdr* header, std::vector<Address>& neighbors) {
  const auto* message = reinterpret_cast<const NeighborMessage*>(header);
  if (message->entry.ndm_state != NUD_INCOMPLETE) return;
  auto remaining_bytes = static_cast<int>(header->nlmsg_len - sizeof(NeighborMessage));
  for (const auto* attribute = reinterpret_cast<const rtattr*>(message + 1);
       RTA_OK(attribute, remaining_bytes); attribute = RTA_NEXT(attribute, remaining_bytes)) {
    const std::size_t size = RTA_PAYLOAD(attribute);
    if (attribute->rta_type != NDA_DST || size > sizeof(in6_addr)) continue;
    auto& ip = neighbors.emplace_back().ip;
    std::copy(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), ip.begin());
    std::memcpy(ip.data() + ip.size() - size, RTA_DATA(attribute), size);
  }
}

}  // namespace

std::vector<Address> read_unresolved_neighbors() {
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const NeighborMessage request{.header = {.nlmsg_len = sizeof(NeighborMessage),
                                           .nlmsg_type = RTM_GETNEIGH,
                                           .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP}};
  if (!netlink.is_open() || send(netlink.get(), &request, sizeof(request), 0) < 0) return {};

  std::vector<Address> neighbors;
  std::vector<nlmsghdr> reply(kReplyBytes / sizeof(nlmsghdr));
  for (;;) {
    // The kernel produces each part of the dump inside the preceding system call.
    ssize_t remaining_bytes = recv(netlink.get(), reply.data(), kReplyBytes, 0);
    if (remaining_bytes <= 0) return neighbors;
    for (const nlmsghdr* header = reply.data(); NLMSG_OK(header, remaining_bytes);
         header = NLMSG_NEXT(header, remaining_bytes)) {
      if (header->nlmsg_type != RTM_NEWNEIGH) return neighbors;
      append_if_unresolved(header, neighbors);
    }
  }
}

}  // namespace crpc::detail
