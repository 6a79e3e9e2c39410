#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "crpc/statistics.h"
#include "transport/udp_socket.h"
#include "wire/datagram_train.h"

namespace crpc::detail {

/// Keeps dead hosts of the local subnet from filling the send buffer that all peers share.
///
/// The kernel holds datagrams for up to 3 s while it waits for a host's link-layer address, and charges
/// them to the socket. While over a quarter of the buffer is in use, trains to such hosts are dropped
/// instead. The kernel continues the resolution, so a host that returns is reached again.
class SendBufferGuard {
 public:
  /// `socket` and `statistics` outlive the guard.
  SendBufferGuard(const UdpSocket& socket, Statistics& statistics)
      : socket_(socket), statistics_(statistics) {}

  /// Returns the trains to send, valid until the next call. The others count as send errors.
  std::span<const OutgoingTrain> filter_trains(std::span<const OutgoingTrain> trains);

 private:
  void refresh_blocked_hosts();

  const UdpSocket& socket_;
  Statistics& statistics_;
  /// Estimates the buffer space charged since the buffer's use was last read.
  std::size_t unchecked_bytes_ = 0;
  TimePoint next_refresh_time_;
  /// Sorted, with port and scope 0.
  std::vector<Address> blocked_hosts_;
  std::vector<OutgoingTrain> permitted_trains_;
};

inline std::size_t count_datagrams(const OutgoingTrain& train) {
  return train.bytes.empty() ? 0 : (train.bytes.size() - 1) / train.segment_size + 1;
}

}  // namespace crpc::detail
