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
/// A transfer sends this much of its pacing rate at once. The delay of such a burst is no queue.
inline constexpr double kBulkBurstTime = 20;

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
  /// A busy host also adds delay that its timestamps miss. Shorter batches would only load it further, so the
  /// target covers `host_delay`.
  void update_for_transfers(const LinkShare& share, double base_rtt, double delivery_rate, double host_delay,
                            const RttProber& prober) {
    const double base_bytes =
        std::min(share.fraction * kBaseTargetBytes,
                 share.fraction * kMinBulkBytes + share.rate * kBulkRttFraction * base_rtt);
    const double own_delay = prober.get_jitter() + host_delay + share.fraction * kBulkBurstTime;
    bytes_ = needed_bytes_ = base_bytes + std::min(share.rate, delivery_rate) * own_delay;
  }

  /// Small calls must be served beside TCP, so they allow for all delay that a lower rate would not remove.
  /// `loss_rate` is zero if the round lost nothing.
  void update_for_small_calls(const LinkShare& share, double window, double delay, double loss_rate,
                              const RttProber& prober) {
    const double base_bytes = share.fraction * kBaseTargetBytes;
    const double floor_bytes = share.rate * prober.get_floor();
    tcp_window_ =
        loss_rate > 0 ? kTcpDecreaseFactor * tcp_window_ : std::min(tcp_window_ + kTcpIncrease, 2 * window);
    const double tcp_bytes =
        share.fraction < kIncastShare ? 0 : std::min(tcp_window_, kMaxTcpFloorFactor * floor_bytes);
    const double needed_bytes = std::max(base_bytes + kFloorFactor * floor_bytes, tcp_bytes);
    const double max_bytes = std::max(needed_bytes, update_buffer_bytes(share, delay));

    // Stalls and the senders' own bursts can inflate both beyond the buffer. An overflow far beyond the
    // target, as at the start of an incast, does not show that.
    const double min_bytes = base_bytes + kMinFloorFactor * floor_bytes;
    const double queued_bytes = share.rate * delay;
    const bool has_overflow =
        loss_rate > kOverflowLossRate && queued_bytes > min_bytes && kOverflowFactor * queued_bytes < bytes_;
    usable_fraction_ = has_overflow ? std::max(kUsableStep, kOverflowFactor * usable_fraction_)
                                    : std::min(1.0, usable_fraction_ + kUsableStep);
    bytes_ = min_bytes + usable_fraction_ * (max_bytes - min_bytes);
    needed_bytes_ = std::min(needed_bytes, bytes_);
  }

  double get_bytes() const { return bytes_; }
  /// Returns the target without the part that only a deep buffer allows.
  double get_needed_bytes() const { return needed_bytes_; }

 private:
  /// Transfers get this much and a part of the bandwidth-delay product, up to the base target. At 1 Gbit/s a
  /// small call that loses a datagram then waits under 500 us longer.
  static constexpr double kMinBulkBytes = 6000;
  static constexpr double kBulkRttFraction = 0.1;

  /// The multiple of the delay floor that the target covers.
  static constexpr double kFloorFactor = 1.7;

  /// TCP keeps the queue full, so up to this multiple of the floor the target follows its window.
  static constexpr double kMaxTcpFloorFactor = 6;
  // The Reno-friendly region of CUBIC (RFC 9438, section 4.3).
  static constexpr double kTcpIncrease = 700;
  static constexpr double kTcpDecreaseFactor = 0.7;

  /// The part of the buffer beyond kShortBuffer that the flows may fill, with up to kMaxBufferBytes each.
  static constexpr double kBufferFraction = 0.7;
  static constexpr double kShortBuffer = 130000;
  static constexpr double kMaxBufferBytes = 4 * kDatagramBytes;

  /// Beyond the base target and this part of the floor, each round with an overflow scales the target by
  /// kOverflowFactor, and each other one restores kUsableStep of it.
  static constexpr double kMinFloorFactor = 0.8;
  static constexpr double kOverflowFactor = 0.7;
  static constexpr double kUsableStep = 0.015;

  // Single datagrams cost hosts the most per byte, and each loss needs a PTO, so only a short buffer
  // justifies them. The longest delay shows the buffer's size.
  double update_buffer_bytes(const LinkShare& share, double delay) {
    peak_delay_ = std::max(peak_delay_, delay);
    return std::min(kMaxBufferBytes,
                    share.fraction * kBaseTargetBytes +
                        kBufferFraction * (share.rate * peak_delay_ - share.fraction * kShortBuffer));
  }

  double bytes_ = kBaseTargetBytes;
  double needed_bytes_ = kBaseTargetBytes;
  /// The window that a TCP flow would have after the same losses.
  double tcp_window_ = 8 * kDatagramBytes;
  double peak_delay_ = 0;
  double usable_fraction_ = 1;
};

}  // namespace crpc::detail
