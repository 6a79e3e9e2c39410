#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class LargeCommandTest : public ShardFixture {
 protected:
  static constexpr std::size_t kServerThreadCount = 6;

  LargeCommandTest() {
    options.replica.server.thread_count = kServerThreadCount + 1;
    // The load then takes two thirds of one thread.
    options.hardware = {.cpu_per_sent_datagram = 2us};
    simulation.set_default_link({.latency = 100us});
  }

  /// Appends 20,000 bytes every 100 us, and returns the longest time without a commit.
  Duration run_load(std::size_t command_bytes, Duration duration) {
    Duration longest_gap{};
    TimePoint commit_time = simulation.get_time();
    for (const TimePoint end_time = commit_time + duration; simulation.get_time() < end_time;) {
      for (std::size_t index = 0; index < 20'000 / command_bytes; ++index) {
        std::string command = std::to_string(submitted_count_++);
        command.resize(command_bytes, 'x');
        get_replica(0).submit_command(
            kAppendMethod, as_bytes(command),
            [count = success_count_](const CallResult& result) { *count += result.is_ok(); });
      }
      const std::size_t previous_count = *success_count_;
      simulation.run_for(100us);
      longest_gap = std::max(longest_gap, simulation.get_time() - commit_time);
      if (*success_count_ > previous_count) commit_time = simulation.get_time();
    }
    return longest_gap;
  }
  /// Every command has succeeded, and each of `replica_indexes` has applied them once and in order.
  void expect_all_commands(std::initializer_list<std::size_t> replica_indexes) {
    ASSERT_TRUE(simulation.run_until([this] { return *success_count_ == submitted_count_; }));
    for (const std::size_t replica_index : replica_indexes) {
      const std::vector<std::string>& items = get_state(replica_index).items;
      ASSERT_TRUE(simulation.run_until([&] { return items.size() == submitted_count_; }));
      for (std::size_t index = 0; index < items.size(); ++index) ASSERT_EQ(std::stoul(items[index]), index);
    }
  }
  std::uint64_t count_sent_calls(std::size_t thread_index) {
    return get_node(0).get_endpoint(thread_index).get_statistics().calls_transmitted;
  }

  std::size_t submitted_count_ = 0;
  /// Unfinished commands complete when the base class destroys their replica.
  std::shared_ptr<std::size_t> success_count_ = std::make_shared<std::size_t>();
};

TEST_F(LargeCommandTest, AllServerThreadsSendTheEntries) {
  start_shard();
  simulation.set_default_link({.latency = 100us, .faults = {.loss = 0.01, .reorder = 0.02}});
  run_load(1000, 50ms);
  expect_all_commands({0, 1, 2});
  // The entries have about 17,000 fragments.
  for (std::size_t index = 0; index < kServerThreadCount; ++index) EXPECT_GT(count_sent_calls(index), 2000);
  EXPECT_EQ(get_replica(0).get_statistics().entry_retransmissions, 0);
  EXPECT_EQ(log_text, "");
}

TEST_F(LargeCommandTest, EntriesOfSmallCommandsStayOnTheLogThread) {
  start_shard();
  run_load(50, 20ms);
  expect_all_commands({0, 1, 2});
  for (std::size_t index = 0; index < kServerThreadCount; ++index) EXPECT_EQ(count_sent_calls(index), 0);
}

TEST_F(LargeCommandTest, EntriesStayOnALogThreadThatHasTimeForThem) {
  options.hardware = {.cpu_per_sent_datagram = 500ns};
  start_shard();
  run_load(1000, 30ms);
  expect_all_commands({0, 1, 2});
  for (std::size_t index = 0; index < kServerThreadCount; ++index) EXPECT_EQ(count_sent_calls(index), 0);
}

TEST_F(LargeCommandTest, TheLogThreadSendsAgainAfterTheLoad) {
  start_shard();
  run_load(1000, 20ms);
  simulation.run_for(200ms);
  const std::uint64_t sent_count = count_sent_calls(0);
  EXPECT_GT(sent_count, 0);
  run_load(1000, 4ms);
  EXPECT_EQ(count_sent_calls(0), sent_count);
}

TEST_F(LargeCommandTest, OneBlockedServerThreadDelaysNoCommit) {
  start_shard();
  run_load(1000, 20ms);
  get_node(0).consume_cpu_time(10s, 0);
  EXPECT_LT(run_load(1000, 30ms), 2ms);
}

TEST_F(LargeCommandTest, TheLogThreadSendsWhileAllServerThreadsAreBlocked) {
  start_shard();
  const Epoch epoch = get_replica(0).get_status().epoch;
  run_load(1000, 20ms);
  const TimePoint block_time = simulation.get_time();
  for (std::size_t index = 0; index < kServerThreadCount; ++index) get_node(0).consume_cpu_time(10s, index);
  EXPECT_LT(run_load(1000, 100ms), options.replica.election_timeout * 3 / 2);
  expect_all_commands({0, 1, 2});
  EXPECT_LT(simulation.get_time() - block_time, 1s);
  EXPECT_EQ(get_replica(0).get_status().epoch, epoch);
}

TEST_F(LargeCommandTest, ABackupIsRebuiltUnderTheLoad) {
  start_shard();
  run_load(1000, 20ms);
  get_node(1).crash();
  EXPECT_LT(run_load(1000, 20ms), 2ms);
  get_node(1).start();
  run_load(1000, 50ms);
  wait_until_healthy();
  expect_all_commands({0, 1, 2});
  EXPECT_GT(get_replica(1).get_statistics().snapshot_bytes_read, 4 << 20);
}

}  // namespace
}  // namespace crpc::replication::test
