#pragma once

#include <map>

#include "crpc/replication/testing.h"
#include "simulation/replication/bank_workload.h"
#include "simulation/replication/resource_model.h"

namespace crpc::replication::test {

inline constexpr const char* kBankService = "bank";

/// Simulated shards of BankStateMachine. It compares what each replica applies with what the others did.
class BankCluster {
 public:
  /// Sets the service name of `options`. `simulation` outlives the cluster.
  BankCluster(crpc::testing::Simulation& simulation, testing::ClusterOptions options);

  testing::SimulatedCluster& get_machines() { return machines_; }
  std::uint32_t get_shard_count() const { return static_cast<std::uint32_t>(commands_.size()); }
  /// Returns, by shard, every command that any replica has applied.
  const std::vector<std::vector<BankOperation>>& get_commands() const { return commands_; }
  /// Returns the disagreements between replicas so far, and the running ones that now lack commands.
  std::vector<std::string> check_replicas(bool requires_all_commands);
  /// Returns a line for each machine of the shards, with its status.
  std::string describe_replicas();

  /// Applies to every process on `machine`, from its next operation on.
  ResourceModel& get_resource_model(testing::Machine& machine);

  /// Asks the primary to hand over, as an operator does. Does nothing without a primary.
  void start_handover(std::uint32_t shard_index);

 private:
  struct Process;

  std::shared_ptr<void> start_process(const ReplicaOptions& options);
  void record_command(std::uint32_t shard_index, const std::vector<BankOperation>& commands);

  crpc::testing::Node& operator_node_;
  std::vector<std::vector<BankOperation>> commands_;
  std::vector<std::string> violations_;
  std::map<const Replica*, const BankStateMachine*> state_machines_;
  /// By the address of the machine. Processes share them, because the simulation may release those later.
  std::map<std::string, std::shared_ptr<ResourceModel>> resource_models_;
  testing::SimulatedCluster machines_;
};

}  // namespace crpc::replication::test
