#include <gtest/gtest.h>

#include "simulation/run_seed.h"

namespace crpc::simulation {
namespace {

class RandomizedSimulationTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomizedSimulationTest, InvariantsHold) {
  for (std::uint64_t offset = 1; offset <= CRPC_SEEDS_PER_SHARD; ++offset) {
    const std::uint64_t seed = GetParam() * CRPC_SEEDS_PER_SHARD + offset;
    ASSERT_EQ(run_seed(seed).violation, "") << "replay with: crpc-simulate --trace --seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, RandomizedSimulationTest, ::testing::Range<std::uint64_t>(0, 4));

TEST(ResumptionSimulationTest, InvariantsHold) {
  std::uint64_t resumption_count = 0;
  for (std::uint64_t seed = 1; seed <= CRPC_SEEDS_PER_SHARD; ++seed) {
    SeedResult result = run_resumption_seed(seed);
    ASSERT_EQ(result.violation, "") << "replay with: crpc-simulate --resumption --trace --seed " << seed;
    resumption_count += result.counts[{"wire", "resumption"}];
  }
  EXPECT_GT(resumption_count, 0U);
}

TEST(SimulationRegressionTest, ProbeTimeoutStaysBelowTheIdleTimeout) {
  EXPECT_EQ(run_seed(824688).violation, "");
  EXPECT_EQ(run_seed(7440914).violation, "");
}

TEST(SimulationRegressionTest, ResponseOutlastsATimeoutOfAFewMicroseconds) {
  EXPECT_EQ(run_seed(910099557).violation, "");
  EXPECT_EQ(run_seed(920769367).violation, "");
}

TEST(SimulationRegressionTest, StallOfABusyThreadEndsByItsOwnClock) {
  EXPECT_EQ(run_seed(910069529).violation, "");
}

TEST(SimulationRegressionTest, ClockJumpReachesABusyThreadAfterItsPoll) {
  EXPECT_EQ(run_seed(810226246).violation, "");
}

TEST(SimulationRegressionTest, DrainWaitsForAClientWhoseRequestAwaitsRetransmission) {
  EXPECT_EQ(run_seed(830305009).violation, "");
}

TEST(SimulationRegressionTest, GapAfterHeavyLossDoesNotHoldACancellation) {
  EXPECT_EQ(run_seed(870277617).violation, "");
}

TEST(SimulationRegressionTest, ReplyWithAnEarlierDatagramIsNotHeld) {
  EXPECT_EQ(run_seed(17975).violation, "");
  EXPECT_EQ(run_seed(18671).violation, "");
}

TEST(SimulationRegressionTest, LateCopyOfAHelloStaysWithinMaxConnections) {
  EXPECT_EQ(run_seed(890009620).violation, "");
  EXPECT_EQ(run_seed(890074193).violation, "");
}

TEST(SimulationRegressionTest, CopyOfAReplyHasNoFragmentOfAnExpiredResponse) {
  EXPECT_EQ(run_seed(5961).violation, "");
}

TEST(SimulationRegressionTest, SilenceIsMeasuredOnTheClockOfTheClient) {
  EXPECT_EQ(run_seed(18702).violation, "");
  EXPECT_EQ(run_seed(125993).violation, "");
}

TEST(SimulationRegressionTest, CancellationInACallbackLeavesNoAnswerUnreleased) {
  EXPECT_EQ(run_seed(403516036).violation, "");
}

TEST(SimulationRegressionTest, ReplayedAnswersOfAnAbandonedConnectionEndNoSilence) {
  EXPECT_EQ(run_seed(403528337).violation, "");
}

TEST(SimulationRegressionTest, RefusalsOfADrainedServerArriveBeforeTheFinalCalls) {
  EXPECT_EQ(run_seed(405113845).violation, "");
}

TEST(SimulationReplayTest, SeedDeterminesEveryDatagram) {
  std::uint64_t previous_digest = 0;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    const SeedResult first = run_seed(seed);
    const SeedResult second = run_seed(seed);
    EXPECT_EQ(first.digest, second.digest) << "seed " << seed;
    EXPECT_EQ(first.counts, second.counts) << "seed " << seed;
    EXPECT_NE(std::exchange(previous_digest, first.digest), first.digest);
  }
}

TEST(SimulationCoverageTest, SeedsReachEveryOutcome) {
  const std::map<std::string_view, std::vector<std::string_view>> expected_events{
      {"status",
       {"ok", "timeout", "cancelled", "queue_full", "server_overloaded", "server_draining", "unavailable",
        "unknown_method", "request_too_large", "response_too_large", "handler_error", "handler_aborted",
        "session_reset", "server_restarted", "closed", "authentication_failed", "outcome_unknown"}},
      {"wire",
       {"allowance", "full_window", "outcome_after_many_windows", "repacked_request", "repacked_response",
        "unvalidated_address", "overload_refusal", "expired_response"}},
      {"action", {"withhold_response", "hold_call", "abort_call"}},
      {"resolution", {"executed", "not_executed", "unknown"}},
      {"drop", {"link", "ingress_queue", "receive_queue"}},
      {"cluster", {"secure", "insecure", "completed_key_rotation"}}};
  EventCounts totals;
  std::uint64_t seed = 0;
  for (const auto& [category, names] : expected_events) {
    for (const std::string_view name : names) {
      const std::uint64_t& total = totals[{category, name}];
      while (total == 0 && seed < 1000) {
        for (const auto& [key, count] : run_seed(++seed).counts) totals[key] += count;
      }
      EXPECT_GT(total, 0U) << category << " " << name;
    }
  }
}

}  // namespace
}  // namespace crpc::simulation
