#include "transport/socket_group.h"

#include <fmt/format.h>
#include <linux/filter.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "wire/datagram.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

std::shared_ptr<const UdpSocket> SocketGroup::open_socket(const EndpointOptions& options, SocketApi& api) {
  if (sockets_.empty()) {
    // The first socket binds without SO_REUSEPORT, so that it cannot join the group of another server.
    sockets_.emplace_back(options, api).allow_port_sharing();
  } else {
    sockets_.emplace_back(options, api, sockets_.front().get_local_address(),
                          UdpSocket::Role::kSharingServer);
  }
  if (sockets_.size() == socket_count_) attach_steering_program();
  return {shared_from_this(), &sockets_.back()};
}

void SocketGroup::attach_steering_program() const {
  // (type == HELLO ? random : thread_index) % socket_count
  std::array<sock_filter, 7> instructions{{
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = 0},
      {.code = BPF_JMP | BPF_JEQ | BPF_K, .jt = 2, .k = static_cast<std::uint32_t>(DatagramType::kHello)},
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = kThreadIndexOffset},
      {.code = BPF_JMP | BPF_JA, .k = 1},
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
      {.code = BPF_ALU | BPF_MOD | BPF_K, .k = static_cast<std::uint32_t>(socket_count_)},
      {.code = BPF_RET | BPF_A},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  const UdpSocket& socket = sockets_.front();
  if (setsockopt(socket.get_file_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                 sizeof(program)) != 0) {
    const int error = errno;
    throw Error(fmt::format(
        "the {} sockets of a multi-threaded server cannot share {}: SO_ATTACH_REUSEPORT_CBPF failed: {}",
        socket_count_, socket.get_local_address().to_string(), std::generic_category().message(error)));
  }
}

}  // namespace crpc::detail
