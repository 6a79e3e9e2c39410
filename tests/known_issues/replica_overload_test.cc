// See "When sending is the bottleneck" in journal/replicated-data-path.md.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueSendOverloadTest : public ShardFixture {};

// The log thread can send about 15,000 of these commands per second, and 50,000 are offered.
TEST_F(KnownIssueSendOverloadTest, CallsWithShortTimeoutsAreRefusedBeforeTheyEnterTheLog) {
  constexpr int kCallCount = 50'000;
  constexpr int kBurstSize = 16;
  options.hardware = {.cpu_per_sent_datagram = 40us};
  configure_replica = [](ListReplica& application) {
    application.machine.command_hook = [](Operation&) { return true; };
  };
  start_shard();
  std::vector<Session> sessions(10);
  for (Session& each : sessions) {
    each = ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list",
                          {.session = {.slot_count = 1024}})
               .get_shard(0);
  }
  const auto counts = std::make_shared<std::map<Execution, int>>();
  const std::string command(1000, 'x');
  for (std::size_t burst = 0; burst < kCallCount / kBurstSize; ++burst) {
    for (int index = 0; index < kBurstSize; ++index) {
      sessions[burst % sessions.size()].call(
          kAppendMethod, as_bytes(command), {.timeout = 20ms},
          [counts](const CallResult& result) { ++(*counts)[result.execution]; });
    }
    simulation.run_for(320us);
  }
  simulation.run_for(20ms);
  ASSERT_GT((*counts)[Execution::kExecuted], 5000);
  const int unknown_count = (*counts)[Execution::kUnknown];
  RecordProperty("unknown_count", unknown_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(unknown_count, kCallCount / 100), "unknown_count");
}

}  // namespace
}  // namespace crpc::replication::test
