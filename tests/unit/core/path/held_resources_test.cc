// The slots and credits that the calls of a dead server or a hung handler hold block no other call.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class HeldResourcesTest : public SimulationTest {
 public:
  /// Opens `session` to `server` and `standby`. With 64 shared credits, `payload` takes about 50 ms, and
  /// without them 2.9 s.
  void start_replicas() {
    simulation.set_default_link({.latency = 1ms});
    start_nodes();
    standby = &add_server();
    name.emplace(std::vector{server->get_address(), standby->get_address()});
    session = client->get_endpoint().open_session(
        *name, {.slot_count = 4, .credit_count = 68, .service_name = ServiceName::make_unnamed()});
    for (testing::Node* node : {server, standby}) {
      node->get_endpoint().register_method(kCustom, [this](ServerCall call) {
        call.respond(call.request().empty() ? as_bytes(payload) : ByteView());
      });
    }
  }

  /// Pauses `server` while the transfer of a call with `request` holds all shared credits.
  const TrackedCall& pause_during_transfer(const std::string& request) {
    const TrackedCall& call = submit_call(kCustom, request, {.timeout = 60s});
    wait_until([this] { return get_client_statistics().shared_credits_in_use == 64; });
    server->pause();
    return call;
  }

  /// Fills the slots of a new session with hung calls, beside a long call of another session.
  const TrackedCall& start_hung_calls(const SessionOptions& options) {
    start_nodes({}, {.tuning = {.give_up_timeout = 1s}});
    const TrackedCall& long_call = start_deferred_call("", {.timeout = 1h});
    session = client->open_session(*server, options);
    for (int count = 0; count < 4; ++count) start_deferred_call("", {.timeout = 1ms});
    return long_call;
  }

  const std::string payload = make_payload(2'000'000);
  std::optional<MutableServerName> name;
  testing::Node* standby = nullptr;
};

TEST_F(HeldResourcesTest, StandbyHasItsOwnCreditsAfterAFailover) {
  for (const std::string& request : {payload, std::string()}) {
    start_replicas();
    const TrackedCall& call = pause_during_transfer(request);
    simulation.run_for(400ms);
    EXPECT_THAT(run_call(kCustom, request, {.timeout = 200ms}), HasResponse(request.empty() ? payload : ""));
    server->resume();
    EXPECT_THAT(wait_for_completion(call), HasResponse(request.empty() ? payload : ""));
  }
}

TEST_F(HeldResourcesTest, StandbyHasItsOwnSlotsWhileTheCallsOfAPausedServerStayResolvable) {
  start_replicas();
  connect_session();
  server->pause();
  for (int count = 0; count < 20; ++count) submit_call(kEcho, "a", {.timeout = 20s});
  simulation.run_for(500ms);
  EXPECT_EQ(execution_count, 16U);
  simulation.run_for(5s);
  server->resume();
  for (std::size_t index = 1; index < calls.size(); ++index)
    EXPECT_THAT(wait_for_completion(calls[index]), HasResponse("a"));
  EXPECT_EQ(execution_count, 20U);
}

TEST_F(HeldResourcesTest, CallsKeepTheirSlotsWhenTheSessionReturnsToTheirServer) {
  start_replicas();
  for (int count = 0; count < 4; ++count) start_deferred_call("", {.timeout = 20s});
  name->set_addresses({standby->get_address()});
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  name->set_addresses({server->get_address()});
  const TrackedCall& call = submit_call(kEcho, "b");
  simulation.run_for(100ms);
  EXPECT_THAT(call.completions, IsEmpty());
  deferred_calls.front().respond(as_bytes(""));
  EXPECT_THAT(wait_for_completion(call), HasResponse("b"));
}

TEST_F(HeldResourcesTest, CreditsReturnAfterSetAddresses) {
  start_replicas();
  pause_during_transfer(payload);
  name->set_addresses({standby->get_address()});
  EXPECT_THAT(run_call(kCustom, payload, {.timeout = 200ms}), HasResponse(""));
}

TEST_F(HeldResourcesTest, CreditLimitOfAReplacedServerLastsAsLongAsItsConnection) {
  start_nodes({.limits = {.max_slots_per_session = 8, .max_credits_per_session = 16}});
  simulation.set_default_link({.latency = 1ms});
  name.emplace(std::vector{server->get_address()});
  session = client->get_endpoint().open_session(*name, kUnnamedSession);
  connect_session();
  const auto count_peak_credits = [&](const TrackedCall& call) {
    std::uint64_t peak_count = 0;
    wait_until([&] {
      peak_count = std::max<std::uint64_t>(peak_count, get_client_statistics().shared_credits_in_use);
      return !call.completions.empty();
    });
    EXPECT_TRUE(call.completions.front().is_ok());
    return peak_count;
  };
  const TrackedCall& old_call = submit_call(kEcho, payload, {.timeout = 20s});
  simulation.run_for(10ms);
  name->set_addresses({add_server().get_address()});
  ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_EQ(count_peak_credits(old_call), 8U);
  EXPECT_GT(count_peak_credits(submit_call(kEcho, payload, {.timeout = 20s})), 8U);
}

TEST_F(HeldResourcesTest, TransferToAPausedServerSurvivesWhileNoCallNeedsItsCredits) {
  start_replicas();
  const TrackedCall& call = pause_during_transfer(payload);
  simulation.run_for(3s);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  simulation.run_for(3s);
  server->resume();
  EXPECT_THAT(wait_for_completion(call), HasResponse(""));
}

TEST_F(HeldResourcesTest, SlotsOfASilentServerReturnForACallThatFallsBetweenProbes) {
  for (Duration idle_duration = 3000ms; idle_duration < 3040ms; idle_duration += 5ms) {
    start_replicas();
    connect_session();
    server->pause();
    for (int count = 0; count < 4; ++count) submit_call(kEcho, "a", {.timeout = 10ms});
    simulation.run_for(idle_duration);
    EXPECT_THAT(run_call(kEcho, "b", {.timeout = 12ms}), HasResponse("b"));
  }
}

TEST_F(HeldResourcesTest, SlotsOfHungHandlersReturnForTheFirstCallAfterTwiceTheGiveUpTimeout) {
  for (const Duration idle_duration : {2005ms, 2700ms, 9100ms}) {
    start_hung_calls({.slot_count = 4});
    simulation.run_for(idle_duration);
    EXPECT_THAT(run_call(kEcho, "a", {.timeout = 2ms}), HasResponse("a"));
  }
}

TEST_F(HeldResourcesTest, HungHandlersThatTakeNoNeededSlotSpareALongCall) {
  const TrackedCall& long_call = start_hung_calls({});
  ServerCall& long_handler = deferred_calls.front();
  simulation.run_for(3s);
  // A default session has an additional slot for each hung call, so this burst would queue without them too.
  for (int count = 0; count < 100; ++count) submit_call(kDefer, "", {.timeout = 1s});
  wait_until([this] { return deferred_calls.size() == 105; });
  long_handler.respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(long_call), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
