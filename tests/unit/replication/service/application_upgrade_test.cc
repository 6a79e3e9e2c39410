// Shards whose replicas run different releases of the application.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

constexpr MethodId kAddedMethod = 3;

class ApplicationUpgradeTest : public ShardFixture {
 protected:
  void restart_replica(std::size_t index) {
    ASSERT_TRUE(get_replica(index).drain(5s));
    get_replica(index).stop();
    get_node(index).start();
  }
};

TEST_F(ApplicationUpgradeTest, ACallOfAnOrdinaryMethodIsNotRepeatedWhereTheMethodIsReplicated) {
  std::vector<ServerCall> running_calls;
  configure_replica = [&](ListReplica& application) {
    application.replica.get_server().register_method(
        kAddedMethod, [&](ServerCall call) { running_calls.push_back(std::move(call)); });
  };
  start_shard();
  configure_replica = [](ListReplica& application) { application.replica.register_command(kAddedMethod); };
  for (const std::size_t index : {1, 2}) {
    restart_replica(index);
    wait_until_healthy();
  }
  const auto outcome = start_call(session, kAddedMethod, "a");
  ASSERT_TRUE(simulation.run_until([&] { return !running_calls.empty(); }));
  get_node(0).crash();
  EXPECT_THAT(wait_for_outcome(outcome), HasSubstr("outcome_unknown/unknown"));
  EXPECT_EQ(list_items(), "");
}

}  // namespace
}  // namespace crpc::replication::test
