#include "transport/socket_group.h"

#include <fmt/format.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "wire/datagram.h"
#include "wire/gso_batch.h"

namespace crpc::detail {
namespace {

/// Returns a socket in the abstract namespace, which only one holder per network namespace can bind. Throws
/// Error.
FileDescriptor lock_address(const Address& address) {
  // The name has no IP, because a wildcard address conflicts with every other.
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "crpc-udp-port-{}", address.port);
  FileDescriptor lock(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!lock.is_open() || bind(lock.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0)
    throw_socket_error("bind to", address, errno);
  return lock;
}

}  // namespace

std::shared_ptr<const UdpSocket> SocketGroup::open_socket(const EndpointOptions& options, SocketApi& api) {
  if (sockets_.empty()) {
    bind_sockets(options, api);
    attach_steering_program(options, api);
  }
  return {shared_from_this(), &sockets_.at(next_index_++)};
}

void SocketGroup::bind_sockets(const EndpointOptions& options, SocketApi& api) {
  // The first socket binds without SO_REUSEPORT, so that it cannot join the group of another server.
  sockets_.emplace_back(options, api).allow_port_sharing();
  const Address address = sockets_.front().get_local_address();
  const auto bind_remaining_sockets = [&] {
    while (sockets_.size() < socket_count_)
      sockets_.emplace_back(options, api, address, UdpSocket::Role::kSharingServer);
  };
  try {
    bind_remaining_sockets();
  } catch (const Error&) {
    if (sockets_.size() > 1) throw;
    // gVisor honors SO_REUSEPORT only before bind, so the port is free for a moment. Another server that
    // binds it then needs the same lock before it shares the port.
    const FileDescriptor lock = lock_address(address);
    sockets_.clear();
    bind_remaining_sockets();
  }
}

void SocketGroup::attach_steering_program(const EndpointOptions& options, SocketApi& api) const {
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
  const UdpSocket& socket = sockets_.front();
  const int result =
      api.attach_steering_program(socket.get_file_descriptor(), {instructions.size(), instructions.data()});
  if (result == 0) return;
  options.log(
      LogLevel::kWarning,
      fmt::format("SO_ATTACH_REUSEPORT_CBPF failed for {}: {}; the server's {} sockets forward datagrams "
                  "to each other instead, which costs throughput",
                  socket.get_local_address().to_string(), std::generic_category().message(-result),
                  socket_count_));
}

}  // namespace crpc::detail
