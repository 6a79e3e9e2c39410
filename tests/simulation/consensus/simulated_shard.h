#pragma once

#include <fmt/format.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/testing/simulated_disk.h"
#include "replication/testing/simulated_store.h"
#include "simulation/consensus/event_queue.h"
#include "simulation/consensus/safety_checker.h"
#include "simulation/consensus/simulated_process.h"

namespace crpc::replication::detail::simulation {

/// A shard starts on the first three nodes, and can move to the others.
inline constexpr std::size_t kNodeCount = 5;
inline constexpr const char* kService = "model";

Address get_node_address(std::size_t node_index);
std::size_t get_node_index(const Address& address);
inline char get_node_name(std::size_t node_index) { return static_cast<char>('A' + node_index); }

/// Formats a record for a trace.
struct RecordText {
  const ShardRecord& record;

  std::string to_string() const;
};

struct NetworkFaults {
  Duration min_delay = std::chrono::microseconds(50);
  Duration max_delay = std::chrono::microseconds(100);
  double loss_probability = 0;
  double duplicate_probability = 0;
  /// Such a message, and each duplicate, takes up to max_late_delay longer.
  double late_probability = 0;
  Duration max_late_delay = std::chrono::milliseconds(300);
};

struct ShardOptions {
  bool has_disks = false;
  /// The address and the member id are ignored.
  ConsensusOptions consensus{};
  SnapshotShape snapshot{};
  NetworkFaults network{};
  /// 1 prints faults, roles and records, and 2 also each message.
  int trace_level = 0;
};

struct ShardCounters {
  std::uint64_t submitted_commands = 0;
  std::uint64_t committed_commands = 0;
  std::uint64_t answered_queries = 0;
  std::uint64_t takeovers = 0;
  std::uint64_t member_changes = 0;
  std::uint64_t snapshots = 0;
  /// By Lane.
  std::array<std::uint64_t, 3> request_bytes{};
};

/// The moments at which a fault is most likely to find a bug.
enum class ShardEvent { kEpochSwap, kMemberSwap, kRecordWrite, kCandidacy, kTakeover, kCommit, kSnapshot };

/// The nodes, network, store and disks of one shard, in virtual time. Running it throws Violation.
class SimulatedShard {
 public:
  static constexpr unsigned kAllLanes = 7;

  /// Creates the record, and starts no process.
  SimulatedShard(std::uint64_t seed, const ShardOptions& options);
  ~SimulatedShard();

  const ShardOptions& get_options() const { return options_; }
  EventQueue& get_events() { return events_; }
  FaultGenerator& get_random() { return random_; }
  SimulatedStore& get_store() { return store_; }
  SimulatedDisk& get_disk(std::size_t node_index) { return disks_[node_index]; }
  SafetyChecker& get_checker() { return checker_; }
  ShardCounters& get_counters() { return counters_; }
  /// The shard's records, oldest first, even if the store has lost them.
  const std::vector<ShardRecord>& get_written_records() const { return written_records_; }
  std::optional<ShardRecord> get_stored_record() const;

  /// These return null if there is none.
  SimulatedProcess* get_process(std::size_t node_index) { return processes_[node_index].get(); }
  SimulatedProcess* find_process(std::size_t node_index, MemberId id);
  /// Returns the node of the primary with the highest epoch.
  std::optional<std::size_t> find_primary();
  /// Whether that primary is healthy, and every member is alive and ready.
  bool is_healthy();

  void start_process(std::size_t node_index);
  /// As SIGKILL.
  void kill_process(std::size_t node_index);
  /// Adds `change`, 1 or -1, to the count of partitions that block the lanes in `lane_mask`, in one
  /// direction. Responses travel in Lane::kControl.
  void block_link(std::size_t sender_index, std::size_t receiver_index, unsigned lane_mask, int change);
  /// Both directions, to all other nodes.
  void block_node(std::size_t node_index, int change);
  void set_network_faults(const NetworkFaults& faults) { options_.network = faults; }
  /// For the processes that start from now on.
  void set_election_timeout(Duration timeout) { options_.consensus.election_timeout = timeout; }
  /// The link to the node then takes `byte_time` per byte. Each lane has a queue of its own.
  void set_byte_time(std::size_t node_index, Duration byte_time) { links_[node_index] = {byte_time}; }
  /// Requests for which `filter` returns false are lost.
  void set_request_filter(std::function<bool(const Buffer&)> filter) { request_filter_ = std::move(filter); }
  /// As 'crpc shard replace'.
  void set_addresses(const ShardAddresses& addresses);
  /// The checker accepts a loss when the next recovery's record is written.
  void expect_lossy_recovery() { expects_loss_ = true; }
  /// The same, only for a recovery from the process `id`.
  void set_loss_accepted(MemberId id, bool is_accepted) { accepted_losses_[id] = is_accepted; }
  /// Whether a record that was created anew has got members that were all empty.
  bool has_started_other_cluster() const { return has_started_other_cluster_; }
  /// For a recovery whose epoch may be below those of the history that it discards.
  void forget_history();
  /// For a store whose records may continue two histories, so that no one set of members is the shard's.
  void end_majority_checks() { checks_majority_ = false; }
  void set_event_observer(std::function<void(ShardEvent, std::size_t node_index)> observer) {
    observer_ = std::move(observer);
  }

  // For SimulatedProcess.
  void send_request(std::size_t sender_index, std::size_t receiver_index, Lane lane, const Buffer& request);
  void send_response(std::size_t sender_index, std::size_t receiver_index, MemberId receiver_id,
                     const Buffer& response);
  void record_applied_entry(std::size_t node_index, Epoch epoch, const CommittedEntry& committed,
                            std::uint64_t hash);
  void report_event(ShardEvent event, std::size_t node_index);

  bool is_tracing() const { return options_.trace_level > 0; }
  template <class... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing()) print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Packet {
    std::size_t sender_index = 0;
    std::size_t receiver_index = 0;
    /// The process that has sent the request.
    MemberId requester_id = 0;
    bool is_request = false;
    Buffer message;
  };

  struct Link {
    Duration byte_time{};
    /// By Lane.
    std::array<Duration, 3> idle_times{};
  };

  void print_line(const std::string& text) const;
  void send_packet(const Packet& packet, Lane lane);
  void schedule_packet(const Packet& packet, Duration queue_delay, bool is_late);
  void deliver_packet(const Packet& packet);
  LogPosition get_stored_position(const Member& member);
  void check_majority();
  void observe_write(const ShardRecord& record);

  ShardOptions options_;
  EventQueue events_;
  FaultGenerator random_;
  SafetyChecker checker_;
  ShardCounters counters_;
  SimulatedStore store_;
  std::shared_ptr<ConfigurationStore> operator_store_;
  std::vector<ShardRecord> written_records_;
  /// A majority of these must have stored each committed entry.
  std::array<Member, kReplicaCount> current_members_{};
  bool expects_loss_ = false;
  std::map<MemberId, bool> accepted_losses_;
  /// That of the first record with an epoch. Even a swap on a restored record binds its members to that
  /// cluster.
  ClusterId first_cluster_id_ = 0;
  bool has_started_other_cluster_ = false;
  bool checks_majority_ = true;
  std::vector<SimulatedDisk> disks_;
  std::array<std::array<std::array<int, 3>, kNodeCount>, kNodeCount> block_counts_{};
  std::array<Link, kNodeCount> links_{};
  std::vector<Packet> packets_;
  std::vector<std::size_t> free_packet_slots_;
  std::function<void(ShardEvent, std::size_t)> observer_;
  std::function<bool(const Buffer&)> request_filter_;
  MemberId last_member_id_ = 0;
  /// What each process had stored when it stopped.
  std::map<MemberId, LogPosition> final_positions_;
  std::array<std::unique_ptr<SimulatedProcess>, kNodeCount> processes_;
};

}  // namespace crpc::replication::detail::simulation

template <>
struct fmt::formatter<crpc::replication::detail::simulation::RecordText> : fmt::formatter<std::string> {
  auto format(const crpc::replication::detail::simulation::RecordText& text,
              fmt::format_context& context) const {
    return fmt::formatter<std::string>::format(text.to_string(), context);
  }
};
