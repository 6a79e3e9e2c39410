#pragma once

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {

inline constexpr MethodId kAddedMethod = 3;

class ApplicationUpgradeFixture : public ShardFixture {
 protected:
  void restart_replica(std::size_t index) {
    ASSERT_TRUE(get_replica(index).drain(5s));
    get_replica(index).stop();
    get_node(index).start();
  }
  /// The procedure of docs/upgrades.md. It stops at a replica that does not become ready.
  bool roll_out() {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      restart_replica(index);
      if (!simulation.run_until([this] { return cluster->is_healthy(); }, 5s)) return false;
      simulation.run_for(20ms);
    }
    return cluster->is_healthy();
  }
  static void add_command(ListReplica& application) { application.replica.register_command(kAddedMethod); }
  std::size_t count_failed_replicas() {
    std::size_t count = 0;
    for (std::size_t index = 0; index < kReplicaCount; ++index)
      count += get_replica(index).get_status().role == ReplicaRole::kFailed ? 1 : 0;
    return count;
  }
};

}  // namespace crpc::replication::test
