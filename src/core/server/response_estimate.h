#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include "crpc/types.h"
#include "wire/entries.h"

namespace crpc::detail {

/// A decaying maximum of one method's large responses on all sockets and workers of a server. Thread-safe.
class alignas(64) ResponseEstimate {
 public:
  explicit ResponseEstimate(std::size_t max_message_bytes) : max_message_bytes_(max_message_bytes) {}

  /// Returns zero if the next response is expected to be small.
  std::size_t get_bytes() const { return bytes_.load(std::memory_order_relaxed); }

  /// A response over max_message_bytes is never stored, so it predicts no need for memory.
  void record_response(std::size_t payload_bytes) {
    if (payload_bytes <= kMaxSmallMessageBytes || payload_bytes > max_message_bytes_) return;
    if (payload_bytes <= recent_bytes_.load(std::memory_order_relaxed)) return;
    const std::scoped_lock lock(mutex_);
    bytes_ = std::max(get_bytes(), payload_bytes);
    recent_bytes_ = std::max(recent_bytes_.load(), payload_bytes);
  }
  /// Follows the answer to a call that was sampled at `sample_time`. One sample per `min_interval` counts, so
  /// that the rate of decay does not grow with the number of sockets.
  void decay_estimate(TimePoint sample_time, Duration min_interval) {
    if (get_bytes() == 0) return;
    const std::scoped_lock lock(mutex_);
    if (sample_time < next_sample_time_) return;
    next_sample_time_ = sample_time + min_interval;
    const std::size_t byte_count = std::max(get_bytes() * 7 / 8, recent_bytes_.exchange(0));
    bytes_ = byte_count > kMaxSmallMessageBytes ? byte_count : 0;
  }

 private:
  const std::size_t max_message_bytes_;
  std::atomic<std::size_t> bytes_{0};
  /// The maximum since the latest decay.
  std::atomic<std::size_t> recent_bytes_{0};
  /// Serializes all writes.
  std::mutex mutex_;
  TimePoint next_sample_time_;
};

/// Thread-safe.
class ResponseEstimateTable {
 public:
  explicit ResponseEstimateTable(std::size_t max_message_bytes) : max_message_bytes_(max_message_bytes) {}

  /// The result lives as long as the table.
  ResponseEstimate& find_or_add_estimate(MethodId method) {
    const std::scoped_lock lock(mutex_);
    return estimates_.try_emplace(method, max_message_bytes_).first->second;
  }

 private:
  const std::size_t max_message_bytes_;
  std::mutex mutex_;
  std::map<MethodId, ResponseEstimate> estimates_;
};

}  // namespace crpc::detail
