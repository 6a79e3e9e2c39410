#include <gtest/gtest.h>

#include "simulation/run_seed.h"

namespace crpc::simulation {
namespace {

TEST(RoutingSimulationTest, InvariantsHold) {
  for (std::uint64_t seed = 1; seed <= CRPC_SEEDS_PER_SHARD / 5; ++seed)
    ASSERT_EQ(run_routing_seed(seed).violation, "")
        << "replay with: crpc-simulate --routing --trace --seed " << seed;
}

TEST(RoutingSimulationTest, OldProbeAnswerDoesNotOverrideALaterList) {
  EXPECT_EQ(run_routing_seed(930031324).violation, "");
}

TEST(RoutingSimulationTest, BalancedSessionFollowsARedirectAfterAnOutage) {
  for (const std::uint64_t seed : {407'864'523, 408'169'377})
    EXPECT_EQ(run_routing_seed(seed).violation, "") << "seed " << seed;
}

TEST(RoutingSimulationTest, SeedsReachEveryOutcomeAndReplay) {
  EventCounts totals;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    for (const auto& [key, count] : run_routing_seed(seed).counts) totals[key] += count;
  }
  for (const char* status : {"ok", "wrong_service", "redirected", "server_restarted"})
    EXPECT_GT((totals[{"status", status}]), 0U) << status;
  for (const char* fault : {"exchanged_addresses", "stale_dns", "promotion"})
    EXPECT_GT((totals[{"fault", fault}]), 0U) << fault;
  EXPECT_GT((totals[{"action", "balanced_session"}]), 0U);
  EXPECT_EQ(run_routing_seed(1).digest, run_routing_seed(1).digest);
}

}  // namespace
}  // namespace crpc::simulation
