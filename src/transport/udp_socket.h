#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "crpc/address.h"
#include "crpc/options.h"
#include "transport/socket_api.h"
#include "util/file_descriptor.h"

namespace crpc::detail {

/// Throws Error with the text of the errno value `error`.
[[noreturn]] void throw_socket_error(std::string_view action, const Address& address, int error);

/// A configured, bound, non-blocking UDP socket.
class UdpSocket {
 public:
  enum class Role : std::uint8_t {
    kClient,
    kServer,
    kSharingServer,  ///< Binds the port of a socket on which allow_port_sharing was called.
  };

  /// Binds `options.listen`, or a free port if that is empty. `api` outlives the socket. Throws Error.
  UdpSocket(const EndpointOptions& options, SocketApi& api);
  UdpSocket(const EndpointOptions& options, SocketApi& api, const Address& address, Role role);

  /// Sets SO_REUSEPORT. Throws Error.
  void allow_port_sharing();

  /// See SocketApi.
  int send_messages(std::span<mmsghdr> messages) const {
    return api_.send_messages(descriptor_.get(), messages);
  }
  int receive_messages(std::span<mmsghdr> messages) const {
    return api_.receive_messages(descriptor_.get(), messages);
  }
  std::size_t read_send_queue_bytes() const {
    return static_cast<std::size_t>(std::max(api_.read_send_queue_bytes(descriptor_.get()), 0));
  }
  std::vector<Address> list_unresolved_neighbors() const { return api_.list_unresolved_neighbors(); }

  std::uint32_t read_route_mtu(const Address& destination) const { return api_.read_route_mtu(destination); }

  /// See Transport.
  void validate_destination(const Address& destination) const;
  const Address& get_local_address() const { return local_address_; }
  int get_file_descriptor() const { return descriptor_.get(); }
  std::size_t get_receive_capacity() const { return receive_capacity_; }

  /// Returns the value of read_send_queue_bytes at which a send fails with EAGAIN.
  std::size_t get_send_queue_limit() const { return send_queue_limit_; }
  /// Returns the TOS or traffic class byte of the datagrams.
  std::uint8_t get_traffic_class() const { return traffic_class_; }
  bool has_send_offload() const { return has_send_offload_; }
  /// Returns the drops that `drop_count`, a value of SO_RXQ_OVFL, reports for the first time. The value is
  /// cumulative and wraps, and datagrams queued by different cores may report it out of order.
  std::uint32_t count_new_drops(std::uint32_t drop_count) const {
    if (static_cast<std::int32_t>(drop_count - last_drop_count_) <= 0) return 0;
    return drop_count - std::exchange(last_drop_count_, drop_count);
  }

 private:
  void open_descriptor(Role role);
  void enable_control_messages(Role role);
  void set_required_option(int level, int name, std::string_view label, int value);
  std::size_t resize_buffer(int name, std::string_view label, std::size_t requested_bytes);
  void configure_buffers(const EndpointOptions& options);
  void bind_address();

  SocketApi& api_;
  FileDescriptor descriptor_;
  Address local_address_;
  std::uint8_t traffic_class_;
  std::size_t receive_capacity_ = 0;
  std::size_t send_queue_limit_ = 0;
  mutable std::uint32_t last_drop_count_ = 0;
  bool has_send_offload_ = false;
};

}  // namespace crpc::detail
