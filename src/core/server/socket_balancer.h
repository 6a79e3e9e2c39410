#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "crpc/types.h"

namespace crpc::detail {

/// The load of one socket of a server. The thread that holds the socket writes it, and any thread reads it.
class alignas(64) SocketLoad {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(100);

  /// Records that the socket had work from `start_time` to `end_time`.
  void record_busy_period(TimePoint start_time, TimePoint end_time) {
    busy_duration_ += end_time - start_time;
    const Duration window = end_time - window_start_time_.load(std::memory_order_relaxed);
    if (window < kWindow) return;
    utilization_.store(std::chrono::duration<double>(busy_duration_) / window, std::memory_order_relaxed);
    window_start_time_.store(end_time, std::memory_order_relaxed);
    busy_duration_ = {};
  }
  /// Returns the busy share of the last complete window. An idle socket completes none.
  double get_utilization(TimePoint now) const {
    const bool is_recent = now - window_start_time_.load(std::memory_order_relaxed) < 2 * kWindow;
    return is_recent ? utilization_.load(std::memory_order_relaxed) : 0;
  }

  /// Confirmed connections.
  std::atomic<std::size_t> connection_count{0};
  /// It has its share of max_connections.
  std::atomic<bool> is_full{false};

 private:
  Duration busy_duration_{};
  std::atomic<TimePoint> window_start_time_{TimePoint{}};
  std::atomic<double> utilization_{0};
};

/// Assigns each new connection to the socket with the least sum of its own and its home thread's expected
/// load. Thread-safe.
///
/// Measurements lag, so hundreds of clients that connect at once would all go to one socket. Each assignment
/// therefore adds the mean load of a connection to its socket until the next measurement.
class SocketBalancer {
 public:
  SocketBalancer(std::size_t thread_count, std::size_t socket_count)
      : loads_(socket_count), expected_loads_(socket_count), expected_thread_loads_(thread_count) {}

  std::size_t get_home_thread(std::size_t socket_index) const {
    return socket_index % expected_thread_loads_.size();
  }
  SocketLoad& get_load(std::size_t socket_index) { return loads_[socket_index]; }
  /// Returns the socket for a HELLO, and the same one for its retransmissions. It avoids the sockets for
  /// which `is_unavailable` returns true.
  std::size_t assign_socket(std::uint64_t client_connection_id,
                            const std::function<bool(std::size_t)>& is_unavailable, TimePoint now);

 private:
  struct Assignment {
    std::uint64_t client_connection_id = 0;
    std::size_t socket_index = 0;
  };

  void measure_loads(TimePoint now);

  std::vector<SocketLoad> loads_;
  std::mutex mutex_;
  std::vector<double> expected_loads_;
  std::vector<double> expected_thread_loads_;
  double connection_load_ = 0;
  TimePoint next_measurement_time_;
  /// A direct-mapped cache.
  std::vector<Assignment> assignments_;
};

}  // namespace crpc::detail
