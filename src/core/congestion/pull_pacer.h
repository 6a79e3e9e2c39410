#pragma once

#include <algorithm>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// Paces all pulls of an endpoint whose thread cannot keep up with the minimum rate of BulkDelayController.
/// A limit on the bytes in flight would not do: the replies to it arrive in bursts.
class PullPacer {
 public:
  /// A batch has waited `queue_delay` in the socket. Only a wait behind other pulled bytes lowers the rate.
  void record_batch(bool is_pull, Duration queue_delay) {
    const bool is_late = std::exchange(follows_pull_, is_pull) && queue_delay > kMaxQueueDelay;
    if (!is_pull) return;
    // The gap grows from zero too slowly for the backlog of one stall to matter.
    gap_ps_per_byte_ =
        is_late ? std::min(gap_ps_per_byte_ * 33 / 32 + 4, kMaxGap) : gap_ps_per_byte_ * 63 / 64;
  }
  /// Allowances do not wait for the departure time, so they must not keep postponing it.
  void record_pull(std::size_t byte_count, TimePoint now) {
    if (gap_ps_per_byte_ > 0 && now >= departure_time_)
      departure_time_ = now + Duration(byte_count * gap_ps_per_byte_ / 1000);
  }
  TimePoint get_departure_time() const { return departure_time_; }

 private:
  static constexpr Duration kMaxQueueDelay = std::chrono::microseconds(400);
  /// Leaves the pulls 50 MB/s.
  static constexpr std::size_t kMaxGap = 20'000;

  std::size_t gap_ps_per_byte_ = 0;
  TimePoint departure_time_;
  bool follows_pull_ = false;
};

}  // namespace crpc::detail
