// The choice among the addresses of a name: balancing, failing servers, retries and unresolved names.

#include <array>

#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

constexpr SessionOptions kBalancedSession{.service_name = ServiceName::make_unnamed(),
                                          .balancing_policy = BalancingPolicy::kFewestOutstanding};

/// Three servers whose method kCustom behaves as `behaviors` says.
class AddressChoiceTest : public SimulationTest {
 public:
  enum class Behavior : std::uint8_t { kRespond, kRefuse, kDecline, kThrow, kHold, kRedirect };
  using Counts = std::array<int, 3>;

  void SetUp() override {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      servers[index] = &add_server();
      addresses.push_back(servers[index]->get_address());
      register_handler(index);
    }
    client = &add_client();
  }

  void register_handler(std::size_t index) {
    servers[index]->get_endpoint().register_method(kCustom, [this, index](ServerCall call) {
      ++arrival_counts[index];
      switch (behaviors[index]) {
        case Behavior::kRespond:
          return call.respond(call.request());
        case Behavior::kRefuse:
          return call.refuse("the disk is full");
        case Behavior::kDecline:
          return call.fail("insufficient funds");
        case Behavior::kThrow:
          throw Error("a defect");
        case Behavior::kRedirect:
          return call.redirect(addresses[0], "not the primary");
        case Behavior::kHold:
          return deferred_calls.push_back(std::move(call));
      }
    });
  }

  void open_session(const SessionOptions& options) {
    session = client->get_endpoint().open_session(ServerName(addresses), options);
  }

  /// Submits `call_count` calls, one per `interval`, and returns how many fail. It resets `arrival_counts`.
  int run_load(int call_count, Duration interval = 1ms, const CallOptions& options = {}) {
    arrival_counts = {};
    const std::size_t first_index = calls.size();
    for (int count = 0; count < call_count; ++count) {
      submit_call(kCustom, "a", options);
      simulation.run_for(interval);
    }
    int failure_count = 0;
    for (std::size_t index = first_index; index < calls.size(); ++index)
      failure_count += wait_for_completion(calls[index]).is_ok() ? 0 : 1;
    return failure_count;
  }

  std::array<testing::Node*, 3> servers{};
  std::vector<Address> addresses;
  std::array<Behavior, 3> behaviors{};
  Counts arrival_counts{};
};

auto match_count(int expected, int tolerance) {
  return ::testing::AllOf(::testing::Ge(expected - tolerance), ::testing::Le(expected + tolerance));
}

class BalancingTest : public AddressChoiceTest {
 public:
  void SetUp() override {
    AddressChoiceTest::SetUp();
    open_session(kBalancedSession);
  }
};

TEST_F(BalancingTest, EqualServersGetEqualShares) {
  EXPECT_EQ(run_load(3000), 0);
  EXPECT_THAT(arrival_counts, ::testing::Each(match_count(1000, 15)));
}

TEST_F(BalancingTest, FirstCallsAreBalancedToo) {
  for (int count = 0; count < 30; ++count) ASSERT_THAT(run_call(kCustom, "a"), HasResponse("a"));
  EXPECT_THAT(arrival_counts, ::testing::Each(match_count(10, 1)));
}

TEST_F(BalancingTest, ClientsWithOneCallEachSpread) {
  for (int count = 0; count < 60; ++count) {
    session = add_client().get_endpoint().open_session(ServerName(addresses), kBalancedSession);
    ASSERT_THAT(run_call(kCustom, "a"), HasResponse("a"));
  }
  EXPECT_THAT(arrival_counts, ::testing::Each(::testing::Ge(5)));
}

TEST_F(BalancingTest, SlowServerGetsFewCalls) {
  run_load(100);
  behaviors[1] = Behavior::kHold;
  EXPECT_EQ(run_load(300), 1);
}

TEST_F(BalancingTest, EachServerHasItsOwnSlots) {
  SessionOptions options = kBalancedSession;
  options.slot_count = 4;
  open_session(options);
  behaviors.fill(Behavior::kHold);
  for (int count = 0; count < 30; ++count) submit_call(kCustom, "a");
  simulation.run_for(100ms);
  EXPECT_EQ(arrival_counts, (Counts{4, 4, 4}));
  EXPECT_EQ(get_client_statistics().queued_calls, 18U);
}

TEST_F(BalancingTest, CrashFailsOnlyTransmittedCallsAndTheServerRejoins) {
  run_load(100);
  servers[0]->crash();
  EXPECT_LE(run_load(3000), 1);
  EXPECT_THAT(arrival_counts, ElementsAre(0, match_count(1500, 5), match_count(1500, 5)));
  servers[0]->restart();
  register_handler(0);
  EXPECT_EQ(run_load(1000), 0);
  EXPECT_EQ(run_load(900), 0);
  EXPECT_THAT(arrival_counts, ::testing::Each(match_count(300, 5)));
}

TEST_F(BalancingTest, ServerThatIsDeadFromTheStartFailsNoCall) {
  servers[1]->crash();
  EXPECT_EQ(run_load(300, 0ms, {.timeout = 30ms}), 0);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(run_load(3, 2s, {.timeout = 30ms}), 0);
}

TEST_F(BalancingTest, DrainingServerGetsNoCall) {
  run_load(100);
  servers[2]->get_endpoint().start_drain();
  simulation.run_for(1ms);
  EXPECT_EQ(run_load(2000, 500us), 0);
  EXPECT_EQ(arrival_counts[2], 0);
}

TEST_F(BalancingTest, CallsFailAtOnceIfAllServersAreDown) {
  for (testing::Node* node : servers) node->crash();
  EXPECT_EQ(run_load(1000), 1000);
  const TimePoint start_time = client->get_endpoint().get_time();
  EXPECT_THAT(run_call(kCustom, "a"), match_refusal(Status::kUnavailable, "failure_timeout"));
  EXPECT_LT(client->get_endpoint().get_time() - start_time, 2ms);
}

TEST_F(BalancingTest, WaitingCallsGoToTheFirstServerThatReturns) {
  for (testing::Node* node : servers) node->crash();
  for (int count = 0; count < 6; ++count) submit_call(kEcho, "a", {.timeout = 5s, .wait_for_ready = true});
  session = Session();  // The calls outlive the handle.
  simulation.run_for(3s);
  servers[1]->restart();
  for (const TrackedCall& call : calls) EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  simulation.run_for(100ms);
  EXPECT_EQ(get_client_statistics().client_sessions, 0U);
}

TEST_F(BalancingTest, CancellationAndCloseReachEveryServer) {
  behaviors.fill(Behavior::kHold);
  for (int count = 0; count < 6; ++count) submit_call(kCustom, "a");
  simulation.run_for(5ms);
  for (std::size_t index = 0; index < 3; ++index) session.cancel(calls[index].id);
  simulation.run_for(5ms);
  session.close();
  for (std::size_t index = 0; index < 6; ++index)
    EXPECT_EQ(wait_for_completion(calls[index]).status, index < 3 ? Status::kCancelled : Status::kClosed);
  EXPECT_EQ(run_call(kCustom, "a").status, Status::kClosed);
}

TEST_F(BalancingTest, CapacityReturnsWithThatOfAServer) {
  SessionOptions options = kBalancedSession;
  options.slot_count = options.max_queued_calls = 1;
  open_session(options);
  run_load(30);
  behaviors.fill(Behavior::kHold);
  while (submit_call(kCustom, "a").completions.empty()) simulation.run_for(1ms);
  const auto has_capacity = std::make_shared<bool>();
  session.notify_on_capacity(0, [has_capacity] { *has_capacity = true; });
  simulation.run_for(50ms);
  EXPECT_FALSE(*has_capacity);
  for (ServerCall& call : deferred_calls) call.respond(ByteView());
  simulation.run_for(5ms);
  EXPECT_TRUE(*has_capacity);
}

TEST_F(BalancingTest, CapacityReturnsWhileTheLatestServerStaysFull) {
  SessionOptions options = kBalancedSession;
  options.slot_count = options.max_queued_calls = 1;
  open_session(options);
  run_load(30);
  behaviors.fill(Behavior::kHold);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    while (submit_call(kCustom, "a").completions.empty()) simulation.run_for(1ms);
    const auto has_capacity = std::make_shared<bool>();
    session.notify_on_capacity(0, [has_capacity] { *has_capacity = true; });
    simulation.run_for(5ms);
    ASSERT_FALSE(*has_capacity);
    deferred_calls.back().respond(ByteView());  // The refused call has chosen the server after this one.
    simulation.run_for(5ms);
    ASSERT_TRUE(*has_capacity) << "round " << index;
  }
}

TEST_F(BalancingTest, QueuedCallLeavesASlowServerWhenAnotherResumes) {
  SessionOptions options = kBalancedSession;
  options.slot_count = 1;
  addresses.pop_back();
  open_session(options);
  run_load(30);
  behaviors[0] = Behavior::kHold;
  servers[1]->pause();
  for (int count = 0; count < 2; ++count) submit_call(kCustom, "a", {.timeout = 10s});
  simulation.run_for(30ms);
  const TrackedCall& call = submit_call(kCustom, "b");
  simulation.run_for(1ms);
  servers[1]->resume();
  EXPECT_THAT(wait_for_completion(call), HasResponse("b"));
}

TEST_F(BalancingTest, QueuedRetryDoesNotReturnToTheRefusingServer) {
  SessionOptions options = kBalancedSession;
  options.slot_count = 1;
  addresses.pop_back();
  open_session(options);
  run_load(30);
  behaviors = {Behavior::kHold, Behavior::kHold};
  for (int count = 0; count < 2; ++count) submit_call(kCustom, "a", {.timeout = 10s});
  simulation.run_for(1ms);
  ASSERT_EQ(deferred_calls.size(), 2U);
  deferred_calls.front().respond(as_bytes("a"));
  behaviors = {Behavior::kRefuse, Behavior::kRefuse};
  arrival_counts = {};
  session = make_retrying_session(session, {.max_attempts = 2});
  const TrackedCall& call = submit_call(kCustom, "b");
  simulation.run_for(100ms);
  EXPECT_EQ(arrival_counts[0] + arrival_counts[1], 1);
  behaviors = {};
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("b"));
}

TEST_F(BalancingTest, NewCallsFollowTheAddressesOfTheName) {
  const MutableServerName name({addresses[0], addresses[1]});
  session = client->get_endpoint().open_session(name, kBalancedSession);
  run_load(100);
  name.set_addresses({addresses[1], addresses[2]});
  EXPECT_EQ(run_load(1000), 0);
  EXPECT_THAT(arrival_counts, ElementsAre(0, match_count(500, 10), match_count(500, 10)));
  EXPECT_EQ(get_client_statistics().client_sessions, 3U);
}

TEST_F(BalancingTest, NewDnsRecordsGetCalls) {
  simulation.set_dns_record("bank", {addresses[0]});
  session = client->get_endpoint().open_session(simulation.resolve_name("bank"), kBalancedSession);
  simulation.set_dns_record("bank", addresses);
  EXPECT_EQ(run_load(110, 100ms), 0);
  run_load(300);
  EXPECT_EQ(arrival_counts, (Counts{100, 100, 100}));
}

TEST_F(BalancingTest, IdleSessionFollowsItsHostName) {
  simulation.set_dns_record("bank", {addresses[0]});
  session = client->get_endpoint().open_session(simulation.resolve_name("bank"), kBalancedSession);
  run_load(1);
  simulation.set_dns_record("bank", {addresses[1]});
  simulation.run_for(16s);
  run_load(100);
  EXPECT_EQ(arrival_counts, (Counts{0, 100, 0}));
}

TEST_F(AddressChoiceTest, UnusedSessionFollowsItsHostName) {
  simulation.set_dns_record("bank", {addresses[0]});
  session = client->get_endpoint().open_session(simulation.resolve_name("bank"), kUnnamedSession);
  simulation.set_dns_record("bank", {addresses[1]});
  simulation.run_for(16s);
  run_load(100);
  EXPECT_EQ(arrival_counts, (Counts{0, 100, 0}));
  EXPECT_EQ(servers[0]->get_endpoint().get_statistics().datagrams_received, 0U);
}

TEST_F(BalancingTest, RedirectEndsTheBalancing) {
  for (std::size_t index = 0; index < 2; ++index) {
    servers[index]->get_endpoint().register_method(
        kCustom + 1, [this](ServerCall call) { call.redirect(addresses[2], "not the primary"); });
  }
  servers[2]->get_endpoint().register_method(kCustom + 1,
                                             [](ServerCall call) { call.respond(call.request()); });
  session = make_retrying_session(session);
  run_load(100);
  for (int count = 0; count < 3; ++count) ASSERT_THAT(run_call(kCustom + 1, "a"), HasResponse("a"));
  run_load(100);
  EXPECT_EQ(arrival_counts, (Counts{0, 0, 100}));
}

TEST_F(BalancingTest, PinnedSessionIsRefused) {
  SessionOptions options = kBalancedSession;
  options.pin_incarnation = true;
  EXPECT_THAT([&] { open_session(options); }, match_error("balancing_policy must be ordered"));
}

class PolicyTest : public AddressChoiceTest, public ::testing::WithParamInterface<BalancingPolicy> {
 public:
  static SessionOptions make_options() {
    return {.service_name = ServiceName::make_unnamed(), .balancing_policy = GetParam()};
  }

  int get_normal_count(int call_count) const {
    return GetParam() == BalancingPolicy::kOrdered ? call_count : call_count / 3;
  }
  /// After the detection only trials fail, four per second.
  void expect_server_to_be_avoided(const CallOptions& options = {}) {
    EXPECT_GT(run_load(1000, 1ms, options), 0);
    EXPECT_LE(run_load(2000, 1ms, options), 9);
  }
  void expect_server_to_regain_its_rank() {
    run_load(1000);
    EXPECT_EQ(run_load(900), 0);
    EXPECT_THAT(arrival_counts[0], match_count(get_normal_count(900), 5));
  }
};

class FailingServerTest : public PolicyTest {
 public:
  void SetUp() override {
    PolicyTest::SetUp();
    open_session(make_options());
    run_load(100);
  }
};

INSTANTIATE_TEST_SUITE_P(Policies, FailingServerTest,
                         ::testing::Values(BalancingPolicy::kOrdered, BalancingPolicy::kFewestOutstanding));

TEST_P(FailingServerTest, BrokenServerIsAvoidedUntilItRecovers) {
  for (const Behavior behavior : {Behavior::kRefuse, Behavior::kThrow}) {
    behaviors[0] = behavior;
    expect_server_to_be_avoided();
    behaviors[0] = Behavior::kRespond;
    expect_server_to_regain_its_rank();
  }
}

TEST_P(FailingServerTest, LossyServerIsAvoidedUntilTheLossEnds) {
  std::minstd_rand random(1);
  drop_filter = [&](const RecordedDatagram& datagram) {
    return (datagram.source == addresses[0] || datagram.destination == addresses[0]) && random() % 100 < 70;
  };
  run_load(1000, 1ms, {.timeout = 5ms});
  EXPECT_LE(run_load(4000, 1ms, {.timeout = 5ms}), 100);
  drop_filter = nullptr;
  run_load(1000);
  expect_server_to_regain_its_rank();
}

TEST_P(FailingServerTest, OldFailuresDivertNoCall) {
  behaviors[0] = Behavior::kRefuse;
  expect_server_to_be_avoided();
  behaviors[0] = Behavior::kRespond;
  simulation.run_for(10s);
  run_load(6, 0ms);
  EXPECT_EQ(arrival_counts[0], get_normal_count(6));
}

TEST_F(AddressChoiceTest, FailingPrimaryRanksAboveStandbysThatRedirect) {
  open_session(kUnnamedSession);
  behaviors = {Behavior::kRefuse, Behavior::kRedirect, Behavior::kRedirect};
  run_load(2000);
  run_load(1000);
  EXPECT_GE(arrival_counts[0], 990);
}

TEST_F(AddressChoiceTest, PreferredServerThatAnswersFewProbesGetsNoCallsBack) {
  open_session(kUnnamedSession);
  std::minstd_rand random(1);
  drop_filter = [&](const RecordedDatagram& datagram) {
    return datagram.source == addresses[0] && random() % 100 < 90;
  };
  servers[0]->pause();
  run_load(1000, 1ms, {.timeout = 5ms});
  servers[0]->resume();
  EXPECT_LE(run_load(10'000, 1ms, {.timeout = 5ms}), 100);
  drop_filter = nullptr;
  run_load(1000);
  run_load(100);
  EXPECT_EQ(arrival_counts[0], 100);
}

TEST_P(FailingServerTest, SlowCallerMakesFewTrials) {
  behaviors[0] = Behavior::kRefuse;
  run_load(40, 1s);
  EXPECT_LE(run_load(100, 1s), 10);
}

TEST_P(FailingServerTest, ApplicationErrorsDoNotLowerTheRank) {
  behaviors[0] = Behavior::kDecline;
  run_load(3000);
  EXPECT_THAT(arrival_counts[0], match_count(get_normal_count(3000), 5));
}

TEST_P(FailingServerTest, ShortBurstOfFailuresDoesNotLowerTheRank) {
  behaviors[0] = Behavior::kRefuse;
  run_load(1000, 100us);
  behaviors[0] = Behavior::kRespond;
  run_load(900);
  EXPECT_THAT(arrival_counts[0], match_count(get_normal_count(900), 5));
}

TEST_P(FailingServerTest, FailingServerRanksAboveADeadOne) {
  servers[1]->crash();
  servers[2]->crash();
  behaviors[0] = Behavior::kRefuse;
  run_load(2000);
  run_load(1000);
  EXPECT_EQ(arrival_counts[0], 1000);
}

TEST_P(FailingServerTest, RetryPrefersAnotherAddress) {
  session = make_retrying_session(session, {.max_attempts = 2});
  behaviors[0] = Behavior::kRefuse;
  EXPECT_EQ(run_load(100), 0);
  EXPECT_GE(arrival_counts[0], 33);
}

TEST_P(FailingServerTest, RetryReturnsIfNoOtherServerAnswers) {
  servers[1]->crash();
  servers[2]->crash();
  run_load(1000);
  session = make_retrying_session(session, {.max_attempts = 2});
  behaviors[0] = Behavior::kRefuse;
  arrival_counts = {};
  const TrackedCall& call = submit_call(kCustom, "a", {.timeout = 30ms});
  wait_until([this] { return arrival_counts[0] == 1; });
  behaviors[0] = Behavior::kRespond;
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(AddressChoiceTest, PinnedSessionStaysWithAFailingServer) {
  open_session({.pin_incarnation = true, .service_name = ServiceName::make_unnamed()});
  session = make_retrying_session(session, {.max_attempts = 2});
  behaviors[0] = Behavior::kRefuse;
  EXPECT_EQ(run_load(1000), 1000);
  EXPECT_EQ(arrival_counts[1] + arrival_counts[2], 0);
}

class UnresolvedNameTest : public PolicyTest {
 public:
  void SetUp() override {
    PolicyTest::SetUp();
    session = client->get_endpoint().open_session(simulation.resolve_name("bank"), make_options());
  }
};

INSTANTIATE_TEST_SUITE_P(Policies, UnresolvedNameTest,
                         ::testing::Values(BalancingPolicy::kOrdered, BalancingPolicy::kFewestOutstanding));

TEST_P(UnresolvedNameTest, IsADownServerUntilItResolves) {
  const auto is_refusal = match_refusal(Status::kUnavailable, "no DNS record for \"bank\"");
  EXPECT_THAT(run_call(kCustom, "a"), is_refusal);
  for (int count = 0; count < 1000; ++count) {
    const TimePoint start_time = client->get_endpoint().get_time();
    ASSERT_THAT(run_call(kCustom, "a"), is_refusal);
    ASSERT_LT(client->get_endpoint().get_time() - start_time, 2ms);
  }
  EXPECT_THAT(datagrams, IsEmpty());
  simulation.set_dns_record("bank", addresses);
  run_load(1000);
  expect_server_to_regain_its_rank();
}

TEST_P(UnresolvedNameTest, TimeoutNamesTheLookup) {
  EXPECT_THAT(run_call(kCustom, "a", {.wait_for_ready = true}),
              match_refusal(Status::kTimeout, "no DNS record"));
}

TEST_P(UnresolvedNameTest, WaitingCallSucceedsOnceTheNameResolves) {
  const TrackedCall& call = submit_call(kCustom, "a", {.timeout = 5s, .wait_for_ready = true});
  simulation.run_for(2s);
  simulation.set_dns_record("bank", addresses);
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_P(UnresolvedNameTest, RareCallerLooksTheNameUpAgain) {
  EXPECT_EQ(run_call(kCustom, "a").status, Status::kUnavailable);
  simulation.run_for(60s);
  simulation.set_dns_record("bank", addresses);
  EXPECT_THAT(run_call(kCustom, "a"), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
