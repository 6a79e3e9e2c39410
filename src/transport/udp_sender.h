#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "crpc/options.h"
#include "crpc/statistics.h"
#include "transport/path_error_queue.h"
#include "transport/send_buffer_guard.h"
#include "transport/udp_socket.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// The send path of one socket.
class UdpSender {
 public:
  /// `socket`, `errors` and `statistics` outlive the sender.
  UdpSender(const UdpSocket& socket, const EndpointOptions& options, PathErrorQueue& errors,
            Statistics& statistics);

  /// See DatagramSink. An error drops at most the batch that caused it.
  void send_batches(std::span<const OutgoingBatch> batches);

 private:
  bool can_segment(const OutgoingBatch& batch) const;
  void retry_unsegmented(const OutgoingBatch& batch, int error);
  void record_send_error(const OutgoingBatch& batch, int error);

  const UdpSocket& socket_;
  PathErrorQueue& errors_;
  Statistics& statistics_;
  /// Sorted destinations, with port and scope 0, whose route refuses GSO batches, such as one through IPsec.
  std::vector<Address> hosts_without_gso_;
  SendBufferGuard buffer_guard_;
  LogCallback log_;
  bool has_logged_source_error_ = false;
};

}  // namespace crpc::detail
