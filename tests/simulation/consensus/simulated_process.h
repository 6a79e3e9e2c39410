#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "replication/consensus/consensus.h"
#include "simulation/consensus/model_state.h"
#include "simulation/consensus/observed_storage.h"
#include "simulation/consensus/safety_checker.h"

namespace crpc::replication::detail::simulation {

class SimulatedShard;

/// One life of a replica: the real Consensus, a ModelState, and the thread that drives them.
class SimulatedProcess final : public ConsensusHost {
 public:
  SimulatedProcess(SimulatedShard& shard, std::size_t node_index, MemberId id);

  MemberId get_id() const { return id_; }
  Consensus& get_consensus() { return *consensus_; }
  const ModelState& get_state() const { return state_; }
  /// Applies to the sources and sinks that are created from now on.
  void set_snapshot_shape(const SnapshotShape& shape) { state_.set_shape(shape); }
  /// Unless it serves, it applies at most one entry per `apply_time`.
  void set_apply_time(Duration apply_time) { apply_time_ = apply_time; }
  bool is_paused() const { return pause_count_ > 0; }
  /// The last entry that it has on disk, or in memory if it has no disk. Entries without the state that
  /// precedes them count for nothing.
  LogPosition get_stored_position();
  /// The requests that have no response yet.
  std::size_t count_open_requests() const { return open_request_count_; }

  /// Runs `input` and then one turn of the thread, at once or at the end of a pause.
  template <class Input>
  void run_input(Input input) {
    if (is_paused()) {
      paused_inputs_.emplace_back(std::move(input));
    } else {
      input();
      run_turn();
    }
  }
  void receive_request(std::size_t sender_index, MemberId sender_id, const Buffer& request);
  void receive_response(const Buffer& response);
  /// Appends an entry of `payload_bytes`, at least 8, if the process is a primary that can.
  void submit_command(std::size_t payload_bytes);
  /// Sends the swap of a clean stop, if there is one. Kill the process next.
  void store_final_commit();
  void submit_query();
  void pause_for(Duration duration);
  /// From now on the clock runs `rate` times as fast, after a step of `jump`.
  void change_clock(int rate, Duration jump);

  void send_request(const Address& peer, Lane lane, const Buffer& request) override;
  void send_response(RequestToken token, const Buffer& response) override;
  void read_record(StoreRequestId id) override;
  void swap_record(StoreRequestId id, const ShardRecord& expected, const ShardRecord& replacement) override;
  std::unique_ptr<SnapshotSource> create_snapshot_source() override;
  std::unique_ptr<SnapshotSink> create_snapshot_sink() override;
  bool is_snapshot_ending() override { return state_.is_snapshot_ending(); }

 private:
  struct Query {
    BarrierId barrier = 0;
    LogIndex read_index = 0;
    HistoryMoment arrival;
  };

  TimePoint read_clock() const;
  ConfigurationStore::ReplyCallback create_store_callback(StoreRequestId id);
  /// Runs `task` with this process, if it is still alive then.
  template <class Task>
  void schedule_task(Duration delay, Task task);
  void run_turn();
  /// Returns nothing while the previous entry still takes its time.
  std::optional<CommittedEntry> take_due_entry();
  void observe_role();
  void observe_safe_position();

  SimulatedShard& shard_;
  std::size_t node_index_;
  MemberId id_;
  Duration clock_offset_{std::chrono::hours(1)};
  int clock_rate_ = 1;
  ModelState state_;
  std::shared_ptr<ConfigurationStore> store_;
  std::unique_ptr<ObservedStorage> storage_;
  std::optional<Consensus> consensus_;

  Duration apply_time_{};
  Duration last_apply_time_{};
  bool has_timer_ = false;
  int pause_count_ = 0;
  std::vector<std::function<void()>> paused_inputs_;
  std::size_t open_request_count_ = 0;
  Epoch epoch_ = 0;
  LogPosition safe_position_;
  ConsensusRole role_ = ConsensusRole::kBackup;
  std::deque<Query> queries_;
};

}  // namespace crpc::replication::detail::simulation
