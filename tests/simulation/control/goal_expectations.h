#pragma once

#include <gtest/gtest.h>

#include "simulation/control/simulator/named_scenarios.h"
#include "simulation/control/simulator/score.h"
#include "simulation/control/simulator/shapes.h"

namespace crpc::testing {

/// Runs `scenario` with the test's seed, and expects it to meet every target that it has.
inline void expect_goals_to_be_met(Scenario scenario) {
  scenario.seed = get_test_seed();
  const Score score = score_scenario(scenario);
  int judged_count = 0;
  for (const Goal goal : kGoals) {
    const std::optional<bool> is_met = meets_goal(scenario, score, goal);
    judged_count += is_met ? 1 : 0;
    EXPECT_NE(is_met, false) << get_goal_name(goal) << " is " << get_goal_value(score, goal);
  }
  EXPECT_GT(judged_count, 0);
}

inline void expect_goals_to_be_met(std::string_view name) {
  expect_goals_to_be_met(get_named_scenario(name, get_test_seed()));
}

/// Returns the mean of Score::failure_fraction over the seeds from 1 to `seed_count`.
inline double compute_mean_failure_fraction(Scenario scenario, std::uint64_t seed_count) {
  double sum = 0;
  for (scenario.seed = 1; scenario.seed <= seed_count; ++scenario.seed)
    sum += score_scenario(scenario).failure_fraction;
  return sum / static_cast<double>(seed_count);
}

}  // namespace crpc::testing
