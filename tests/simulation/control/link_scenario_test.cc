// The goals of control where the network is the limit, or changes.

#include "simulation/control/goal_expectations.h"
#include "simulation/control/simulator/families.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

TEST(LinkScenario, TransfersAddLittleLatencyBehindADeepQueue) {
  for (const std::string_view name : {"deep-queue-push", "deep-queue-pull", "deep-queue-32-senders"}) {
    SCOPED_TRACE(name);
    expect_goals_to_be_met(name);
  }
}

TEST(LinkScenario, SmallCallsDoNotWaitForTheTransfersOfTheirOwnConnection) {
  expect_goals_to_be_met(make_isolation_scenario({.sender_count = 32, .shares_connection = true}));
}

// One client reads from 300 servers through a queue of 65 KB, whose first overflow looks like heavy loss.
TEST(LinkScenario, IncastIntoOneClientDropsFewDatagrams) {
  for (const std::uint64_t seed : {7115, 7446})
    EXPECT_LT(score_scenario(draw_scenario("incast", seed)).drop_fraction, 0.02) << "seed " << seed;
}

TEST(LinkScenario, TransfersUseTheSpareRateOfAServerThatAsksForBatching) {
  expect_goals_to_be_met("transfers-beside-small-calls");
}

TEST(LinkScenario, TransfersYieldToManyCallersOnAServerWithSlowSends) {
  expect_goals_to_be_met("transfers-beside-many-callers");
}

TEST(LinkScenario, TransfersYieldToManyCalleesOnAClientWithSlowSends) {
  IsolationShape shape{.direction = Direction::kFanOut,
                       .bits_per_second = 2e9,
                       .sender_count = 18,
                       .bystander_count = 600,
                       .added_batch_cost = 18us};
  shape.bystander_fraction = 0.55 * compute_saturating_fraction(shape);
  Scenario scenario = make_isolation_scenario(shape);
  scenario.seed = get_test_seed();
  EXPECT_LT(score_scenario(scenario).added_p99, 2ms);
}

TEST(LinkScenario, TransfersAddLittleLatencyTo600Connections) {
  for (const Direction direction : {Direction::kPush, Direction::kPull, Direction::kFanOut}) {
    SCOPED_TRACE(static_cast<int>(direction));
    expect_goals_to_be_met(make_isolation_scenario({.direction = direction,
                                                    .bits_per_second = 2e9,
                                                    .sender_count = 3,
                                                    .shares_connection = true,
                                                    .bystander_count = 600,
                                                    .bystander_fraction = 0.03}));
  }
}

TEST(LinkScenario, TransferKeepsATenthOfAThreadThatSmallCallsSaturate) {
  expect_goals_to_be_met("transfers-beside-saturation");
}

TEST(LinkScenario, TransfersOfManyClientsKeepATenthOfThatThreadTogether) {
  Scenario scenario = get_named_scenario("transfers-beside-saturation", get_test_seed());
  scenario.groups[0].peer_count = 8;
  scenario.groups[0].shape.response_bytes = 500'000;
  expect_goals_to_be_met(scenario);
}

TEST(LinkScenario, TransfersThatSaturateAThreadKeepTheirRateWithoutAQueue) {
  for (const Direction direction : {Direction::kPush, Direction::kPull, Direction::kFanOut}) {
    SCOPED_TRACE(static_cast<int>(direction));
    Scenario scenario =
        make_isolation_scenario({.direction = direction, .bits_per_second = 10e9, .sender_count = 32});
    scenario.hub_hardware.ingress_bits_per_second = scenario.hub_hardware.egress_bits_per_second = 0;
    scenario.groups[1].shape.request_bytes = std::min(scenario.groups[1].shape.request_bytes, 500'000U);
    scenario.groups[1].shape.response_bytes = std::min(scenario.groups[1].shape.response_bytes, 500'000U);
    scenario.targets.min_goodput_fraction = 0.9;
    if (direction == Direction::kFanOut) {
      // The client could receive 1.2 GB/s. Its servers do not answer in turn, so a short queue costs it more.
      scenario.hub_hardware.cpu_per_datagram = 1us;
      scenario.targets.min_goodput_fraction = 0.4;
    }
    expect_goals_to_be_met(scenario);
  }
}

// Jitter keeps GRO from merging datagrams, so the server's thread is slower than its link.
TEST(LinkScenario, TransfersDoNotFillTheSocketOfASaturatedThread) {
  Scenario scenario =
      make_isolation_scenario({.bits_per_second = 8e9, .queue_bytes = 76'000, .sender_count = 6});
  scenario.seed = get_test_seed();
  scenario.rtt = 90us;
  scenario.link.faults.jitter = 9us;
  EXPECT_LT(score_scenario(scenario).added_p99, 2ms);
}

TEST(LinkScenario, ThreadsOfOneServerShareItsLink) { expect_goals_to_be_met("incast-server-threads"); }

TEST(LinkScenario, ThreadsOfOneClientShareItsLink) {
  const Score score = score_scenario(get_named_scenario("incast-client-threads", get_test_seed()));
  EXPECT_LT(score.drop_fraction, 0.02);
  EXPECT_GT(score.goodput_fraction, 0.9);
}

TEST(LinkScenario, SmallCallsFollowALongerPathAtOnce) {
  expect_goals_to_be_met("longer-path-2ms");
  // A loss in the first round trips delays over 1% of the calls, so the p99 depends on the seed.
  EXPECT_EQ(score_scenario(get_named_scenario("longer-path-10ms", get_test_seed())).failure_fraction, 0);
}

TEST(LinkScenario, SmallCallsAreServedWhenTcpFlowsStart) { expect_goals_to_be_met("late-tcp-flows"); }

TEST(LinkScenario, TransfersFindALongerPath) {
  expect_goals_to_be_met(
      make_transfer_recovery_scenario({.queue_bytes = 200'000, .sender_count = 12}, 0.4,
                                      {.kind = IncidentKind::kLongerPath, .duration = 3s, .added_rtt = 3ms}));
}

TEST(LinkScenario, FewCallsFailAfterALinkSlowdown) {
  for (const auto& [timeout, bits_per_second] : {std::pair{10ms, 5e6}, {100ms, 5e6}, {500ms, 1e6}}) {
    CpuLoadShape shape{.peer_count = 400, .call_time = 300ns, .timeout = timeout};
    shape.load_factor = 10000 / compute_capacity(shape);
    Scenario scenario = make_recovery_scenario(
        shape, {.kind = IncidentKind::kLinkSlowdown, .duration = 2s, .bits_per_second = bits_per_second});
    scenario.seed = get_test_seed();
    EXPECT_LT(score_scenario(scenario).late_failure_fraction, 0.01) << "timeout " << timeout.count() << " ms";
  }
}

// The queue of 0.5 s ends at once, and the gaps that it caused must not outlast it.
TEST(LinkScenario, FlowsRestartWhenALongQueueEnds) {
  CpuLoadShape shape{.peer_count = 200, .call_time = 300ns, .timeout = 500ms};
  shape.load_factor = 10000 / compute_capacity(shape);
  Scenario scenario = make_recovery_scenario(
      shape, {.kind = IncidentKind::kLinkSlowdown, .duration = 2s, .bits_per_second = 1e6});
  scenario.seed = get_test_seed();
  EXPECT_LT(score_scenario(scenario).late_failure_fraction, 0.01);
}

// The simulated socket keeps the 37,000 probes of the pause, and the server needs 200 ms for them.
TEST(LinkScenario, CallsSucceedSoonAfterALongPauseOfTheServer) {
  Scenario scenario = get_named_scenario("server-pause", get_test_seed());
  scenario.incident->backlog_time = 200ms;
  EXPECT_LT(score_scenario(scenario).late_failure_fraction, 0.001);
}

}  // namespace
}  // namespace crpc::testing
