#pragma once

#include "core/congestion/delay_floor_estimator.h"

namespace crpc::detail {

// Times are in microseconds, sizes in bytes, and rates in bytes per microsecond.

/// What the backlogged connections of a link together keep in its queue at least.
inline constexpr double kBaseBudget = 17000;
/// Above this loss rate, a queue that shows in the delay is taken to overflow.
inline constexpr double kOverflowLossRate = 0.04;
/// Below this share, senders have few samples each and can take their own queue for the delay floor.
inline constexpr double kIncastShare = 0.08;

/// A connection's part of its link.
struct LinkShare {
  /// The number of connections that it counts as.
  double weight = 1;
  /// `weight` over the effective number of backlogged connections.
  double fraction = 1;
  /// That fraction of their total rate.
  double rate = 0;
};

/// Decides how many bytes a connection may keep in the bottleneck's queue. It is the largest of three
/// budgets.
class QueueBudget {
 public:
  struct Round {
    LinkShare share;
    double window;
    double delay;
    double smoothed_delay;
    /// Zero if the round lost nothing.
    double loss_rate;
  };

  void record_round(const Round& round, const DelayFloorEstimator& floor) {
    const double needed_bytes =
        std::max(compute_floor_budget(round.share, floor), update_tcp_budget(round, floor));
    bytes_ = limit_by_overflow(std::max(needed_bytes, update_buffer_budget(round)), round, floor);
    needed_bytes_ = std::min(needed_bytes, bytes_);
  }
  double get_bytes() const { return bytes_; }
  /// Returns the budget without the part that only a deep buffer allows.
  double get_needed_bytes() const { return needed_bytes_; }

 private:
  /// The multiples of the varying and of the standing part of the delay floor that the budget covers.
  static constexpr double kJitterFactor = 1.7;
  static constexpr double kStandingFloorFactor = 1.2;

  /// Up to this multiple of the floor, the budget follows TCP.
  static constexpr double kCompetingFloorFactor = 6;
  // The Reno-friendly region of CUBIC (RFC 9438, section 4.3).
  static constexpr double kTcpIncrease = 700;
  static constexpr double kTcpDecreaseFactor = 0.7;

  /// The part of the buffer beyond kShortBuffer that the connections may fill, with up to kMaxBufferBudget
  /// each.
  static constexpr double kBufferFraction = 0.7;
  static constexpr double kShortBuffer = 130000;
  static constexpr double kMaxBufferBudget = 4 * kDatagramBytes;
  static constexpr double kFollowedQueueFraction = 0.9;

  /// Beyond the base budget and this part of the floor, each round with an overflow scales the budget by
  /// kOverflowFactor, and each other one restores kUsableStep of it.
  static constexpr double kMinFloorFactor = 0.8;
  static constexpr double kOverflowFactor = 0.7;
  static constexpr double kUsableStep = 0.015;

  // The share of the base budget, and the delay that a lower rate would not remove.
  static double compute_floor_budget(const LinkShare& share, const DelayFloorEstimator& floor) {
    const double jitter = floor.get_floor() - floor.get_standing_floor();
    return share.fraction * kBaseBudget +
           share.rate * (kJitterFactor * jitter + kStandingFloorFactor * floor.get_standing_floor());
  }

  double update_tcp_budget(const Round& round, const DelayFloorEstimator& floor) {
    tcp_window_ = round.loss_rate > 0 ? kTcpDecreaseFactor * tcp_window_
                                      : std::min(tcp_window_ + kTcpIncrease, 2 * round.window);
    if (round.share.fraction < kIncastShare) return 0;
    return std::min(tcp_window_, kCompetingFloorFactor * round.share.rate * floor.get_floor());
  }

  // Single datagrams cost hosts the most per byte, and each loss needs a PTO, so only a short buffer
  // justifies them. The longest delay shows the buffer's size.
  double update_buffer_budget(const Round& round) {
    peak_delay_ = std::max(peak_delay_, round.delay);
    const LinkShare& share = round.share;
    // A transfer's weight lets it follow the queue of the others, but not hold a longer one.
    const double max_bytes = std::clamp(kFollowedQueueFraction * share.rate * round.smoothed_delay,
                                        kMaxBufferBudget, share.weight * kMaxBufferBudget);
    return std::min(max_bytes,
                    share.fraction * kBaseBudget +
                        kBufferFraction * (share.rate * peak_delay_ - share.fraction * kShortBuffer));
  }

  // Each of the budgets can exceed the buffer, because stalls and the senders' own bursts inflate its inputs.
  double limit_by_overflow(double bytes, const Round& round, const DelayFloorEstimator& floor) {
    const double min_bytes =
        round.share.fraction * kBaseBudget + kMinFloorFactor * round.share.rate * floor.get_floor();
    // An overflow far beyond the budget, as at the start of an incast, does not show that the budget is too
    // large.
    const double queued_bytes = round.share.rate * round.delay;
    const bool has_overflow = round.loss_rate > kOverflowLossRate && queued_bytes > min_bytes &&
                              kOverflowFactor * queued_bytes < bytes_;
    usable_fraction_ = has_overflow ? std::max(kUsableStep, kOverflowFactor * usable_fraction_)
                                    : std::min(1.0, usable_fraction_ + kUsableStep);
    return min_bytes + usable_fraction_ * (bytes - min_bytes);
  }

  double bytes_ = kBaseBudget;
  double needed_bytes_ = kBaseBudget;
  /// The window that a TCP flow would have after the same losses.
  double tcp_window_ = 8 * kDatagramBytes;
  double peak_delay_ = 0;
  double usable_fraction_ = 1;
};

}  // namespace crpc::detail
