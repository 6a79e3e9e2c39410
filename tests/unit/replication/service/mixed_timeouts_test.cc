// See journal/bugs/mixed-election-timeouts-flap-readiness.md.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

TEST(MixedTimeoutsTest, BackupWithAShorterElectionTimeoutStaysReady) {
  crpc::testing::Simulation simulation;
  testing::ClusterOptions options;
  options.replica.server.service_name = "list";
  options.replica.server.log = [](LogLevel, std::string_view) {};
  std::size_t start_count = 0;
  testing::SimulatedCluster cluster(simulation, options, [&start_count](ReplicaOptions replica_options) {
    replica_options.election_timeout = ++start_count < kReplicaCount ? 1s : 50ms;
    auto application = std::make_shared<ListReplica>(replica_options);
    application->replica.start();
    return application;
  });
  ASSERT_TRUE(simulation.run_until([&] { return cluster.is_healthy(); }));
  int ready_count = 0;
  for (int count = 0; count < 100; ++count) {
    simulation.run_for(23ms);
    ready_count += cluster.get_machine(0, 2).find_replica()->is_ready();
  }
  ASSERT_GT(ready_count, 0);
  EXPECT_EQ(ready_count, 100);
}

}  // namespace
}  // namespace crpc::replication::test
