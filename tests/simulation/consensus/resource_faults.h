#pragma once

#include <algorithm>

#include "simulation/consensus/simulated_shard.h"

namespace crpc::replication::detail::simulation {

/// Makes the processes of a SimulatedShard apply slowly, receive slowly and fail their snapshots, beside a
/// FaultSchedule. A fault lasts until the next one on its node, so it can span a whole phase.
class ResourceFaults {
 public:
  ResourceFaults(SimulatedShard& shard, std::uint64_t seed)
      : shard_(shard), random_(seed), timeout_(shard.get_options().consensus.election_timeout) {
    schedule_fault();
  }

  void start_faults() { is_active_ = true; }
  void end_faults() {
    is_active_ = false;
    for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index)
      set_resources(node_index, {}, {}, shard_.get_options().snapshot);
  }
  /// Most commands are small, and some exceed the log's limits.
  std::size_t draw_payload_bytes() {
    if (!random_.draw_event(large_probability_)) return 8;
    return random_.draw_integer(
        8, std::min<std::uint64_t>(2 * shard_.get_options().consensus.max_log_bytes, 16 << 10));
  }

 private:
  void schedule_fault() {
    shard_.get_events().schedule_task(random_.draw_duration({}, max_fault_gap_), [this] {
      if (is_active_) inject_fault(random_.draw_integer(0, kNodeCount - 1));
      schedule_fault();
    });
  }

  void inject_fault(std::size_t node_index) {
    SnapshotShape shape = shard_.get_options().snapshot;
    shape.is_cancellation_slow = random_.draw_event(0.5);
    if (random_.draw_event(0.3)) shape.chunk_time = random_.draw_duration({}, 2 * timeout_);
    if (random_.draw_event(0.3)) shape.failing_chunk_index = random_.draw_integer(0, shape.chunk_count - 1);
    const Duration apply_time = random_.draw_event(0.4) ? random_.draw_duration({}, timeout_) : Duration{};
    const Duration byte_time =
        random_.draw_event(0.3) ? random_.draw_duration({}, std::chrono::microseconds(4)) : Duration{};
    shard_.print_trace("{} needs {} ns per entry, {} per byte and {} per chunk; its snapshots {}",
                       get_node_name(node_index), apply_time.count(), byte_time.count(),
                       shape.chunk_time.count(), shape.failing_chunk_index ? "fail" : "work");
    set_resources(node_index, apply_time, byte_time, shape);
  }

  void set_resources(std::size_t node_index, Duration apply_time, Duration byte_time,
                     const SnapshotShape& shape) {
    shard_.set_byte_time(node_index, byte_time);
    if (SimulatedProcess* process = shard_.get_process(node_index)) {
      process->set_apply_time(apply_time);
      process->set_snapshot_shape(shape);
    }
  }

  SimulatedShard& shard_;
  FaultGenerator random_;
  const Duration timeout_;
  const Duration max_fault_gap_ = timeout_ * (1 << random_.draw_integer(0, 3));
  const double large_probability_ = random_.draw_event(0.5) ? 0 : 0.1;
  bool is_active_ = false;
};

}  // namespace crpc::replication::detail::simulation
