#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "crpc/statistics.h"
#include "transport/netlink_socket.h"
#include "transport/udp_socket.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// Keeps dead next hops, which are gateways and hosts of the local subnet, from filling the send buffer that
/// all peers share.
///
/// The kernel holds datagrams for up to 3 s while it waits for a next hop's link-layer address, and charges
/// them to the socket. While over a quarter of the buffer is in use, batches through such hops are dropped
/// instead. The kernel continues the resolution, so a hop that returns is reached again.
class SendBufferGuard {
 public:
  /// `socket` and `statistics` outlive the guard.
  SendBufferGuard(const UdpSocket& socket, Statistics& statistics)
      : socket_(socket), statistics_(statistics) {}

  /// Returns the batches to send, valid until the next call. The others count as send errors.
  std::span<const OutgoingBatch> filter_batches(std::span<const OutgoingBatch> batches);

 private:
  bool has_unresolved_next_hop(const OutgoingBatch& batch);
  void refresh_neighbors();

  const UdpSocket& socket_;
  Statistics& statistics_;
  /// Estimates the buffer space charged since the buffer's use was last read.
  std::size_t unchecked_bytes_ = 0;
  TimePoint next_refresh_time_;
  /// Sorted. It is empty while little of the buffer is in use.
  std::vector<Address> unresolved_neighbors_;
  /// By source and destination, since the last refresh.
  std::map<std::pair<Address, Address>, bool> is_flow_blocked_;
  std::optional<NetlinkSocket> netlink_;
  std::vector<OutgoingBatch> permitted_batches_;
};

inline std::size_t count_datagrams(const OutgoingBatch& batch) {
  return batch.bytes.empty() ? 0 : (batch.bytes.size() - 1) / batch.segment_size + 1;
}

}  // namespace crpc::detail
