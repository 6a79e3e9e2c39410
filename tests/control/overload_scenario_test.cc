// The goals of control for a server whose processor is the limit, before, during and after an overload.

#include <gtest/gtest.h>

#include "control/simulator/named_scenarios.h"
#include "control/simulator/score.h"
#include "control/simulator/shapes.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// Runs `scenario` with the test's seed, and expects it to meet every target that it has.
void expect_goals_to_be_met(Scenario scenario) {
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

void expect_goals_to_be_met(std::string_view name) {
  expect_goals_to_be_met(get_named_scenario(name, get_test_seed()));
}

TEST(OverloadScenario, NoCallFailsAfterALoadSpike) { expect_goals_to_be_met("load-spike"); }

TEST(OverloadScenario, ShortTimeoutsKeepGoodput) { expect_goals_to_be_met("short-timeouts"); }

TEST(OverloadScenario, LateCallsAndTheirCancellationsDoNotSustainTheQueue) {
  expect_goals_to_be_met(
      make_cpu_load_scenario({.peer_count = 200, .call_time = 40us, .timeout = 3ms, .load_factor = 10}));
}

TEST(OverloadScenario, ThreadsOfOneServerShareTheRetrySchedule) {
  expect_goals_to_be_met(make_cpu_load_scenario(
      {.thread_count = 2, .peer_count = 1000, .call_time = 40us, .timeout = 20ms, .load_factor = 6}));
}

TEST(OverloadScenario, ManyLightClientsShareDatagramsBeforeAnyIsRefused) {
  expect_goals_to_be_met("many-light-clients");
}

TEST(OverloadScenario, BurstsOfOtherClientsFailNoCallWithAShortTimeout) {
  expect_goals_to_be_met("bursts-beside-light-client");
}

// Among so many clients, the one with the short timeout uses more than an equal share.
TEST(OverloadScenario, BurstsOfManyClientsFailNoCallWithAShortTimeout) {
  Scenario scenario = make_empty_scenario();
  scenario.link = {};
  scenario.handler_time = 10us;
  scenario.groups = {{.role = Role::kBackground,
                      .first_peer = 500,
                      .shape = {.options = {.timeout = 10ms}},
                      .call_rate = 1000},
                     {.role = Role::kBackground, .peer_count = 500, .call_rate = 25000, .burst_size = 10}};
  scenario.warmup = 500ms;
  scenario.duration = 1s;
  scenario.targets = {.is_below_capacity = true};
  expect_goals_to_be_met(scenario);
}

TEST(OverloadScenario, HangingMethodFailsNoCallOfAnotherSession) { expect_goals_to_be_met("hanging-method"); }

}  // namespace
}  // namespace crpc::testing
