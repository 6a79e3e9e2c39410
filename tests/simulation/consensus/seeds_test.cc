#include <gtest/gtest.h>

#include "simulation/consensus/run_consensus_seed.h"

namespace crpc::replication::detail::simulation {
namespace {

constexpr int kSeedsPerTest = 100;

class ConsensusSeedsTest : public ::testing::TestWithParam<int> {};

TEST_P(ConsensusSeedsTest, KeepsEveryPromise) {
  ShardCounters total;
  for (int seed = GetParam() * kSeedsPerTest; seed < (GetParam() + 1) * kSeedsPerTest; ++seed) {
    const SeedResult result = run_consensus_seed(seed);
    EXPECT_EQ(result.violation, "") << "replay: crpc-simulate-consensus -v --seed " << seed;
    total.takeovers += result.counters.takeovers;
    total.member_changes += result.counters.member_changes;
    total.snapshots += result.counters.snapshots;
  }
  EXPECT_GT(total.takeovers, 2 * kSeedsPerTest);
  EXPECT_GT(total.member_changes, kSeedsPerTest);
  EXPECT_GT(total.snapshots, kSeedsPerTest);
}

TEST_P(ConsensusSeedsTest, KeepsEveryPromiseWithResourceFaults) {
  for (int seed = GetParam() * kSeedsPerTest; seed < (GetParam() + 1) * kSeedsPerTest; ++seed) {
    EXPECT_EQ(run_consensus_seed(seed, 0, /*has_resource_faults=*/true).violation, "")
        << "replay: crpc-simulate-consensus --limits -v --seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Ranges, ConsensusSeedsTest, ::testing::Range(0, 4));

/// See journal/bugs/interrupted-copy-blocks-takeover.md.
TEST(ConsensusReplayTest, BackupWithAnInterruptedCopyAllowsATakeover) {
  EXPECT_EQ(run_consensus_seed(77'669'595).violation, "");
}

TEST(ConsensusReplayTest, SeedDeterminesTheRun) {
  for (int seed = 0; seed < 10; ++seed) {
    const ShardCounters first = run_consensus_seed(seed).counters;
    const ShardCounters second = run_consensus_seed(seed).counters;
    EXPECT_EQ(first.request_bytes, second.request_bytes);
    EXPECT_EQ(first.committed_commands, second.committed_commands);
  }
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
