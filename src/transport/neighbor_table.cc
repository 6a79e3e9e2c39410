#include "transport/neighbor_table.h"

#include <linux/neighbour.h>

#include "transport/netlink_socket.h"

namespace crpc::detail {

std::vector<Address> read_unresolved_neighbors() {
  std::vector<Address> neighbors;
  const ndmsg request{};
  NetlinkSocket().run_request(
      RTM_GETNEIGH, NLM_F_DUMP, std::as_bytes(std::span(&request, 1)), [&](ByteView reply) {
        const auto entry = read_netlink_value<ndmsg>(reply);
        if (entry.ndm_state != NUD_INCOMPLETE) return;
        neighbors.push_back(decode_neighbor(find_attribute(reply.subspan(sizeof(entry)), NDA_DST),
                                            static_cast<std::uint32_t>(entry.ndm_ifindex)));
      });
  return neighbors;
}

}  // namespace crpc::detail
