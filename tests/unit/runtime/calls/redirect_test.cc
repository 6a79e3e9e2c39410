#include "crpc/retry.h"
#include "crpc/typed.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// Three servers of one service. Each answers kCustom with its index, or redirects to the primary.
class RedirectTest : public SimulationTest {
 public:
  RedirectTest() {
    for (std::size_t index = 0; index < replicas.size(); ++index) {
      replicas[index] = &add_server();
      restart_replica(index);
    }
    client = &add_client();
    name.set_addresses({replicas[0]->get_address()});
    open_retrying_session();
  }

  void restart_replica(std::size_t index, const ServiceName& service_name = ServiceName::make_unnamed()) {
    replicas[index]->set_service_name(service_name);
    replicas[index]->restart();
    replicas[index]->get_endpoint().register_method(kCustom, [this, index](ServerCall call) {
      if (handler_time > 0us) replicas[index]->consume_cpu_time(handler_time, 0);
      if (index == primary_index) return call.respond(as_bytes(std::to_string(index)));
      ++redirect_count;
      call.redirect(replicas[primary_index]->get_address(), "not the primary");
    });
  }

  void open_retrying_session(const RetryOptions& options = {}, SessionOptions session_options = {}) {
    if (session_options.service_name.is_missing()) session_options.service_name = ServiceName::make_unnamed();
    plain_session = client->get_endpoint().open_session(name, session_options);
    session = make_retrying_session(plain_session, options);
  }

  void move_to_replica(std::size_t index) {
    primary_index = index;
    ASSERT_THAT(run_call(kCustom, ""), HasResponse(std::to_string(index)));
  }

  void open_host_session(const RetryOptions& options = {}) {
    simulation.set_dns_record("a.test:7400", {replicas[0]->get_address()});
    host_name = simulation.resolve_name("a.test:7400");
    session =
        make_retrying_session(client->get_endpoint().open_session(*host_name, kUnnamedSession), options);
  }

  /// Replica 0 redirects to replica 1 and exits. Neither runs for the next 5 s.
  void redirect_to_stopped_replica() {
    replicas[1]->crash();
    primary_index = 1;
    EXPECT_EQ(run_call(kCustom, "").status, Status::kRedirected);
    replicas[0]->crash();
    simulation.run_for(5s);
  }

  std::optional<ServerName> host_name;
  std::array<testing::Node*, 3> replicas{};
  Duration handler_time{};
  std::size_t primary_index = 0;
  std::size_t redirect_count = 0;
  const MutableServerName name{{Address{.port = 1}}};
  Session plain_session;
};

TEST_F(RedirectTest, RetryingSessionFollowsEachRedirectOnce) {
  for (const std::size_t index : {1, 1, 2, 2, 0, 0}) move_to_replica(index);
  EXPECT_EQ(redirect_count, 3U);
}

TEST_F(RedirectTest, PlainSessionReportsTheAddressAndStays) {
  move_to_replica(1);
  session = plain_session;
  const CallResult result = run_call(kCustom, "");
  const Address address = replicas[1]->get_address();
  EXPECT_THAT(result, match_refusal(Status::kRedirected, address.to_string() + ": not the primary"));
  EXPECT_EQ(result.get_redirect_address(), address);
  EXPECT_EQ(TypedResult<int>(kCustom, result).get_redirect_address(), address);
}

TEST_F(RedirectTest, RedirectKeepsTheSlotLimit) {
  handler_time = 500us;  // A default session adds slots while its server is prompt.
  for (const auto& [slot_count, expected_count] : {std::pair(0U, 32U), {100U, 100U}}) {
    open_retrying_session({}, {.slot_count = slot_count});
    move_to_replica(1);
    for (int index = 0; index < 2000; ++index) submit_call(kCustom, "", {.timeout = 10s});
    std::uint64_t max_used_count = 0;
    wait_until([&] {
      max_used_count = std::max<std::uint64_t>(max_used_count, get_client_statistics().slots_in_use);
      return !calls.back().completions.empty();
    });
    EXPECT_EQ(max_used_count, expected_count);
  }
}

TEST_F(RedirectTest, PinnedSessionStays) {
  open_retrying_session({}, {.pin_incarnation = true});
  primary_index = 1;
  EXPECT_EQ(run_call(kCustom, "").status, Status::kRedirected);
  EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().datagrams_received, 0U);
}

TEST_F(RedirectTest, LaterCallsFollowAlthoughTheBudgetIsEmpty) {
  open_retrying_session({.budget_ratio = 0, .budget_burst = 0});
  primary_index = 1;
  EXPECT_EQ(run_call(kCustom, "").status, Status::kRedirected);
  simulation.run_for(1us);
  move_to_replica(1);
}

TEST_F(RedirectTest, CycleEndsAtMaxAttempts) {
  for (const std::size_t index : {0, 1}) {
    replicas[index]->get_endpoint().register_method(4, [this, index](ServerCall call) {
      ++redirect_count;
      call.redirect(replicas[1 - index]->get_address());
    });
  }
  EXPECT_THAT(run_call(4, "", {.timeout = 10s}), match_refusal(Status::kRedirected, ""));
  EXPECT_EQ(redirect_count, RetryOptions{}.max_attempts);
}

TEST_F(RedirectTest, ServerOfAnotherServiceGetsNoCall) {
  restart_replica(0, "a");
  restart_replica(1, "b");
  open_retrying_session({}, {.service_name = "a"});
  primary_index = 1;
  EXPECT_EQ(run_call(kCustom, "").execution, Execution::kNotExecuted);
  EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().handlers_run, 0U);
  move_to_replica(0);
}

TEST_F(RedirectTest, NewProcessAtTheAddressGetsNoCall) {
  move_to_replica(1);
  restart_replica(1);
  primary_index = 0;
  EXPECT_EQ(run_call(kCustom, "").status, Status::kServerRestarted);
  move_to_replica(0);
  EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().handlers_run, 0U);
}

TEST_F(RedirectTest, SessionReturnsToItsNameWhenTheAddressIsSilent) {
  move_to_replica(1);
  replicas[1]->crash();
  primary_index = 2;
  EXPECT_EQ(run_call(kCustom, "", {.timeout = 10ms}).execution, Execution::kUnknown);
  move_to_replica(2);
}

TEST_F(RedirectTest, RedirectOutlivesItsSenderAndALookup) {
  simulation.set_dns_record("a.test:7400", {replicas[0]->get_address()});
  session = make_retrying_session(
      client->get_endpoint().open_session(simulation.resolve_name("a.test:7400"), kUnnamedSession));
  move_to_replica(1);
  replicas[0]->crash();
  simulation.run_for(20s);
  move_to_replica(1);
}

TEST_F(RedirectTest, ApplicationOverridesARedirectWithAnUnchangedList) {
  move_to_replica(1);
  replicas[1]->crash();
  primary_index = 0;
  name.set_addresses({replicas[0]->get_address()});
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 1ms}), HasResponse("0"));
}

TEST_F(RedirectTest, LateRedirectDoesNotOverrideSetAddresses) {
  const TrackedCall& call = start_deferred_call();
  name.set_addresses({replicas[2]->get_address()});
  simulation.run_for(10ms);
  deferred_calls.front().redirect(replicas[1]->get_address());
  wait_until([this] { return deferred_calls.size() == 2; });
  deferred_calls.back().respond(as_bytes("done"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("done"));
  move_to_replica(2);
  EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().datagrams_received, 0U);
}

TEST_F(RedirectTest, LateRedirectMovesNoOtherSession) {
  const Session redirected_session = session;
  move_to_replica(1);
  open_retrying_session({.max_attempts = 1});
  start_deferred_call();
  name.set_addresses({replicas[2]->get_address()});
  simulation.run_for(10ms);
  deferred_calls.front().redirect(replicas[1]->get_address());
  simulation.run_for(10ms);
  session = redirected_session;
  move_to_replica(2);
  EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().handlers_run, 1U);
}

TEST_F(RedirectTest, LateRedirectDoesNotOverrideThatOfALaterAttempt) {
  open_retrying_session({.max_attempts = 2});
  start_deferred_call();
  move_to_replica(2);
  deferred_calls.front().redirect(replicas[1]->get_address());
  simulation.run_for(10ms);
  move_to_replica(2);
  EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().datagrams_received, 0U);
}

TEST_F(RedirectTest, RedirectOutlivesLookupsThatReturnOtherAddresses) {
  open_host_session();
  move_to_replica(1);
  for (const std::size_t index : {2, 0, 2}) {
    simulation.set_dns_record("a.test:7400", {replicas[index]->get_address()});
    simulation.run_for(20s);
    move_to_replica(1);
  }
  EXPECT_EQ(redirect_count, 1U);
}

TEST_F(RedirectTest, RedirectAppliesAlthoughALookupReturnedOtherAddressesDuringItsAttempt) {
  open_host_session({.max_attempts = 1});
  move_to_replica(0);
  simulation.run_for(1s);  // Exceeds the minimum interval between lookups.
  const TrackedCall& call = start_deferred_call();
  simulation.set_dns_record("a.test:7400", {replicas[0]->get_address(), replicas[2]->get_address()});
  host_name->start_refresh();
  simulation.run_for(10ms);
  ASSERT_EQ(host_name->get_addresses().size(), 2U);
  deferred_calls.front().redirect(replicas[1]->get_address());
  EXPECT_EQ(wait_for_completion(call).status, Status::kRedirected);
  simulation.run_for(1us);
  move_to_replica(1);
}

TEST_F(RedirectTest, SessionReturnsToAChangedDnsRecordWhenTheAddressIsSilent) {
  open_host_session();
  move_to_replica(1);
  simulation.set_dns_record("a.test:7400", {replicas[2]->get_address()});
  replicas[0]->crash();
  replicas[1]->crash();
  EXPECT_EQ(run_call(kCustom, "", {.timeout = 10ms}).execution, Execution::kUnknown);
  move_to_replica(2);
}

TEST_F(RedirectTest, LateTargetIsReachedAfterTheRedirectingServerExits) {
  open_retrying_session({.max_attempts = 1});
  redirect_to_stopped_replica();
  restart_replica(1);
  move_to_replica(1);
}

TEST_F(RedirectTest, ReleasedSessionStopsConnectingToASilentTarget) {
  open_retrying_session({.max_attempts = 1});
  redirect_to_stopped_replica();
  session = plain_session = {};
  simulation.run_for(60s);
  EXPECT_EQ(get_client_statistics().client_connections, 0U);
  const std::uint64_t datagram_count = get_client_statistics().datagrams_sent;
  simulation.run_for(60s);
  EXPECT_EQ(get_client_statistics().datagrams_sent, datagram_count);
}

TEST_F(RedirectTest, LaterProcessOfAnotherServiceAtTheTargetGetsNoCall) {
  restart_replica(0, "a");
  for (const bool is_target_running : {true, false}) {
    restart_replica(1, "a");
    open_retrying_session({.max_attempts = 1},
                          {.service_name = "a", .connection_index = is_target_running ? 1U : 0U});
    if (!is_target_running) replicas[1]->crash();
    primary_index = 1;
    EXPECT_EQ(run_call(kCustom, "").status, Status::kRedirected);
    simulation.run_for(100s);
    restart_replica(1, "b");
    move_to_replica(0);
    EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().handlers_run, 0U);
  }
}

TEST_F(RedirectTest, CallAfterAnIdlePeriodFollowsAnEarlierRedirect) {
  open_retrying_session({.max_attempts = 1});
  primary_index = 1;
  EXPECT_EQ(run_call(kCustom, "").status, Status::kRedirected);
  simulation.run_for(100s);
  move_to_replica(1);
}

TEST_F(RedirectTest, UnknownOutcomeIsNotRepeatedOnTheNewPrimary) {
  connect_session();
  drop_filter = [this](const RecordedDatagram& datagram) {
    return datagram.source == replicas[0]->get_address();
  };
  const TrackedCall& call = submit_call(kCustom, "", {.timeout = 10ms});
  simulation.run_for(1ms);
  name.set_addresses({replicas[1]->get_address()});
  move_to_replica(1);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kUnknown, ""));
  drop_filter = nullptr;
  EXPECT_THAT(wait_for_resolution(call), HasResponse("0"));
  EXPECT_EQ(replicas[1]->get_endpoint().get_statistics().handlers_run, 1U);
}

TEST_F(RedirectTest, CancelAndCloseReachTheNewServer) {
  move_to_replica(1);
  const TrackedCall& call = start_deferred_call();
  session.cancel(call.id);
  EXPECT_EQ(wait_for_completion(call).status, Status::kCancelled);
  wait_until([this] { return deferred_calls.back().is_cancelled(); });
  plain_session.close();
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kClosed, ""));
}

TEST_F(RedirectTest, ReleasedSessionLeavesNoConnection) {
  move_to_replica(1);
  session = plain_session = {};
  simulation.run_for(2s);
  EXPECT_EQ(get_client_statistics().client_sessions, 0U);
  EXPECT_EQ(get_client_statistics().client_connections, 0U);
}

TEST_F(RedirectTest, InvalidRedirectThrowsAndLeavesTheCallUnanswered) {
  const TrackedCall& call = start_deferred_call();
  ServerCall& server_call = deferred_calls.back();
  EXPECT_THAT([&] { server_call.redirect(Address::resolve("0.0.0.0:7400")); }, match_error("a specific IP"));
  EXPECT_THAT([&] { server_call.refuse("", Status::kRedirected); }, match_error("use redirect"));
  server_call.respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST(RedirectMessageTest, OnlyAnIpLiteralIsAnAddress) {
  const auto parse_message = [](std::string_view message, Status status = Status::kRedirected) {
    return CallResult({.status = status, .payload = as_bytes(message)}).get_redirect_address();
  };
  EXPECT_EQ(parse_message("redirected to [fd00::]:7400: a: b"), Address::resolve("[fd00::]:7400"));
  EXPECT_EQ(parse_message("redirected to 10.0.0.1:7400", Status::kUnavailable), std::nullopt);
  for (const char* text :
       {"", "localhost:7400", "10.0.0.1", "10.0.0.1:0", "10.0.0.1:x", "[x]:1", "0.0.0.0:1"})
    EXPECT_EQ(parse_message(std::string("redirected to ") + text), std::nullopt) << text;
}

TEST_F(RedirectTest, CallFromTheCallbackOfAnExhaustedCallFollowsItsRedirect) {
  open_retrying_session({.max_attempts = 1});
  primary_index = 1;
  const TrackedCall* next_call = nullptr;
  session.call(kCustom, ByteView{}, {}, [&](const CallResult& result) {
    EXPECT_THAT(result, match_refusal(Status::kRedirected, "not the primary"));
    next_call = &submit_call(kCustom, "");
  });
  wait_until([&] { return next_call != nullptr; });
  EXPECT_THAT(wait_for_completion(*next_call), HasResponse("1"));
}

}  // namespace
}  // namespace crpc::test
