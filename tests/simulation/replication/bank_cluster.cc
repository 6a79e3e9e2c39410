#include "simulation/replication/bank_cluster.h"

#include <fmt/format.h>

#include "crpc/replication/administration.h"

namespace crpc::replication::test {
namespace {

const testing::ClusterOptions& name_bank_service(testing::ClusterOptions& options) {
  options.replica.server.service_name = kBankService;
  return options;
}

crpc::testing::NodeOptions make_operator_options(const Credentials& credentials) {
  if (credentials.get_keys().empty()) return {};
  return {.credentials = credentials};
}

}  // namespace

struct BankCluster::Process {
  Process(BankCluster& cluster, const ReplicaOptions& options)
      : state_machine([this, &cluster](const std::vector<BankOperation>& commands) {
          cluster.record_command(replica.get_shard_index(), commands);
        }),
        resource_model(
            cluster.resource_models_.try_emplace(options.server.listen, std::make_shared<ResourceModel>())
                .first->second),
        resource_state_machine(state_machine, *resource_model),
        replica(resource_state_machine, options) {}

  BankStateMachine state_machine;
  std::shared_ptr<ResourceModel> resource_model;
  ResourceStateMachine resource_state_machine;
  Replica replica;
};

BankCluster::BankCluster(crpc::testing::Simulation& simulation, testing::ClusterOptions options)
    : operator_node_(simulation.add_client(make_operator_options(options.replica.server.credentials))),
      commands_(options.shard_count),
      machines_(simulation, name_bank_service(options),
                [this](const ReplicaOptions& replica_options) { return start_process(replica_options); }) {}

std::shared_ptr<void> BankCluster::start_process(const ReplicaOptions& options) {
  // No fault of these clusters is a rollback that only a client notices.
  ReplicaOptions checked_options = options;
  checked_options.on_status_change = [this,
                                      callback = options.on_status_change](const ReplicaStatus& status) {
    if (!status.reported_loss.empty()) violations_.push_back(status.reported_loss);
    if (callback) callback(status);
  };
  const auto process = std::make_shared<Process>(*this, checked_options);
  state_machines_[&process->replica] = &process->state_machine;
  BankStateMachine::register_methods(process->replica);
  process->replica.start();
  return process;
}

void BankCluster::record_command(std::uint32_t shard_index, const std::vector<BankOperation>& commands) {
  std::vector<BankOperation>& known_commands = commands_[shard_index];
  if (commands.size() == known_commands.size() + 1) return known_commands.push_back(commands.back());
  if (violations_.empty() &&
      (commands.size() > known_commands.size() || commands.back() != known_commands[commands.size() - 1])) {
    violations_.push_back(
        fmt::format("replicas of shard {} disagree on version {}, where one applied call {}", shard_index,
                    commands.size(), commands.back().call_id));
  }
}

std::vector<std::string> BankCluster::check_replicas(bool requires_all_commands) {
  std::vector<std::string> violations = violations_;
  for (std::uint32_t shard_index = 0; requires_all_commands && shard_index < get_shard_count();
       ++shard_index) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      const Replica* replica = machines_.get_machine(shard_index, index).find_replica();
      if (replica == nullptr || state_machines_.at(replica)->get_commands() == commands_[shard_index])
        continue;
      violations.push_back(fmt::format("replica {} of shard {} has {} commands, which are not the shard's {}",
                                       index, shard_index, state_machines_.at(replica)->get_commands().size(),
                                       commands_[shard_index].size()));
    }
  }
  return violations;
}

std::string BankCluster::describe_replicas() {
  std::string text;
  for (std::uint32_t shard_index = 0; shard_index < get_shard_count(); ++shard_index) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      testing::Machine& machine = machines_.get_machine(shard_index, index);
      text += fmt::format("\n  shard {} {}: ", shard_index, machine.get_node().get_address().to_string());
      if (machine.find_replica() == nullptr) {
        text += "not running";
        continue;
      }
      const ReplicaStatus status = machine.find_replica()->get_status();
      text += fmt::format("{} epoch {} ready {} serving {} last {} commit {} applied {} \"{}\" \"{}\"",
                          to_string(status.role), status.epoch, status.is_ready, status.is_serving,
                          status.last_index, status.commit_index, status.applied_index, status.reason,
                          status.store_error);
    }
  }
  return text;
}

ResourceModel& BankCluster::get_resource_model(testing::Machine& machine) {
  return *resource_models_.at(machine.get_node().get_address().to_string());
}

void BankCluster::start_handover(std::uint32_t shard_index) {
  testing::Machine* primary = machines_.find_primary(shard_index);
  if (primary == nullptr) return;
  const Session session =
      operator_node_.get_endpoint().open_session(primary->get_node().get_address(), kUnnamedSession);
  kTransferPrimary.call(session, {}, {}, [](const auto& /*result*/) {});
}

}  // namespace crpc::replication::test
