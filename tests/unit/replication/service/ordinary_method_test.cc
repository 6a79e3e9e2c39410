// Methods that are registered with a replica's Server, and whose outcomes no other replica has.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class OrdinaryMethodTest : public ShardFixture {
 protected:
  static constexpr MethodId kEchoMethod = 3;

  OrdinaryMethodTest() {
    configure_replica = [](ListReplica& application) {
      application.replica.get_server().register_method(kEchoMethod,
                                                       [](ServerCall call) { call.respond(call.request()); });
    };
  }

  /// Replica 0 executes a call of `target`, and the client gets no answer.
  std::shared_ptr<std::string> lose_answer(const Session& target, MethodId method) {
    EXPECT_EQ(call_method(target, kEchoMethod, "a"), "a");
    simulation.partition_one_way(get_node(0), *client);
    auto outcome = start_call(target, method, "1", {.timeout = 10s});
    simulation.run_for(1ms);
    return outcome;
  }
  void expect_response_after_drain(MethodId method) {
    start_shard();
    const auto outcome = lose_answer(open_plain_session(0), method);
    client->get_endpoint().schedule_task(500ms, [this] { simulation.heal_partitions(); });
    EXPECT_TRUE(get_replica(0).drain(5s));
    get_replica(0).stop();
    EXPECT_EQ(wait_for_outcome(outcome), "1");
  }
};

TEST_F(OrdinaryMethodTest, ADrainWaitsUntilAPlainSessionHasItsResponse) {
  expect_response_after_drain(kEchoMethod);
}

TEST_F(OrdinaryMethodTest, ADrainWaitsUntilAPlainSessionHasTheResultOfItsCommand) {
  expect_response_after_drain(kAppendMethod);
}

TEST_F(OrdinaryMethodTest, ADrainReportsAnOutcomeThatAPlainSessionLacks) {
  start_shard();
  lose_answer(open_plain_session(0), kEchoMethod);
  client->pause();
  EXPECT_FALSE(get_replica(0).drain(5s));
}

TEST_F(OrdinaryMethodTest, ADrainDoesNotWaitForAShardedSessionOrACrashedReplica) {
  start_shard();
  get_node(1).crash();
  get_node(1).start();
  wait_until_healthy();
  const auto outcome = lose_answer(session, kAppendMethod);
  const TimePoint start_time = simulation.get_time();
  EXPECT_TRUE(get_replica(0).drain(5s));
  EXPECT_LT(simulation.get_time() - start_time, 200ms);
  get_replica(0).stop();
  EXPECT_EQ(wait_for_outcome(outcome), "1");
}

TEST_F(OrdinaryMethodTest, AShardedSessionThatCallsOnlyThemKeepsAValidHandle) {
  options.replica.resolution_timeout = 1s;
  options.replica.server.tuning.idle_timeout = 2s;
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  // The primary stops serving, and resumes in the same epoch.
  for (const std::size_t index : {1, 2}) get_node(index).pause();
  simulation.run_for(70ms);
  EXPECT_FALSE(get_replica(0).is_ready());
  for (const std::size_t index : {1, 2}) get_node(index).resume();
  for (int count = 0; count < 30; ++count) {
    simulation.run_for(100ms);
    ASSERT_EQ(call_method(session, kEchoMethod, "b"), "b");
  }
  ASSERT_EQ(get_replica(0).get_status().epoch, 1);
  get_node(0).crash();
  EXPECT_EQ(append_item("c"), "2");
}

}  // namespace
}  // namespace crpc::replication::test
