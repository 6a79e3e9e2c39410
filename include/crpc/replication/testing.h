#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "crpc/replication/replica.h"
#include "crpc/testing.h"

/// Runs the shards of an application's own StateMachine in a crpc::testing::Simulation, with a simulated
/// store and disks. Link with crpc::replication_testing.
namespace crpc::replication::testing {

/// Runs at every start of a replica's process. It constructs a Replica with `options`, registers the methods
/// and starts it. It returns what owns the Replica and its StateMachine, which is released when the process
/// has ended. It may change any option but `server`, `store` and `host`.
using ReplicaFactory = std::function<std::shared_ptr<void>(const ReplicaOptions& options)>;

struct ClusterOptions {
  /// `server.service_name` is required. `server.listen`, `store` and `host` are ignored. Any `data_directory`
  /// gives each machine a simulated disk.
  ReplicaOptions replica{};
  std::uint32_t shard_count = 1;
  /// Seeds the member ids, and the delays and faults of the store and the disks.
  std::uint64_t seed = 1;
  crpc::testing::HardwareOptions hardware{};
};

struct StoreFaultOptions {
  /// A request, and then its reply, each take up to this long.
  Duration max_delay = std::chrono::milliseconds(2);
  /// Of each request, and of each reply.
  double loss_probability = 0;
  /// A write arrives again up to 0.5 s later, even if it was lost or its sender has crashed.
  double late_copy_probability = 0;
};

/// The machine of one replica.
class Machine {
 public:
  /// Crashes, pauses and restarts the process. A crash leaves the disk as SIGKILL does.
  virtual crpc::testing::Node& get_node() = 0;
  /// Returns null while the process is not running.
  virtual Replica* find_replica() = 0;
  virtual std::uint32_t get_shard_index() const = 0;

  /// Each of these four crashes the process. After a power loss, what was not synced is lost or torn.
  virtual void lose_power() = 0;
  virtual void erase_disk() = 0;
  /// Replaces the disk with its contents at the last back_up_disk, or at first with an empty one.
  virtual void restore_disk() = 0;
  /// The same as a snapshot of the whole disk, which the replica cannot tell from the original.
  virtual void roll_back_disk() = 0;
  virtual void back_up_disk() = 0;
  /// A write beyond `byte_count` fails.
  virtual void set_disk_capacity(std::uint64_t byte_count) = 0;
  /// A sync takes from a tenth of `max_delay` up to all of it. At first that is 500 us.
  virtual void set_disk_delay(Duration max_delay) = 0;

  virtual void set_store_reachable(bool is_reachable) = 0;
  /// Sets how far this machine's wall clock is ahead of the others. It may be negative.
  virtual void set_wall_clock_offset(Duration offset) = 0;

 protected:
  ~Machine() = default;
};

class SimulatedCluster {
 public:
  /// Creates the service in a new store, and starts three machines per shard. They serve once the simulation
  /// has run for a moment; see is_healthy. `simulation` outlives this object. Throws Error.
  SimulatedCluster(crpc::testing::Simulation& simulation, const ClusterOptions& options,
                   ReplicaFactory factory);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  /// Crashes every machine.
  ~SimulatedCluster();

  /// Returns the machine at one of a shard's three addresses. Throws Error if an index is out of range.
  Machine& get_machine(std::uint32_t shard_index, std::size_t replica_index);
  /// Returns the machine that serves the shard in the highest epoch and is not paused, or null.
  Machine* find_primary(std::uint32_t shard_index = 0);
  /// True if every shard is served, and each of its three machines runs a current member.
  bool is_healthy();
  /// For ShardedSession: the addresses of the first shard.
  ServerName get_seeds();

  /// As `crpc shard replace`: starts a new machine, which takes over the role of get_machine(`shard_index`,
  /// `replica_index`). The old one keeps running.
  Machine& replace_machine(std::uint32_t shard_index, std::size_t replica_index);

  void set_store_available(bool is_available);
  void set_store_faults(const StoreFaultOptions& faults);
  /// These two read and replace the store's contents at once. Earlier records, or none, simulate its
  /// restoration from a backup, and records with another cluster_id a new creation.
  std::vector<ShardRecord> get_records() const;
  void set_records(std::vector<ShardRecord> records);

 private:
  struct State;
  class MachineState;

  std::shared_ptr<State> state_;
};

}  // namespace crpc::replication::testing
