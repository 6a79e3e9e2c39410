#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "crpc/options.h"
#include "crpc/statistics.h"
#include "transport/send_buffer_guard.h"
#include "transport/udp_socket.h"
#include "wire/datagram_train.h"

namespace crpc::detail {

/// The send path of UdpTransport.
class UdpSender {
 public:
  /// `socket` and `statistics` outlive the sender.
  UdpSender(const UdpSocket& socket, const EndpointOptions& options, Statistics& statistics);

  /// See DatagramSink. An error drops at most the train that caused it.
  void send_trains(std::span<const OutgoingTrain> trains);

 private:
  void send_segmented(std::span<const OutgoingTrain> trains);
  void send_unsegmented(std::span<const OutgoingTrain> trains);
  void retry_unsegmented(const OutgoingTrain& train, int error);
  void record_send_error(const OutgoingTrain& train, int error);

  const UdpSocket& socket_;
  Statistics& statistics_;
  SendBufferGuard buffer_guard_;
  LogCallback log_;
  std::uint32_t mtu_;
  bool uses_segmentation_;
  bool has_mtu_warning_ = false;
};

}  // namespace crpc::detail
