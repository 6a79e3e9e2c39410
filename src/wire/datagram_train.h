#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "crpc/address.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Limits of one segmented send on every supported kernel.
inline constexpr std::size_t kMaxTrainDatagrams = 64;
inline constexpr std::size_t kMaxTrainBytes = 65000;

/// Consecutive datagrams to one destination. Each has `segment_size` bytes; the last may be shorter.
struct OutgoingTrain {
  Address destination;
  ByteView bytes;
  std::size_t segment_size = 0;
};

/// Consecutive datagrams from one source, laid out as in OutgoingTrain.
struct ReceivedTrain {
  Address source;
  ByteView bytes;
  std::size_t segment_size = 0;
  /// When the train entered the receive queue, on the endpoint's clock.
  TimePoint arrival_time;
};

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  /// Sends or drops each train before it returns. The protocol recovers a dropped train as loss.
  virtual void send_trains(std::span<const OutgoingTrain> trains) = 0;
};

}  // namespace crpc::detail
