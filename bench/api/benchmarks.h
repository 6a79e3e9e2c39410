#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "crpc/types.h"

namespace api_bench {

/// That of Ethernet. Loopback would allow larger datagrams.
inline constexpr std::uint32_t kMtu = 1500;
/// Of the fan-out benchmark.
inline constexpr std::size_t kMinRequestBytes = 32;

enum class HandlerKind : std::uint8_t { kInline, kDeferred, kWorker, kReplicated };

struct Settings {
  /// Threads take these CPUs in order, and share them if there are too few.
  std::vector<int> cpus;
  crpc::Duration duration = std::chrono::milliseconds(500);

  /// A regular expression that selects cases by name.
  std::string filter;

  std::size_t server_count = 400;
  std::size_t sessions_per_server = 16;
  std::size_t max_request_bytes = 512;
  double calls_per_second = 100'000;
  crpc::Duration timeout = std::chrono::seconds(1);
  bool uses_retrying_sessions = false;
  bool producers_busy_poll = false;
  /// Per datagram, in each direction.
  double loss = 0;
  std::size_t producer_thread_count = 1;
  std::size_t client_thread_count = 2;
  std::size_t server_thread_count = 2;

  std::size_t burst_server_count = 32;
  std::size_t burst_call_count = 32;
  HandlerKind handler_kind = HandlerKind::kInline;
  /// Added to the client's round trips.
  crpc::Duration path_delay{};

  /// Returns `count` CPUs, starting at `first_index`.
  std::vector<int> select_cpus(std::size_t first_index, std::size_t count) const {
    std::vector<int> selected;
    for (std::size_t index = first_index; index < first_index + count; ++index)
      selected.push_back(cpus[index % cpus.size()]);
    return selected;
  }
};

inline crpc::TimePoint get_time() { return std::chrono::steady_clock::now(); }
inline double to_seconds(crpc::Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline double to_microseconds(crpc::Duration duration) { return 1e6 * to_seconds(duration); }

// Each benchmark prints its results and returns whether every call received its own response.

/// Closed-loop echo calls through each combination of client type, call style and handler type.
bool run_path_benchmarks(const Settings& settings);
/// Open-loop calls from application threads through one Client to many servers.
bool run_fan_out_benchmark(const Settings& settings);
/// A loop that awaits each burst of calls before it issues the next.
bool run_burst_loop_benchmark(const Settings& settings);
/// Open-loop calls through the promotion of a standby.
bool run_promotion_benchmark(const Settings& settings);
/// Open-loop calls through a gateway, of whose backends one stops. The results are of the calls to the other.
bool run_dead_backend_benchmark(const Settings& settings);

}  // namespace api_bench
