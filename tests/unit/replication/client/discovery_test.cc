// How a sharded session finds its shards, and what it reports while it cannot.

#include "crpc/task.h"
#include "unit/core/allocation_hooks.h"
#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

using ::testing::ThrowsMessage;

TEST(ShardKeyTest, MappingIsFixedAndSpreadsRegularKeys) {
  static_assert(compute_shard_index(12345, 400) == 273 && compute_shard_index("alice", 400) == 172);
  std::vector<int> key_counts(400);
  for (std::uint64_t key = 0; key < 400'000; ++key) ++key_counts[compute_shard_index(400 * key, 400)];
  EXPECT_GT(std::ranges::min(key_counts), 850);
  EXPECT_LT(std::ranges::max(key_counts), 1150);
}

TEST(ShardSeedsTest, ListIsParsedWithSpaces) {
  EXPECT_EQ(resolve_seeds("10.0.0.1:7400, [::1]:7401").to_string(), "10.0.0.1:7400,[::1]:7401");
  EXPECT_THAT([] { resolve_seeds("10.0.0.1:7400,10.0.0.2"); },
              ThrowsMessage<Error>(HasSubstr("the port is missing")));
}

// A label of more than 63 bytes fails without a DNS query.
TEST(ShardSeedsTest, UnresolvedNameInAListIsNoError) {
  const std::string host(70, 'a');
  EXPECT_EQ(resolve_seeds(host + ":1, 10.0.0.1:7400").get_addresses(), Address::resolve_all("10.0.0.1:7400"));
  EXPECT_THAT(resolve_seeds(host + ":1," + host + ":2").get_lookup_error(),
              HasSubstr("cannot resolve the host"));
  EXPECT_THAT([&] { resolve_seeds(host + ":0,10.0.0.1:7400"); },
              ThrowsMessage<Error>(HasSubstr("needs a port")));
  EXPECT_THAT([] { resolve_seeds("10.0.0.1:7400,"); },
              ThrowsMessage<Error>(HasSubstr("the port is missing")));
}

TEST_F(ShardedTest, EveryShardIsReachedFromTheSeedsOfOne) {
  start_cluster({.shard_count = 5});
  for (const std::uint32_t stated_count : {0U, 5U}) {
    client_.restart();
    const ShardedSession session = open_session({.shard_count = stated_count});
    ASSERT_EQ(session.get_shard_count(), 5U);
    for (std::uint64_t key = 0; key < 20; ++key) {
      const TrackedCall& call = submit_command(session.get_shard_for_key(key));
      expect_success(call);
      EXPECT_EQ(cluster_->get_commands()[compute_shard_index(key, 5)].back(), call.request.operation);
    }
    EXPECT_THAT([&] { session.get_shard(5); }, ThrowsMessage<Error>(HasSubstr("index is 5, but")));
  }
}

TEST_F(ShardedTest, BlockingAndAwaitedCallsOfClientCrossTakeovers) {
  start_cluster();
  Client* client = nullptr;
  simulation_.add_service(
      [&](Server&, Client& own_client) {
        client = &own_client;
        return nullptr;
      },
      {.service_name = "gateway"});
  const Session session = ShardedSession(*client, get_machines().get_seeds(), kBankService).get_shard(0);
  const Buffer first_request = encode_bank_request({{1, 0, 5}});
  get_primary().restart();
  EXPECT_EQ(session.call_blocking(kCompactBankMethod, first_request).status, Status::kOk);
  wait_until_healthy();
  get_primary().crash();
  const auto call_shard = [&]() -> Task<CallResult> {
    co_return co_await session.call(kCompactBankMethod, first_request);
  };
  EXPECT_EQ(sync_wait(call_shard()).status, Status::kOk);
  EXPECT_EQ(cluster_->get_commands()[0].size(), 2U);
}

TEST_F(ShardedTest, OpeningWaitsForSeedsThatAreDown) {
  start_cluster();
  const std::vector<Node*> replicas = list_replicas();
  for (const Node* replica : replicas) simulation_.partition_nodes(client_, *replica);
  const TrackedCall& early_call =
      submit_command(open_session({.shard_count = 1}).get_shard(0), {.timeout = 5s});
  const TrackedCall& short_call =
      submit_command(open_session({.shard_count = 1}).get_shard(0), {.timeout = 50ms});
  EXPECT_THAT([&] { open_session({.open_timeout = 500ms}); },
              ThrowsMessage<Error>(HasSubstr("no seed has stated the shards of service bank; ")));
  expect_failure(short_call.result, Status::kUnavailable, Execution::kNotExecuted, "no seed");
  replicas[0]->crash();
  simulation_.schedule_task(1s, [&] { simulation_.heal_partitions(); });
  expect_success(submit_command(open_session().get_shard(0)));
  expect_success(early_call);
}

TEST_F(ShardedTest, WrongServiceOrCountRunsNoCall) {
  start_cluster({.shard_count = 2});
  const ServerName seeds = get_machines().get_seeds();
  const TimePoint start_time = simulation_.get_time();
  EXPECT_THAT([&] { ShardedSession(client_.get_endpoint(), seeds, "other"); },
              ThrowsMessage<Error>(HasSubstr("belongs to the service 'bank'")));
  EXPECT_LT(simulation_.get_time() - start_time, 100ms);
  const ShardedSession other_service(client_.get_endpoint(), seeds, "other", {.shard_count = 2});
  expect_failure(submit_command(other_service.get_shard(0)).result, Status::kWrongService,
                 Execution::kNotExecuted, "belongs to the service 'bank'");
  expect_failure(submit_command(open_session({.shard_count = 3}).get_shard(0)).result, Status::kWrongService,
                 Execution::kNotExecuted, "has 2 shards, but the session was opened for 3");
  EXPECT_THAT(cluster_->get_commands(), ::testing::Each(IsEmpty()));
}

TEST_F(ShardedTest, CallWaitsWhileAnotherServiceHasTheAddressOfThePrimary) {
  start_cluster();
  const Session session = open_session().get_shard(0);
  const Address old_address = get_primary().get_address();
  get_primary().crash();
  const Address other_address =
      simulation_.add_server([](Endpoint&) {}, {.service_name = "other"}).get_address();
  std::size_t answer_count = 0;
  // As NAT, which leads the old address to the other server.
  simulation_.set_send_filter([&](const crpc::testing::Datagram& datagram) {
    if (datagram.destination == old_address && datagram.source.ip == client_.get_address().ip)
      simulation_.inject_datagram({datagram.source, other_address, datagram.bytes});
    if (datagram.source != other_address) return crpc::testing::Verdict::kForward;
    ++answer_count;
    simulation_.inject_datagram({old_address, datagram.destination, datagram.bytes});
    return crpc::testing::Verdict::kDrop;
  });
  expect_success(submit_command(session));
  EXPECT_GT(answer_count, 0U);
  EXPECT_LT(answer_count, 100U);
}

TEST_F(ShardedTest, SeedsThatDoNotResolveYetAreLookedUpAgain) {
  start_cluster();
  const ServerName seeds = simulation_.resolve_name("bank");
  EXPECT_THAT([&] { ShardedSession(client_.get_endpoint(), seeds, kBankService, {.open_timeout = 1s}); },
              ThrowsMessage<Error>(HasSubstr("no DNS record")));
  const Session session =
      ShardedSession(client_.get_endpoint(), seeds, kBankService, {.shard_count = 1}).get_shard(0);
  EXPECT_THAT(session.call_blocking(1, ByteView()).get_error_message(), HasSubstr("no DNS record"));
  const TrackedCall& call = submit_command(session, {.timeout = 10s});
  simulation_.run_for(2s);
  simulation_.set_dns_record("bank", get_machines().get_seeds().get_addresses());
  expect_success(call);
}

TEST_F(ShardedTest, InvalidOptionsAreRefused) {
  start_cluster();
  EXPECT_THAT([&] { open_session({.session = {.pin_incarnation = true}}); },
              ThrowsMessage<Error>(HasSubstr("pin_incarnation")));
  EXPECT_THAT([&] { open_session({.session = {.balancing_policy = BalancingPolicy::kFewestOutstanding}}); },
              ThrowsMessage<Error>(HasSubstr("balancing_policy")));
  EXPECT_THAT([&] { open_session({.shard_count = UINT32_MAX}); },
              ThrowsMessage<Error>(HasSubstr("shard_count is 4294967295, but must be at most")));
  EXPECT_THROW(ShardedSession().get_shard_for_key(1), Error);
}

TEST_F(ShardedTest, CallerSeesWhyTheShardRefuses) {
  start_cluster();
  const Session session = connect_shard();
  const std::vector<Node*> replicas = list_replicas();
  replicas[1]->pause();
  replicas[2]->pause();
  simulation_.run_for(200ms);
  const TrackedCall& call = submit_command(session);
  expect_failure(call.result, Status::kUnavailable, Execution::kNotExecuted, "majority");
  const TrackedCall& waiting_call = submit_command(session);
  simulation_.run_for(500ms);
  replicas[1]->resume();
  const TimePoint resume_time = simulation_.get_time();
  expect_success(waiting_call);
  EXPECT_LT(simulation_.get_time() - resume_time, 100ms);
  EXPECT_EQ(count_effects(call), 0U);
}

TEST_F(ShardedTest, ClientThatAloneCannotReachThePrimaryRecoversWithThePath) {
  start_cluster();
  add_other_clients();
  const Session session = connect_shard();
  simulation_.partition_nodes(client_, get_primary());
  const TrackedCall& transmitted_call = submit_command(session, {.timeout = 300ms});
  simulation_.run_for(50ms);
  expect_failure(submit_command(session, {.timeout = 300ms}).result, Status::kTimeout,
                 Execution::kNotExecuted);
  expect_failure(transmitted_call.result, Status::kTimeout, Execution::kUnknown);
  simulation_.heal_partitions();
  expect_success(submit_command(session, {.timeout = 100ms}));
  expect_failure(transmitted_call.resolution, Status::kCancelled, Execution::kNotExecuted);
}

class MovedReplicasTest : public ShardedTest {
 protected:
  void move_replica(std::size_t index, std::uint32_t shard_index = 0) {
    Node& old_node = get_machines().get_machine(shard_index, index).get_node();
    get_machines().replace_machine(shard_index, index);
    wait_until_healthy();
    old_node.crash();
  }
};

TEST_F(MovedReplicasTest, ClientWithCallsOutlivesAllOfItsSeeds) {
  start_cluster();
  const Session session = connect_shard();
  move_replica(1);
  move_replica(2);
  for (int count = 0; count < 7; ++count) {
    simulation_.run_for(1s);
    expect_success(submit_command(session));
  }
  get_machines().get_machine(0, 0).get_node().crash();
  expect_success(submit_command(session));
}

// See journal/bugs/client-misses-moved-directories.md.
TEST_F(MovedReplicasTest, ClientWithCallsLearnsOfBackupsThatMoveWithTheirDirectories) {
  testing::ClusterOptions options;
  options.replica.data_directory = "data";
  start_cluster(options);
  const Session session = connect_shard();
  const auto make_calls = [&] {
    for (int count = 0; count < 4; ++count) {
      simulation_.run_for(1s);
      expect_success(submit_command(session));
    }
  };
  make_calls();
  for (const std::size_t index : {1, 2}) {
    get_machines().get_machine(0, index).get_node().crash();
    // A simulated disk cannot move, so the record states that the old member had the new one.
    testing::Machine& machine = get_machines().replace_machine(0, index);
    ASSERT_TRUE(
        simulation_.run_until([&] { return machine.find_replica()->get_status().directory_id != 0; }));
    std::vector<ShardRecord> records = get_machines().get_records();
    records.front().members.at(index).directory_id = machine.find_replica()->get_status().directory_id;
    ++records.front().revision;
    ++records.front().store_id;  // As the store's own, or this would be a restored record.
    get_machines().set_records(records);
    wait_until_healthy();
  }
  ASSERT_EQ(get_machines().get_records().front().epoch, 1U);
  make_calls();
  get_machines().get_machine(0, 0).get_node().crash();
  expect_success(submit_command(session));
}

TEST_F(MovedReplicasTest, IdleClientFindsMovedSeedShardThroughAnother) {
  start_cluster({.shard_count = 2});
  const Session session = connect_shard();
  for (std::size_t index = 0; index < kReplicaCount; ++index) move_replica(index);
  expect_success(submit_command(session));
}

TEST_F(MovedReplicasTest, IdleClientFindsMovedShardThroughTheBackupsThatItsSeedListed) {
  start_cluster({.shard_count = 2});
  const ShardedSession session(client_.get_endpoint(), get_primary().get_address(), kBankService);
  for (std::size_t index = 0; index < kReplicaCount; ++index) move_replica(index, 1);
  get_primary().crash();
  expect_success(submit_command(session.get_shard(1), {.timeout = 5s}));
}

TEST_F(MovedReplicasTest, IdleClientFindsMovedShardThroughTheNewReplicasOfABusyOne) {
  start_cluster({.shard_count = 2});
  const ShardedSession session = open_session();
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    move_replica(index, 0);
    move_replica(index, 1);
    simulation_.run_for(6s);
    expect_success(submit_command(session.get_shard(0), {.timeout = 5s}));
    simulation_.run_for(100ms);
  }
  expect_success(submit_command(session.get_shard(1), {.timeout = 5s}));
}

TEST_F(MovedReplicasTest, FormerReplicaThatStillAnswersDoesNotPreventTheSearch) {
  start_cluster({.shard_count = 2});
  const ShardedSession session = open_session();
  testing::Machine& former_machine = get_machines().get_machine(1, 2);
  former_machine.set_store_reachable(false);
  const auto isolate_from = [&](testing::Machine& machine) {
    simulation_.partition_nodes(former_machine.get_node(), machine.get_node());
  };
  for (const std::size_t index : {0, 1}) isolate_from(get_machines().get_machine(1, index));
  for (const std::size_t index : {2, 1, 0}) {
    Node& old_node = get_machines().get_machine(1, index).get_node();
    isolate_from(get_machines().replace_machine(1, index));
    wait_until_healthy();
    if (index != 2) old_node.crash();
  }
  expect_success(submit_command(session.get_shard(1), {.timeout = 5s}));
}

TEST_F(ShardedTest, SessionsShareOneConnectionAndSendNothingWhileIdle) {
  start_cluster({.shard_count = 3});
  std::vector<ShardedSession> sessions;
  for (int count = 0; count < 50; ++count) {
    sessions.push_back(open_session({.shard_count = 3}));
    submit_command(sessions.back().get_shard(1));
  }
  for (const TrackedCall& call : calls_) expect_success(call);
  simulation_.run_for(3s);
  EXPECT_EQ(client_.get_endpoint().list_connections().size(), 1U);
  const std::uint64_t datagram_count = client_.get_endpoint().get_statistics().datagrams_sent;
  EXPECT_EQ(client_.get_endpoint().get_next_deadline(), TimePoint::max());
  simulation_.run_for(10s);
  EXPECT_EQ(client_.get_endpoint().get_statistics().datagrams_sent, datagram_count);
}

TEST_F(ShardedTest, CallAllocatesNoMoreThanOnPlainSession) {
  constexpr std::size_t kCallCount = 20'000;
  start_cluster();
  const Buffer request = encode_bank_request({{1, 0, 0}});
  const auto count_allocations = [&](const Session& session) {
    const std::size_t first_count = crpc::test::allocation_count;
    for (std::size_t success_count = 0; success_count < kCallCount;) {
      const std::size_t expected_count = success_count + 32;
      for (int count = 0; count < 32; ++count) {
        session.call(kCompactBankMethod, request, {},
                     [&](const CallResult& result) { success_count += result.is_ok() ? 1 : 0; });
      }
      if (!simulation_.run_until([&] { return success_count == expected_count; }))
        throw Error("a call failed");
    }
    return crpc::test::allocation_count - first_count;
  };
  const std::size_t plain_count =
      count_allocations(client_.get_endpoint().open_session(get_primary().get_address(), kUnnamedSession));
  // The margin covers the timers, and under AddressSanitizer the blocks that no pool keeps.
  EXPECT_LT(count_allocations(connect_shard()), plain_count + kCallCount / 10);
}

TEST_F(ShardedTest, SlowPrimaryThatAnswersCausesNoWatch) {
  simulation_.set_default_link({.latency = 8ms});
  start_cluster({.replica = {.election_timeout = 500ms}});
  BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, 1,
                        {.client_count = 1, .mean_burst_interval = 500us, .session = {.slot_count = 1000}});
  simulation_.run_for(1s);
  const Statistics& statistics = workload.get_clients()[0]->get_endpoint().get_statistics();
  const std::uint64_t other_count = statistics.calls_submitted - workload.get_calls().size();
  simulation_.run_for(1s);
  EXPECT_EQ(statistics.calls_submitted - workload.get_calls().size(), other_count);
}

TEST_F(ShardedTest, OldBacklogThatProgressesCausesNoWatch) {
  simulation_.set_default_link({.latency = 1ms});
  start_cluster();
  const Session session = open_session({.session = {.slot_count = 1}}).get_shard(0);
  for (int count = 0; count < 700; ++count) {
    submit_command(session, {.timeout = 20s});
    simulation_.run_for(10us);
  }
  simulation_.run_for(1200ms);
  const Statistics& statistics = client_.get_endpoint().get_statistics();
  const std::uint64_t submitted_count = statistics.calls_submitted;
  simulation_.run_for(1s);
  EXPECT_FALSE(calls_.back().result);
  EXPECT_EQ(statistics.calls_submitted, submitted_count);
}

TEST_F(ShardedTest, CallAfterTheServerHasForgottenTheIdleConnectionSucceeds) {
  start_cluster({.replica = {.server = {.tuning = {.idle_timeout = 1s}}, .resolution_timeout = 1s}});
  const Session session = connect_shard();
  simulation_.run_for(5s);
  expect_success(submit_command(session, {.timeout = 50ms}));
}

TEST_F(ShardedTest, OverloadRefusalsAreRepeatedUnlessTheTimeoutIsShort) {
  simulation_.set_default_link({.latency = 500us});
  start_cluster({.replica = {.server = {.limits = {.max_deferred_calls = 4}}}});
  const Session session = connect_shard();
  for (int count = 0; count < 12; ++count) submit_command(session);
  for (const TrackedCall& call : calls_) expect_success(call);
  EXPECT_GT(client_.get_endpoint().get_statistics().calls_retried, 0U);
  for (int count = 0; count < 6; ++count) submit_command(session, {.timeout = 20ms});
  expect_failure(calls_.back().result, Status::kServerOverloaded, Execution::kNotExecuted,
                 "max_deferred_calls");
}

TEST_F(ShardedTest, RefusalOfTheApplicationIsReportedAtOnce) {
  start_cluster();
  const Session session = connect_shard();
  const TimePoint start_time = simulation_.get_time();
  const CallResult result = session.call_blocking(kWholeBankMethod, crpc::as_bytes("short"));
  EXPECT_THAT(result.get_error_message(), HasSubstr("truncated"));
  EXPECT_EQ(result.execution, Execution::kNotExecuted);
  EXPECT_LT(simulation_.get_time() - start_time, 5ms);
}

TEST_F(ShardedTest, CallsThatFillTheEndpointsQueueDoNotBlockTheSearchForTheirPrimary) {
  start_cluster();
  for (const Limits& limits : {Limits{.max_queued_calls = 1}, Limits{.max_queued_bytes = 1}}) {
    Node& client = simulation_.add_client({.limits = limits});
    const ShardedSession session(client.get_endpoint(), get_machines().get_seeds(), kBankService,
                                 {.shard_count = 1});
    expect_success(submit_command(session.get_shard(0)));
  }
}

}  // namespace
}  // namespace crpc::replication::test
