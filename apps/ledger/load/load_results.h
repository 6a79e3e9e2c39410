#pragma once

#include <array>
#include <map>
#include <string>

#include "common/counters.h"
#include "workload/load_recorder.h"

namespace ledger {

/// The results of one load thread, or their sum.
struct LoadResults {
  /// Indexed by crpc::Execution.
  using ExecutionCounts = std::array<std::uint64_t, 3>;

  LoadRecorder recorder;
  ExecutionCounts executions{};
  ExecutionCounts resolutions{};
  std::map<std::string, std::string> error_examples;
  std::uint64_t replaced_session_count = 0;
  /// The sessions without a successful ping.
  std::uint64_t unconnected_session_count = 0;
  /// The time in which all threads opened and pinged their sessions. Only the sum has it.
  double connect_seconds = 0;
  /// These three cover the measured interval.
  CounterTotals counters;
  double cpu_seconds = 0;
  double busy_seconds = 0;

  LoadResults& operator+=(const LoadResults& other);
  nlohmann::json to_json(std::size_t thread_count) const;
};

/// Returns the text form of the object that LoadResults::to_json returns.
std::string format_load_summary(const nlohmann::json& results);
/// Returns a line of text for the members p50_us, p99_us, p999_us and max_us.
std::string format_percentiles(const nlohmann::json& results);
/// Returns a line of text for each status in `results[errors_key]`, with its example message.
std::string format_errors(const nlohmann::json& results, const char* errors_key);

}  // namespace ledger
