// Which check confirms a server, and which answers are too late to choose a route.

#include <gtest/gtest-spi.h>

#include "unit/core/path/naming_fixture.h"

namespace crpc::test {
namespace {

class VerificationTest : public NamingTest {
 public:
  /// Connects `session` by host name to the shard "a" on `first`.
  void connect_host_session() {
    start_shard(first, "a", Naming::kNamed);
    set_record(first);
    open_host_session({.service_name = "a"});
    connect_session();
  }

  void exchange_shards() {
    start_shard(first, "b", Naming::kNamed);
    start_shard(second, "a", Naming::kNamed);
  }
};

TEST_F(VerificationTest, FailedLookupConfirmsNoNewServer) {
  connect_host_session();
  simulation.set_dns_record(kHostName, {});
  exchange_shards();
  EXPECT_THAT(collect_shards(3s), IsEmpty());
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kWrongService, R"(states the service "b")"));
  EXPECT_EQ(first.get_endpoint().get_statistics().handlers_run, 0U);
}

TEST_F(VerificationTest, ServiceNameConfirmsANewServerAfterAFailedLookup) {
  connect_host_session();
  simulation.set_dns_record(kHostName, {});
  start_shard(first, "a", Naming::kNamed);
  run_call(kCustom, "");  // Detects the restart.
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 10ms}), HasResponse("a"));
}

TEST_F(VerificationTest, HungLookupNeitherBlocksNorOverridesALaterOne) {
  connect_host_session();
  simulation.set_dns_latency(60s);
  const std::uint64_t lookup_count = simulation.get_statistics().dns_lookups;
  wait_until([&] { return simulation.get_statistics().dns_lookups > lookup_count; });
  simulation.set_dns_latency(1ms);
  exchange_shards();
  set_record(second);
  EXPECT_THAT(collect_shards(2s), ElementsAre("a"));
  const std::uint64_t failure_count = get_client_statistics().calls_failed;
  EXPECT_THAT(collect_shards(70s), ElementsAre("a"));
  EXPECT_EQ(get_client_statistics().calls_failed, failure_count);
  EXPECT_EQ(get_client_statistics().handshakes_completed, 2U);
}

TEST_F(VerificationTest, NewSessionUsesItsOwnLookup) {
  connect_host_session();
  const Session old_session = session;
  start_shard(second, "a", Naming::kNamed);
  set_record(second);
  for (int count = 0; count < 2; ++count) {
    open_host_session({.service_name = "a"});
    EXPECT_THAT(run_call(kCustom, ""), HasResponse("a"));
  }
  EXPECT_EQ(second.get_endpoint().get_statistics().handlers_run, 2U);
  EXPECT_EQ(second.get_endpoint().get_statistics().server_connections, 1U);
}

TEST_F(VerificationTest, SessionsShareConnectionsIfLookupsReturnSubsets) {
  start_shard(first, "first");
  start_shard(second, "second");
  // The sessions are opened within the minimum interval between background lookups.
  for (int index = 0; index < 20; ++index) {
    const bool is_first = index % 2 == 0;
    set_record(is_first ? first : second);
    open_host_session();
    EXPECT_THAT(run_call(kCustom, ""), HasResponse(is_first ? "first" : "second"));
  }
  EXPECT_EQ(get_client_statistics().handshakes_completed, 2U);
}

TEST_F(VerificationTest, PinnedSessionStaysFailedWhenItsServerReturns) {
  const MutableServerName name({first.get_address()});
  open_session(name, {.pin_incarnation = true});
  const Session idle_session = session;
  connect_session();
  open_session(name, {.pin_incarnation = true});
  connect_session();
  name.set_addresses({second.get_address()});
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kServerRestarted, "pinned"));
  name.set_addresses({first.get_address()});
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kServerRestarted, "pinned"));
  session = idle_session;
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kServerRestarted, "pinned"));
}

TEST_F(VerificationTest, ProbeAnswerOfARemovedAddressIsDiscarded) {
  const MutableServerName name({first.get_address(), second.get_address()});
  open_session(name);
  first.crash();
  submit_call(kEcho, "", {.timeout = 2s});
  wait_until([this] { return second.get_endpoint().get_statistics().datagrams_sent > 0; });
  name.set_addresses({first.get_address()});
  simulation.run_for(500ms);
  start_shard(first, "a");
  EXPECT_THAT(run_call(kCustom, "", {.wait_for_ready = true}), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().route_changes, 0U);
}

TEST_F(VerificationTest, CallAfterSetAddressesInATimeoutCallbackGoesToTheNewAddress) {
  start_shard(first, "old");
  start_shard(second, "new");
  const MutableServerName name({first.get_address()});
  open_session(name);
  connect_session();
  const TrackedCall* next_call = nullptr;
  session.call(kDefer, ByteView{}, {.timeout = 10ms}, [&](const CallResult& /*result*/) {
    name.set_addresses({second.get_address()});
    next_call = &submit_call(kCustom, "");
  });
  wait_until([&] { return next_call != nullptr; });
  EXPECT_THAT(wait_for_completion(*next_call), HasResponse("new"));
}

TEST_F(VerificationTest, CallsWaitForAnotherAddressWhileTheFirstDrains) {
  start_shard(second, "standby");
  first.get_endpoint().start_drain();
  open_session(make_list());
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 50ms}), HasResponse("standby"));
}

TEST_F(VerificationTest, CallsFailAsDrainingIfNoOtherAddressAnswers) {
  second.crash();
  first.get_endpoint().start_drain();
  open_session(make_list());
  EXPECT_THAT(run_call(kEcho, "", {.timeout = 20ms}), match_refusal(Status::kServerDraining, "draining"));
  const TimePoint start_time = simulation.get_time();
  EXPECT_THAT(run_call(kEcho, "", {.timeout = 10s}), match_refusal(Status::kServerDraining, "draining"));
  EXPECT_LT(simulation.get_time() - start_time, 300ms);
}

// DNS is a hint: any server with the session's name may run its calls.
TEST_F(VerificationTest, SessionLeavesANewProcessAtARemovedAddressOnceTheLookupReturns) {
  connect_host_session();
  simulation.run_for(1s);
  simulation.set_dns_latency(500ms);
  set_record(second);
  for (testing::Node* node : {&first, &second}) start_shard(*node, "a", Naming::kNamed);
  EXPECT_THAT(collect_shards(600ms), ElementsAre("a"));
  const std::uint64_t call_count = first.get_endpoint().get_statistics().handlers_run;
  EXPECT_THAT(collect_shards(1s), ElementsAre("a"));
  EXPECT_EQ(first.get_endpoint().get_statistics().handlers_run, call_count);
}

TEST_F(VerificationTest, RepeatedHellosForAnotherServiceCountAsOneHandshake) {
  simulation.set_default_link({.latency = 10ms});
  open_session(first.get_address(), {.service_name = "a"});
  EXPECT_EQ(run_call(kEcho, "").status, Status::kWrongService);
  simulation.run_for(200ms);
  EXPECT_GT(first.get_endpoint().get_statistics().datagrams_received, 1U);
  EXPECT_EQ(first.get_endpoint().get_statistics().wrong_service_handshakes, 1U);
}

TEST_F(VerificationTest, CallsThatEndBeforeTheRouteSearchReachTheSecondAddress) {
  start_shard(second, "standby");
  first.pause();
  for (const bool opens_session_per_call : {false, true}) {
    for (const Duration timeout : {1ms, 5ms, 100ms}) {
      for (const Duration interval : {10ms, 600ms}) {
        SCOPED_TRACE(fmt::format("{} {} {}", opens_session_per_call, timeout.count(), interval.count()));
        client = &add_client();
        open_session(make_list());
        const TimePoint start_time = simulation.get_time();
        while (simulation.get_time() < start_time + 3s) {
          const bool is_success_due = simulation.get_time() > start_time + 500ms;
          if (opens_session_per_call) open_session(make_list());
          const CallResult result = run_call(kCustom, "", {.timeout = timeout});
          ASSERT_TRUE(result.is_ok() || !is_success_due) << result.get_error_message();
          if (opens_session_per_call) session = {};
          simulation.run_for(interval);
        }
        session = {};
        simulation.run_for(2s);
      }
    }
  }
}

TEST_F(VerificationTest, RouteSearchWithoutCallsEndsAndItsRouteExpires) {
  start_shard(first, "first");
  start_shard(second, "second");
  first.pause();
  for (const bool is_second_paused : {false, true}) {
    if (is_second_paused) second.pause();
    open_session(make_list());
    run_call(kCustom, "", {.timeout = 1ms});
    session = {};
    simulation.run_for(1100ms);
    datagrams.clear();
    simulation.run_for(10s);
    EXPECT_THAT(datagrams, IsEmpty());
    EXPECT_EQ(client->get_endpoint().get_next_deadline(), TimePoint::max());
  }
}

TEST_F(VerificationTest, SessionsThatEndBeforeTheLookupReachTheServer) {
  start_shard(first, "a", Naming::kNamed);
  set_record(first);
  const ServerName name = simulation.resolve_name(kHostName);
  simulation.set_dns_latency(30ms);
  for (int index = 0; index < 20; ++index) {
    open_session(name, {.service_name = "a"});
    EXPECT_TRUE(run_call(kCustom, "", {.timeout = 20ms}).is_ok()) << index;
    session = {};
    simulation.run_for(20ms);
  }
}

TEST_F(VerificationTest, SessionsOfOneCallEachFailOverOnManyShards) {
  first.pause();
  const auto count_late_failures = [&](std::uint32_t shard_count) {
    client = &add_client();
    std::vector<const TrackedCall*> late_calls;
    for (std::uint32_t index = 0; index < 20 * shard_count; ++index) {
      open_session(make_list(), {.connection_index = index % shard_count});
      const TrackedCall& call = submit_call(kEcho, "", {.timeout = 20ms});
      session = {};
      if (index >= 15 * shard_count) late_calls.push_back(&call);  // From 3 s on.
      simulation.run_for(200'000us / shard_count);
    }
    return std::ranges::count_if(late_calls, [&](auto* call) { return !wait_for_completion(*call).is_ok(); });
  };
  EXPECT_EQ(count_late_failures(20), 0);
  const auto failure_count = count_late_failures(400);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(VerificationTest, CallsToManyShardsSucceedShortlyAfterAPartition) {
  constexpr std::uint32_t kShardCount = 400;
  const auto count_late_failures = [&](const ServerName& name) {
    client = &add_client();
    simulation.partition_nodes(*client, first);
    simulation.partition_nodes(*client, second);
    std::vector<const TrackedCall*> late_calls;
    for (std::uint32_t index = 0; index < 6 * kShardCount; ++index) {
      if (index == 3 * kShardCount) simulation.heal_partitions();
      open_session(name, {.connection_index = index % kShardCount});
      const TrackedCall& call = submit_call(kEcho, "", {.timeout = 20ms});
      if (index > 3 * kShardCount + 200) late_calls.push_back(&call);  // From 100 ms after the partition.
      simulation.run_for(500us);
    }
    return std::ranges::count_if(late_calls, [&](auto* call) { return !wait_for_completion(*call).is_ok(); });
  };
  EXPECT_EQ(count_late_failures(first.get_address()), 0);
  const auto failure_count = count_late_failures(make_list());
  EXPECT_EQ(failure_count, 0);
}

using ShortTimeoutTest = VerificationTest;

TEST_F(ShortTimeoutTest, CallsToASingleAddressLeaveADroppedFlow) {
  const auto count_successes = [this](Duration timeout) {
    client = &add_client();
    drop_default_flow(first);
    open_session(first.get_address());
    int success_count = 0;
    for (int index = 0; index < 200; ++index) {
      success_count += run_call(kEcho, "", {.timeout = timeout}).is_ok() ? 1 : 0;
      simulation.run_for(10ms);
    }
    return success_count;
  };
  EXPECT_GT(count_successes(100ms), 0);
  EXPECT_GT(count_successes(1ms), 0);
}

TEST_F(ShortTimeoutTest, SessionsPerCallToASingleAddressLeaveADroppedFlow) {
  const auto count_successes = [this](bool keeps_session) {
    client = &add_client();
    drop_default_flow(first);
    int success_count = 0;
    for (int index = 0; index < 20; ++index) {
      if (index == 0 || !keeps_session) open_session(first.get_address());
      success_count += run_call(kEcho, "", {.timeout = 100ms}).is_ok() ? 1 : 0;
      if (!keeps_session) session = {};
      simulation.run_for(50ms);
    }
    return success_count;
  };
  EXPECT_GT(count_successes(true), 0);
  EXPECT_GT(count_successes(false), 0);
}

}  // namespace
}  // namespace crpc::test
