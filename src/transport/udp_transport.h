#pragma once

#include "transport/transport.h"
#include "transport/udp_receiver.h"
#include "transport/udp_sender.h"
#include "transport/udp_socket.h"

namespace crpc::detail {

/// One unconnected UDP socket with batched system calls, GSO and GRO (journal/socket-api.md).
class UdpTransport final : public Transport {
 public:
  /// `options.log` is set. `statistics` and `api` outlive the transport. Throws Error.
  UdpTransport(const EndpointOptions& options, Statistics& statistics,
               SocketApi& api = SocketApi::get_default())
      : socket_(options, api), sender_(socket_, options, statistics), receiver_(socket_, statistics) {}

  void send_batches(std::span<const OutgoingBatch> batches) override { sender_.send_batches(batches); }
  std::span<const ReceivedBatch> receive_batches(TimePoint now) override {
    return receiver_.receive_batches(now);
  }
  Address get_local_address() const override { return socket_.get_local_address(); }
  void validate_destination(const Address& destination) const override {
    socket_.validate_destination(destination);
  }
  int get_file_descriptor() const override { return socket_.get_file_descriptor(); }
  std::size_t get_receive_capacity() const override { return socket_.get_receive_capacity(); }

 private:
  UdpSocket socket_;
  UdpSender sender_;
  UdpReceiver receiver_;
};

}  // namespace crpc::detail
