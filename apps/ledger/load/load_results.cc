#include "load/load_results.h"

#include <fmt/format.h>

#include "common/console.h"
#include "crpc/status.h"
#include "workload/process.h"

namespace ledger {
namespace {

nlohmann::json describe_executions(const LoadResults::ExecutionCounts& counts) {
  nlohmann::json result;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    result[std::string(to_string(static_cast<crpc::Execution>(index)))] = counts[index];
  }
  return result;
}

}  // namespace

LoadResults& LoadResults::operator+=(const LoadResults& other) {
  recorder += other.recorder;
  for (std::size_t index = 0; index < executions.size(); ++index) {
    executions[index] += other.executions[index];
    resolutions[index] += other.resolutions[index];
  }
  error_examples.insert(other.error_examples.begin(), other.error_examples.end());
  replaced_session_count += other.replaced_session_count;
  unconnected_session_count += other.unconnected_session_count;
  counters += other.counters;
  cpu_seconds += other.cpu_seconds;
  busy_seconds += other.busy_seconds;
  return *this;
}

nlohmann::json LoadResults::to_json(std::size_t thread_count) const {
  nlohmann::json result = recorder.to_json();
  const nlohmann::json totals = counters.to_json();
  const double thread_seconds = result["seconds"].get<double>() * static_cast<double>(thread_count);
  result.update(get_memory_usage());
  result.update(
      {{"executions", describe_executions(executions)},
       {"resolutions", describe_executions(resolutions)},
       {"error_examples", error_examples},
       {"sessions_replaced", replaced_session_count},
       {"unconnected_sessions", unconnected_session_count},
       {"connect_seconds", connect_seconds},
       {"cpu_seconds", cpu_seconds},
       {"busy_fraction", thread_seconds > 0 ? busy_seconds / thread_seconds : 0},
       {"calls_per_datagram", compute_ratio(totals["calls_transmitted"], totals["call_datagrams_sent"])},
       {"retransmit_fraction", compute_ratio(totals["retransmissions"], totals["calls_transmitted"])},
       {"fragment_retransmit_fraction",
        compute_ratio(totals["fragment_retransmissions"], totals["fragments_transferred"])},
       {"kernel_drops", totals["kernel_receive_drops"]},
       {"counters", totals}});
  return result;
}

std::string format_percentiles(const nlohmann::json& results) {
  return fmt::format("p50 {}, p99 {}, p99.9 {}, max {}", format_latency(results["p50_us"]),
                     format_latency(results["p99_us"]), format_latency(results["p999_us"]),
                     format_latency(results["max_us"]));
}

std::string format_errors(const nlohmann::json& results, const char* errors_key) {
  std::string text;
  for (const auto& [status, count] : results[errors_key].items()) {
    text += fmt::format("{:<12}{} {}: {}\n", errors_key, count.get<std::uint64_t>(), status,
                        results["error_examples"].value(status, ""));
  }
  return text;
}

std::string format_load_summary(const nlohmann::json& results) {
  const auto get_number = [&](const char* key) { return results[key].get<double>(); };
  std::string text;
  if (get_number("issued") > 0) {
    text += fmt::format(
        "calls       {:.0f} issued, {:.0f} ok, {:.0f} wrong responses\n"
        "rate        {:.0f} calls/s over {:.2f} s\n"
        "latency     {}\n"
        "datagrams   {:.2f} calls each, {:.2f}% of calls retransmitted, {:.0f} kernel drops\n",
        get_number("issued"), get_number("ok"), get_number("wrong_responses"), get_number("calls_per_second"),
        get_number("seconds"), format_percentiles(results), get_number("calls_per_datagram"),
        100 * get_number("retransmit_fraction"), get_number("kernel_drops"));
  }
  if (get_number("bulk_issued") > 0) {
    text += fmt::format("bulk        {:.1f} MB/s, {:.0f} ok, p50 {}, p99 {}\n",
                        get_number("bulk_bytes_per_second") / 1e6, get_number("bulk_ok"),
                        format_latency(results["bulk_p50_us"]), format_latency(results["bulk_p99_us"]));
  }
  return text + format_errors(results, "errors") + format_errors(results, "bulk_errors") +
         fmt::format("generator   {:.2f} CPU seconds, {:.0f}% busy", get_number("cpu_seconds"),
                     100 * get_number("busy_fraction"));
}

}  // namespace ledger
