#include <gtest/gtest.h>

#include "simulation/control/simulator/families.h"
#include "simulation/control/simulator/score.h"
#include "simulation/control/simulator/shapes.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// Ten clients at a quarter of the server's capacity, with a partition of 200 ms.
Scenario make_partition_scenario() {
  Scenario scenario = make_recovery_scenario({.peer_count = 10, .call_time = 50us, .timeout = 20ms},
                                             {.kind = IncidentKind::kPartition, .duration = 200ms});
  scenario.seed = get_test_seed();
  scenario.duration = 1200ms;
  return scenario;
}

TEST(Scoring, FailuresDuringAnIncidentMissNoGoal) {
  const Scenario scenario = make_partition_scenario();
  const Score score = score_scenario(scenario);
  EXPECT_NEAR(score.goodput_fraction, 1000.0 / 1200, 0.05);
  EXPECT_EQ(meets_goal(scenario, score, Goal::kFailures), true);
  EXPECT_EQ(meets_goal(scenario, score, Goal::kRecovery), true);
  EXPECT_EQ(meets_goal(scenario, score, Goal::kDrops), std::nullopt);
}

TEST(Scoring, FailuresAfterAnIncidentMissTheRecoveryGoal) {
  Scenario scenario = make_partition_scenario();
  scenario.groups.push_back({.role = Role::kBackground,
                             .shape = {.options = {.timeout = 10ms}, .method = kHangingMethod},
                             .call_rate = 1000,
                             .start_time = 1200ms,
                             .stop_time = 1300ms});
  const Score score = score_scenario(scenario);
  EXPECT_EQ(meets_goal(scenario, score, Goal::kFailures), true);
  EXPECT_EQ(meets_goal(scenario, score, Goal::kRecovery), false);
  EXPECT_NEAR(score.recovery_time / 1.0ms, 300, 20);
}

TEST(Scoring, AddedLatencyIsRelativeToARunWithoutTheLoad) {
  Scenario scenario = make_empty_scenario();
  scenario.seed = get_test_seed();
  scenario.link = {};
  scenario.handler_time = 2ms;
  scenario.groups = {{.role = Role::kBystander}, {.first_peer = 1}};
  scenario.duration = 1s;
  scenario.warmup = 100ms;
  scenario.feasible_goodput = 32 * 500;
  scenario.targets.max_added_p99 = 500us;
  const Score score = score_scenario(scenario);
  // The two closed loops alternate.
  EXPECT_NEAR(score.goodput_fraction, 0.5, 0.1);
  EXPECT_NEAR((score.bystander_p99 - score.added_p99) / 1.0ms, 2, 0.2);
  EXPECT_EQ(meets_goal(scenario, score, Goal::kAddedLatency), false);
}

TEST(Scoring, EachFamilyDrawsDifferentScenariosForDifferentSeeds) {
  for (const std::string& name : list_family_names()) {
    const std::string description = describe_scenario(draw_scenario(name, get_test_seed()));
    EXPECT_EQ(description, describe_scenario(draw_scenario(name, get_test_seed())));
    EXPECT_NE(description, describe_scenario(draw_scenario(name, get_test_seed() + 1)));
  }
}

}  // namespace
}  // namespace crpc::testing
