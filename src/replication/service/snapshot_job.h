#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "replication/consensus/consensus_host.h"
#include "replication/service/replicated_state.h"

namespace crpc::replication::detail {

class SnapshotJob;

/// What a snapshot job uses of its replica. The callbacks are thread-safe.
struct SnapshotContext {
  ReplicatedState& state;
  ReplicaStatistics& statistics;
  /// Without it, the job runs on the log thread, and holds the whole snapshot in memory.
  bool has_thread;
  /// A source's thread runs on these, if any, because commits wait for the log thread. A sink's inherits the
  /// CPU of that thread, which is idle meanwhile.
  std::span<const int> source_cpus;
  /// Requests a turn of the log thread.
  std::function<void()> wake;
  /// A failed read stops the replica. A failed write only ends its copy: the state is
  /// intact, and the same failure on each replica in turn would destroy every copy of it.
  std::function<void(const std::string& reason)> report_read_failure;
  std::function<void(const std::string& reason)> report_write_failure;

  // Only the log thread uses the rest.
  /// True while a job may use `state`.
  bool is_state_lent = false;
  /// The job of a destroyed source or sink, until collect_snapshot_job has seen its end.
  std::shared_ptr<SnapshotJob> ending_job{};
};

/// A snapshot is a magic number and a version, the ReplicatedState, and the CRC-64 of all that. These two
/// stream it between the state and consensus, on a thread of their own, so that the log thread goes on
/// storing and acknowledging entries. `context` outlives the result.
std::unique_ptr<SnapshotSource> start_snapshot_source(SnapshotContext& context);
std::unique_ptr<SnapshotSink> start_snapshot_sink(SnapshotContext& context);

/// Takes the state back if `context.ending_job` has ended, which calls `context.wake`. Does not block.
void collect_snapshot_job(SnapshotContext& context);
/// Blocks until `context.ending_job`, if any, has ended, and takes the state back.
void join_snapshot_job(SnapshotContext& context);

}  // namespace crpc::replication::detail
