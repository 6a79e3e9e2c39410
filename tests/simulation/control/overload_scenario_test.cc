// The goals of control for a server whose processor is the limit, before, during and after an overload.

#include "simulation/control/goal_expectations.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

TEST(OverloadScenario, NoCallFailsAfterALoadSpike) { expect_goals_to_be_met("load-spike"); }

TEST(OverloadScenario, QueuedCallsCostNoThroughput) { expect_goals_to_be_met("queued-calls-96"); }

TEST(OverloadScenario, OneSessionWorksOffTheBacklogOfAPause) {
  expect_goals_to_be_met("backlog-after-pause");
}

// The callbacks need 1.8 times the thread's time.
TEST(OverloadScenario, SlowCallbacksLeaveFewOutcomesUnknown) {
  const Score score = score_scenario(make_cpu_load_scenario(
      {.is_fan_out = true, .peer_count = 20, .call_time = 50us, .timeout = 12ms, .load_factor = 1.8}));
  ASSERT_GT(score.goodput_fraction, 0.8);
  EXPECT_LT(score.unknown_fraction, 0.01);
}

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

// A call that loses datagrams waits in the server several times. At 1% loss few seeds have such a call.
TEST(OverloadScenario, LossBesideBurstsFailsNoCallWithAShortTimeout) {
  Scenario scenario = get_named_scenario("bursts-beside-light-client", 1);
  scenario.link.faults.loss = 0.08;
  EXPECT_LE(compute_mean_failure_fraction(scenario, 8), kMaxFailureFraction);
}

// Each client has few round-trip samples, and took the first behind the handshakes of the others.
TEST(OverloadScenario, QueueThatHasEndedDoesNotDelayProbesBeyondTheTimeout) {
  Scenario scenario = make_cpu_load_scenario({.peer_count = 2000, .timeout = 20ms, .load_factor = 0.9});
  scenario.warmup = 200ms;
  scenario.duration = 200ms;
  EXPECT_LE(compute_mean_failure_fraction(scenario, 2), kMaxFailureFraction);
}

// A call that has waited for the batch delay and loses a datagram must still have time for a probe.
TEST(OverloadScenario, TwoThousandClientsWithShortTimeoutsFailNoCallBelowCapacity) {
  for (const Duration timeout : {100ms, 2ms}) {
    Scenario scenario = make_cpu_load_scenario({.peer_count = 2000, .timeout = timeout, .load_factor = 0.9});
    scenario.warmup = 1500ms;
    scenario.duration = 200ms;
    EXPECT_LE(compute_mean_failure_fraction(scenario, 1), kMaxFailureFraction) << timeout.count() << " ns";
  }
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

TEST(OverloadScenario, TransfersKeepTheirLinkUsefulBesideSmallCallsOfTheirMethod) {
  for (const Direction direction : {Direction::kPush, Direction::kPull}) {
    for (const std::uint32_t message_bytes : {40'000U, 200'000U}) {
      SCOPED_TRACE(message_bytes);
      expect_goals_to_be_met(make_transfer_load_scenario(
          {.peer_count = 60, .timeout = std::chrono::milliseconds(300), .load_factor = 4},
          {.direction = direction,
           .bits_per_second = 250e6,
           .queue_bytes = 150'000,
           .shares_connection = true},
          message_bytes));
    }
  }
}

}  // namespace
}  // namespace crpc::testing
