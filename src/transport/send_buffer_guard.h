#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "crpc/statistics.h"
#include "transport/udp_socket.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// Keeps dead hosts of the local subnet from filling the send buffer that all peers share.
///
/// The kernel holds datagrams for up to 3 s while it waits for a host's link-layer address, and charges
/// them to the socket. While over a quarter of the buffer is in use, batches to such hosts are dropped
/// instead. The kernel continues the resolution, so a host that returns is reached again.
class SendBufferGuard {
 public:
  /// `socket` and `statistics` outlive the guard.
  SendBufferGuard(const UdpSocket& socket, Statistics& statistics)
      : socket_(socket), statistics_(statistics) {}

  /// Returns the batches to send, valid until the next call. The others count as send errors.
  std::span<const OutgoingBatch> filter_batches(std::span<const OutgoingBatch> batches);

 private:
  void refresh_blocked_hosts();

  const UdpSocket& socket_;
  Statistics& statistics_;
  /// Estimates the buffer space charged since the buffer's use was last read.
  std::size_t unchecked_bytes_ = 0;
  TimePoint next_refresh_time_;
  /// Sorted, with port and scope 0.
  std::vector<Address> blocked_hosts_;
  std::vector<OutgoingBatch> permitted_batches_;
};

inline std::size_t count_datagrams(const OutgoingBatch& batch) {
  return batch.bytes.empty() ? 0 : (batch.bytes.size() - 1) / batch.segment_size + 1;
}

}  // namespace crpc::detail
