#pragma once

#include <algorithm>
#include <cstddef>

namespace crpc::detail {

/// Detects a burst that spans several connections of an endpoint, each of which may see a single call.
///
/// A burst is a rise in the endpoint's number of open calls. It ends when they have left, or that number
/// falls. Calls that each replace a completed one are no burst.
class FanOutDetector {
 public:
  /// The endpoint has `call_count` open calls after a reply.
  void record_call_count(std::size_t call_count) {
    if (call_count >= call_count_) return;
    call_count_ = call_count;
    unsent_count_ = 0;
  }

  /// `sent_count` of the `call_count` open calls have left on one connection. Returns the number of calls in
  /// their burst, or zero if they are in none.
  std::size_t record_sent_calls(std::size_t call_count, std::size_t sent_count) {
    record_call_count(call_count);
    if (unsent_count_ == 0) burst_count_ = 0;
    burst_count_ += call_count - call_count_;
    unsent_count_ += call_count - call_count_;
    call_count_ = call_count;
    if (unsent_count_ == 0) return 0;
    unsent_count_ -= std::min(sent_count, unsent_count_);
    // An endpoint with many other calls in flight is not idle while it waits for a retransmission.
    return burst_count_ * kMaxConcurrentBursts > call_count ? burst_count_ : 0;
  }

  /// Returns a connection's `loss_rate`, with the mean of all connections for its `unsampled_fraction`. With
  /// one datagram per burst, a connection alone needs hundreds of bursts to measure 1% loss.
  double estimate_loss_rate(double loss_rate, double unsampled_fraction) {
    loss_rate += unsampled_fraction * mean_loss_rate_;
    mean_loss_rate_ += kMeanGain * (loss_rate - mean_loss_rate_);
    if (mean_loss_rate_ < kMinMeanLossRate) mean_loss_rate_ = 0;
    return loss_rate;
  }
  double get_mean_loss_rate() const { return mean_loss_rate_; }

 private:
  static constexpr std::size_t kMaxConcurrentBursts = 3;
  static constexpr double kMeanGain = 1.0 / 32;
  /// Avoids slow subnormal arithmetic.
  static constexpr double kMinMeanLossRate = 1e-6;

  std::size_t call_count_ = 0;
  std::size_t burst_count_ = 0;
  /// The calls of the burst that record_sent_calls has yet to see.
  std::size_t unsent_count_ = 0;
  double mean_loss_rate_ = 0;
};

}  // namespace crpc::detail
