#include <set>

#include "unit/core/frame_client.h"
#include "unit/core/path/naming_fixture.h"

namespace crpc::test {
namespace {

using HostNameTest = NamingTest;

TEST_F(HostNameTest, ShardsThatExchangeAddressesGetOnlyTheirOwnCalls) {
  start_shard(first, "a", Naming::kNamed);
  set_record(first);
  open_host_session({.service_name = "a"});
  // The outages end at every phase of the backoff of lookups.
  for (int index = 0; index < 12; ++index) {
    ASSERT_THAT(collect_shards(2s), ElementsAre("a")) << index;
    first.crash();
    second.crash();
    collect_shards(index * index * 37ms);
    simulation.set_dns_latency(index % 3 * 200ms);
    set_record(index % 2 == 0 ? second : first);
    start_shard(first, index % 2 == 0 ? "b" : "a", Naming::kNamed);
    start_shard(second, index % 2 == 0 ? "a" : "b", Naming::kNamed);
  }
}

TEST_F(HostNameTest, FirstCallLeavesAnOutdatedAddress) {
  set_record(first);
  open_host_session({.service_name = "a"});
  start_shard(first, "b", Naming::kNamed);
  start_shard(second, "a", Naming::kNamed);
  set_record(second);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("a"));
}

TEST_F(HostNameTest, SlowLookupOfAnOutdatedRecordMisroutesNoCall) {
  set_record(first);
  simulation.set_dns_latency(300ms);
  first.crash();
  open_host_session({.service_name = "a"});
  simulation.run_for(1s);
  const TrackedCall& call = submit_call(kCustom, "");
  simulation.run_for(100ms);
  set_record(second);
  start_shard(first, "b", Naming::kNamed);
  start_shard(second, "a", Naming::kNamed);
  EXPECT_THAT(wait_for_completion(call), match_refusal(Status::kWrongService, R"("b")"));
  EXPECT_THAT(collect_shards(1s), ElementsAre("a"));
}

TEST_F(HostNameTest, ConnectedSessionFollowsItsRecordAndFinishesItsCalls) {
  start_shard(first, "old");
  start_shard(second, "new");
  set_record(first);
  open_host_session();
  const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
  set_record(second);
  simulation.run_for(16s);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("new"));
  deferred_calls.back().respond(as_bytes("done"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("done"));
}

TEST_F(HostNameTest, SessionWithoutAConnectionFollowsItsRecordToo) {
  start_shard(first, "old");
  start_shard(second, "new");
  set_record(first);
  open_host_session();
  connect_session();
  client->set_credentials(other_key);  // Closes the connection, because the server lacks that key.
  wait_until([this] { return get_client_statistics().client_connections == 0; });
  client->set_credentials(key);
  simulation.run_for(16s);
  set_record(second);
  simulation.run_for(16s);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("new"));
}

TEST_F(HostNameTest, RotatedRecordMovesNoConnection) {
  simulation.set_dns_record(kHostName, {first.get_address(), second.get_address()});
  open_host_session();
  connect_session();
  simulation.set_dns_record(kHostName, {second.get_address(), first.get_address()});
  simulation.run_for(60s);
  connect_session();
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(HostNameTest, FailedLookupKeepsTheAddresses) {
  start_shard(first, "a");
  set_record(first);
  open_host_session();
  connect_session();
  simulation.set_dns_record(kHostName, {});
  simulation.run_for(100s);  // The server forgets the connection.
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 2U);
}

TEST_F(HostNameTest, FailedLookupKeepsTheAddressesForTheFirstConnection) {
  start_shard(first, "a", Naming::kNamed);
  set_record(first);
  open_host_session({.service_name = "a"});
  simulation.set_dns_record(kHostName, {});
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("a"));
}

TEST_F(HostNameTest, HungResolverDelaysNoCall) {
  start_shard(first, "a", Naming::kNamed);
  set_record(first);
  simulation.set_dns_latency(5s);
  for (const SessionOptions& options : {kUnnamedSession, SessionOptions{.service_name = "a"}}) {
    open_host_session(options);
    simulation.run_for(1s);
    EXPECT_THAT(run_call(kCustom, "", {.timeout = 1ms}), HasResponse("a"));
  }
}

TEST_F(HostNameTest, OutageOfManyNamesCausesFewLookupsAndFlows) {
  constexpr int kNameCount = 100;
  for (int index = 0; index < kNameCount; ++index) {
    const std::string name = fmt::format("shard{}.test:7400", index);
    simulation.set_dns_record(name, {{.ip = first.get_address().ip, .port = std::uint16_t(1 + index)}});
    open_session(simulation.resolve_name(name));
    submit_call(kEcho, "", {.timeout = 100s, .wait_for_ready = true});
  }
  simulation.run_for(30s);
  datagrams.clear();
  const std::uint64_t lookup_count = simulation.get_statistics().dns_lookups;
  simulation.run_for(30s);  // The lifetime of an unanswered conntrack entry.
  std::set<std::pair<Address, Address>> flows;
  for (const RecordedDatagram& datagram : datagrams) flows.emplace(datagram.source, datagram.destination);
  EXPECT_LE(flows.size(), 4U * kNameCount);
  EXPECT_LE(simulation.get_statistics().dns_lookups - lookup_count, 4U * kNameCount);
  EXPECT_GE(simulation.get_statistics().dns_lookups - lookup_count, 2U * kNameCount);
}

using ServiceNameTest = NamingTest;

TEST_F(ServiceNameTest, CallForAnotherServiceFailsWithBothNames) {
  start_shard(first, "b", Naming::kNamed);
  open_session(first.get_address(), {.service_name = "a"});
  EXPECT_THAT(
      run_call(kCustom, "", {.timeout = 1ms}),
      match_refusal(Status::kWrongService,
                    fmt::format(R"(expects the service "a", but the server at {} states the service "b")",
                                first.get_address().to_string())));
  EXPECT_EQ(first.get_endpoint().get_statistics().server_connections, 0U);
  start_shard(first, "a", Naming::kNamed);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("a"));
}

TEST_F(ServiceNameTest, SessionsToOneAddressKeepTheirOwnExpectations) {
  start_shard(first, "b", Naming::kNamed);
  open_session(first.get_address());
  const Session unnamed_session = session;
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("b"));
  open_session(first.get_address(), {.service_name = "a"});
  EXPECT_EQ(run_call(kCustom, "").status, Status::kWrongService);
  session = unnamed_session;
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("b"));
}

TEST_F(ServiceNameTest, ServerAndSessionNeedANameOrTheOptOut) {
  const auto throws_error = match_error("ServiceName::make_unnamed()");
  EXPECT_THAT([&] { add_server({.service_name = ""}); }, throws_error);
  EXPECT_THAT([&] { simulation.add_service([](Server&, Client&) { return nullptr; }, {}); }, throws_error);
  EXPECT_THAT([&] { Server({.listen = "127.0.0.1:0", .credentials = key}); }, throws_error);
  EXPECT_THAT([&] { Endpoint({.listen = "127.0.0.1:0", .credentials = key}); }, throws_error);
  const Address address = first.get_address();
  EXPECT_THAT([&] { client->get_endpoint().open_session(address, {.slot_count = 1}); }, throws_error);
  EXPECT_THAT([&] { Client({.credentials = key}).open_session(address, {.service_name = ""}); },
              throws_error);
}

TEST_F(ServiceNameTest, UnnamedSessionCallsAnyServerAndUnnamedServerRunsNoNamedCall) {
  open_session(first.get_address(), kUnnamedSession);
  for (const char* shard : {"a", "b"}) {
    start_shard(first, shard, Naming::kNamed);
    EXPECT_THAT(collect_shards(100ms), ElementsAre(shard));
  }
  start_shard(first, "a", Naming::kUnnamed);
  EXPECT_THAT(collect_shards(100ms), ElementsAre("a"));
  open_session(first.get_address(), {.service_name = "a"});
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kWrongService, "states no service name"));
}

TEST_F(ServiceNameTest, OtherShardAtTheDialledAddressGetsNoCall) {
  start_shard(first, "a", Naming::kNamed);
  session = client->open_session(first);
  ASSERT_THAT(collect_shards(100ms), ElementsAre("a"));
  start_shard(first, "b", Naming::kNamed);
  EXPECT_THAT(collect_shards(1s), IsEmpty());
  EXPECT_EQ(calls.back().completions.at(0).status, Status::kWrongService);
  EXPECT_EQ(first.get_endpoint().get_statistics().handlers_run, 0U);
}

TEST_F(ServiceNameTest, FirstCallAfterAnIdlePeriodUsesTheCorrectedRecord) {
  start_shard(first, "b", Naming::kNamed);
  start_shard(second, "a", Naming::kNamed);
  for (const Duration timeout : {1000ms, 20ms}) {
    set_record(first);
    open_host_session({.service_name = "a", .connection_index = static_cast<std::uint32_t>(timeout / 1ms)});
    EXPECT_EQ(run_call(kCustom, "", {.timeout = timeout}).status, Status::kWrongService);
    simulation.run_for(60s);
    set_record(second);
    simulation.run_for(60s);
    EXPECT_THAT(run_call(kCustom, ""), HasResponse("a"));
  }
}

TEST_F(ServiceNameTest, StaleRecordRunsNothingAndItsCorrectionIsFollowed) {
  start_shard(first, "a", Naming::kNamed);
  set_record(first);
  open_host_session({.service_name = "a"});
  connect_session();
  start_shard(first, "b", Naming::kNamed);
  start_shard(second, "a", Naming::kNamed);
  EXPECT_THAT(collect_shards(2s), IsEmpty());
  EXPECT_EQ(calls.back().completions.at(0).status, Status::kWrongService);
  EXPECT_LT(simulation.get_statistics().dns_lookups, 15U);
  set_record(second);
  EXPECT_THAT(collect_shards(1s), ElementsAre("a"));
}

TEST_F(ServiceNameTest, TimeoutDuringTheSearchNamesBothServices) {
  start_shard(first, "b", Naming::kNamed);
  second.crash();
  open_session(make_list(), {.service_name = "a"});
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 50ms}), match_refusal(Status::kWrongService, R"("b")"));
}

TEST_F(ServiceNameTest, AddressOfAnotherServiceIsSkippedAndNotReturnedTo) {
  start_shard(first, "b", Naming::kNamed);
  start_shard(second, "a", Naming::kNamed);
  open_session(make_list(), {.service_name = "a"});
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 50ms}), HasResponse("a"));
  EXPECT_THAT(collect_shards(3s), ElementsAre("a"));
  EXPECT_EQ(get_client_statistics().calls_failed, 0U);
  EXPECT_EQ(get_client_statistics().route_changes, 1U);
}

TEST_F(ServiceNameTest, ChangedNameInAWelcomeFailsAuthentication) {
  start_shard(first, "b", Naming::kNamed);
  drop_filter = [this](RecordedDatagram datagram) {
    if (datagram.get_type() != DatagramType::kWelcome) return false;
    datagram.bytes.at(datagram.bytes.size() - detail::kControlTagBytes - 1) = 'a';
    inject_datagram(datagram);
    return true;
  };
  open_session(first.get_address());
  EXPECT_EQ(run_call(kCustom, "", {.timeout = 10ms}).status, Status::kTimeout);
  EXPECT_GT(get_client_statistics().datagrams_unauthenticated, 0U);
}

TEST_F(ServiceNameTest, NoAnswerIsLargerThanItsHelloAndPaddingCostsOneRoundTrip) {
  const std::string long_name(64, 'b');
  start_shard(first, long_name, Naming::kNamed);
  for (const ServiceName& expected_name : {ServiceName::make_unnamed(), ServiceName("a")}) {
    datagrams.clear();
    open_session(first.get_address(), {.service_name = expected_name});
    const CallResult result = run_call(kCustom, "", {.timeout = 200us});
    EXPECT_THAT(result.is_ok() ? std::string(as_text(result.response())) : result.get_error_message(),
                HasSubstr(long_name));
    std::size_t hello_bytes = 0;
    for (const RecordedDatagram& datagram : datagrams) {
      if (datagram.get_type() == DatagramType::kHello) hello_bytes = datagram.bytes.size();
      if (datagram.get_type() > DatagramType::kNotice) continue;
      EXPECT_LE(datagram.bytes.size(), hello_bytes);
    }
  }
}

TEST_F(ServiceNameTest, NameHasAtMost64PlainCharacters) {
  const std::string longest_name = "pay/Shard-0_1.eu:" + std::string(47, 'x');
  start_shard(first, longest_name, Naming::kNamed);
  open_session(first.get_address(), {.service_name = longest_name});
  EXPECT_THAT(run_call(kCustom, ""), HasResponse(longest_name));
  EXPECT_THAT([&] { add_server({.service_name = longest_name + "x"}); }, match_error("has 65 bytes"));
  EXPECT_THAT([&] { open_session(first.get_address(), {.service_name = "a\nb"}); },
              match_error("0x0a at index 1"));
}

class PreferenceTest : public NamingTest {
 public:
  PreferenceTest() {
    start_shard(first, "primary");
    start_shard(second, "standby");
    open_session(make_list());
  }
};

TEST_F(PreferenceTest, SessionsReturnWithinOneSecondOfThePrimarysRecovery) {
  simulation.set_default_link({.faults = {.loss = 0.01}});
  for (int index = 0; index < 20; ++index) {
    index % 2 == 0 ? first.pause() : first.crash();
    collect_shards(700ms + index * index * 53ms);
    ASSERT_THAT(run_call(kCustom, ""), HasResponse("standby")) << index;
    index % 2 == 0 ? first.resume() : start_shard(first, "primary");
    // An idle client returns too.
    index % 4 < 2 ? simulation.run_for(1s) : static_cast<void>(collect_shards(1s));
    ASSERT_THAT(run_call(kCustom, ""), HasResponse("primary")) << index;
  }
}

TEST_F(PreferenceTest, ReturnFailsNoCallAndEndsTheProbes) {
  first.crash();
  const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
  start_shard(first, "primary");
  EXPECT_THAT(collect_shards(1s), ElementsAre("primary", "standby"));
  deferred_calls.back().respond(as_bytes("done"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("done"));
  EXPECT_EQ(get_client_statistics().calls_failed, 0U);
  simulation.run_for(1s);
  EXPECT_EQ(client->get_endpoint().get_next_deadline(), TimePoint::max());
}

TEST_F(PreferenceTest, DrainingPrimaryIsNotReturnedTo) {
  first.get_endpoint().start_drain();
  collect_shards(100ms);
  const std::uint64_t failure_count = get_client_statistics().calls_failed;
  EXPECT_THAT(collect_shards(3s), ElementsAre("standby"));
  EXPECT_EQ(get_client_statistics().calls_failed, failure_count);
}

TEST_F(PreferenceTest, DroppedFlowMovesToAnotherPortAndNotToTheStandby) {
  connect_session();
  drop_default_flow(first);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("primary"));
  EXPECT_EQ(second.get_endpoint().get_statistics().server_connections, 0U);
}

TEST_F(PreferenceTest, ConnectionThatWasLeftStillFindsAnotherPortToItsServer) {
  first.crash();
  connect_session();
  second.pause();
  const TrackedCall& call = submit_call(kCustom, "", {.timeout = 20s});
  start_shard(first, "primary");
  simulation.run_for(2s);
  drop_default_flow(second);
  second.resume();
  EXPECT_THAT(wait_for_completion(call), HasResponse("standby"));
}

class MutableNameTest : public NamingTest {
 public:
  MutableNameTest() {
    start_shard(first, "primary");
    start_shard(second, "standby");
    open_session(name, {.slot_count = 4});
    connect_session();
  }

  const MutableServerName name{{first.get_address()}};
};

TEST_F(MutableNameTest, NextCallGoesToTheNewAddressAndTransmittedCallsFinish) {
  const TrackedCall& call = start_deferred_call();
  name.set_addresses({second.get_address(), first.get_address()});
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 1ms}), HasResponse("standby"));
  simulation.run_for(500ms);
  deferred_calls.back().respond(as_bytes("done"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("done"));
}

TEST_F(MutableNameTest, SlotsOfADeadPrimaryDelayNoCallToItsSuccessor) {
  for (const Duration detection_time : {0ms, 30ms, 3000ms}) {
    first.crash();
    for (int count = 0; count < 4; ++count) submit_call(kCustom, "", {.timeout = 60s});
    simulation.run_for(detection_time + 1ms);
    name.set_addresses({second.get_address()});
    EXPECT_THAT(run_call(kCustom, "", {.timeout = 5ms}), HasResponse("standby"));
    start_shard(first, "primary");
    EXPECT_EQ(wait_for_completion(calls[calls.size() - 2]).execution, Execution::kUnknown);
    name.set_addresses({first.get_address()});
    EXPECT_THAT(run_call(kCustom, ""), HasResponse("primary"));
  }
  EXPECT_EQ(second.get_endpoint().get_statistics().handlers_run, 3U);
}

TEST_F(MutableNameTest, FailbackAfterAnEarlierReplacementKeepsTheCallsOfAPausedStandby) {
  name.set_addresses({first.get_address(), second.get_address()});
  first.crash();
  run_call(kCustom, "", {.timeout = 2s});  // Detects the crash.
  ASSERT_THAT(run_call(kCustom, "", {.timeout = 2s}), HasResponse("standby"));
  start_shard(first, "primary");
  second.pause();
  const TrackedCall& call = submit_call(kCustom, "", {.timeout = 10s});
  for (int count = 0; count < 8; ++count) submit_call(kCustom, "", {.timeout = 10s});
  simulation.run_for(1s);
  second.resume();
  EXPECT_THAT(wait_for_completion(call), HasResponse("standby"));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("primary"));
}

TEST_F(MutableNameTest, NamesWithEqualListsStayIndependent) {
  open_session(MutableServerName({first.get_address()}));
  name.set_addresses({second.get_address()});
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("primary"));
}

TEST_F(MutableNameTest, InvalidListIsRejectedAndChangesNothing) {
  EXPECT_THAT([&] { name.set_addresses({}); }, match_error("at least one address"));
  EXPECT_THAT([&] { name.set_addresses({second.get_address(), {}}); }, match_error("needs a port"));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("primary"));
}

}  // namespace
}  // namespace crpc::test
