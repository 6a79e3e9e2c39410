#include "simulation/control/simulator/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

int get_precision(Goal goal) {
  if (goal == Goal::kAddedLatency) return 0;
  return goal == Goal::kGoodput ? 1 : 2;
}

void print_goal_summary(const std::vector<ScoredScenario>& results, const std::string& name, Goal goal) {
  std::vector<std::pair<double, std::uint64_t>> values;
  int met_count = 0;
  double sum = 0;
  for (const auto& [scenario, score] : results) {
    const std::optional<bool> is_met = meets_goal(scenario, score, goal);
    if (scenario.name != name || !is_met) continue;
    met_count += *is_met ? 1 : 0;
    sum += values.emplace_back(get_goal_value(score, goal), scenario.seed).first;
  }
  if (values.empty()) return;
  std::ranges::sort(values);
  if (goal == Goal::kGoodput) std::ranges::reverse(values);
  fmt::print("{:28} {:15} {:4}/{:<4} {:9.{}f} {:9.{}f} {:9.{}f} {:10}\n", name, get_goal_name(goal),
             met_count, values.size(), values[values.size() / 2].first, get_precision(goal),
             sum / static_cast<double>(values.size()), get_precision(goal), values.back().first,
             get_precision(goal), values.back().second);
}

/// Describes the calls that completed in `interval`.
std::string describe_calls(std::span<const CallRecord> calls, Duration interval) {
  std::map<Status, int> failure_counts;
  LatencyHistogram latency;
  for (const CallRecord& call : calls) {
    if (call.status == Status::kOk) {
      latency.record_duration(call.finish_time - call.arrival_time);
    } else {
      ++failure_counts[call.status];
    }
  }
  std::string text = fmt::format("{:8.0f}/s p50 {:6} p99 {:6}",
                                 static_cast<double>(latency.get_count()) / to_seconds(interval),
                                 latency.get_quantile(0.5) / 1us, latency.get_quantile(0.99) / 1us);
  for (const auto& [status, count] : failure_counts) text += fmt::format(" {}={}", to_string(status), count);
  return text;
}

}  // namespace

std::optional<Goal> find_missed_goal(const ScoredScenario& result) {
  for (const Goal goal : kGoals) {
    if (!meets_goal(result.scenario, result.score, goal).value_or(true)) return goal;
  }
  return std::nullopt;
}

void print_results(const std::vector<ScoredScenario>& results, bool is_verbose) {
  if (results.empty()) return;
  fmt::print("{:28} {:>6}", "scenario (* marks a miss)", "seed");
  for (const Goal goal : kGoals) fmt::print(" {} ", get_goal_name(goal));
  fmt::print(" recovery ms  Jain vs TCP\n");
  for (const auto& [scenario, score] : results) {
    fmt::print("{:28} {:6}", scenario.name, scenario.seed);
    for (const Goal goal : kGoals) {
      fmt::print(" {:{}.{}f}{}", get_goal_value(score, goal), get_goal_name(goal).size(), get_precision(goal),
                 meets_goal(scenario, score, goal).value_or(true) ? ' ' : '*');
    }
    fmt::print(" {:11} {:5.2f} {:6.2f}\n", score.recovery_time / 1ms, score.jain_index, score.tcp_rate_ratio);
    if (is_verbose) fmt::print("    {}\n", describe_scenario(scenario));
  }
}

void print_summary(const std::vector<ScoredScenario>& results) {
  std::vector<std::string> names;
  for (const ScoredScenario& result : results) {
    if (std::ranges::count(names, result.scenario.name) == 0) names.push_back(result.scenario.name);
  }
  fmt::print("{:28} {:15} {:^9} {:>9} {:>9} {:>9} worst seed\n", "scenario", "goal", "met", "median", "mean",
             "worst");
  for (const std::string& name : names) {
    for (const Goal goal : kGoals) print_goal_summary(results, name, goal);
  }
  fmt::print("{} of {} scenarios meet all of their targets\n",
             std::ranges::count(results, std::optional<Goal>(), find_missed_goal), results.size());
}

Tracer make_printing_tracer(const Scenario& scenario, Duration interval) {
  return {
      interval,
      [interval, call_counts = std::vector<std::size_t>(scenario.groups.size()),
       previous = NetworkStatistics{}](Duration time, const ScenarioRecord& record,
                                       const NetworkStatistics& network, const Endpoint& client) mutable {
        fmt::print("{:8.1f} ms sent {:6} dropped {:5}", time / 1.0ms,
                   network.datagrams_sent - previous.datagrams_sent,
                   network.ingress_queue_drops + network.egress_queue_drops + network.receive_queue_drops -
                       previous.ingress_queue_drops - previous.egress_queue_drops -
                       previous.receive_queue_drops);
        previous = network;
        if (const std::vector<ConnectionInfo> connections = client.list_connections(); !connections.empty()) {
          const ConnectionInfo& connection = connections.front();
          fmt::print(" | window {:7} srtt {:6} batch delay {:5} queued {:5} {:17}", connection.window_bytes,
                     connection.smoothed_rtt / 1us, connection.batch_delay / 1us, connection.queued_calls,
                     to_string(connection.bottleneck));
        }
        for (std::size_t index = 0; index < call_counts.size(); ++index) {
          const std::span calls(record.calls[index]);
          fmt::print(" | {}", describe_calls(calls.subspan(std::exchange(call_counts[index], calls.size())),
                                             interval));
        }
        fmt::print("\n");
      }};
}

}  // namespace crpc::testing
