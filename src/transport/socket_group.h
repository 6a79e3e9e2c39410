#pragma once

#include <deque>
#include <memory>

#include "transport/udp_socket.h"

namespace crpc::detail {

/// The sockets of a multi-threaded server, which share one port through SO_REUSEPORT. The kernel delivers a
/// datagram to the socket whose index is the datagram's thread index modulo the socket count. A HELLO goes to
/// a random socket, so that a blocked socket does not stop every handshake. A kernel that cannot steer
/// selects the socket by a hash of the flow, and the sockets forward to each other.
///
/// The sockets close together, because closing one would renumber the others. Owned by a std::shared_ptr.
class SocketGroup : public std::enable_shared_from_this<SocketGroup> {
 public:
  explicit SocketGroup(std::size_t socket_count) : socket_count_(socket_count) {}

  /// Returns the socket with the next index. The first call binds all of them to `options.listen`. The result
  /// keeps the group alive. Throws Error.
  std::shared_ptr<const UdpSocket> open_socket(const EndpointOptions& options, SocketApi& api);
  /// Requires an open socket.
  std::shared_ptr<const UdpSocket> get_first_socket() { return {shared_from_this(), &sockets_.front()}; }

 private:
  void bind_sockets(const EndpointOptions& options, SocketApi& api);
  void attach_steering_program(const EndpointOptions& options, SocketApi& api) const;

  std::size_t socket_count_;
  std::size_t next_index_ = 0;
  std::deque<UdpSocket> sockets_;
};

}  // namespace crpc::detail
