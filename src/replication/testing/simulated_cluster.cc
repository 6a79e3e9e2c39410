#include <deque>

#include "crpc/replication/testing.h"
#include "replication/service/peer_route.h"
#include "replication/testing/simulated_host.h"
#include "runtime/thread_group.h"
#include "testing/virtual_node.h"

namespace crpc::replication::testing {

struct SimulatedCluster::State : std::enable_shared_from_this<State> {
  State(crpc::testing::Simulation& owner, const ClusterOptions& cluster_options,
        ReplicaFactory replica_factory)
      : simulation(owner), options(cluster_options), factory(std::move(replica_factory)) {}

  MachineState& add_machine(std::uint32_t shard_index);

  crpc::testing::Simulation& simulation;
  const ClusterOptions options;
  const ReplicaFactory factory;
  const std::string service{options.replica.server.service_name.get_text()};
  const detail::TaskScheduler scheduler = [&owner = simulation](Duration delay, std::function<void()> task) {
    owner.schedule_task(delay, std::move(task));
  };
  detail::FaultGenerator generator{options.seed};
  detail::SimulatedStore store{scheduler, generator.draw_integer()};
  std::vector<std::shared_ptr<MachineState>> machines;
  std::vector<std::array<MachineState*, kReplicaCount>> shards;
};

class SimulatedCluster::MachineState final : public Machine {
 public:
  MachineState(State& cluster, std::uint32_t shard_index)
      : cluster_(cluster),
        shard_index_(shard_index),
        index_(cluster.machines.size()),
        resources_{cluster.store, detail::SimulatedDisk(cluster.scheduler, cluster.generator.draw_integer()),
                   detail::FaultGenerator(cluster.generator.draw_integer()), cluster.simulation} {}

  /// The node is not running afterwards: its address must first be in the store.
  void create_node(const std::weak_ptr<MachineState>& self) {
    ShardRecord record;
    record.shard_index = shard_index_;
    record.shard_count = cluster_.options.shard_count;
    const auto start_process = [self](Server& server, Client& client) -> std::shared_ptr<void> {
      const std::shared_ptr<MachineState> machine = self.lock();
      return machine && machine->node_ != nullptr ? machine->start_replica(server, client) : nullptr;
    };
    crpc::testing::Node& node = cluster_.simulation.add_service(
        start_process, detail::make_server_options(cluster_.options.replica, record),
        detail::make_log_thread_options(cluster_.options.replica), cluster_.options.hardware);
    node.crash();
    static_cast<crpc::detail::VirtualNode&>(node).set_client_service_name(detail::kLogServiceName);
    node_ = &node;
  }

  crpc::testing::Node& get_node() override { return *node_; }
  Replica* find_replica() override {
    return node_->is_running() && !hosts_.empty() ? hosts_.back().find_replica() : nullptr;
  }
  std::uint32_t get_shard_index() const override { return shard_index_; }

  void lose_power() override {
    resources_.disk.crash();
    node_->crash();
  }
  void erase_disk() override {
    lose_power();
    resources_.disk.erase();
  }
  void restore_disk() override {
    lose_power();
    resources_.disk.restore_image(disk_backup_);
  }
  void roll_back_disk() override {
    lose_power();
    resources_.disk.roll_back_to_image(disk_backup_);
  }
  void back_up_disk() override { disk_backup_ = resources_.disk.save_image(); }
  void set_disk_capacity(std::uint64_t byte_count) override { resources_.disk.set_capacity(byte_count); }
  void set_disk_delay(Duration max_delay) override {
    resources_.disk.set_options({.min_delay = max_delay / 10, .max_delay = max_delay});
  }
  void set_store_reachable(bool is_reachable) override { cluster_.store.set_reachable(index_, is_reachable); }
  void set_wall_clock_offset(Duration offset) override { resources_.wall_clock_offset = offset; }

 private:
  std::shared_ptr<void> start_replica(Server& server, Client& client) {
    ReplicaOptions options = cluster_.options.replica;
    options.server.listen = node_->get_address().to_string();
    options.store = cluster_.store.connect_client(index_);
    options.host = &hosts_.emplace_back(resources_, server, client);
    // The simulation may release the application after the cluster's destruction, and the Replica uses its
    // host.
    struct Process {
      std::shared_ptr<State> cluster;
      std::shared_ptr<void> application;
    };
    return std::make_shared<Process>(Process{cluster_.shared_from_this(), cluster_.factory(options)});
  }

  State& cluster_;
  const std::uint32_t shard_index_;
  const std::size_t index_;
  detail::MachineResources resources_;
  detail::DiskImage disk_backup_;
  crpc::testing::Node* node_ = nullptr;
  /// One for each process so far.
  std::deque<detail::SimulatedHost> hosts_;
};

SimulatedCluster::MachineState& SimulatedCluster::State::add_machine(std::uint32_t shard_index) {
  const auto machine = std::make_shared<MachineState>(*this, shard_index);
  machines.push_back(machine);
  machine->create_node(machine);
  return *machine;
}

SimulatedCluster::SimulatedCluster(crpc::testing::Simulation& simulation, const ClusterOptions& options,
                                   ReplicaFactory factory)
    : state_(std::make_shared<State>(simulation, options, std::move(factory))) {
  if (!state_->factory) throw Error("SimulatedCluster: the factory is empty");
  crpc::detail::check_option_range("shard_count", options.shard_count, 1, 1000);
  std::vector<ShardAddresses> addresses(options.shard_count);
  state_->shards.resize(options.shard_count);
  for (std::uint32_t shard_index = 0; shard_index < options.shard_count; ++shard_index) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      state_->shards[shard_index][index] = &state_->add_machine(shard_index);
      addresses[shard_index][index] = state_->shards[shard_index][index]->get_node().get_address();
    }
  }
  state_->store.create_cluster(state_->service, addresses);
  try {
    for (const auto& machine : state_->machines) machine->get_node().start();
  } catch (...) {
    for (const auto& machine : state_->machines) machine->get_node().crash();
    throw;
  }
}

SimulatedCluster::~SimulatedCluster() {
  for (const auto& machine : state_->machines) machine->get_node().crash();
}

Machine& SimulatedCluster::get_machine(std::uint32_t shard_index, std::size_t replica_index) {
  crpc::detail::check_option_range("shard_index", shard_index, 0, state_->options.shard_count - 1);
  crpc::detail::check_option_range("replica_index", replica_index, 0, kReplicaCount - 1);
  return *state_->shards[shard_index][replica_index];
}

Machine* SimulatedCluster::find_primary(std::uint32_t shard_index) {
  Machine* primary = nullptr;
  Epoch epoch = 0;
  for (const auto& machine : state_->machines) {
    if (machine->get_shard_index() != shard_index || machine->get_node().is_paused()) continue;
    const Replica* replica = machine->find_replica();
    if (replica == nullptr) continue;
    if (const ReplicaStatus status = replica->get_status(); status.is_serving && status.epoch > epoch) {
      primary = machine.get();
      epoch = status.epoch;
    }
  }
  return primary;
}

bool SimulatedCluster::is_healthy() {
  for (std::uint32_t shard_index = 0; shard_index < state_->options.shard_count; ++shard_index) {
    Machine* primary = find_primary(shard_index);
    if (primary == nullptr) return false;
    const ReplicaStatus primary_status = primary->find_replica()->get_status();
    if (!primary_status.is_healthy) return false;
    for (MachineState* machine : state_->shards[shard_index]) {
      const Replica* replica = machine->find_replica();
      if (replica == nullptr || machine->get_node().is_paused()) return false;
      const ReplicaStatus status = replica->get_status();
      if (!status.is_ready || status.epoch != primary_status.epoch) return false;
    }
  }
  return true;
}

ServerName SimulatedCluster::get_seeds() {
  std::vector<Address> addresses;
  for (MachineState* machine : state_->shards.front()) addresses.push_back(machine->get_node().get_address());
  return ServerName(std::move(addresses));
}

Machine& SimulatedCluster::replace_machine(std::uint32_t shard_index, std::size_t replica_index) {
  const Address old_address = get_machine(shard_index, replica_index).get_node().get_address();
  MachineState& machine = state_->add_machine(shard_index);
  state_->shards[shard_index][replica_index] = &machine;
  std::vector<ShardRecord> records = get_records();
  for (ShardRecord& record : records) {
    if (record.shard_index != shard_index) continue;
    std::ranges::replace(record.addresses, old_address, machine.get_node().get_address());
    ++record.revision;
  }
  state_->store.overwrite_records(state_->service, std::move(records));
  machine.get_node().start();
  return machine;
}

void SimulatedCluster::set_store_available(bool is_available) { state_->store.set_available(is_available); }

void SimulatedCluster::set_store_faults(const StoreFaultOptions& faults) {
  state_->store.set_faults({.min_delay = faults.max_delay / 10,
                            .max_delay = faults.max_delay,
                            .request_loss_probability = faults.loss_probability,
                            .reply_loss_probability = faults.loss_probability,
                            .late_copy_probability = faults.late_copy_probability});
}

std::vector<ShardRecord> SimulatedCluster::get_records() const {
  return state_->store.get_records(state_->service);
}

void SimulatedCluster::set_records(std::vector<ShardRecord> records) {
  const std::vector<ShardRecord> previous = get_records();
  if (!previous.empty() && !records.empty() && previous.front().cluster_id != records.front().cluster_id)
    return state_->store.overwrite_records(state_->service, std::move(records));
  state_->store.set_records(state_->service, std::move(records));
}

}  // namespace crpc::replication::testing
