// Open bugs of shards in which a replica is slow or hangs, or a snapshot fails.

#include <gtest/gtest-spi.h>

#include "crpc/replication/http_options.h"
#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

/// Replica 0 is the first primary. A command changes no state unless its input starts with "store".
class KnownIssueReplicaLagTest : public ShardFixture {
 protected:
  KnownIssueReplicaLagTest() {
    configure_replica = [this](ListReplica& application) {
      application.machine.command_hook = [this, &application](Operation& command) {
        if (as_text(command.get_input()).starts_with("store")) return false;
        for (std::size_t index = 0; index < kReplicaCount; ++index) {
          if (get_machine(index).find_replica() == &application.replica)
            get_node(index).consume_cpu_time(index == 0 ? primary_apply_time : backup_apply_time, 1);
        }
        return true;
      };
    };
  }

  /// Starts one command per `interval`, and records `longest_gap`.
  void run_load(Duration duration, Duration interval, std::size_t input_bytes = 8) {
    const std::string input(input_bytes, 'x');
    for (Duration time{}; time < duration; time += interval) {
      session.call(kAppendMethod, as_bytes(input), {.timeout = 1s}, [gap = gap](const CallResult& result) {
        if (result.is_ok()) *gap = {};
      });
      simulation.run_for(interval);
      *gap += interval;
      longest_gap = std::max(longest_gap, *gap);
    }
  }
  std::int64_t get_longest_gap_ms() const { return longest_gap / 1ms; }
  std::uint64_t count_checkpoints(std::size_t index) {
    return get_replica(index).get_statistics().checkpoints_written;
  }
  std::uint64_t count_commands(std::size_t index) {
    return get_replica(index).get_statistics().commands_applied;
  }

  Duration primary_apply_time{};
  Duration backup_apply_time{};
  /// The time since the last successful call of run_load. Callbacks can outlive the fixture's members.
  std::shared_ptr<Duration> gap = std::make_shared<Duration>();
  Duration longest_gap{};
};

// See journal/bugs/slow-backups-prolong-takeover.md.
TEST_F(KnownIssueReplicaLagTest, TakeoverByASlowerBackupIsShort) {
  primary_apply_time = 1ms;
  backup_apply_time = 2ms;
  start_shard();
  run_load(4s, 1250us);
  ASSERT_LT(get_longest_gap_ms(), 100);
  ASSERT_TRUE(cluster->is_healthy());
  get_node(0).crash();
  run_load(4s, 10ms);
  ASSERT_LT(*gap, 100ms);  // The new primary serves.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_longest_gap_ms(), 300), "get_longest_gap_ms");
}

// See journal/bugs/slow-backups-prolong-takeover.md.
TEST_F(KnownIssueReplicaLagTest, HandoverAfterARebuildAtHighLoadIsShort) {
  primary_apply_time = backup_apply_time = 1ms;
  start_shard();
  for (int count = 1; count <= 16; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  // The copy takes over 4 s, during which its source and its recipient apply nothing.
  get_node(2).set_ingress_rate(30e6);
  get_node(2).restart();
  run_load(1s, 1250us);
  for (int count = 0; count < 200 && !cluster->is_healthy(); ++count) run_load(100ms, 1250us);
  ASSERT_TRUE(cluster->is_healthy());
  ASSERT_GT(get_replica(2).get_statistics().snapshot_bytes_read, 16 << 20);
  ASSERT_LT(get_longest_gap_ms(), 100);
  get_replica(0).start_drain();
  for (int count = 0; count < 200 && get_replica(0).get_status().is_serving; ++count) run_load(100ms, 1250us);
  ASSERT_FALSE(get_replica(0).get_status().is_serving);
  run_load(6s, 1250us);
  ASSERT_LT(*gap, 100ms);  // The new primary serves.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_longest_gap_ms(), 300), "get_longest_gap_ms");
}

// See journal/bugs/hung-log-thread-reported-ready.md.
TEST_F(KnownIssueReplicaLagTest, ReplicaWhoseLogThreadHangsIsNotReady) {
  primary_apply_time = 1h;
  start_shard();
  start_call(session, kAppendMethod, "x");
  simulation.run_for(30s);
  ASSERT_NE(wait_for_primary(0), kReplicaCount);
  const std::string readiness_error = make_http_options("", get_replica(0)).check_readiness();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(readiness_error, ""), "readiness_error");
}

// See journal/bugs/lag-stops-checkpoints.md.
TEST_F(KnownIssueReplicaLagTest, CheckpointsContinueWhileBothBackupsApplySlowly) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 8 << 20;
  primary_apply_time = 1ms;
  backup_apply_time = 4ms;
  start_shard();
  run_load(400ms, 2ms, 64 << 10);
  const auto count_all_checkpoints = [&] {
    return count_checkpoints(0) + count_checkpoints(1) + count_checkpoints(2);
  };
  const std::uint64_t previous_count = count_all_checkpoints();
  // These commands have 12.5 MiB, and a checkpoint is due after each 4 MiB.
  run_load(400ms, 2ms, 64 << 10);
  ASSERT_GT(count_commands(0), 380);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(count_all_checkpoints(), previous_count), "count_all_checkpoints");
}

// See journal/bugs/lag-stops-checkpoints.md.
TEST_F(KnownIssueReplicaLagTest, BackupBehindASlowLinkWritesCheckpoints) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 24 << 20;
  start_shard();
  // The link carries about 60% of the 105 Mbit/s that the shard logs.
  get_node(2).set_ingress_rate(85e6);
  run_load(3500ms, 5ms, 64 << 10);
  // A checkpoint is due after 192 commands.
  ASSERT_GT(count_commands(2), 300);
  ASSERT_GT(count_checkpoints(1), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(count_checkpoints(2), 0), "count_checkpoints");
}

// See journal/bugs/failed-snapshot-stops-primary.md.
TEST_F(KnownIssueReplicaLagTest, PrimaryServesAfterWriteSnapshotHasThrown) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  // The log then no longer starts at the first entry, so a restarted replica needs a snapshot.
  ASSERT_EQ(append_item("store" + std::string(256 << 10, 'x')), "1");
  simulation.run_for(100ms);
  get_state(0).is_snapshot_broken = get_state(1).is_snapshot_broken = true;
  get_node(2).restart();
  run_load(45s, 100ms);
  ASSERT_THAT(log_text, HasSubstr("writing a snapshot failed"));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_longest_gap_ms(), 1000), "get_longest_gap_ms");
}

}  // namespace
}  // namespace crpc::replication::test
