#pragma once

#include <utility>
#include <vector>

#include "transport/udp_socket.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// Collects the distinct path errors of a transport's sockets until the endpoint takes them.
///
/// With IP_RECVERR the kernel queues each ICMP error on the socket, and fails the socket's next send or
/// receive, whatever its peer. Every such failure must be followed by read_socket_errors: the socket polls as
/// ready until its queue is empty.
class PathErrorQueue {
 public:
  /// Empties the error queue of `socket`. Returns whether it held an ICMP error.
  bool read_socket_errors(const UdpSocket& socket);
  /// Records the errno value of a send, if it is a property of the path.
  void record_send_error(const Address& destination, int error);

  bool is_empty() const { return errors_.empty(); }
  std::vector<PathError> take_errors() { return std::exchange(errors_, {}); }

 private:
  void add_error(const PathError& error);

  std::vector<PathError> errors_;
};

}  // namespace crpc::detail
