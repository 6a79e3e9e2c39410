#include "simulation/replication/replication_seed.h"

#include <gtest/gtest.h>

#include "simulation/replication/limit_seed.h"

namespace crpc::simulation {
namespace {

constexpr std::uint64_t kSeedsPerTest = 8;

class ReplicationSeedTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(ReplicationSeedTest, KeepsThePromisesUnderRandomFaults) {
  for (std::uint64_t seed = GetParam() * kSeedsPerTest; seed < (GetParam() + 1) * kSeedsPerTest; ++seed)
    EXPECT_EQ(run_replication_seed(seed).violation, "")
        << "crpc-simulate --replication --trace --seed " << seed;
}

TEST_P(ReplicationSeedTest, KeepsThePromisesUnderALoadOfLargeCommands) {
  for (const std::uint64_t seed : {2 * GetParam(), 2 * GetParam() + 1})
    EXPECT_EQ(run_replication_seed_with_large_commands(seed).violation, "") << seed;
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicationSeedTest, ::testing::Range<std::uint64_t>(0, 5));

class LimitSeedTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(LimitSeedTest, KeepsTheLimitsUnderALastingImpairment) {
  EXPECT_EQ(run_limit_seed(GetParam()).violation, "")
      << "crpc-simulate --limits --trace --seed " << GetParam();
}

// See journal/bugs/catch-up-overruns-backup.md and journal/bugs/slow-backups-prolong-takeover.md.
INSTANTIATE_TEST_SUITE_P(Regressions, LimitSeedTest,
                         ::testing::Values(1000105, 1000217, 1000223, 1001591, 1003860));

TEST(ReplicationSeedReplayTest, SameSeedGivesTheSameDatagrams) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_EQ(run_replication_seed(seed).digest, run_replication_seed(seed).digest) << seed;
}

TEST(ReplicationSeedReplayTest, IsolationOfProcessesChangesNoDatagram) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed)
    EXPECT_EQ(run_replication_seed(seed).digest, run_replication_seed_without_isolation(seed).digest) << seed;
}

}  // namespace
}  // namespace crpc::simulation
