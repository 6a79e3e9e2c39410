// Simulated replicas have no snapshot thread, so these tests use a real one.

#include "replication/service/snapshot_job.h"

#include <gtest/gtest.h>

#include <chrono>
#include <semaphore>
#include <stdexcept>

namespace crpc::replication::detail {
namespace {

class SnapshotJobTest : public ::testing::Test, private StateMachine {
 protected:
  static constexpr std::chrono::seconds kTimeout{30};

  /// Returns false after kTimeout without a wake-up.
  bool wait_until_state_is_returned() {
    for (collect_snapshot_job(context); context.is_state_lent; collect_snapshot_job(context))
      if (!wakeups.try_acquire_for(kTimeout)) return false;
    return true;
  }

  std::function<void(SnapshotWriter&)> write_hook;
  std::function<void()> read_hook;
  std::binary_semaphore start{0};
  std::binary_semaphore release{0};
  bool was_released = false;
  std::counting_semaphore<> wakeups{0};
  std::string failure;
  const MethodRegistry methods{};
  ReplicaStatistics statistics;
  ReplicatedState state{*this, methods, statistics};
  SnapshotContext context{state,
                          statistics,
                          true,
                          {},
                          [this] { wakeups.release(); },
                          [this](const std::string& reason) { failure = reason; },
                          [this](const std::string& reason) { failure = reason; }};

 private:
  void apply_command(Operation& /*command*/) override {}
  void run_query(Operation& /*query*/) const override {}
  void write_snapshot(SnapshotWriter& writer) const override { write_hook(writer); }
  void read_snapshot(SnapshotReader& /*reader*/) override { read_hook(); }
};

TEST_F(SnapshotJobTest, CancellationDoesNotWaitForWriteSnapshot) {
  bool has_written = false;
  write_hook = [&](SnapshotWriter& writer) {
    start.release();
    was_released = release.try_acquire_for(kTimeout);
    writer.write_message(1);
    has_written = true;
  };
  std::unique_ptr<SnapshotSource> source = start_snapshot_source(context);
  start.acquire();
  source.reset();
  collect_snapshot_job(context);
  EXPECT_TRUE(context.is_state_lent);
  release.release();
  ASSERT_TRUE(wait_until_state_is_returned());
  EXPECT_TRUE(was_released);
  EXPECT_FALSE(has_written);  // The first write after the cancellation throws.
  EXPECT_EQ(failure, "");
}

TEST_F(SnapshotJobTest, CancellationDoesNotWaitForReadSnapshot) {
  write_hook = [](SnapshotWriter& /*writer*/) {};
  read_hook = [&] {
    start.release();
    was_released = release.try_acquire_for(kTimeout);
  };
  std::unique_ptr<SnapshotSource> source = start_snapshot_source(context);
  wakeups.acquire();
  const SnapshotChunk chunk = source->take_chunk().value();
  source.reset();
  ASSERT_TRUE(wait_until_state_is_returned());

  std::unique_ptr<SnapshotSink> sink = start_snapshot_sink(context);
  ASSERT_TRUE(sink->offer_chunk(chunk));
  start.acquire();
  sink.reset();
  collect_snapshot_job(context);
  EXPECT_TRUE(context.is_state_lent);
  release.release();
  ASSERT_TRUE(wait_until_state_is_returned());
  EXPECT_TRUE(was_released);
  EXPECT_EQ(failure, "");
}

TEST_F(SnapshotJobTest, ExceptionOfWriteSnapshotFailsTheSourceAndReturnsTheState) {
  write_hook = [](SnapshotWriter& /*writer*/) { throw std::runtime_error("no memory"); };
  std::unique_ptr<SnapshotSource> source = start_snapshot_source(context);
  wakeups.acquire();
  EXPECT_TRUE(source->has_failed());
  EXPECT_FALSE(source->take_chunk());
  EXPECT_EQ(failure, "no memory");
  source.reset();
  EXPECT_FALSE(context.is_state_lent);
}

}  // namespace
}  // namespace crpc::replication::detail
