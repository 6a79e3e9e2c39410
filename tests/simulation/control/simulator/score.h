#pragma once

#include <array>
#include <string_view>

#include "simulation/control/simulator/run_scenario.h"

namespace crpc::testing {

/// In order of rank.
enum class Goal : std::uint8_t { kAddedLatency, kFailures, kRecovery, kDrops, kGoodput, kUnknown };
inline constexpr std::array kGoals{Goal::kAddedLatency, Goal::kFailures, Goal::kRecovery,
                                   Goal::kDrops,        Goal::kGoodput,  Goal::kUnknown};

/// Repeated losses of one call can outlast a short timeout, so "no failure" allows this fraction.
inline constexpr double kMaxFailureFraction = 1e-4;
/// Calls that arrive this long after an incident and its backlog must not notice it.
inline constexpr Duration kMaxRecoveryTime = std::chrono::milliseconds(100);

struct Score {
  /// Of the bystanders. A failed call counts with its timeout.
  Duration bystander_p99{};
  /// Above a run without the Role::kLoad group or, for a longer path, one that starts on that path.
  Duration added_p99{};
  /// The highest of the groups, for the calls that no incident may fail.
  double failure_fraction = 0;
  /// The same for the calls that arrive from kMaxRecoveryTime after an incident.
  double late_failure_fraction = 0;
  /// From the end of the incident to the arrival of the last call that failed.
  Duration recovery_time{};
  /// Of the datagrams that reached the hub's limited port.
  double drop_fraction = 0;
  /// The rest is of the Role::kLoad group. Goodput is relative to Scenario::feasible_goodput.
  double goodput_fraction = 0;
  double unknown_fraction = 0;
  double jain_index = 0;
  /// The mean rate of a peer over that of a TCP flow, or zero without those.
  double tcp_rate_ratio = 0;
};

/// Runs `scenario`, and its reference if it has a target for the added p99.
Score score_scenario(const Scenario& scenario, const Tracer& tracer = {});

/// Returns the measured value of `goal`: microseconds, or a percentage.
double get_goal_value(const Score& score, Goal goal);
/// Returns nullopt if `scenario` has no target for `goal`.
std::optional<bool> meets_goal(const Scenario& scenario, const Score& score, Goal goal);
std::string_view get_goal_name(Goal goal);

}  // namespace crpc::testing
