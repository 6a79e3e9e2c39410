#include "transport/path_error_queue.h"

#include <linux/errqueue.h>
#include <netinet/ip_icmp.h>

#include <algorithm>
#include <cerrno>

#include "transport/control_message.h"
#include "transport/socket_address.h"

namespace crpc::detail {
namespace {

using Cause = PathError::Cause;

/// An error beyond this limit recurs with the path's next datagram.
constexpr std::size_t kMaxQueuedErrors = 64;
/// The error, and the control messages that a received datagram would have.
constexpr std::size_t kControlBytes = 256;

Cause classify_icmp_error(const sock_extended_err& error) {
  if (error.ee_errno == EMSGSIZE) return Cause::kPacketTooBig;
  if (error.ee_errno == ECONNREFUSED) return Cause::kPortClosed;
  // Only for IPv6 does the errno value tell a firewall from a missing host.
  const bool is_prohibited = error.ee_origin == SO_EE_ORIGIN_ICMP6
                                 ? error.ee_errno == EACCES
                                 : error.ee_code == ICMP_NET_ANO || error.ee_code == ICMP_HOST_ANO ||
                                       error.ee_code == ICMP_PKT_FILTERED;
  return is_prohibited ? Cause::kProhibited : Cause::kHostUnreachable;
}

}  // namespace

bool PathErrorQueue::read_socket_errors(const UdpSocket& socket) {
  bool has_icmp_error = false;
  for (;;) {
    SocketAddress destination{};
    alignas(cmsghdr) std::array<std::byte, kControlBytes> buffer{};
    // Without a buffer, qemu-user reports success and leaves the error queued.
    std::byte first_byte{};
    iovec payload{&first_byte, sizeof(first_byte)};
    msghdr message{.msg_name = &destination,
                   .msg_namelen = sizeof(destination),
                   .msg_iov = &payload,
                   .msg_iovlen = 1,
                   .msg_control = buffer.data(),
                   .msg_controllen = buffer.size()};
    if (recvmsg(socket.get_file_descriptor(), &message, MSG_ERRQUEUE) < 0) return has_icmp_error;
    for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
         control = CMSG_NXTHDR(&message, control)) {
      const bool is_error = (control->cmsg_level == SOL_IP && control->cmsg_type == IP_RECVERR) ||
                            (control->cmsg_level == SOL_IPV6 && control->cmsg_type == IPV6_RECVERR);
      if (!is_error) continue;
      const auto error = read_control_value<sock_extended_err>(control);
      // The send that caused a local error has returned it too.
      if (error.ee_origin == SO_EE_ORIGIN_LOCAL) continue;
      has_icmp_error = true;
      add_error({decode_socket_address(destination), classify_icmp_error(error)});
    }
  }
}

void PathErrorQueue::record_send_error(const Address& destination, int error) {
  if (error == EMSGSIZE) {
    add_error({destination, Cause::kPacketTooBig});
  } else if (error == EPERM || error == EACCES) {
    add_error({destination, Cause::kLocalFirewall});
  } else if (error == ENETUNREACH || error == EHOSTUNREACH || error == ENETDOWN || error == EADDRNOTAVAIL) {
    add_error({destination, Cause::kNoRoute});
  }
}

void PathErrorQueue::add_error(const PathError& error) {
  if (errors_.size() < kMaxQueuedErrors && std::find(errors_.begin(), errors_.end(), error) == errors_.end())
    errors_.push_back(error);
}

}  // namespace crpc::detail
