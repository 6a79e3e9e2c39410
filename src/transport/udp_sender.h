#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "crpc/options.h"
#include "crpc/statistics.h"
#include "transport/send_buffer_guard.h"
#include "transport/udp_socket.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// The send path of UdpTransport.
class UdpSender {
 public:
  /// `socket` and `statistics` outlive the sender.
  UdpSender(const UdpSocket& socket, const EndpointOptions& options, Statistics& statistics);

  /// See DatagramSink. An error drops at most the batch that caused it.
  void send_batches(std::span<const OutgoingBatch> batches);

 private:
  void send_segmented(std::span<const OutgoingBatch> batches);
  void send_unsegmented(std::span<const OutgoingBatch> batches);
  void retry_unsegmented(const OutgoingBatch& batch, int error);
  void record_send_error(const OutgoingBatch& batch, int error);

  const UdpSocket& socket_;
  Statistics& statistics_;
  SendBufferGuard buffer_guard_;
  LogCallback log_;
  std::uint32_t mtu_;
  bool uses_segmentation_;
  bool has_mtu_warning_ = false;
};

}  // namespace crpc::detail
