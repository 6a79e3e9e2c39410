#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// Measures the bursts of an endpoint's calls, on one connection or across many. A caller that awaits a whole
/// burst, as with when_all, is idle during the retransmission of any of its datagrams, so SendScheduler
/// copies the requests (journal/fan-out-redundancy.md).
///
/// A burst is a rise in the endpoint's number of open calls. It takes further calls until all have left, or
/// that number falls. Calls that each replace a completed one are no burst.
class BurstTracker {
 public:
  /// The endpoint has `call_count` open calls after a reply.
  void record_call_count(std::size_t call_count) {
    is_growing_ &= call_count >= call_count_;
    call_count_ = std::min(call_count_, call_count);
  }
  /// A call has become deferred, or has ceased to be. Such a call occupies no processor or link.
  void count_deferred_call(bool is_deferred) { is_deferred ? ++deferred_count_ : --deferred_count_; }

  /// `sent_count` of the `call_count` open calls have left on one connection. Returns the number of calls in
  /// their burst, or zero if they are in none.
  std::size_t record_sent_calls(std::size_t call_count, std::size_t sent_count, TimePoint now) {
    record_call_count(call_count);
    if (const std::size_t new_count = call_count - std::exchange(call_count_, call_count); new_count > 0) {
      if (!is_growing_ || unsent_count_ == 0) start_burst(now);
      burst_count_ += new_count;
      unsent_count_ += new_count;
    }
    if (unsent_count_ == 0) return 0;
    unsent_count_ -= std::min(sent_count, unsent_count_);
    // An endpoint with many other calls in flight is not idle during a retransmission.
    return burst_count_ * kMaxConcurrentBursts + deferred_count_ > call_count ? burst_count_ : 0;
  }
  TimePoint get_start_time() const { return start_time_; }
  /// Returns the calls of the burst that record_sent_calls has yet to see.
  std::size_t get_unsent_count() const { return unsent_count_; }

  /// How much later the ack of a burst's packet is handled than the base round trip after the burst's start.
  /// The mean is about half of the time for which the burst occupies the processors, and the links.
  struct Lag {
    Duration host{};
    Duration network{};
  };
  void record_lag(const Lag& lag, bool is_in_second_half) {
    LagSum& sum = lag_sums_[is_in_second_half ? 1 : 0];
    sum.host += lag.host;
    sum.network += lag.network;
    ++sum.sample_count;
  }
  const Lag& get_mean_lag() const { return mean_lag_; }

  /// Returns true if a copy should join the GSO batch of its original, on a path with `base_rtt`. That saves
  /// the processors a batch, but doubles the burst's time on the links.
  bool decide_joined_copy(Duration base_rtt) {
    if (queue_growth_ >=
        std::min(mean_lag_.host / kHostLagsPerQueueGrowth, base_rtt / kRoundTripsPerQueueGrowth))
      unjoined_burst_count_ = std::max(unjoined_burst_count_, kUnjoinedBurstsAfterQueue);
    // A burst of over two round trips keeps the processors busy during all but its last retransmissions.
    return unjoined_burst_count_ == 0 && mean_lag_.host < base_rtt;
  }
  /// A copy in its original's GSO batch was lost.
  void record_lost_joined_copy(bool is_original_lost) {
    batch_loss_score_ = std::max(0, batch_loss_score_ + (is_original_lost ? 1 : -1));
    if (batch_loss_score_ < kMaxBatchLossScore) return;
    --batch_loss_score_;
    unjoined_burst_count_ = kUnjoinedBurstsAfterBatchLoss;
  }

  /// Adds a connection's `loss_rate` to the mean of all connections, and returns that mean. With one datagram
  /// per burst, a connection alone needs hundreds of bursts to measure 1% loss, so the mean also stands in
  /// for its `unsampled_fraction`.
  double pool_loss_rate(double loss_rate, double unsampled_fraction) {
    loss_rate += unsampled_fraction * mean_loss_rate_;
    mean_loss_rate_ += kLossGain * (loss_rate - mean_loss_rate_);
    if (mean_loss_rate_ < kMinLossRate) mean_loss_rate_ = 0;
    return loss_rate > 0 ? mean_loss_rate_ : 0;
  }

 private:
  static constexpr std::size_t kMaxConcurrentBursts = 3;
  static constexpr double kLossGain = 1.0 / 32;
  /// Avoids slow subnormal arithmetic.
  static constexpr double kMinLossRate = 1e-6;
  static constexpr int kLagGainDivisor = 8;
  /// At 1% of independent losses, the score reaches this once in about a million lost copies.
  static constexpr int kMaxBatchLossScore = 3;
  /// A link limits a burst if its queue grows by this part of the host lag, or of the base round trip.
  static constexpr int kHostLagsPerQueueGrowth = 4;
  static constexpr int kRoundTripsPerQueueGrowth = 16;
  /// Only joined copies show what they do to a path, so they are tried again after this many bursts.
  static constexpr int kUnjoinedBurstsAfterQueue = 64;
  static constexpr int kUnjoinedBurstsAfterBatchLoss = 512;

  struct LagSum : Lag {
    std::int64_t sample_count = 0;
  };

  static void update_mean(Duration& mean, Duration sample) { mean += (sample - mean) / kLagGainDivisor; }

  void start_burst(TimePoint now) {
    start_time_ = now;
    is_growing_ = true;
    burst_count_ = unsent_count_ = 0;
    if (unjoined_burst_count_ > 0) --unjoined_burst_count_;
    const std::int64_t sample_count = lag_sums_[0].sample_count + lag_sums_[1].sample_count;
    if (sample_count == 0) return;
    const auto [first, second] = std::exchange(lag_sums_, {});
    update_mean(mean_lag_.host, (first.host + second.host) / sample_count);
    update_mean(mean_lag_.network, (first.network + second.network) / sample_count);
    if (first.sample_count > 0 && second.sample_count > 0)
      update_mean(queue_growth_, second.network / second.sample_count - first.network / first.sample_count);
  }

  std::size_t call_count_ = 0;
  std::size_t deferred_count_ = 0;
  std::size_t burst_count_ = 0;
  std::size_t unsent_count_ = 0;
  /// The number of open calls has not fallen since `start_time_`.
  bool is_growing_ = false;
  TimePoint start_time_;
  /// Of the two halves of the burst, since `start_time_`.
  std::array<LagSum, 2> lag_sums_{};
  Lag mean_lag_;
  /// How much more network lag the second half of a burst has than the first. Unlike the mean, that excludes
  /// jitter and the queues of other traffic.
  Duration queue_growth_{};
  /// Rises with each copy that was lost with its original, and falls with each that was lost alone.
  int batch_loss_score_ = 0;
  int unjoined_burst_count_ = 0;
  double mean_loss_rate_ = 0;
};

}  // namespace crpc::detail
