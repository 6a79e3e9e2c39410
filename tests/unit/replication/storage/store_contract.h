#pragma once

#include <fmt/format.h>

#include <future>
#include <thread>

#include "crpc/replication/configuration_store.h"
#include "unit/replication/storage/storage_fixture.h"

/// Checks that every real ConfigurationStore passes.
namespace crpc::test {

using replication::ConfigurationStore;
using replication::ShardRecord;
using replication::StoreReply;

inline std::vector<replication::ShardAddresses> make_shard_addresses(std::size_t shard_count) {
  std::vector<replication::ShardAddresses> shards(shard_count);
  int port = 7000;
  for (auto& addresses : shards) {
    for (Address& address : addresses) address = Address::resolve(fmt::format("127.0.0.1:{}", ++port));
  }
  return shards;
}

template <class SendRequest>
StoreReply wait_for_reply(SendRequest send_request) {
  const auto promise = std::make_shared<std::promise<StoreReply>>();
  std::future<StoreReply> future = promise->get_future();
  send_request([promise](StoreReply reply) { promise->set_value(std::move(reply)); });
  return future.get();
}

inline StoreReply read_shard(ConfigurationStore& store, const std::string& service, std::uint32_t index = 0) {
  return wait_for_reply([&](auto callback) { store.read_record(service, index, callback); });
}

/// Proposes the next epoch, with the primary `member_id`.
inline StoreReply raise_epoch(ConfigurationStore& store, const std::string& service,
                              const ShardRecord& expected, replication::MemberId member_id = 1) {
  ShardRecord replacement = expected;
  ++replacement.epoch;
  replacement.primary = {expected.addresses[0], member_id, 9};
  return wait_for_reply(
      [&](auto callback) { store.compare_and_swap(service, expected, replacement, callback); });
}

inline void check_register_semantics(ConfigurationStore& store) {
  using ::testing::ElementsAre;
  EXPECT_THAT(replication::list_shards(store, "bank"), ::testing::IsEmpty());
  const std::vector<ShardRecord> records =
      replication::create_cluster(store, "bank", make_shard_addresses(12));
  for (const char* service : {"bank2", "bank/shard-00000", "..", "ban", "bank:eu"}) {
    const std::vector<ShardRecord> other =
        replication::create_cluster(store, service, make_shard_addresses(1));
    EXPECT_EQ(replication::list_shards(store, service), other);
  }
  EXPECT_EQ(replication::list_shards(store, "bank"), records);
  EXPECT_THAT(read_shard(store, "bank", 11).records, ElementsAre(records[11]));
  EXPECT_THAT(read_shard(store, "bank", 12),
              ::testing::FieldsAre("", ::testing::IsEmpty(), ::testing::_, ""));

  const ShardRecord swapped = raise_epoch(store, "bank", records[1], 5).records.at(0);
  EXPECT_EQ(swapped.revision, 2U);
  EXPECT_EQ(swapped.primary.id, 5U);
  EXPECT_THAT(raise_epoch(store, "bank", records[1], 6).records, ElementsAre(swapped));
  ShardRecord foreign_record = swapped;
  ++foreign_record.cluster_id;
  EXPECT_THAT(raise_epoch(store, "bank", foreign_record).records, ElementsAre(swapped));
  EXPECT_THAT(raise_epoch(store, "absent", swapped),
              ::testing::FieldsAre("", ::testing::IsEmpty(), ::testing::_, ""));
  EXPECT_THAT([&] { replication::create_cluster(store, "bank", make_shard_addresses(12)); },
              throws_error("already exists"));
  EXPECT_THAT(
      wait_for_reply([&](auto callback) { store.create_record("bank", records[1], callback); }).records,
      ElementsAre(swapped));
}

/// Several clients raise the epoch of shard 0 concurrently. All that see a revision must see the same record.
inline void check_one_winner_per_revision(
    const std::function<std::shared_ptr<ConfigurationStore>()>& open_client, const std::string& service,
    replication::Epoch last_epoch) {
  std::vector<std::future<std::vector<ShardRecord>>> histories;
  for (replication::MemberId member_id = 1; member_id <= 4; ++member_id) {
    histories.push_back(std::async(std::launch::async, [&, member_id] {
      const std::shared_ptr<ConfigurationStore> store = open_client();
      std::vector<ShardRecord> history = replication::list_shards(*store, service);
      for (int error_count = 0; history.back().epoch < last_epoch;) {
        const StoreReply reply = raise_epoch(*store, service, history.back(), member_id);
        if (reply.error.empty()) history.push_back(reply.records.at(0));
        if (!reply.error.empty() && ++error_count > 10) throw Error(reply.error);
      }
      return history;
    }));
  }
  std::map<std::uint64_t, ShardRecord> winners;
  for (auto& history : histories) {
    for (const ShardRecord& record : history.get()) {
      EXPECT_EQ(winners.try_emplace(record.revision, record).first->second, record);
      EXPECT_EQ(record.revision, record.epoch + 1);
    }
  }
  EXPECT_EQ(winners.rbegin()->second.epoch, last_epoch);
}

}  // namespace crpc::test
