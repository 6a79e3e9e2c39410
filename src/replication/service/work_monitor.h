#pragma once

#include <atomic>
#include <mutex>
#include <utility>

#include "crpc/types.h"
#include "replication/consensus/stall_monitor.h"

namespace crpc::replication::detail {

/// Lets the endpoint threads tell a log thread that runs long application code from one that has hung.
class WorkMonitor {
 public:
  /// Work that makes no progress for this many election timeouts has hung.
  static constexpr int kMaxBusyTimeouts = 100;
  /// A hung query delays the takeover by this many more, so that its client gets the refusal first.
  static constexpr int kRefusalTimeouts = 10;

  /// These two enclose the log thread's runs of application code.
  void begin_work(TimePoint now) {
    latest_query_.store(nullptr, std::memory_order_relaxed);
    start_time_.store(now, std::memory_order_relaxed);
    end_time_.store(TimePoint::max(), std::memory_order_release);
  }
  void end_work(TimePoint now) {
    total_time_ += now - start_time_.load(std::memory_order_relaxed);
    end_time_.store(now, std::memory_order_relaxed);
  }
  /// For the log thread.
  Duration get_total_time() const { return total_time_; }
  /// The log thread stores the address of each query's input here while it runs the query.
  std::atomic<const std::byte*>& get_latest_query() { return latest_query_; }
  bool is_running_query(const std::byte* input) const {
    return latest_query_.load(std::memory_order_relaxed) == input;
  }

  struct Verdict {
    /// The log thread is in application code or late for its turn, and its peers should wait for it.
    bool is_busy = false;
    /// The input of the query that has hung, or null.
    const std::byte* hung_query = nullptr;
  };
  /// Thread-safe. A query reads no clock, so its time counts from the first check that sees it.
  Verdict check_work(TimePoint now, Duration election_timeout) {
    if (const TimePoint end_time = end_time_.load(std::memory_order_acquire); now >= end_time) {
      const Duration delay = now - end_time;
      return {.is_busy = delay > election_timeout / 5 && delay < get_max_election_timeout(election_timeout)};
    }
    const Step step{start_time_.load(std::memory_order_relaxed),
                    latest_query_.load(std::memory_order_relaxed)};
    const std::scoped_lock lock(mutex_);
    if (const Step previous = std::exchange(step_, step); previous != step)
      step_time_ = step.query != nullptr || previous.start_time == step.start_time ? now : step.start_time;
    const Duration excess = now - step_time_ - kMaxBusyTimeouts * election_timeout;
    if (excess < Duration::zero()) return {.is_busy = true};
    return {step.query != nullptr && excess < kRefusalTimeouts * election_timeout, step.query};
  }

 private:
  struct Step {
    TimePoint start_time;
    const std::byte* query = nullptr;
    bool operator==(const Step&) const = default;
  };

  alignas(64) std::atomic<TimePoint> start_time_{};
  std::atomic<TimePoint> end_time_{};
  std::atomic<const std::byte*> latest_query_{nullptr};
  Duration total_time_{};
  std::mutex mutex_;
  /// What the latest check has seen, and since when.
  Step step_;
  TimePoint step_time_;
};

}  // namespace crpc::replication::detail
