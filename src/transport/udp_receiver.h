#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <ctime>
#include <span>

#include "crpc/statistics.h"
#include "transport/path_error_queue.h"
#include "transport/socket_address.h"
#include "transport/timestamp_converter.h"
#include "transport/udp_socket.h"
#include "util/thread_scratch.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// The receive path of UdpTransport.
class UdpReceiver {
 public:
  static constexpr std::size_t kMinReadMessages = 4;
  static constexpr std::size_t kMaxReadMessages = 32;
  /// The message count adapts so that one read stays near this size and fits the L2 cache.
  static constexpr std::size_t kTargetReadBytes = std::size_t{256} << 10;

  /// The arguments outlive the receiver. Throws Error.
  UdpReceiver(const UdpSocket& socket, PathErrorQueue& errors, Statistics& statistics);
  UdpReceiver(const UdpReceiver&) = delete;
  UdpReceiver& operator=(const UdpReceiver&) = delete;

  /// See Transport. It reads `sockets`, which are at most kMaxReadMessages.
  std::span<const ReceivedBatch> receive_batches(TimePoint now, std::span<const UdpSocket* const> sockets);
  void release_batches() { scratch_.release_storage(); }

 private:
  /// The timestamp, the GRO segment size, the drop count and the destination address.
  static constexpr std::size_t kControlBytes =
      CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in6_pktinfo));

  struct MessageStorage {
    iovec payload;
    SocketAddress source;
    alignas(cmsghdr) std::array<std::byte, kControlBytes> control;
  };

  /// What one read fills.
  struct Buffers {
    /// Throws Error.
    Buffers();
    Buffers(const Buffers&) = delete;
    Buffers& operator=(const Buffers&) = delete;
    ~Buffers();

    void reset_header(std::size_t index);

    std::byte* payloads;
    std::array<mmsghdr, kMaxReadMessages> headers{};
    std::array<MessageStorage, kMaxReadMessages> messages{};
    std::array<ReceivedBatch, kMaxReadMessages> batches{};
  };

  /// Fills at most `max_count` batches from `first_index` on, and returns their number.
  std::size_t read_socket(const UdpSocket& socket, std::size_t first_index, std::size_t max_count,
                          TimePoint now);
  /// Returns the steady time, which it reads once per read_socket. `earlier_time` is a previous reading.
  TimePoint read_clocks(TimePoint earlier_time);
  /// `timestamp` is empty if the kernel gave none. `now` precedes the read.
  TimePoint compute_arrival_time(std::optional<Duration> timestamp, TimePoint now);
  void decode_message(const UdpSocket& socket, std::size_t index, TimePoint now);

  const UdpSocket& socket_;
  PathErrorQueue& errors_;
  Statistics& statistics_;
  ThreadScratch<Buffers> scratch_;
  std::size_t message_limit_ = kMinReadMessages;
  std::size_t messages_since_drain_ = 0;
  TimestampConverter timestamps_;
  std::optional<TimePoint> receive_time_;
};

}  // namespace crpc::detail
