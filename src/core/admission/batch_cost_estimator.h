#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Measures the mean time that an endpoint spends on a received batch beside its handlers, which a refusal
/// does not save. It ranges from 3 to over 100 us between hosts.
class BatchCostEstimator {
 public:
  Duration get_cost() const { return cost_; }
  /// Returns the part of get_cost for each packet of a batch.
  Duration get_packet_cost() const { return packet_cost_; }

  /// A batch has been served. Counting it when it is read would hide most of the cost of a postponed one.
  void record_batch(std::int64_t packet_count) {
    ++batch_count_;
    packet_count_ += packet_count;
  }
  void record_handler_time(Duration duration) { overhead_ -= duration; }
  /// The endpoint has worked for `duration`, handlers included.
  void record_busy_time(Duration duration) {
    overhead_ += duration;
    if (batch_count_ < kSampleBatchCount) [[likely]]
      return;
    // The bounds keep out stalls, and errors of the handler time, which is an estimate.
    const Duration sample = std::max(overhead_ / batch_count_, kMinCost);
    cost_ = has_sample_ ? (cost_ + std::min(sample, 3 * cost_)) / 2 : sample;
    packet_cost_ = cost_ * batch_count_ / std::max(packet_count_, batch_count_);
    has_sample_ = true;
    overhead_ = {};
    batch_count_ = packet_count_ = 0;
  }

 private:
  static constexpr std::int64_t kSampleBatchCount = 32;
  /// About one system call to receive and one to send.
  static constexpr Duration kMinCost = std::chrono::microseconds(3);

  Duration cost_ = kMinCost;
  Duration packet_cost_ = kMinCost;
  bool has_sample_ = false;
  Duration overhead_{};
  std::int64_t batch_count_ = 0;
  std::int64_t packet_count_ = 0;
};

}  // namespace crpc::detail
