#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "crpc/address.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Limits of one segmented send on every supported kernel.
inline constexpr std::size_t kMaxBatchDatagrams = 64;
inline constexpr std::size_t kMaxBatchBytes = 65000;

/// The byte of a datagram that selects the thread of a server.
inline constexpr std::size_t kThreadIndexOffset = 1;

/// This endpoint's end of a path. The default value is the main socket with the IP that routing selects.
struct LocalAddress {
  /// As Address::ip. It is set only on a socket that listens on a wildcard address.
  std::array<std::uint8_t, 16> ip{};
  /// A result of DatagramSink::open_source_port, or zero for the main socket.
  std::uint16_t port = 0;

  friend bool operator==(const LocalAddress&, const LocalAddress&) = default;
};

/// Consecutive datagrams to one destination. Each has `segment_size` bytes; the last may be shorter.
struct OutgoingBatch {
  Address destination;
  ByteView bytes;
  std::size_t segment_size = 0;
  LocalAddress source{};
  /// If false, the kernel gets each datagram as a packet of its own.
  bool allows_gso = true;
};

/// Consecutive datagrams from one source, laid out as in OutgoingBatch.
struct ReceivedBatch {
  Address source;
  ByteView bytes;
  std::size_t segment_size = 0;
  /// When the batch entered the receive queue, on the endpoint's clock.
  TimePoint arrival_time;
  LocalAddress destination{};
};

/// Why a datagram did not reach `destination`. Anyone can forge an ICMP message, so this is only a hint.
struct PathError {
  enum class Cause : std::uint8_t {
    kPortClosed,       ///< ICMP port unreachable.
    kProhibited,       ///< ICMP administratively prohibited.
    kHostUnreachable,  ///< Any other ICMP error, which includes an unanswered ARP request.
    kNoRoute,          ///< The local routing table.
    kLocalFirewall,    ///< A local egress rule.
    kPacketTooBig,     ///< The route's MTU, which an ICMP message may have lowered.
  };

  Address destination;
  Cause cause;

  friend bool operator==(const PathError&, const PathError&) = default;
};

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  /// Sends or drops each batch before it returns. The protocol recovers a dropped batch as loss.
  virtual void send_batches(std::span<const OutgoingBatch> batches) = 0;
  /// Returns the MTU of the local route to `destination` as ICMP messages have lowered it, or zero if it is
  /// unknown.
  virtual std::uint32_t read_route_mtu(const Address& /*destination*/) { return 0; }
  /// As read_route_mtu, but without the effect of ICMP messages.
  virtual std::uint32_t read_configured_mtu(const Address& /*destination*/) { return 0; }
  /// Opens a further socket and returns its port, or zero if the host is out of ports or descriptors.
  virtual std::uint16_t open_source_port() { return 0; }
  /// Later batches from `port` are dropped.
  virtual void close_source_port(std::uint16_t /*port*/) {}
};

}  // namespace crpc::detail
