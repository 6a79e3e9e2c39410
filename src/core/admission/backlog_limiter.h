#pragma once

#include "core/admission/throughput_meter.h"

namespace crpc::detail {

/// Limits the deferred calls of one method, which the server cannot refuse once they have started. It
/// predicts the wait of a new call by Little's law, and applies a QueueMonitor to that.
class BacklogLimiter {
 public:
  /// `call_count` deferred calls are ahead of the new one.
  bool admit_call(std::size_t call_count, Duration timeout, TimePoint now) {
    if (!monitor_.has_late_call()) [[likely]]
      return true;
    const std::chrono::duration<double> wait(static_cast<double>(call_count) / meter_.get_max_throughput());
    if (2 * wait > timeout && monitor_.is_overloaded(timeout, now)) return false;
    monitor_.record_wait(std::chrono::duration_cast<Duration>(wait), now);
    return true;
  }

  /// A call that arrived with `timeout` remaining has succeeded after `latency`. `call_count` remain.
  void record_success(std::size_t call_count, Duration latency, Duration timeout, TimePoint now) {
    if (latency >= timeout) monitor_.record_late_call(timeout, now);
    if (call_count == 0) monitor_ = {};
    if (!meter_.record_progress(1, timeout, now)) [[likely]]
      return;
    const double throughput = meter_.get_throughput();
    peak_throughput_ = monitor_.is_overloaded(now) ? std::max(peak_throughput_, throughput) : throughput;
    // If refusals cost this much throughput, the calls are slow and not queued.
    if (5 * throughput < 3 * peak_throughput_) monitor_ = {};
  }

 private:
  QueueMonitor<2> monitor_;
  ThroughputMeter meter_;
  /// Of the current overload.
  double peak_throughput_ = 0;
};

}  // namespace crpc::detail
