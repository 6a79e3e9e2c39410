#pragma once

#include <memory>

#include "transport/route_lookup.h"
#include "transport/socket_group.h"
#include "transport/source_port_set.h"
#include "transport/transport.h"
#include "transport/udp_receiver.h"
#include "transport/udp_sender.h"
#include "transport/udp_socket.h"
#include "util/fork_detector.h"

namespace crpc::detail {

/// Unconnected UDP sockets with batched system calls, GSO and GRO (journal/socket-api.md).
class UdpTransport final : public Transport {
 public:
  /// `options.log` is set. `statistics` and `api` outlive the transport. With `group`, the main socket is the
  /// next one of that group. Throws Error.
  UdpTransport(const EndpointOptions& options, Statistics& statistics,
               SocketApi& api = SocketApi::get_default(), SocketGroup* group = nullptr);
  /// Returns a transport that reads only its further source ports. The main socket, which belongs to `group`,
  /// gives them its IP.
  static std::unique_ptr<UdpTransport> open_outgoing(const EndpointOptions& options, Statistics& statistics,
                                                     SocketGroup& group);

  void send_batches(std::span<const OutgoingBatch> batches) override;
  std::uint32_t read_route_mtu(const Address& destination) override {
    return socket_->read_route_mtu(destination);
  }
  std::uint32_t read_configured_mtu(const Address& destination) override {
    return look_up_configured_mtu(destination);
  }
  std::uint16_t open_source_port() override { return source_ports_.open_port(); }
  void close_source_port(std::uint16_t port) override { source_ports_.close_port(port); }

  std::span<const ReceivedBatch> receive_batches(TimePoint now) override;
  void release_batches() override { receiver_.release_batches(); }
  std::vector<PathError> take_path_errors() override { return errors_.take_errors(); }
  Address get_local_address() const override { return socket_->get_local_address(); }
  void validate_destination(const Address& destination) const override {
    socket_->validate_destination(destination);
  }
  int get_file_descriptor() const override { return owns_main_socket_ ? socket_->get_file_descriptor() : -1; }
  int get_source_port_descriptor() const override { return source_ports_.get_descriptor(); }
  TimePoint get_source_port_poll_time(TimePoint last_poll_time) const override {
    return source_ports_.get_poll_time(last_poll_time);
  }
  void close_inherited_descriptors() override;
  TimePoint get_next_deadline() const override { return errors_.is_empty() ? TimePoint::max() : TimePoint{}; }
  std::size_t get_receive_capacity() const override { return socket_->get_receive_capacity(); }

 private:
  UdpTransport(const EndpointOptions& options, Statistics& statistics, SocketApi& api,
               std::shared_ptr<const UdpSocket> socket, bool owns_main_socket);

  const ForkDetector fork_detector_;
  std::shared_ptr<const UdpSocket> socket_;
  const bool owns_main_socket_;
  PathErrorQueue errors_;
  UdpSender sender_;
  SourcePortSet source_ports_;
  UdpReceiver receiver_;
};

}  // namespace crpc::detail
