// A message between replicas fits max_message_bytes, and is repeated only after its call has failed.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class LargeMessageTest : public ShardedTest, public ::testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::size_t kMebibyte = std::size_t{1} << 20;

  void start_replicas(std::size_t max_message_bytes) {
    simulation_.set_default_link({.latency = 1ms});
    testing::ClusterOptions options;
    options.replica.server.thread_count = GetParam();
    options.replica.server.limits.max_message_bytes = max_message_bytes;
    start_cluster(options);
    nodes_ = list_replicas();
    session_ = connect_shard();
  }
  /// Commits one entry for each size, of which the last of `nodes_` gets none.
  void commit_without_last_replica(const std::vector<std::size_t>& sizes) {
    simulation_.partition_nodes(*nodes_[0], *nodes_[2]);
    for (const std::size_t size : sizes) expect_success(submit_command(session_, {.timeout = 10s}, size));
  }
  /// Makes the last of `nodes_` the successor of the primary.
  void start_takeover_by_last_replica() {
    testing::Machine& current_backup = get_machines().get_machine(0, 1);
    current_backup.set_store_reachable(false);
    nodes_[0]->crash();
    ASSERT_TRUE(simulation_.run_until([&] { return get_machines().get_records()[0].epoch == 2; }));
    ASSERT_EQ(get_machines().get_records()[0].primary.address, nodes_[2]->get_address());
    current_backup.set_store_reachable(true);
  }
  void limit_link_of_last_replica(double bits_per_second) {
    nodes_[2]->set_ingress_rate(bits_per_second);
    simulation_.set_receive_observer([this](const crpc::testing::Datagram& datagram) {
      if (datagram.destination.ip == nodes_[2]->get_address().ip) received_bytes_ += datagram.bytes.size();
    });
  }

  std::vector<Node*> nodes_;
  Session session_;
  std::size_t received_bytes_ = 0;
};

TEST_P(LargeMessageTest, FetchOfSeveralEntriesFitsALoweredLimit) {
  start_replicas(2 * kMebibyte);
  commit_without_last_replica({700'000, 1'700'000});
  start_takeover_by_last_replica();
  expect_success(submit_command(session_));
  EXPECT_EQ(get_machines().get_records()[0].epoch, 2U);
}

TEST_P(LargeMessageTest, RepeatedEntriesFitALoweredLimit) {
  start_replicas(2 * kMebibyte);
  // Entries of about the size of a batch, each followed by the largest command.
  constexpr std::size_t kBatchBytes = 256 << 10;
  std::vector<std::size_t> sizes;
  for (std::size_t margin = 200; margin <= 360; margin += 40)
    sizes.insert(sizes.end(), {kBatchBytes - margin, 2 * kMebibyte - kBatchBytes - sizeof(BankRequest)});
  commit_without_last_replica(sizes);
  simulation_.run_for(25s);  // The calls with single entries time out.
  simulation_.heal_partitions();
  simulation_.run_for(3s);
  EXPECT_THAT(cluster_->check_replicas(/*requires_all_commands=*/true), IsEmpty());
}

TEST_P(LargeMessageTest, FetchOverASlowLinkIsNotRepeated) {
  constexpr std::size_t kEntryCount = 5;
  start_replicas(8 * kMebibyte);
  commit_without_last_replica(std::vector(kEntryCount, kMebibyte));
  limit_link_of_last_replica(40e6);  // An entry takes four election timeouts.
  start_takeover_by_last_replica();
  expect_success(submit_command(session_, {.timeout = 2s}));
  EXPECT_EQ(get_machines().get_records()[0].epoch, 2U);
  EXPECT_LT(received_bytes_, (kEntryCount + 1) * kMebibyte);
}

TEST_P(LargeMessageTest, SnapshotChunkOverASlowLinkIsNotRepeated) {
  start_replicas(8 * kMebibyte);
  for (int count = 1; count <= 15'000; ++count) {
    const TrackedCall& call = submit_command(session_, {}, 100);
    if (count % 100 == 0) wait_for_result(call.result);
  }
  simulation_.run_for(100ms);
  limit_link_of_last_replica(4e6);
  nodes_[2]->restart();
  wait_until_healthy();
  simulation_.run_for(2s);
  const std::uint64_t snapshot_bytes =
      get_machines().get_machine(0, 2).find_replica()->get_statistics().snapshot_bytes_read;
  ASSERT_GT(snapshot_bytes, 200'000U);
  EXPECT_LT(received_bytes_, 2 * snapshot_bytes);
}

// From ten threads on, one of them sends the entries.
INSTANTIATE_TEST_SUITE_P(ThreadCounts, LargeMessageTest, ::testing::Values(2, 10));

}  // namespace
}  // namespace crpc::replication::test
