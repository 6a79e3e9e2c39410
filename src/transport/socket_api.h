#pragma once

#include <linux/filter.h>
#include <sys/socket.h>

#include <atomic>
#include <span>
#include <vector>

#include "crpc/address.h"

namespace crpc::detail {

/// The system calls whose outcome depends on the kernel and its configuration. Tests override them.
/// A negative int result is a negated errno value.
class SocketApi {
 public:
  virtual ~SocketApi() = default;

  /// Returns the instance that the process's transports share.
  static SocketApi& get_default();

  virtual int open_socket(int family);
  virtual int set_option(int descriptor, int level, int name, int value);
  /// Returns the value of an option that is never negative.
  virtual int get_option(int descriptor, int level, int name);
  /// Sets SO_ATTACH_REUSEPORT_CBPF.
  virtual int attach_steering_program(int descriptor, const sock_fprog& program);
  /// Returns how many leading messages were sent, or the error of the first. Each has one iovec.
  virtual int send_messages(int descriptor, std::span<mmsghdr> messages);
  /// Returns how many messages were received.
  virtual int receive_messages(int descriptor, std::span<mmsghdr> messages);
  /// Returns the send buffer space that is in use.
  virtual int read_send_queue_bytes(int descriptor);
  /// See look_up_route_mtu.
  virtual std::uint32_t read_route_mtu(const Address& destination);
  /// See read_unresolved_neighbors.
  virtual std::vector<Address> list_unresolved_neighbors();

  /// Returns true once. The buffer size limits are the same for all sockets, so one warning suffices.
  bool claim_buffer_warning() { return !has_buffer_warning_.exchange(true); }

 private:
  std::atomic<bool> has_buffer_warning_{false};
};

}  // namespace crpc::detail
