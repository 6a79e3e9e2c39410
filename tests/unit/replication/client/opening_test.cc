// How the opening of a sharded session asks its seeds, and how it ends.

#include <fmt/format.h>

#include "replication/client/sharded_opening.h"
#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

/// Returns addresses at which no server listens.
std::vector<Address> make_down_seeds(std::size_t seed_count) {
  std::vector<Address> addresses(seed_count);
  for (std::size_t index = 0; index < seed_count; ++index)
    addresses[index] = Address::resolve(fmt::format("10.250.0.1:{}", 1000 + index));
  return addresses;
}

TEST_F(ShardedTest, OpeningReachesALiveSeedBehindManyThatAreDown) {
  start_cluster();
  std::vector<Address> addresses = make_down_seeds(400);
  addresses.push_back(get_primary().get_address());
  const ShardedSession session(client_.get_endpoint(), ServerName(addresses), kBankService,
                               {.open_timeout = 1s});
  expect_success(submit_command(session.get_shard(0)));
}

TEST_F(ShardedTest, OpeningAsksOnlyTheFirstSeedIfThatAnswers) {
  start_cluster();
  std::vector<Address> addresses = make_down_seeds(400);
  addresses.front() = get_primary().get_address();
  const ShardedSession session(client_.get_endpoint(), ServerName(addresses), kBankService);
  simulation_.run_for(1s);
  EXPECT_EQ(client_.get_endpoint().get_statistics().calls_submitted, 1U);
}

TEST_F(ShardedTest, OpeningInACallbackFailsAtOnceAlthoughNoSeedResolves) {
  const ServerName seeds = simulation_.resolve_name("bank");
  bool has_run = false;
  client_.get_endpoint().schedule_task(1ms, [&] {
    EXPECT_THAT([&] { ShardedSession(client_.get_endpoint(), seeds, kBankService); },
                ::testing::ThrowsMessage<Error>(HasSubstr("without shard_count blocks")));
    has_run = true;
  });
  simulation_.run_for(2ms);
  EXPECT_TRUE(has_run);
}

TEST_F(ShardedTest, CancelledOpeningCompletesOnceAndEndsItsRequests) {
  std::vector<Status> statuses;
  {
    const detail::ShardedOpening<Endpoint> opening(
        client_.get_endpoint(), ServerName(make_down_seeds(3)), kBankService, {},
        [&](const CallResult& result) { statuses.push_back(result.status); });
    simulation_.run_for(1s);
    EXPECT_THAT(statuses, IsEmpty());
  }
  simulation_.run_for(1ms);
  EXPECT_EQ(client_.get_endpoint().get_statistics().calls_failed, 3U);
  simulation_.run_for(20s);
  EXPECT_THAT(statuses, ::testing::ElementsAre(Status::kCancelled));
  EXPECT_EQ(client_.get_endpoint().get_statistics().calls_submitted, 3U);
}

TEST(ShardedOpeningTest, DestructionOfTheClientCompletesEachOpeningOnce) {
  // A label of more than 63 bytes fails without a DNS query.
  for (const std::string& seeds : {std::string("127.0.0.1:1"), std::string(70, 'a') + ":1"}) {
    std::vector<Status> statuses;
    std::optional<Client> client(ClientOptions{.credentials = Credentials::make_insecure()});
    const detail::ShardedOpening<Client> opening(
        *client, resolve_seeds(seeds), kBankService, {.open_timeout = Duration::max()},
        [&](const CallResult& result) { statuses.push_back(result.status); });
    client.reset();
    EXPECT_THAT(statuses, ::testing::ElementsAre(Status::kClosed)) << seeds;
  }
}

// See journal/bugs/unconnected-client-never-watches.md.
TEST_F(ShardedTest, RefusedOpeningIsRepeatedForACallThatExpiresBeforeATick) {
  start_cluster();
  const Session session = connect_shard();
  const std::vector<Node*> replicas = list_replicas();
  const auto count_successes = [&](int call_count) {
    int success_count = 0;
    for (int count = 0; count < call_count; ++count) {
      const TrackedCall& call = submit_command(session, {.timeout = 8ms});
      simulation_.run_for(200ms);
      success_count += wait_for_result(call.result).is_ok() ? 1 : 0;
    }
    return success_count;
  };
  for (Node* backup : {replicas[1], replicas[2]}) backup->pause();
  ASSERT_EQ(count_successes(10), 0);
  for (Node* backup : {replicas[1], replicas[2]}) backup->resume();
  count_successes(3);
  EXPECT_EQ(count_successes(10), 10);
}

}  // namespace
}  // namespace crpc::replication::test
