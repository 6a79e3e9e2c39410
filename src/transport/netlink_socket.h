#pragma once

#include <linux/rtnetlink.h>

#include <cstring>
#include <functional>
#include <optional>
#include <vector>

#include "crpc/address.h"
#include "crpc/types.h"
#include "util/file_descriptor.h"

namespace crpc::detail {

/// Queries the kernel's routing and neighbor tables. No member blocks. If the process may not open a netlink
/// socket, no request has a reply.
class NetlinkSocket {
 public:
  NetlinkSocket();

  /// Calls `handle_reply` with the payload of each message that answers the request, except for an error.
  void run_request(std::uint16_t type, std::uint16_t flags, ByteView payload,
                   const std::function<void(ByteView)>& handle_reply);

 private:
  FileDescriptor descriptor_;
  std::vector<nlmsghdr> reply_;
};

/// Returns the value of the attribute with `type`, which is empty if there is none.
ByteView find_attribute(ByteView attributes, int type);
void append_attribute(std::vector<std::byte>& attributes, std::uint16_t type, ByteView value);

/// Returns the start of `bytes`, or zero if they are too short.
template <class Value>
Value read_netlink_value(ByteView bytes) {
  Value value{};
  if (bytes.size() >= sizeof(value)) std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

/// Returns the neighbor with the IPv4 or IPv6 address `ip`. Its `scope_id` is `interface_index`, also for
/// IPv4, and its port is 0.
Address decode_neighbor(ByteView ip, std::uint32_t interface_index);

}  // namespace crpc::detail
