#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/admission/retry_schedule.h"

namespace crpc::detail {

/// Holds back the new small calls of one connection for a server that cannot keep up. That server pays for
/// each batch, whether it runs one call, runs many or refuses them all.
///
/// - As the server's queue grows, the *collection interval* spaces the batches. It fails no call.
/// - After a refusal, no call leaves before the retry time that the server has stated. The next batch is then
///   the only one until it is acknowledged. Otherwise a queue that is longer than the retry delay would
///   sustain itself.
class CallBackoff {
 public:
  void record_ack(std::uint64_t largest_acked) {
    if (largest_acked >= awaited_packet_number_) ack_wait_end_time_ = {};
  }
  /// The latest acked packet spent `server_delay` in a server that has `client_count` active clients.
  void record_server_delay(Duration server_delay, std::int64_t client_count) {
    max_interval_ = client_count * kMaxIntervalPerClient;
    const Duration excess_delay = server_delay - std::min(server_delay, timeout_ / kHarmlessDelayDivisor);
    // Without smoothing, all clients would hold and release their calls together.
    interval_ = (3 * interval_ + std::min(kIntervalGain * excess_delay, max_interval_)) / 4;
  }
  /// `retry_delay` is zero if the server states none. Returns the retry time.
  TimePoint record_refusal(Duration retry_delay, TimePoint now) {
    has_refusal_ = true;
    retry_time_ = now + std::min(retry_delay > Duration::zero() ? retry_delay : max_interval_,
                                 RetrySchedule::kMaxDelay);
    return retry_time_;
  }
  /// New calls have left, from packet `packet_number` on. `timeout` is that of the oldest.
  void record_batch(std::uint64_t packet_number, Duration timeout, TimePoint now) {
    timeout_ = timeout;
    batch_time_ = now;
    if (!std::exchange(has_refusal_, false)) return;
    awaited_packet_number_ = packet_number;
    ack_wait_end_time_ = now + RetrySchedule::kMaxDelay;
  }

  /// No call that is submitted from this time on is delayed.
  TimePoint get_end_time() const { return std::max(get_retry_time(), batch_time_ + interval_); }
  TimePoint get_retry_time() const { return std::max(retry_time_, ack_wait_end_time_); }
  /// Returns when a batch leaves that further calls could join, given the times of its oldest call. That call
  /// keeps enough of its timeout to pass the server's queue and to recover from a loss.
  TimePoint compute_batch_time(TimePoint submit_time, TimePoint deadline) const {
    return std::max(get_retry_time(),
                    std::min(batch_time_ + interval_, submit_time + get_max_hold(deadline - submit_time)));
  }
  /// Applies the same limit to a batch `delay`. After a refusal calls fail anyway, and full batches matter
  /// more.
  Duration limit_batch_delay(Duration delay) const {
    return batch_time_ - retry_time_ < RetrySchedule::kMaxDelay && retry_time_ != TimePoint{}
               ? delay
               : std::min(delay, get_max_hold(timeout_));
  }

 private:
  static Duration get_max_hold(Duration timeout) { return timeout / 8 * 3; }

  /// At this interval, batches take about a tenth of a server's time. A longer one would save little.
  static constexpr Duration kMaxIntervalPerClient = std::chrono::microseconds(64);
  /// The interval is kIntervalGain times the server's delay beyond this part of the timeout.
  static constexpr int kHarmlessDelayDivisor = 64;
  static constexpr int kIntervalGain = 8;

  /// A refusal has come since the latest batch.
  bool has_refusal_ = false;
  std::uint64_t awaited_packet_number_ = 0;
  TimePoint ack_wait_end_time_;
  TimePoint retry_time_;
  TimePoint batch_time_;
  Duration interval_{};
  Duration max_interval_{};
  Duration timeout_ = Duration::max();
};

}  // namespace crpc::detail
