// Entries must reach a backup however long its path needs for a window of them.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class SlowBackupTest : public ShardedTest,
                       public ::testing::WithParamInterface<std::tuple<int, std::size_t>> {
 protected:
  static constexpr std::size_t kCommandCount = 4000;
  static constexpr std::size_t kCommandBytes = 1000;
  static constexpr double kLinkBitsPerSecond = 8e6;
  /// The time that the link needs for the commands.
  static constexpr Duration kLinkTime = 4s;

  void SetUp() override {
    simulation_.set_default_link({.latency = 1ms});
    const auto [election_timeout_ms, thread_count] = GetParam();
    start_cluster({.replica = {.server = {.thread_count = thread_count},
                               .election_timeout = std::chrono::milliseconds(election_timeout_ms)}});
  }
  void submit_commands() {
    const Session session = open_session({.session = {.slot_count = kCommandCount}}).get_shard(0);
    for (std::size_t count = 0; count < kCommandCount; ++count) {
      submit_command(session, {.timeout = 100s}, kCommandBytes);
      simulation_.run_for(100us);
    }
  }
};

TEST_P(SlowBackupTest, CatchesUpAtTheRateOfItsLink) {
  list_replicas()[1]->set_ingress_rate(kLinkBitsPerSecond);
  const TimePoint start_time = simulation_.get_time();
  submit_commands();
  for (const TrackedCall& call : calls_) wait_for_result(call.result);
  const auto has_lag = [&] {
    return get_machines().find_primary()->find_replica()->get_statistics().lag_entries > 0;
  };
  while (has_lag() && simulation_.get_time() < start_time + 60s) simulation_.run_for(10ms);
  EXPECT_LE((simulation_.get_time() - start_time) / 1ms, 2 * kLinkTime / 1ms);
}

TEST_P(SlowBackupTest, TwoOfThemCommitAtTheRateOfTheirLinks) {
  for (const std::size_t index : {1, 2}) list_replicas()[index]->set_ingress_rate(kLinkBitsPerSecond);
  const TimePoint start_time = simulation_.get_time();
  submit_commands();
  for (const TrackedCall& call : calls_) ASSERT_EQ(wait_for_result(call.result).status, Status::kOk);
  // A full queue of these links delays heartbeats by 65 ms, and each new primary sends the entries again.
  const auto epoch = static_cast<int>(get_machines().get_records()[0].epoch);
  EXPECT_LE(epoch, std::get<0>(GetParam()) > 65 ? 1 : 2);
  EXPECT_LE((simulation_.get_time() - start_time) / 1ms, (1 + epoch) * kLinkTime / 1ms);
}

// From ten threads on, one of them sends the entries.
INSTANTIATE_TEST_SUITE_P(ElectionTimeoutsAndThreadCounts, SlowBackupTest,
                         ::testing::Combine(::testing::Values(50, 500), ::testing::Values(2, 10)));

}  // namespace
}  // namespace crpc::replication::test
