#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

namespace crpc::detail {

/// Selects how many requests of a burst are sent twice. A caller that awaits a whole burst, as with when_all,
/// waits for a retransmission if any of its datagrams is lost: in 27% of the bursts of 16 datagrams at 1%
/// loss. A copy covers both directions, because the server answers it again.
///
/// A burst is a rise in the number of open calls. Calls that each replace a completed one are no burst.
class BurstRedundancy {
 public:
  /// The expected losses per burst that are left to retransmission. Each costs a little over a round trip.
  static constexpr double kMaxUncoveredLosses = 0.1;
  /// Heavier loss is probably an overflow, which copies would worsen.
  static constexpr double kMaxLossRate = 0.06;

  /// The connection has `call_count` open calls after a reply.
  void record_call_count(std::size_t call_count) { min_call_count_ = std::min(min_call_count_, call_count); }
  /// `call_count` new calls have left. They or their answers, whichever are larger, take `datagram_count`.
  void record_batch(std::size_t call_count, std::size_t datagram_count) {
    if (call_count == 0) return;
    sent_call_count_ += call_count;
    datagram_count_ += datagram_count;
  }
  /// Both return the sums since the previous end_burst.
  std::size_t get_sent_call_count() const { return sent_call_count_; }
  std::size_t get_datagram_count() const { return datagram_count_; }

  /// All `call_count` open calls have left. Returns how many of the latest need a copy. `loss_rate` is the
  /// sum of both directions' rates.
  std::size_t end_burst(std::size_t call_count, double loss_rate) {
    const std::size_t previous_count = std::exchange(min_call_count_, call_count);
    const std::size_t sent_count = std::exchange(sent_call_count_, 0);
    const double expected_losses = loss_rate * static_cast<double>(std::exchange(datagram_count_, 0));
    if (expected_losses <= kMaxUncoveredLosses || loss_rate > kMaxLossRate) return 0;
    const std::size_t burst_count = std::min(sent_count, call_count - std::min(call_count, previous_count));
    const auto uncovered_count =
        static_cast<std::size_t>(static_cast<double>(sent_count) * kMaxUncoveredLosses / expected_losses);
    return burst_count - std::min(burst_count, uncovered_count);
  }

 private:
  /// All three cover the time since the previous end_burst.
  std::size_t min_call_count_ = 0;
  std::size_t sent_call_count_ = 0;
  std::size_t datagram_count_ = 0;
};

}  // namespace crpc::detail
