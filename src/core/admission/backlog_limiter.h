#pragma once

#include <array>
#include <cstdint>

#include "core/admission/throughput_meter.h"

namespace crpc::detail {

/// Limits the deferred calls of one method, which the server cannot refuse once they have started. It
/// predicts the wait of a new call by Little's law, and applies a QueueMonitor to that.
///
/// The server sees only latencies, so it cannot tell a queue from calls that are slow by themselves. A shared
/// queue delays every connection. The limit therefore applies only to those whose own calls were slow.
class BacklogLimiter {
 public:
  struct Success {
    std::uint64_t connection_id;
    TimePoint arrival_time;
    TimePoint deadline;
    /// The number of calls with these values.
    std::size_t count = 1;
  };

  /// `call_count` deferred calls are ahead of the new one.
  bool admit_call(std::uint64_t connection_id, std::size_t call_count, Duration timeout, TimePoint now) {
    if (!monitor_.has_late_call() && now >= growth_end_time_) [[likely]]
      return true;
    const std::chrono::duration<double> wait(static_cast<double>(call_count) / meter_.get_max_throughput());
    const bool is_limited = slow_connections_.contains(connection_id);
    // Until its first late answer, such a queue would grow by several timeouts.
    if (is_limited && now < growth_end_time_ && wait > timeout) {
      monitor_.record_late_call(timeout, now);
      return false;
    }
    // Calls that need over half of their timeout without any queue would otherwise stay limited for ever.
    const Duration max_wait = std::min(std::max(min_latency_ + min_latency_ / 4, timeout / 2), timeout);
    if (is_limited && wait > max_wait && monitor_.is_overloaded(timeout, now)) return false;
    monitor_.record_wait(std::chrono::duration_cast<Duration>(wait), now);
    return true;
  }

  /// `call_count` deferred calls remain.
  void record_success(const Success& success, std::size_t call_count, TimePoint now) {
    const Duration timeout = success.deadline - success.arrival_time;
    if (now - success.arrival_time > timeout / kSlowLatencyDivisor) [[unlikely]] {
      slow_connections_.insert(success.connection_id);
      if (now >= success.deadline) {
        monitor_.record_late_call(timeout, now);
        min_latency_ = {};
      }
    }
    if (call_count == 0) monitor_ = {};
    answered_arrival_time_ = std::max(answered_arrival_time_, success.arrival_time);
    if (meter_.record_progress(static_cast<double>(success.count), timeout, now)) [[unlikely]]
      end_sample(now);
  }

 private:
  /// Exact for up to kCapacity connections. Beyond that it contains every connection.
  class ConnectionSet {
   public:
    bool contains(std::uint64_t id) const {
      return size_ > kCapacity || std::find(ids_.begin(), ids_.begin() + size_, id) != ids_.begin() + size_;
    }
    void insert(std::uint64_t id) {
      if (!contains(id) && size_++ < kCapacity) ids_[size_ - 1] = id;
    }

   private:
    static constexpr std::size_t kCapacity = 8;

    std::array<std::uint64_t, kCapacity> ids_{};
    std::size_t size_ = 0;
  };

  static constexpr int kSlowLatencyDivisor = 4;
  /// A step in the latency, or a pause, raises it in fewer consecutive samples.
  static constexpr int kMinGrowingSampleCount = 3;

  void end_sample(TimePoint now) {
    // A queue that gets twice its capacity adds half of the elapsed time to the latency. The calls of a load
    // step that run concurrently add nothing.
    const Duration latency = now - answered_arrival_time_;
    const Duration elapsed = now - std::exchange(sample_time_, now);
    const bool has_grown = latency - std::exchange(sample_latency_, latency) > elapsed / 2;
    growing_sample_count_ = has_grown ? std::min(growing_sample_count_ + 1, kMinGrowingSampleCount) : 0;
    growth_end_time_ =
        growing_sample_count_ == kMinGrowingSampleCount ? now + meter_.get_median_timeout() / 2 : TimePoint{};

    if (latency < meter_.get_median_timeout() && (min_latency_ == Duration::zero() || latency < min_latency_))
      min_latency_ = latency;
    if (!has_grown && !monitor_.has_late_call()) slow_connections_ = {};
  }

  QueueMonitor<2> monitor_;
  /// Until then the queue counts as growing.
  TimePoint growth_end_time_;
  /// The latest arrival time of any answered call.
  TimePoint answered_arrival_time_;
  ThroughputMeter meter_;
  /// The end of the latest sample, and the age of `answered_arrival_time_` then.
  TimePoint sample_time_;
  Duration sample_latency_{};
  int growing_sample_count_ = 0;
  /// The shortest `sample_latency_` since the latest late answer, or zero.
  Duration min_latency_{};
  ConnectionSet slow_connections_;
};

}  // namespace crpc::detail
