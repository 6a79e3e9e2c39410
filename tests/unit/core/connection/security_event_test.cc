#include <numeric>

#include "crpc/typed.h"
#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

using ::testing::SizeIs;

constexpr auto kDebit = Method<std::string, std::string>::from_name("bank.Shard/Debit");

class SecurityEventTest : public SimulationTest {
 protected:
  void start_server(testing::NodeOptions options = {}) {
    ClusterKey named_key = key;
    named_key.name = "analytics";
    options.credentials = named_key;
    options.on_security_event = [this](const SecurityEvent& event) { events.push_back(event); };
    start_nodes(options);
    for (std::size_t index = 0; index < options.thread_count; ++index) {
      kDebit.register_handler(server->get_endpoint(index), [](std::string request) { return request; },
                              {.allowed_identities = {"gateway"}});
    }
  }

  void send_wrong_key_hello(const Address& source) {
    const ConnectionRequest request(other_key, 1);
    deliver_datagram(
        {source, server->get_address(), seal_control(request.hello, other_key, request.parameters)});
  }

  /// Includes the omitted events.
  std::uint64_t count_events() const {
    return std::accumulate(
        events.begin(), events.end(), std::uint64_t{0},
        [](std::uint64_t sum, const SecurityEvent& event) { return sum + 1 + event.omitted_count; });
  }

  std::vector<SecurityEvent> events;
};

TEST_F(SecurityEventTest, DeniedCallReachesTheCallbackAndTheLog) {
  start_server();
  simulation.run_for(61s);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_THAT(run_call(kDebit.id, ""), match_refusal(Status::kPermissionDenied, "analytics"));
  ASSERT_THAT(events, SizeIs(1));
  const SecurityEvent& event = events.front();
  EXPECT_EQ(event.kind, SecurityEventKind::kCallDenied);
  EXPECT_LT(
      std::chrono::abs(event.time.time_since_epoch() - server->get_endpoint().get_time().time_since_epoch()),
      1ms);
  EXPECT_EQ(event.peer, client->get_address());
  EXPECT_EQ(event.identity, "analytics");
  EXPECT_EQ(event.key_id, get_key_id(key));
  EXPECT_EQ(event.method, kDebit.id);
  EXPECT_EQ(event.method_name, "bank.Shard/Debit");
  EXPECT_THAT(event.reason, HasSubstr("allowed_identities"));
  EXPECT_EQ(log_text, to_string(event) + "\n");
}

TEST(SecurityEventTextTest, LineHasEveryFieldAndEscapesText) {
  const SecurityEvent event{.time = std::chrono::system_clock::time_point(1'000'000'000s + 42us),
                            .peer = Address::resolve("10.0.0.1:7400"),
                            .identity = "analytics",
                            .key_id = 5,
                            .method = 7,
                            .method_name = "debit",
                            .reason = "a\"\n\x1b\\",
                            .omitted_count = 3};
  EXPECT_EQ(
      to_string(event),
      R"(security_event=call_denied time=2001-09-09T01:46:40.000042Z peer=10.0.0.1:7400 )"
      R"(identity="analytics" key_id=5 method=7 method_name="debit" reason="a\x22\x0a\x1b\x5c" omitted_count=3)");
}

TEST_F(SecurityEventTest, InterceptorAndDeferredHandlerDenyCalls) {
  start_server({.interceptor = [](ServerCall& call) {
    if (call.get_method() != kEcho) return;
    call.refuse(as_text(call.request()),
                call.request().empty() ? Status::kUnavailable : Status::kPermissionDenied);
  }});
  EXPECT_EQ(run_call(kEcho, "").status, Status::kUnavailable);
  EXPECT_EQ(run_call(kEcho, "no token").status, Status::kPermissionDenied);
  start_deferred_call();
  client->stop();  // A caller cannot escape the report by closing its connection.
  simulation.run_for(1ms);
  deferred_calls.back().refuse("not the owner", Status::kPermissionDenied);
  simulation.run_for(1ms);
  ASSERT_THAT(events, SizeIs(2));
  EXPECT_EQ(events[0].reason, "no token");
  EXPECT_EQ(events[1].reason, "not the owner");
  EXPECT_EQ(events[1].identity, "analytics");
  EXPECT_EQ(events[1].method, kDefer);
}

TEST_F(SecurityEventTest, WrongKeyAndInsecureClientAreReported) {
  start_server();
  for (const Credentials& credentials : {Credentials(other_key), Credentials::make_insecure()}) {
    events.clear();
    client = &add_client({.credentials = credentials});
    session = client->open_session(*server);
    EXPECT_EQ(run_call(kEcho, "").status, Status::kAuthenticationFailed);
    ASSERT_THAT(events, SizeIs(1));
    EXPECT_EQ(events[0].kind, SecurityEventKind::kWrongKey);
    EXPECT_EQ(events[0].peer.ip, client->get_address().ip);
    EXPECT_EQ(events[0].key_id, credentials.is_insecure() ? 0 : get_key_id(other_key));
    EXPECT_EQ(events[0].method, std::nullopt);
    EXPECT_THAT(log_text, HasSubstr(to_string(events[0])));
  }
}

TEST_F(SecurityEventTest, ForgedHandshakeIsReportedWithoutAnIdentity) {
  start_server();
  const ConnectionRequest request(key, 1);
  deliver_datagram({client->get_address(), server->get_address(),
                    seal_control(request.hello, other_key, request.parameters)});
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].key_id, get_key_id(key));
  EXPECT_EQ(events[0].identity, "");
}

TEST_F(SecurityEventTest, ClientWithAnAcceptedSecondKeyIsNotReported) {
  start_server();
  session = add_client({.credentials = Credentials({other_key, key})}).open_session(*server);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(SecurityEventTest, CallUnderADroppedKeyIsReportedWithItsIdentity) {
  start_server();
  FrameClient frame_client(*this);
  ASSERT_THAT(frame_client.exchange_frames(make_request(0)), ElementsAre("response a"));
  server->set_credentials(other_key);
  frame_client.exchange_frames(make_request(1));
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].kind, SecurityEventKind::kWrongKey);
  EXPECT_EQ(events[0].identity, "analytics");
  EXPECT_EQ(events[0].method, kEcho);
}

class SecurityEventCountTest : public SecurityEventTest, public ::testing::WithParamInterface<std::size_t> {};

TEST_P(SecurityEventCountTest, EveryDenialIsCountedOnceAlsoAtTheStop) {
  start_server({.thread_count = GetParam()});
  simulation.set_default_link({.faults = {.loss = 0.05, .duplicate = 0.2}});
  const auto deny_calls = [this] {
    for (int count = 0; count < 1000; ++count) submit_call(kDebit.id, "", {.timeout = 10s});
    for (const TrackedCall& call : calls)
      ASSERT_EQ(wait_for_completion(call).status, Status::kPermissionDenied);
  };
  deny_calls();
  EXPECT_THAT(events, SizeIs(1));
  simulation.run_for(10s);
  EXPECT_THAT(events, SizeIs(2));
  EXPECT_EQ(count_events(), 1000U);
  deny_calls();
  server->stop();
  EXPECT_THAT(events, SizeIs(4));
  EXPECT_EQ(count_events(), 2000U);
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, SecurityEventCountTest, ::testing::Values(1, 3));

TEST_F(SecurityEventTest, ManySourcesOfWrongKeysAreBoundedAndHideNoDeniedCall) {
  start_server();
  for (int index = 0; index < 200; ++index)
    send_wrong_key_hello(Address::resolve(fmt::format("10.9.0.{}:1", index)));
  EXPECT_THAT(events, SizeIs(16));
  run_call(kDebit.id, "");
  EXPECT_EQ(events.back().kind, SecurityEventKind::kCallDenied);
  simulation.run_for(10s);
  EXPECT_THAT(events, SizeIs(18));
  EXPECT_TRUE(events.back().has_mixed_sources);
  EXPECT_EQ(count_events(), 201U);
}

TEST_F(SecurityEventTest, CallbackThatThrowsChangesNoAnswer) {
  start_nodes({.on_security_event = [](const SecurityEvent&) { throw Error("the audit store is down"); }});
  server->get_endpoint().register_method(
      kCustom, [](ServerCall call) { call.refuse("no", Status::kPermissionDenied); });
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kPermissionDenied, "no"));
  EXPECT_THAT(log_text, HasSubstr("the audit store is down"));
}

}  // namespace
}  // namespace crpc::test
