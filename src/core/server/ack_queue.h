#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "crpc/types.h"
#include "util/assert.h"
#include "util/ring_queue.h"

namespace crpc::detail {

/// What one ack header says of the client's packets.
struct PacketAck {
  std::uint64_t largest_number = 0;
  std::uint64_t mask = 1;
  /// Of the largest packet, or TimePoint{} if an earlier ack has reported its delay.
  TimePoint arrival_time;
  /// When the oldest held call of the acknowledged packets was held, or TimePoint::max().
  TimePoint hold_time = TimePoint::max();
  /// The largest packet pushed or pulled a byte range.
  bool is_bulk = false;
};

/// The acks of one connection that wait for held calls. A client takes a call of an acknowledged packet for
/// lost unless it has an answer, so an ack leaves once all held calls up to its packet have one.
class AckQueue {
 public:
  /// Identifies the ack that waits for a call.
  using Serial = std::uint32_t;

  bool empty() const { return entries_.empty(); }
  /// True if a call was added since the latest add_ack.
  bool needs_ack() const { return needs_ack_; }
  bool has_ready_ack() const { return !empty() && entries_.front().call_count == 0; }
  /// Returns since when the first ack has waited. Requires that it is not ready.
  TimePoint get_hold_time() const { return entries_.front().ack.hold_time; }
  /// True if record_other_call was called since the queue was last empty.
  bool delays_other_calls() const { return delays_other_calls_; }

  /// The ack of a transfer's packet, or of one with answered calls, waits in the queue.
  void record_other_call() { delays_other_calls_ = true; }
  void prefetch_next_entry() const { entries_.prefetch_back(); }
  Serial add_call(TimePoint now) {
    if (empty()) delays_other_calls_ = false;
    if (!std::exchange(needs_ack_, true)) entries_.push_back({.ack = {.hold_time = now}});
    ++entries_.back().call_count;
    return first_serial_ + static_cast<Serial>(entries_.size() - 1);
  }
  void remove_call(Serial serial) { --entries_[serial - first_serial_].call_count; }
  /// `ack` leaves after the calls that were added so far.
  void add_ack(PacketAck ack) {
    if (!std::exchange(needs_ack_, false)) return entries_.push_back({.ack = ack});
    ack.hold_time = entries_.back().ack.hold_time;
    entries_.back().ack = ack;
  }
  /// Merges as many ready acks as one mask covers. Requires has_ready_ack() and !needs_ack().
  PacketAck take_ready_ack() {
    CRPC_ASSERT(has_ready_ack() && !needs_ack_);
    PacketAck merged = entries_.front().ack;
    // No earlier packet is new in the first ack.
    const std::uint64_t first_number =
        merged.largest_number - std::min(merged.largest_number, kMaxAckedPackets);
    do {
      const PacketAck& ack = entries_.front().ack;
      const TimePoint arrival_time =
          ack.largest_number > merged.largest_number ? ack.arrival_time : merged.arrival_time;
      merged = {ack.largest_number, ack.mask, arrival_time, std::min(merged.hold_time, ack.hold_time),
                ack.is_bulk};
      entries_.pop_front();
      ++first_serial_;
    } while (has_ready_ack() && entries_.front().ack.largest_number - first_number < 64);
    return merged;
  }

  /// The most packets that one reply acknowledges for the first time. It is below the 64 of a mask, so that
  /// every packet appears in one.
  static constexpr std::uint64_t kMaxAckedPackets = 48;

 private:
  struct Entry {
    PacketAck ack;
    std::uint32_t call_count = 0;
  };

  RingQueue<Entry> entries_;
  Serial first_serial_ = 0;
  bool needs_ack_ = false;
  bool delays_other_calls_ = false;
};

}  // namespace crpc::detail
