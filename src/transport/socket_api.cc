#include "transport/socket_api.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <cerrno>

#include "transport/neighbor_table.h"
#include "transport/route_lookup.h"

namespace crpc::detail {
namespace {

int encode_result(int result) { return result < 0 ? -errno : result; }

}  // namespace

SocketApi& SocketApi::get_default() {
  // Never destroyed, because an endpoint with static storage duration sends from its destructor.
  static auto* const instance = new SocketApi;
  return *instance;
}

int SocketApi::open_socket(int family) {
  return encode_result(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

int SocketApi::set_option(int descriptor, int level, int name, int value) {
  return encode_result(setsockopt(descriptor, level, name, &value, sizeof(value)));
}

int SocketApi::get_option(int descriptor, int level, int name) {
  int value = 0;
  socklen_t length = sizeof(value);
  return getsockopt(descriptor, level, name, &value, &length) < 0 ? -errno : value;
}

int SocketApi::attach_steering_program(int descriptor, const sock_fprog& program) {
  return encode_result(
      setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)));
}

// A single message uses the simplest system call that can carry it (journal/socket-api.md).
int SocketApi::send_messages(int descriptor, std::span<mmsghdr> messages) {
  const msghdr& header = messages.front().msg_hdr;
  if (messages.size() > 1 || header.msg_controllen != 0) {
    return encode_result(sendmmsg(descriptor, messages.data(), messages.size(), 0));
  }
  const ssize_t size = sendto(descriptor, header.msg_iov->iov_base, header.msg_iov->iov_len, 0,
                              static_cast<const sockaddr*>(header.msg_name), header.msg_namelen);
  return size < 0 ? -errno : 1;
}

int SocketApi::receive_messages(int descriptor, std::span<mmsghdr> messages) {
  if (messages.size() > 1) {
    return encode_result(recvmmsg(descriptor, messages.data(), messages.size(), 0, nullptr));
  }
  const ssize_t size = recvmsg(descriptor, &messages.front().msg_hdr, 0);
  if (size < 0) return -errno;
  messages.front().msg_len = static_cast<unsigned>(size);
  return 1;
}

int SocketApi::read_send_queue_bytes(int descriptor) {
  int queued_bytes = 0;
  return ioctl(descriptor, SIOCOUTQ, &queued_bytes) < 0 ? -errno : queued_bytes;
}

std::uint32_t SocketApi::read_route_mtu(const Address& destination) { return look_up_route_mtu(destination); }

std::vector<Address> SocketApi::list_unresolved_neighbors() { return read_unresolved_neighbors(); }

}  // namespace crpc::detail
