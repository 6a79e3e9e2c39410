#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "simulation/consensus/simulated_operator.h"

namespace crpc::replication::detail::simulation {

/// Injects overlapping faults, at random times and at a ShardEvent. Each seed draws which kinds occur and how
/// often, because a bug that needs three faults of one kind hides in an even mixture.
class FaultSchedule {
 public:
  FaultSchedule(SimulatedShard& shard, SimulatedOperator& shard_operator);

  /// Whether the store was emptied, restored, rolled back or created anew since the last record_health.
  bool has_store_lost_data() const { return has_store_lost_data_; }
  /// Whether any disk was ever replaced by a copy or a snapshot.
  bool has_restored_disk() const { return has_restored_disk_; }
  /// The shard is healthy and its store is current, so it tolerates another rolled-back disk or store.
  void record_health();
  void start_faults();
  /// Replaces the kinds of fault with moves, partitions and crashes, and with one rollback of the store's
  /// disks to any record from now on. The shard need not continue after that.
  void prepare_store_rollback();
  /// Undoes every fault that can be undone, and injects no more.
  void end_faults();
  /// Restarts the record's processes that have stopped or failed, and stops those that may leave.
  void supervise_processes();

 private:
  using Fault = void (FaultSchedule::*)(std::size_t node_index);

  Duration draw_fault_duration();
  std::size_t draw_node();
  void schedule_next_fault();
  void handle_event(ShardEvent event, std::size_t node_index);
  void inject_fault(std::size_t node_index);
  void schedule_undo(std::function<void()> undo);
  void block_link(std::size_t sender_index, std::size_t receiver_index, unsigned lane_mask);
  void stop_process(std::size_t node_index);
  void stop_leavers();
  bool is_last_majority(std::size_t node_index);
  ShardRecord draw_written_record();

  void crash_process(std::size_t node_index);
  void crash_unless_deposed_primary_runs(std::size_t node_index);
  void crash_all_processes(std::size_t node_index);
  void pause_process(std::size_t node_index);
  void isolate_node(std::size_t node_index);
  void split_network(std::size_t node_index);
  void block_one_direction(std::size_t node_index);
  void block_entries(std::size_t node_index);
  void disconnect_store(std::size_t node_index);
  void stop_store(std::size_t node_index);
  void damage_store(std::size_t node_index);
  void roll_back_store_of_healthy_shard(std::size_t node_index);
  void roll_back_store(std::size_t node_index);
  void change_clock(std::size_t node_index);
  void request_handover(std::size_t node_index);
  void request_leave(std::size_t node_index);
  void replace_address(std::size_t node_index);
  void slow_disk(std::size_t node_index);
  void fill_disk(std::size_t node_index);
  void save_disk_image(std::size_t node_index);
  void erase_disk(std::size_t node_index);
  void restore_disk_image(std::size_t node_index);
  void restore_directories(std::size_t node_index);
  void stop_primary_cleanly(std::size_t node_index);
  void restore_store_of_stopped_shard(std::size_t node_index);
  void recover_shard(std::size_t node_index);

  SimulatedShard& shard_;
  SimulatedOperator& operator_;
  FaultGenerator& random_;
  const Duration election_timeout_;
  /// A kind appears as often as its weight.
  std::vector<Fault> faults_;
  Duration mean_fault_gap_{};
  Duration max_fault_duration_{};
  std::array<double, 7> event_probabilities_{};
  /// A shard without disks is otherwise soon lost, and the rest of its run finds nothing.
  bool spares_majority_ = false;
  bool is_active_ = false;
  std::vector<std::function<void()>> undo_actions_;
  std::array<bool, kNodeCount> is_held_down_{};
  std::array<std::optional<DiskImage>, kNodeCount> disk_images_;
  /// Whether backups are copies of files. Otherwise they are snapshots of a disk, of which the protocol
  /// tolerates one.
  bool copies_files_ = false;
  bool has_outdated_disk_ = false;
  bool has_restored_disk_ = false;
  bool has_store_lost_data_ = false;
  /// A rollback of the store's disks goes unnoticed if no process remembers its record, so at most one
  /// process stops until it is repaired, and none loses its data.
  bool needs_record_witness_ = false;
  bool has_stopped_record_witness_ = false;
  /// Of the first written record that roll_back_store may choose.
  std::size_t first_rollback_index_ = 0;
  bool has_rolled_back_store_ = false;
  std::set<MemberId> requested_leaver_ids_;
  std::set<MemberId> leaver_ids_;
};

}  // namespace crpc::replication::detail::simulation
