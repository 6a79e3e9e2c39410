#pragma once

#include <functional>
#include <random>
#include <set>

#include "simulation/replication/bank_cluster.h"
#include "simulation/run_seed.h"

namespace crpc::replication::test {

struct FaultScheduleOptions {
  std::uint64_t seed = 1;
  Duration mean_interval = std::chrono::milliseconds(100);
  bool has_disks = false;
  /// Also destroys more copies than a shard can survive. It may then refuse calls for good.
  bool exceeds_tolerance = false;
  /// What a link returns to after a fault.
  crpc::testing::LinkOptions link{};
  /// The replicas accept each, and the clients change between them.
  std::vector<ClusterKey> keys{};
};

/// Injects random faults into a cluster and its clients. They overlap, and each ends by itself.
class FaultSchedule {
 public:
  /// `trace` gets a line for each fault. The arguments outlive the schedule, and it outlives the simulation's
  /// last step.
  FaultSchedule(crpc::testing::Simulation& simulation, BankCluster& cluster,
                std::vector<crpc::testing::Node*> clients, const FaultScheduleOptions& options,
                std::function<void(const std::string&)> trace);

  /// Starts no further fault.
  void stop_faults() { is_stopped_ = true; }
  bool has_active_fault() const { return active_count_ > 0; }
  /// For the simulation's send filter.
  bool is_blocked(const crpc::testing::Datagram& datagram) const;

  bool has_exceeded_tolerance() const { return has_exceeded_tolerance_; }
  Duration get_longest_client_pause() const { return longest_client_pause_; }
  const simulation::EventCounts& get_counts() const { return counts_; }

 private:
  using Node = crpc::testing::Node;
  using Machine = testing::Machine;
  using Host = decltype(Address::ip);

  std::size_t draw_index(std::size_t count) { return generator_() % count; }
  /// Log-uniform.
  Duration draw_duration(Duration min_duration, Duration max_duration);
  Duration draw_fault_duration();
  /// The primary is as likely as the two backups together.
  Machine& draw_machine(std::uint32_t shard_index);
  std::vector<Node*> list_peers(const Machine& machine);

  void schedule_next_fault();
  void inject_fault();
  /// Counts and traces a fault, and runs `undo` after `duration`.
  void begin_fault(std::string_view name, const Node* node, Duration duration, std::function<void()> undo);
  /// Returns false if the shard could not survive the loss of a further copy of its state.
  bool try_lose_copy(std::uint32_t shard_index);
  /// The same for the end of a process that keeps its disk.
  bool try_end_process(std::uint32_t shard_index);
  void release_shard(std::uint32_t shard_index) {
    reserved_shards_.erase(reserved_shards_.find(shard_index));
  }

  void crash_machine(Machine& machine);
  void damage_disk(Machine& machine);
  void fill_disk(Machine& machine);
  void cut_power(std::uint32_t shard_index);
  void drain_machine(Machine& machine);
  void replace_machine(std::uint32_t shard_index);
  void pause_node(Node& node, Duration duration);
  /// Each direction to each of `peers` is blocked, or one direction to all of them.
  void partition_node(const Node& node, const std::vector<Node*>& peers);
  void degrade_link(const Node& first, const Node& second);
  void disturb_store(Machine& machine);
  void disturb_client();
  void restart_later(std::string_view name, Node& node);
  /// Keeps a fault active until `condition` holds or `timeout` passes, and then runs `task`.
  void await_condition(const std::function<bool()>& condition, Duration timeout,
                       const std::function<void()>& task);

  crpc::testing::Simulation& simulation_;
  BankCluster& cluster_;
  testing::SimulatedCluster& machines_;
  const std::vector<Node*> clients_;
  const FaultScheduleOptions options_;
  const std::function<void(const std::string&)> trace_;
  std::mt19937_64 generator_;
  std::multiset<std::pair<Host, Host>> blocked_links_;
  /// Shards with a fault that will lose a copy later.
  std::multiset<std::uint32_t> reserved_shards_;
  /// Shards that may not be able to make a cold start, because a disk was damaged since they were healthy.
  std::set<std::uint32_t> damaged_shards_;
  std::size_t active_count_ = 0;
  Duration longest_client_pause_{};
  simulation::EventCounts counts_;
  bool has_exceeded_tolerance_ = false;
  bool is_stopped_ = false;
};

}  // namespace crpc::replication::test
