#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace crpc::detail {

/// Selects how many requests of a burst are sent twice. A caller that awaits a whole burst, as with when_all,
/// waits for a retransmission if any of its datagrams is lost: in 27% of the bursts of 16 datagrams at 1%
/// loss. A copy covers both directions, because the server answers it again.
///
/// A burst is a rise in the number of open calls, of one connection or of the whole endpoint. It ends when
/// that number falls. Calls that each replace a completed one are no burst.
class BurstRedundancy {
 public:
  /// `call_count` calls are open after a reply.
  void record_call_count(std::size_t call_count) {
    if (call_count >= call_count_) return;
    call_count_ = call_count;
    unsent_count_ = 0;
    uncovered_losses_ = 0;
    ++burst_index_;
  }
  std::uint32_t get_burst_index() const { return burst_index_; }

  /// `sent_count` of the `call_count` open calls have just left on one connection, and are expected to lose
  /// `expected_losses` datagrams. Returns how many of the latest need a copy.
  std::size_t select_copies(std::size_t call_count, std::size_t sent_count, double expected_losses) {
    record_call_count(call_count);
    unsent_count_ += call_count - std::exchange(call_count_, call_count);
    const std::size_t burst_count = std::min(sent_count, unsent_count_);
    unsent_count_ -= burst_count;
    if (burst_count == 0 || expected_losses == 0) return 0;
    const double losses_per_call = expected_losses / static_cast<double>(sent_count);
    const std::size_t uncovered_count = std::min(
        burst_count, static_cast<std::size_t>((kMaxUncoveredLosses - uncovered_losses_) / losses_per_call));
    uncovered_losses_ += losses_per_call * static_cast<double>(uncovered_count);
    return burst_count - uncovered_count;
  }

 private:
  /// The expected losses per burst that are left to retransmission. Each costs a little over a round trip.
  static constexpr double kMaxUncoveredLosses = 0.1;

  std::size_t call_count_ = 0;
  /// The calls of the burst that select_copies has yet to see.
  std::size_t unsent_count_ = 0;
  double uncovered_losses_ = 0;
  std::uint32_t burst_index_ = 0;
};

}  // namespace crpc::detail
