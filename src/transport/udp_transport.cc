#include "transport/udp_transport.h"

#include <algorithm>

namespace crpc::detail {

UdpTransport::UdpTransport(const EndpointOptions& options, Statistics& statistics, SocketApi& api,
                           SocketGroup* group)
    : UdpTransport(
          options, statistics, api,
          group != nullptr ? group->open_socket(options, api) : std::make_shared<UdpSocket>(options, api),
          true) {}

std::unique_ptr<UdpTransport> UdpTransport::open_outgoing(const EndpointOptions& options,
                                                          Statistics& statistics, SocketGroup& group) {
  return std::unique_ptr<UdpTransport>(
      new UdpTransport(options, statistics, SocketApi::get_default(), group.get_first_socket(), false));
}

UdpTransport::UdpTransport(const EndpointOptions& options, Statistics& statistics, SocketApi& api,
                           std::shared_ptr<const UdpSocket> socket, bool owns_main_socket)
    : socket_(std::move(socket)),
      owns_main_socket_(owns_main_socket),
      sender_(*socket_, options, errors_, statistics),
      source_ports_(options, socket_->get_local_address(), api, errors_, statistics),
      receiver_(*socket_, errors_, statistics) {}

void UdpTransport::send_batches(std::span<const OutgoingBatch> batches) {
  // A child that forked inside a poll would send with the packet numbers, and so the nonces, of its parent.
  if (fork_detector_.is_inherited()) return;
  for (auto begin = batches.begin();;) {
    const auto end =
        std::find_if(begin, batches.end(), [](const OutgoingBatch& batch) { return batch.source.port != 0; });
    sender_.send_batches({begin, end});
    if (end == batches.end()) return;
    source_ports_.send_batch(*end);
    begin = end + 1;
  }
}

std::span<const ReceivedBatch> UdpTransport::receive_batches(TimePoint now) {
  boost::container::static_vector<const UdpSocket*, SourcePortSet::kMaxReadySockets + 1> sockets;
  if (owns_main_socket_) sockets.push_back(socket_.get());
  if (!source_ports_.is_empty()) {
    for (const UdpSocket* socket : source_ports_.list_ready_sockets()) sockets.push_back(socket);
  }
  return receiver_.receive_batches(now, {sockets.data(), sockets.size()});
}

void UdpTransport::close_inherited_descriptors() {
  if (owns_main_socket_) close(socket_->get_file_descriptor());
  source_ports_.close_inherited_descriptors();
}

}  // namespace crpc::detail
