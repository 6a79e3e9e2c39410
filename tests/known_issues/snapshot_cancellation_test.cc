// See journal/bugs/cancelled-snapshot-blocks-log-thread.md.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <future>

#include "replication/service/snapshot_job.h"

namespace crpc::replication::detail {
namespace {

/// Its write_snapshot writes nothing, and returns once `release` is set, or else after 500 ms.
class BlockingSnapshotMachine final : public StateMachine {
 public:
  void apply_command(Operation& /*command*/) override {}
  void run_query(Operation& /*query*/) const override {}
  void write_snapshot(SnapshotWriter& /*writer*/) const override {
    start.set_value();
    has_timed_out =
        release.get_future().wait_for(std::chrono::milliseconds(500)) == std::future_status::timeout;
  }
  void read_snapshot(SnapshotReader& /*reader*/) override {}

  mutable std::promise<void> start;
  mutable std::promise<void> release;
  mutable std::atomic<bool> has_timed_out{false};
};

// Simulated replicas have no snapshot thread, so this test uses a real one. `release` is set only after the
// cancellation has returned, so the result does not depend on timing while the cancellation joins the thread.
TEST(KnownIssueSnapshotCancellationTest, CancellationDoesNotWaitForWriteSnapshot) {
  BlockingSnapshotMachine machine;
  const MethodRegistry methods;
  ReplicaStatistics statistics;
  ReplicatedState state(machine, methods, statistics);
  const auto report_failure = [](const std::string& reason) { ADD_FAILURE() << reason; };
  SnapshotContext context{state, statistics, true, {}, [] {}, report_failure, report_failure};
  const std::future<void> start = machine.start.get_future();
  std::unique_ptr<SnapshotSource> source = start_snapshot_source(context);
  start.wait();
  source.reset();  // The log thread cancels a copy in this way.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(machine.has_timed_out), "has_timed_out");
  machine.release.set_value();
}

}  // namespace
}  // namespace crpc::replication::detail
