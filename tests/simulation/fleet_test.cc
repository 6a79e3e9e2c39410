#include "simulation/fleet.h"

#include <gmock/gmock.h>

namespace crpc::simulation {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

TEST(FleetTest, StartsIdlesAndRecoversFromRestartOfAllServers) {
  constexpr std::size_t kPairCount = std::size_t{20} * 30;
  Fleet fleet({.server_count = 20, .client_count = 30, .loss = 0.01, .receive_queue_bytes = 1300});

  const PhaseReport start = fleet.call_all_servers();
  EXPECT_EQ(start.success_count, kPairCount);
  EXPECT_EQ(start.handshake_count, kPairCount);
  EXPECT_GT(start.queue_drop_count, 0U);
  EXPECT_THAT(start.failure_counts, IsEmpty());

  EXPECT_EQ(fleet.run_idle(10s).server_connection_count, kPairCount);
  EXPECT_EQ(fleet.run_idle(10s).datagram_count, 0U);

  fleet.restart_servers();
  const PhaseReport restart = fleet.call_all_servers();
  EXPECT_EQ(restart.success_count, kPairCount);
  EXPECT_THAT(restart.failure_counts, ElementsAre(Pair(Status::kServerRestarted, kPairCount)));
  EXPECT_LT(restart.duration, 1s);

  EXPECT_EQ(fleet.run_idle(120s).server_connection_count, 0U);
  const PhaseReport after_expiry = fleet.call_all_servers();
  EXPECT_EQ(after_expiry.success_count, kPairCount);
  EXPECT_THAT(after_expiry.failure_counts, IsEmpty());
}

}  // namespace
}  // namespace crpc::simulation
