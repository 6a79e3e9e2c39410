#include "transport/udp_transport.h"

#include <algorithm>

namespace crpc::detail {

UdpTransport::UdpTransport(const EndpointOptions& options, Statistics& statistics, SocketApi& api,
                           SocketGroup* group)
    : socket_(group != nullptr ? group->open_socket(options, api)
                               : std::make_shared<UdpSocket>(options, api)),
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
  if (source_ports_.is_empty()) return receiver_.receive_batches(now, {});
  const SourcePortSet::ReadySockets sockets = source_ports_.list_ready_sockets();
  return receiver_.receive_batches(now, {sockets.data(), sockets.size()});
}

void UdpTransport::close_inherited_descriptors() {
  close(socket_->get_file_descriptor());
  source_ports_.close_inherited_descriptors();
}

}  // namespace crpc::detail
