#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/congestion/link_load.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Transfers yield to a host's queue until they use one over this of its thread. A queue that outlasts that
/// has another cause.
inline constexpr std::int64_t kBulkShareDivisor = 10;
/// That share is at most 250 MB/s, which it carries on a fast host with GSO and GRO.
inline constexpr Duration kMaxBulkTimePerByte{4};

/// Selects the interval that each transfer leaves per full GSO batch, so that transfers do not queue in one
/// socket, ahead of small calls. Smaller windows would do that too, but with short batches, which cost a host
/// several times as much per byte.
class BulkDelayController {
 public:
  /// True if a flow of ClientHeader::backlogged_rate `rate_code` is slower than the longest interval makes
  /// it. Its work counts as none, or the interval would grow to that maximum, and throttle only the other
  /// flows.
  static bool is_below_min_rate(std::uint8_t rate_code) {
    return rate_code != 0 && decode_rate(rate_code) * to_microseconds(kMaxDelay) < kMaxBatchBytes;
  }

  /// The socket's owner has handled `byte_count` bytes of a transfer.
  void record_bytes(std::size_t byte_count) { byte_count_ += byte_count; }
  /// It has spent `duration` on a transfer.
  void record_time(Duration duration) { time_ += duration; }
  /// It has handled a batch of small calls.
  void record_small_batch() { connection_id_ = 0; }
  /// Returns the bytes since the latest record_batch.
  std::size_t get_byte_count() const { return byte_count_; }

  /// Records a batch of a transfer that has waited `queue_delay` behind other work.
  void record_batch(std::uint64_t connection_id, Duration queue_delay, TimePoint now,
                    std::uint8_t rate_code = 0) {
    // A transfer that waits behind itself keeps both hosts busy.
    if (std::exchange(connection_id_, connection_id) == connection_id) queue_delay = {};
    const Duration work_time = std::max(
        kMaxBulkTimePerByte * static_cast<std::int64_t>(std::exchange(byte_count_, 0)), kTargetQueueDelay);
    // Negative below the minimum share, so an idle period also ends the delay.
    const Duration lead = std::max(is_below_min_rate(rate_code) ? Duration::zero() : work_time,
                                   kBulkShareDivisor * std::exchange(time_, {})) -
                          (now - std::exchange(batch_time_, now));
    const Duration error = std::min(queue_delay - kTargetQueueDelay, lead);
    // After half an interval without a batch, at most two transfers remain, and so few samples follow.
    const bool was_idle = lead + queue_delay < -std::max(delay_ / 2, kMinIdleDuration);
    delay_ = std::clamp(delay_ + (was_idle ? error : error / kGainDivisor), Duration::zero(), kMaxDelay);
    next_interval_ = delay_ + std::clamp(queue_delay, Duration::zero(), delay_);
  }

  /// Returns the interval for the sender of the latest batch. It includes that batch's wait, which moves the
  /// sender's next batch behind those of the others. `small_delay` is the batch delay of the host's small
  /// calls: a host that needs one has little spare time, even for a lone transfer.
  Duration get_next_interval(Duration small_delay) const { return std::max(next_interval_, small_delay); }

 private:
  /// About the time to handle a full batch.
  static constexpr Duration kTargetQueueDelay = std::chrono::microseconds(30);
  static constexpr std::int64_t kGainDivisor = 16;
  /// The most that AckHeader::batch_delay_us can state. A longer delay would not shorten the queue.
  static constexpr Duration kMaxDelay = std::chrono::microseconds(UINT16_MAX);
  /// Shorter gaps also occur on a saturated thread, and a shorter delay decays soon enough.
  static constexpr Duration kMinIdleDuration = std::chrono::milliseconds(2);

  std::size_t byte_count_ = 0;
  Duration time_{};
  /// Of the latest batch, or zero if that had no transfer.
  std::uint64_t connection_id_ = 0;
  TimePoint batch_time_;
  Duration delay_{};
  Duration next_interval_{};
};

}  // namespace crpc::detail
