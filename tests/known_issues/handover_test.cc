// Open bugs of the rules by which a primary hands over.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/stalling_host_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueHandoverTest : public StallingHostFixture {};

// See journal/bugs/distant-primary-alternates.md.
TEST_F(KnownIssueHandoverTest, DistantReplicaThatAloneIsReachableKeepsTheRole) {
  start_distant_primary();
  simulation.run_for(20s);
  const Epoch change_count = get_epoch() - 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(change_count, 4U), "change_count");
}

// See journal/bugs/ordinary-callers-do-not-count.md.
TEST_F(KnownIssueHandoverTest, CallersOfOrdinaryMethodsOutnumberOneCutOffClient) {
  constexpr MethodId kOrdinaryMethod = 3;
  configure_replica = [](ListReplica& application) {
    application.replica.get_server().register_method(kOrdinaryMethod,
                                                     [](ServerCall call) { call.respond(ByteView()); });
  };
  start_shard();
  for (int count = 0; count < 10; ++count) {
    crpc::testing::Node& node = simulation.add_client();
    streams
        .emplace_back(simulation, open_shard(node),
                      crpc::testing::CallShape{.response_bytes = 0, .method = kOrdinaryMethod})
        .start_open_loop(node, 50, random);
  }
  start_commands(*client, 50);
  ASSERT_GT(measure_goodput(1s), 450);
  ASSERT_EQ(get_epoch(), 1U);
  simulation.partition_nodes(*client, get_node(0));
  simulation.run_for(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_epoch(), 1U), "get_epoch");
}

}  // namespace
}  // namespace crpc::replication::test
