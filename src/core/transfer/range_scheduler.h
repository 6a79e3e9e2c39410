#pragma once

#include "core/transfer/range_set.h"

namespace crpc::detail {

/// Selects the bytes of one message that the client pushes or pulls next: lost ones first.
class RangeScheduler {
 public:
  RangeScheduler() = default;
  RangeScheduler(Range unsent, std::size_t in_flight_bytes)
      : unsent_(unsent), in_flight_bytes_(in_flight_bytes) {}

  std::size_t get_unsent_bytes() const { return unsent_.size(); }
  std::size_t get_lost_bytes() const { return lost_.size(); }
  /// Returns the bytes that were sent and are not known to be delivered. They hold credits.
  std::size_t get_outstanding_bytes() const { return in_flight_bytes_ + lost_.size(); }
  bool is_finished() const { return unsent_.size() == 0 && get_outstanding_bytes() == 0; }

  /// Puts 1 to `max_bytes` consecutive bytes in flight. Requires lost or unsent bytes.
  Range take_range(std::size_t max_bytes) {
    Range range{unsent_.begin, unsent_.begin + std::min(unsent_.size(), max_bytes)};
    if (lost_.empty()) {
      unsent_.begin = range.end;
    } else {
      range = lost_.take_front(max_bytes);
    }
    CRPC_ASSERT(range.size() > 0);
    in_flight_bytes_ += range.size();
    return range;
  }

  /// Takes bytes out of flight. The caller passes those that were not delivered to mark_lost.
  void settle_bytes(std::size_t byte_count) {
    CRPC_ASSERT(byte_count <= in_flight_bytes_);
    in_flight_bytes_ -= byte_count;
  }
  void mark_lost(Range range) { lost_.insert_range(range); }
  /// Makes all bytes unsent, because the receiver has discarded them. Those in flight must still be settled.
  void restart_message() {
    unsent_.begin = 0;
    lost_ = {};
  }

 private:
  Range unsent_;
  std::size_t in_flight_bytes_ = 0;
  RangeSet lost_;
};

}  // namespace crpc::detail
