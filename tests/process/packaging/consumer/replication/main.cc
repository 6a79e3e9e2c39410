#include <crpc/replication/etcd_store.h>
#include <crpc/replication/testing.h>

namespace {

class EmptyState final : public crpc::replication::StateMachine {
  void apply_command(crpc::replication::Operation& /*command*/) override {}
  void run_query(crpc::replication::Operation& /*query*/) const override {}
  void write_snapshot(crpc::replication::SnapshotWriter& /*writer*/) const override {}
  void read_snapshot(crpc::replication::SnapshotReader& /*reader*/) override {}
};

}  // namespace

int main() {
  const auto store = crpc::replication::open_store("file:missing", crpc::replication::EtcdOptions());
  if (!crpc::replication::list_shards(*store, "empty").empty()) return 1;

  EmptyState state;
  crpc::testing::Simulation simulation;
  crpc::replication::testing::SimulatedCluster cluster(
      simulation, {.replica = {.server = {.service_name = "empty"}, .data_directory = "data"}},
      [&state](const crpc::replication::ReplicaOptions& options) {
        auto replica = std::make_shared<crpc::replication::Replica>(state, options);
        replica->start();
        return replica;
      });
  return simulation.run_until([&cluster] { return cluster.is_healthy(); }) ? 0 : 1;
}
