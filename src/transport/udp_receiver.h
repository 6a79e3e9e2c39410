#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <ctime>
#include <span>

#include "crpc/statistics.h"
#include "transport/socket_address.h"
#include "transport/timestamp_converter.h"
#include "transport/udp_socket.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// The receive path of UdpTransport.
class UdpReceiver {
 public:
  static constexpr std::size_t kMinReadMessages = 4;
  static constexpr std::size_t kMaxReadMessages = 32;
  /// The message count adapts so that one read stays near this size and fits the L2 cache.
  static constexpr std::size_t kTargetReadBytes = std::size_t{256} << 10;

  /// `socket` and `statistics` outlive the receiver. Throws Error.
  UdpReceiver(const UdpSocket& socket, Statistics& statistics);
  UdpReceiver(const UdpReceiver&) = delete;
  UdpReceiver& operator=(const UdpReceiver&) = delete;
  ~UdpReceiver();

  /// See Transport.
  std::span<const ReceivedBatch> receive_batches(TimePoint now);

 private:
  /// The timestamp, the GRO segment size and the drop count.
  static constexpr std::size_t kControlBytes = CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int));

  struct MessageStorage {
    iovec payload;
    SocketAddress source;
    alignas(cmsghdr) std::array<std::byte, kControlBytes> control;
  };

  TimePoint read_clocks(TimePoint earlier_time);
  void reset_header(std::size_t index);
  void decode_message(std::size_t index, TimePoint receive_time);
  void record_drop_count(std::uint32_t drop_count);

  const UdpSocket& socket_;
  Statistics& statistics_;
  std::byte* buffers_;
  std::size_t message_limit_ = kMinReadMessages;
  std::size_t messages_since_drain_ = 0;
  std::uint32_t last_drop_count_ = 0;
  TimestampConverter timestamps_;
  std::array<mmsghdr, kMaxReadMessages> headers_{};
  std::array<MessageStorage, kMaxReadMessages> storage_{};
  std::array<ReceivedBatch, kMaxReadMessages> batches_{};
};

}  // namespace crpc::detail
