#pragma once

#include <fmt/format.h>

#include <deque>
#include <optional>

#include "crpc/testing.h"
#include "simulation/run_seed.h"

namespace crpc::simulation {

/// Records which shard runs each call of the routing scenario and what its client learns, and checks each
/// event against the earlier ones.
class RoutingHistory {
 public:
  struct Call {
    std::size_t shard = 0;
    /// The deadline, plus the time for which a retrying session may await a resolution.
    TimePoint due_time;
    bool awaits_resolution = true;
    bool has_run = false;
    /// The latest that the client was told.
    std::optional<Execution> execution{};
    bool is_resolved = false;
  };

  RoutingHistory(const testing::Simulation& simulation, std::FILE* trace_file)
      : simulation_(simulation), trace_file_(trace_file) {}

  /// Returns the call's index, whose decimal digits are its request and its response.
  std::size_t add_call(std::size_t shard, TimePoint due_time, bool awaits_resolution);
  void record_execution(std::size_t call_index, std::size_t shard);
  void record_completion(std::size_t call_index, const CallResult& call_result);
  void record_resolution(std::size_t call_index, const CallResult& call_result);
  /// Call it after the clients have ended.
  void check_calls_finished();

  template <class... Arguments>
  void require(bool condition, std::string_view check, fmt::format_string<Arguments...> format,
               Arguments&&... arguments) {
    if (condition || !result.violation.empty()) return;
    result.violation =
        fmt::format("{}: {}", check, fmt::format(format, std::forward<Arguments>(arguments)...));
    write_trace("VIOLATION {}", result.violation);
  }

  template <class... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (trace_file_ == nullptr) return;
    fmt::print(trace_file_, "{:12.3f} ms  {}\n",
               std::chrono::duration<double, std::milli>(simulation_.get_time() - start_time_).count(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  SeedResult result;

 private:
  void record_outcome(std::size_t call_index, const CallResult& call_result);

  const testing::Simulation& simulation_;
  std::FILE* trace_file_;
  TimePoint start_time_ = simulation_.get_time();
  std::deque<Call> calls_;
};

}  // namespace crpc::simulation
