#pragma once

#include <algorithm>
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

  /// How much later the ack of a burst's packet is handled than the base round trip after the burst's start.
  /// The mean is about half of the time for which the burst occupies the processors, and the links.
  struct Lag {
    Duration host{};
    Duration network{};
  };
  void record_lag(const Lag& lag) {
    lag_sum_.host += lag.host;
    lag_sum_.network += lag.network;
    ++lag_count_;
  }
  const Lag& get_mean_lag() const { return mean_lag_; }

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

  void start_burst(TimePoint now) {
    start_time_ = now;
    is_growing_ = true;
    burst_count_ = unsent_count_ = 0;
    if (lag_count_ == 0) return;
    mean_lag_.host += (lag_sum_.host / lag_count_ - mean_lag_.host) / kLagGainDivisor;
    mean_lag_.network += (lag_sum_.network / lag_count_ - mean_lag_.network) / kLagGainDivisor;
    lag_sum_ = {};
    lag_count_ = 0;
  }

  std::size_t call_count_ = 0;
  std::size_t deferred_count_ = 0;
  std::size_t burst_count_ = 0;
  /// The calls of the burst that record_sent_calls has yet to see.
  std::size_t unsent_count_ = 0;
  /// The number of open calls has not fallen since `start_time_`.
  bool is_growing_ = false;
  TimePoint start_time_;
  /// Both cover the time since `start_time_`.
  Lag lag_sum_;
  std::int64_t lag_count_ = 0;
  Lag mean_lag_;
  double mean_loss_rate_ = 0;
};

}  // namespace crpc::detail
