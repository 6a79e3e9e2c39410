#pragma once

#include "core/congestion/rtt_prober.h"

namespace crpc::detail {

// Times are in microseconds, sizes in bytes, and rates in bytes per microsecond.

/// What the cwnd-limited flows of a link together keep in its queue.
inline constexpr double kBaseTargetBytes = 17000;
/// Above this loss rate, a queue that shows in the delay is taken to overflow.
inline constexpr double kOverflowLossRate = 0.04;
/// Below this share, senders have few samples each and can take their own queue for the delay floor.
inline constexpr double kIncastShare = 0.08;
/// A flow sends this much of its pacing rate at once. The delay of such a burst is no queue.
inline constexpr double kBurstTime = 20;

/// Returns what transfers may keep in the socket of a host that delays each datagram by `host_delay`, as
/// while it waits for a CPU. Handling that much takes a small part of the delay, so it cannot enlarge itself.
inline double compute_stalled_host_bytes(double host_delay) {
  constexpr double kRate = 100;
  constexpr double kMaxBytes = 1e6;
  return std::min(kRate * host_delay, kMaxBytes);
}

/// A flow's part of its link.
struct LinkShare {
  /// One over the effective number of cwnd-limited flows.
  double fraction = 1;
  /// That fraction of their total rate.
  double rate = 0;
};

/// Decides how many bytes a flow may keep in the bottleneck's queue.
class QueueTarget {
 public:
  /// Small calls wait behind whatever transfers queue. So no term has a gain above one on a measured delay,
  /// and none follows a standing queue: either would let the transfers' own queue enlarge itself.
  /// A busy host adds delay that its timestamps miss. Shorter batches would only load it further, so the
  /// target covers a burst, and `host_delay` up to a bound.
  void update_for_transfers(const LinkShare& share, double base_rtt, double delivery_rate, double host_delay,
                            const RttProber& prober) {
    // Several transfers fill each other's pauses, and the jitter that each measures includes their bursts.
    // The senders of an incast pause for too long.
    const bool is_multiplexed = share.fraction < kMultiplexedShare;
    const double min_bytes =
        is_multiplexed && share.fraction >= kIncastShare ? kMinMultiplexedBytes : kMinBulkBytes;
    const double base_bytes = std::min(share.fraction * kBaseTargetBytes,
                                       share.fraction * min_bytes + share.rate * kBulkRttFraction * base_rtt);
    const double burst_delay = kBurstTime + std::min(host_delay, kMaxHostDelay);
    const double own_delay =
        is_multiplexed ? std::max(prober.get_jitter(), burst_delay) : prober.get_jitter() + burst_delay;
    bytes_ = needed_bytes_ = base_bytes + std::min(share.rate, delivery_rate) * own_delay;
  }

  /// Small calls must be served beside TCP, so they allow for all delay that a lower rate would not remove.
  /// Single datagrams cost hosts the most per byte, and each loss needs a PTO, so behind a deep buffer they
  /// allow for a few more. The longest queue shows the buffer's size, until a short one overflows.
  void update_for_small_calls(const LinkShare& share, double delay, bool has_overflow,
                              const RttProber& prober) {
    const double link_queue_bytes = share.rate * delay / share.fraction;
    buffer_bytes_ =
        has_overflow && link_queue_bytes < kShortBuffer ? 0 : std::max(buffer_bytes_, link_queue_bytes);
    const double base_bytes = share.fraction * kBaseTargetBytes;
    const double spare_bytes = share.fraction * kBufferFraction * (buffer_bytes_ - kShortBuffer);
    needed_bytes_ = base_bytes + kFloorFactor * share.rate * prober.get_floor();
    bytes_ = std::max(needed_bytes_, std::min(base_bytes + spare_bytes, kMaxBufferBytes));
  }

  double get_bytes() const { return bytes_; }
  /// Returns the target without the part that only a deep buffer allows.
  double get_needed_bytes() const { return needed_bytes_; }

 private:
  /// Transfers get this much and a part of the bandwidth-delay product, up to the base target. At 1 Gbit/s a
  /// small call that loses a datagram then waits under 500 us longer.
  static constexpr double kMinBulkBytes = 6000;
  static constexpr double kMinMultiplexedBytes = 2000;
  static constexpr double kMultiplexedShare = 0.25;
  static constexpr double kBulkRttFraction = 0.1;
  static constexpr double kMaxHostDelay = 200;

  /// The multiple of the delay floor that the target covers.
  static constexpr double kFloorFactor = 1.7;

  /// The part of the buffer beyond kShortBuffer that the flows may fill, with up to kMaxBufferBytes each.
  static constexpr double kBufferFraction = 0.6;
  static constexpr double kShortBuffer = 130000;
  static constexpr double kMaxBufferBytes = 4 * kDatagramBytes;

  double bytes_ = kBaseTargetBytes;
  double needed_bytes_ = kBaseTargetBytes;
  /// The estimated size of the bottleneck's buffer.
  double buffer_bytes_ = 0;
};

}  // namespace crpc::detail
