#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

using ApplicationRefusalTest = ShardFixture;

TEST_F(ApplicationRefusalTest, ShardedSessionReportsServerDrainingOfPrepareAtOnce) {
  constexpr MethodId kRefusedMethod = 3;
  int prepare_count = 0;
  configure_replica = [&](ListReplica& application) {
    application.replica.register_method(kRefusedMethod, [&](ServerCall& call, Proposal&) {
      ++prepare_count;
      call.refuse("the account is being moved", Status::kServerDraining, 42);
    });
  };
  start_shard();
  const CallResult result = session.call_blocking(kRefusedMethod, ByteView());
  EXPECT_EQ(describe_result(result), "server_draining/not_executed: the account is being moved");
  EXPECT_EQ(result.get_error_code(), 42U);
  EXPECT_EQ(prepare_count, 1);
  EXPECT_EQ(append_item("a"), "1");
  simulation.run_for(100ms);
  EXPECT_EQ(get_replica(wait_for_primary()).get_statistics().connections, 1U);
}

}  // namespace
}  // namespace crpc::replication::test
