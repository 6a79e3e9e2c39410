#include "simulation/control/simulator/score.h"

#include <algorithm>
#include <numeric>

#include "simulation/control/simulator/shapes.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

bool is_measured(const Scenario& scenario, const CallRecord& call) {
  return call.finish_time >= scenario.warmup && call.finish_time < scenario.warmup + scenario.duration;
}

/// Returns the fraction of the measured calls that match `is_selected` for which `is_counted` holds.
template <class Selector, class Counter>
double compute_call_fraction(const Scenario& scenario, const std::vector<CallRecord>& calls,
                             Selector is_selected, Counter is_counted) {
  double selected_count = 0;
  double counted_count = 0;
  for (const CallRecord& call : calls) {
    if (!is_measured(scenario, call) || !is_selected(call)) continue;
    ++selected_count;
    if (is_counted(call)) ++counted_count;
  }
  return counted_count / std::max(1.0, selected_count);
}

Duration compute_bystander_p99(const Scenario& scenario, const ScenarioRecord& record) {
  std::vector<Duration> latencies;
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const CallGroup& group = scenario.groups[index];
    if (group.role != Role::kBystander) continue;
    for (const CallRecord& call : record.calls[index]) {
      if (!is_measured(scenario, call)) continue;
      latencies.push_back(call.status == Status::kOk ? call.finish_time - call.arrival_time
                                                     : Duration(group.shape.options.timeout));
    }
  }
  if (latencies.empty()) return scenario.duration;
  const auto position = latencies.begin() + static_cast<std::ptrdiff_t>(latencies.size() * 99 / 100);
  std::ranges::nth_element(latencies, position);
  return *position;
}

Scenario make_reference(Scenario scenario) {
  std::erase_if(scenario.groups, [](const CallGroup& group) { return group.role == Role::kLoad; });
  if (scenario.incident) {
    scenario.incident->duration = scenario.incident->get_end_time();
    scenario.incident->start_time = 0s;
  }
  return scenario;
}

void score_failures(const Scenario& scenario, const CallGroup& group, const std::vector<CallRecord>& calls,
                    Score& score) {
  // An idle connection learns of a restart only from its next call, which at-most-once execution must fail.
  const auto has_failed = [](const CallRecord& call) {
    return call.status != Status::kOk && call.status != Status::kServerRestarted;
  };
  const std::optional<Incident>& incident = scenario.incident;
  // A longer path leaves every call feasible.
  const auto precedes_incident = [&](const CallRecord& call) {
    return !incident || call.finish_time < incident->start_time ||
           (incident->kind == IncidentKind::kLongerPath && call.arrival_time < incident->get_end_time());
  };
  if (group.role == Role::kDisturbance) return;
  score.failure_fraction =
      std::max(score.failure_fraction, compute_call_fraction(scenario, calls, precedes_incident, has_failed));
  if (!incident) return;
  const auto follows_incident = [&](const CallRecord& call) {
    return call.arrival_time >= incident->get_end_time() + incident->backlog_time + kMaxRecoveryTime;
  };
  score.late_failure_fraction = std::max(
      score.late_failure_fraction, compute_call_fraction(scenario, calls, follows_incident, has_failed));
  for (const CallRecord& call : calls) {
    if (has_failed(call))
      score.recovery_time = std::max(score.recovery_time, call.arrival_time - incident->get_end_time());
  }
}

/// Returns how much of a successful call counts for the measured interval. A transfer counts by its overlap.
double compute_measured_share(const Scenario& scenario, const CallGroup& group, const CallRecord& call) {
  if (call.status != Status::kOk) return 0;
  if (!group.has_transfers()) return is_measured(scenario, call) ? 1 : 0;
  const Duration overlap = std::min(call.finish_time, scenario.warmup + scenario.duration) -
                           std::max(call.arrival_time, scenario.warmup);
  return std::max(0.0, to_seconds(overlap) / to_seconds(call.finish_time - call.arrival_time));
}

void score_load(const Scenario& scenario, const CallGroup& group, const std::vector<CallRecord>& calls,
                std::uint64_t tcp_bytes, Score& score) {
  std::vector<double> counts(static_cast<std::size_t>(group.peer_count));
  for (const CallRecord& call : calls)
    counts[call.peer_index] += compute_measured_share(scenario, group, call);
  const double payload_bytes = std::reduce(counts.begin(), counts.end()) * group.get_message_bytes();
  score.goodput_fraction = payload_bytes / (scenario.feasible_goodput * to_seconds(scenario.duration));
  score.jain_index = compute_jain_index(counts);
  score.unknown_fraction = compute_call_fraction(
      scenario, calls, [](const CallRecord&) { return true; },
      [](const CallRecord& call) { return call.execution == Execution::kUnknown; });
  score.tcp_rate_ratio = payload_bytes / kPayloadFraction / group.peer_count * scenario.tcp_flow_count /
                         std::max(1.0, static_cast<double>(tcp_bytes));
}

}  // namespace

Score score_scenario(const Scenario& scenario, const Tracer& tracer) {
  const ScenarioRecord record = run_scenario(scenario, tracer);
  Score score{.bystander_p99 = compute_bystander_p99(scenario, record)};
  if (scenario.targets.max_added_p99) {
    const Scenario reference = make_reference(scenario);
    score.added_p99 = score.bystander_p99 - compute_bystander_p99(reference, run_scenario(reference));
  }
  score.drop_fraction =
      static_cast<double>(record.dropped_datagram_count) /
      std::max(1.0, static_cast<double>(record.dropped_datagram_count + record.passed_datagram_count));
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const CallGroup& group = scenario.groups[index];
    score_failures(scenario, group, record.calls[index], score);
    if (group.role == Role::kLoad) score_load(scenario, group, record.calls[index], record.tcp_bytes, score);
  }
  return score;
}

double get_goal_value(const Score& score, Goal goal) {
  return std::array{1e6 * to_seconds(score.added_p99), 100 * score.failure_fraction,
                    100 * score.late_failure_fraction, 100 * score.drop_fraction,
                    100 * score.goodput_fraction,      100 * score.unknown_fraction}
      .at(static_cast<std::size_t>(goal));
}

std::optional<bool> meets_goal(const Scenario& scenario, const Score& score, Goal goal) {
  const Targets& targets = scenario.targets;
  const auto judge = [](const auto& target, bool is_met) {
    return target ? std::optional(is_met) : std::nullopt;
  };
  switch (goal) {
    case Goal::kAddedLatency:
      return judge(targets.max_added_p99, score.added_p99 <= targets.max_added_p99);
    case Goal::kFailures:
      return judge(targets.is_below_capacity, score.failure_fraction <= kMaxFailureFraction);
    case Goal::kRecovery:
      return judge(scenario.incident,
                   score.late_failure_fraction <= score.failure_fraction + kMaxFailureFraction);
    case Goal::kDrops:
      return judge(targets.max_drop_fraction, score.drop_fraction < targets.max_drop_fraction);
    case Goal::kGoodput:
      return judge(targets.min_goodput_fraction, score.goodput_fraction >= targets.min_goodput_fraction);
    case Goal::kUnknown:
      return judge(targets.max_unknown_fraction, score.unknown_fraction < targets.max_unknown_fraction);
  }
  return std::nullopt;
}

std::string_view get_goal_name(Goal goal) {
  constexpr std::array kNames{"added p99 us", "failures %", "late failures %",
                              "drops %",      "goodput %",  "unknown %"};
  return kNames.at(static_cast<std::size_t>(goal));
}

}  // namespace crpc::testing
