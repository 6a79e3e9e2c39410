// A replica gives its log and state only to the holders of a key with its own name.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class ReplicaKeyTest : public ShardFixture {
 protected:
  static ClusterKey generate_key(const char* name) {
    ClusterKey key = ClusterKey::generate();
    key.name = name;
    return key;
  }
  void SetUp() override {
    options.replica.server.credentials = Credentials({replica_key_, gateway_key_});
    client_options.credentials = gateway_key_;
    start_shard();
    ASSERT_EQ(append_item("a"), "1");
    ASSERT_TRUE(simulation.run_until([this] { return get_state(2).join_items() == "a"; }));
  }
  void restart_with_keys(std::size_t index, const Credentials& credentials) {
    get_node(index).crash();
    get_node(index).set_credentials(credentials);
    configure_replica = [credentials](ListReplica& application) {
      application.replica.set_credentials(credentials);
    };
    get_node(index).start();
  }

  const ClusterKey replica_key_ = generate_key("replica");
  const ClusterKey gateway_key_ = generate_key("gateway");
};

TEST_F(ReplicaKeyTest, ProcessWithOnlyAClientsKeyGetsNoState) {
  restart_with_keys(2, gateway_key_);
  simulation.run_for(3s);
  EXPECT_EQ(append_item("b"), "2");
  simulation.run_for(1s);
  EXPECT_EQ(get_state(2).join_items(), "");
  EXPECT_EQ(get_replica(2).get_statistics().snapshot_bytes_read, 0U);
  EXPECT_FALSE(get_replica(2).is_ready());
  EXPECT_FALSE(get_replica(0).get_status().is_healthy);
  EXPECT_THAT(log_text, HasSubstr("cluster keys that have the name of the first"));
}

TEST_F(ReplicaKeyTest, ConnectionDoesNotMoveToAClientsKeyWhenALeakedKeyIsDropped) {
  const Credentials credentials({generate_key("replica"), gateway_key_});
  get_replica(2).set_credentials(Credentials({gateway_key_, replica_key_}));
  for (const std::size_t index : {0, 1}) get_replica(index).set_credentials(credentials);
  simulation.run_for(1s);
  EXPECT_EQ(append_item("b"), "2");
  simulation.run_for(1s);
  EXPECT_EQ(get_state(2).join_items(), "a");
}

TEST_F(ReplicaKeyTest, ReplicaWithTheOldKeyJoinsDuringARotation) {
  const Credentials credentials({generate_key("replica"), gateway_key_, replica_key_});
  for (const std::size_t index : {0, 1}) get_replica(index).set_credentials(credentials);
  restart_with_keys(2, Credentials({replica_key_, gateway_key_}));
  wait_until_healthy();
  EXPECT_EQ(get_state(2).join_items(), "a");
}

}  // namespace
}  // namespace crpc::replication::test
