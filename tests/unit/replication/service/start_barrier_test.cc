// The first start of a service with several shards.

#include "replication/service/start_barrier.h"

#include <deque>

#include "replication/store/store_request.h"
#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class StartBarrierTest : public ShardFixture {
 protected:
  /// No replica has run when it returns.
  void create_service(std::uint32_t shard_count) {
    options.shard_count = shard_count;
    options.replica.server.service_name = "list";
    options.replica.server.log = [](LogLevel, std::string_view) {};
    cluster.emplace(simulation, options, [](const ReplicaOptions& replica_options) {
      auto application = std::make_shared<ListReplica>(replica_options);
      application->replica.start();
      return application;
    });
    new_records = cluster->get_records();
    client = &simulation.add_client();
  }
  void restart_shard(std::uint32_t shard_index, bool erases_disks) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      testing::Machine& machine = cluster->get_machine(shard_index, index);
      erases_disks ? machine.erase_disk() : machine.lose_power();
      machine.get_node().start();
    }
  }
  /// Shard `empty_index` loses its data. Nothing tells it from an extra shard until another one is recovered.
  void lose_store(std::uint32_t empty_index) {
    options.replica.data_directory = "data";
    create_service(3);
    wait_until_healthy();
    for (std::uint32_t shard_index = 0; shard_index < 3; ++shard_index) {
      for (std::size_t index = 0; index < kReplicaCount; ++index)
        cluster->get_machine(shard_index, index).lose_power();
      new_records[shard_index].cluster_id += 2;
    }
    cluster->set_records(new_records);
    for (std::uint32_t shard_index = 0; shard_index < 3; ++shard_index)
      restart_shard(shard_index, shard_index == empty_index);
    simulation.run_for(3s);
  }
  ReplicaStatus get_status(std::uint32_t shard_index) {
    return cluster->get_machine(shard_index, 0).find_replica()->get_status();
  }
  std::string recover_shard(std::uint32_t shard_index) {
    const ReplicaStatus status = get_status(shard_index);
    const Session operator_session = client->open_session(cluster->get_machine(shard_index, 0).get_node());
    return kRecoverShard.call_blocking(operator_session, {status.last_epoch, status.last_index})
        .error_message;
  }

  std::vector<ShardRecord> new_records;
};

TEST_F(StartBarrierTest, ExtraShardOfARecreatedServiceDoesNotServe) {
  lose_store(2);
  EXPECT_EQ(cluster->find_primary(2), nullptr);
  EXPECT_THAT(get_status(2).reason, ::testing::EndsWith("It waits for shard 0, 1"));
  EXPECT_THAT(recover_shard(2), HasSubstr("It waits for shard 0, 1"));
}

TEST_F(StartBarrierTest, EmptyShardStartsOnceAnyOtherIsRecovered) {
  lose_store(2);
  ASSERT_EQ(recover_shard(1), "");
  EXPECT_TRUE(simulation.run_until([&] { return cluster->find_primary(2) != nullptr; }, 2s));
  EXPECT_EQ(cluster->find_primary(0), nullptr);
}

TEST_F(StartBarrierTest, NewServiceWaitsForItsLastReplica) {
  create_service(4);
  crpc::testing::Node& last_node = cluster->get_machine(2, 1).get_node();
  last_node.crash();
  simulation.run_for(3s);
  for (const std::uint32_t shard_index : {0U, 1U, 3U})
    EXPECT_THAT(get_status(shard_index).reason, ::testing::EndsWith("It waits for shard 2"));
  last_node.start();
  EXPECT_TRUE(simulation.run_until([&] { return cluster->is_healthy(); }, 300ms));
}

TEST_F(StartBarrierTest, ShardThatStopsAfterItWasReadyKeepsNoOtherWaiting) {
  create_service(3);
  crpc::testing::Node& last_node = cluster->get_machine(2, 1).get_node();
  last_node.crash();
  simulation.run_for(1s);
  get_node(0).crash();
  last_node.start();
  EXPECT_TRUE(simulation.run_until([&] { return cluster->find_primary(1) && cluster->find_primary(2); }, 2s));
}

TEST_F(StartBarrierTest, RecordsOfThePreviousReleaseAwaitNoShard) {
  create_service(2);
  cluster->get_machine(1, 0).get_node().crash();
  for (ShardRecord& record : new_records) {
    record.cluster_id += 2;
    record.is_commit_final = false;
  }
  cluster->set_records(new_records);
  restart_shard(0, false);
  EXPECT_TRUE(simulation.run_until([&] { return cluster->find_primary(0) != nullptr; }, 300ms));
}

TEST_F(StartBarrierTest, NewServiceOnARestoredStoreCanBeRecovered) {
  create_service(2);
  cluster->set_records(new_records);
  simulation.run_for(3s);
  for (const std::uint32_t shard_index : {0U, 1U}) EXPECT_EQ(recover_shard(shard_index), "");
  wait_until_healthy();
}

/// Answers reads after 1 ms, and counts them.
class CountingStore final : public detail::RequestStore {
 public:
  explicit CountingStore(crpc::testing::Simulation& simulation) : simulation_(simulation) {}

  std::vector<ShardRecord> records;
  std::size_t read_count = 0;
  std::size_t listing_count = 0;

 private:
  void submit_request(detail::StoreRequest request, ReplyCallback callback) override {
    ++(request.shard_index ? read_count : listing_count);
    simulation_.schedule_task(1ms, [this, index = request.shard_index, callback = std::move(callback)] {
      callback({.records = index ? std::vector{records[*index]} : records});
    });
  }

  crpc::testing::Simulation& simulation_;
};

TEST(StartBarrier, LargeServiceWaitsWithFewRequestsAndStartsSoon) {
  constexpr std::uint32_t kShardCount = 400;
  crpc::testing::Simulation simulation;
  CountingStore store(simulation);
  for (std::uint32_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    ShardRecord& record = store.records.emplace_back(
        ShardRecord{.shard_index = shard_index, .shard_count = kShardCount, .is_commit_final = true});
    for (std::size_t index = 0; index < kReplicaCount; ++index)
      record.addresses[index].port = static_cast<std::uint16_t>(1 + index);
  }
  std::deque<detail::StartBarrier> barriers;
  for (ShardRecord& record : store.records) {
    for (const Address& address : record.addresses) {
      const auto report_shards = [&](const std::vector<std::uint32_t>& shard_indexes) {
        if (shard_indexes.empty() && address == record.addresses.front()) record.epoch = 1;
        return record.epoch == 0;
      };
      const detail::StartBarrier::Context context{"list", store,
                                                  [&](Duration delay, std::function<void()> task) {
                                                    simulation.schedule_task(delay, std::move(task));
                                                  },
                                                  [](const std::function<void()>& task) { task(); },
                                                  report_shards};
      barriers.emplace_back(context, store.records, record, address).start_reading();
    }
  }
  simulation.run_for(100s);
  EXPECT_EQ(std::ranges::count(store.records, 0U, &ShardRecord::epoch), kShardCount);
  EXPECT_LE(store.read_count, 100 * 400);
  EXPECT_LE(store.listing_count, 100 * 17);
  for (ShardRecord& record : store.records) record.is_commit_final = false;
  simulation.run_for(2100ms);
  EXPECT_EQ(std::ranges::count(store.records, 1U, &ShardRecord::epoch), kShardCount);
}

}  // namespace
}  // namespace crpc::replication::test
