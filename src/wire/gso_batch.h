#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "crpc/address.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Limits of one segmented send on every supported kernel.
inline constexpr std::size_t kMaxBatchDatagrams = 64;
inline constexpr std::size_t kMaxBatchBytes = 65000;

/// Consecutive datagrams to one destination. Each has `segment_size` bytes; the last may be shorter.
struct OutgoingBatch {
  Address destination;
  ByteView bytes;
  std::size_t segment_size = 0;
};

/// Consecutive datagrams from one source, laid out as in OutgoingBatch.
struct ReceivedBatch {
  Address source;
  ByteView bytes;
  std::size_t segment_size = 0;
  /// When the batch entered the receive queue, on the endpoint's clock.
  TimePoint arrival_time;
};

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  /// Sends or drops each batch before it returns. The protocol recovers a dropped batch as loss.
  virtual void send_batches(std::span<const OutgoingBatch> batches) = 0;
};

}  // namespace crpc::detail
