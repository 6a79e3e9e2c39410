#include <gtest/gtest-spi.h>

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class CreditTest : public SimulationTest {
 public:
  /// Checks that the only call still holds its slot and credits, and returns them once the network works.
  void expect_credits_held_until_ack() {
    EXPECT_EQ(get_client_statistics().slots_in_use, 1U);
    EXPECT_GT(get_client_statistics().shared_credits_in_use, 0U);
    drop_filter = {};
    simulation.heal_partitions();
    simulation.run_for(100ms);
    EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
    EXPECT_EQ(get_client_statistics().shared_credits_in_use, 0U);
  }

  /// Returns the server's next datagram. It and all later ones are dropped.
  RecordedDatagram intercept_server_datagram() {
    drop_datagrams(DatagramType::kServerData);
    datagrams.clear();
    const auto find_answer = [&] { return std::find_if(datagrams.begin(), datagrams.end(), drop_filter); };
    wait_until([&] { return find_answer() != datagrams.end(); });
    return *find_answer();
  }
};

TEST_F(CreditTest, DelayedPendingDoesNotFreeCreditsOfAbandonedPull) {
  tracks_resolutions = false;
  start_nodes();
  const TrackedCall& call = start_deferred_call();
  const RecordedDatagram pending = intercept_server_datagram();
  drop_filter = {};
  deferred_calls.at(0).respond(as_bytes(make_payload(1 << 20)));
  wait_until([&] { return get_client_statistics().fragments_transferred > 0; });
  simulation.partition_nodes(*client, *server);
  session.cancel(call.id);
  EXPECT_EQ(wait_for_completion(call).execution, Execution::kExecuted);
  deliver_datagram(pending);
  expect_credits_held_until_ack();
}

TEST_F(CreditTest, DelayedFirstFragmentDoesNotFreeCreditsOfAbandonedPull) {
  tracks_resolutions = false;
  start_nodes();
  const TrackedCall& call = start_deferred_call("", {.timeout = 20ms});
  simulation.run_for(50us);
  deferred_calls.at(0).respond(as_bytes(make_payload(1 << 20)));
  const RecordedDatagram first_fragment = intercept_server_datagram();
  ASSERT_GT(first_fragment.bytes.size(), 1000U);
  drop_filter = {};
  wait_until([&] { return get_client_statistics().fragments_transferred > 0; });
  simulation.partition_nodes(*client, *server);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kExecuted, ""));
  deliver_datagram(first_fragment);
  expect_credits_held_until_ack();
}

TEST_F(CreditTest, FirstFragmentDoesNotFreeCreditsOfAbandonedAllowance) {
  start_nodes();
  server->get_endpoint().register_method(kCustom,
                                         [](ServerCall call) { call.respond(as_bytes(make_payload(5000))); });
  ASSERT_TRUE(run_call(kCustom, "").is_ok());
  const CallId id = session.call(kCustom, ByteView(), {}, [](const CallResult& /*result*/) {});
  const RecordedDatagram first_fragment = intercept_server_datagram();
  session.cancel(id);
  simulation.run_for(1us);
  deliver_datagram(first_fragment);
  expect_credits_held_until_ack();
}

TEST_F(CreditTest, RefusalIsReportedAtOnceButDoesNotFreeCreditsOfPush) {
  for (const bool is_cancelled : {false, true}) {
    start_nodes();
    connect_session();
    drop_datagrams(DatagramType::kClientData);
    const TrackedCall& call = submit_call(kCustom, make_payload(1 << 20));
    deliver_datagram(wait_for_datagram());
    if (is_cancelled) session.cancel(call.id);
    // The last bytes of the request have not left, so a cancellation needs no answer.
    EXPECT_THAT(wait_for_completion(call),
                match_refusal(is_cancelled ? Status::kCancelled : Status::kUnknownMethod, ""));
    wait_until([&] { return get_server_statistics().calls_refused > 0; });
    simulation.run_for(50us);
    expect_credits_held_until_ack();
  }
}

class LostConnectionTest : public CreditTest {
 public:
  /// Changes the client's first key while a silent connection holds the session's credits. Returns the result
  /// of the next call.
  CallResult run_call_after_key_change(bool keeps_old_key) {
    const ClusterKey new_key = ClusterKey::parse_hex(std::string(64, '7'));
    start_nodes({.credentials = Credentials({key, new_key})}, {.tuning = {.give_up_timeout = 100ms}},
                {.slot_count = 4, .credit_count = 6});
    connect_session();
    // The type, key hint and connection id.
    drop_filter = [header = find_last_datagram(DatagramType::kClientData).bytes.substr(0, 10)](
                      const RecordedDatagram& datagram) { return datagram.bytes.starts_with(header); };
    std::optional<std::uint64_t> credits_at_completion;
    session.call(kEcho, as_bytes(make_payload(1 << 20)), {.timeout = 60s}, [&](const CallResult& result) {
      EXPECT_EQ(result.status, Status::kSessionReset);
      credits_at_completion = get_client_statistics().shared_credits_in_use;
    });
    wait_until([&] { return get_client_statistics().shared_credits_in_use == 2; });

    // With a key that it has proven, a connection takes calls until it is known to be silent.
    if (keeps_old_key) simulation.run_for(10ms);
    client->set_credentials(keeps_old_key ? Credentials({new_key, key}) : Credentials(new_key));
    const TrackedCall& successor = submit_call(kEcho, make_payload(1 << 20), {.timeout = 60s});
    // After each pause, both connections have work in the same poll.
    while (!credits_at_completion) {
      client->pause();
      simulation.run_for(50ms);
      client->resume();
      simulation.run_for(1us);
    }
    EXPECT_EQ(credits_at_completion, 0U);
    return wait_for_completion(successor);
  }
};

TEST_F(LostConnectionTest, CallOfLostConnectionCompletesBeforeItsCreditsAreReused) {
  EXPECT_TRUE(run_call_after_key_change(/*keeps_old_key=*/false).is_ok());
}

TEST_F(LostConnectionTest, CallAfterAKeyChangeAvoidsASilentConnection) {
  EXPECT_TRUE(run_call_after_key_change(/*keeps_old_key=*/true).is_ok());
}

using DefaultSlotsTest = SimulationTest;

TEST_F(DefaultSlotsTest, DeferredCallsDoNotBlockOthersUntil1024AreInFlight) {
  start_nodes();
  for (int index = 0; index < 1000; ++index)
    submit_call(kDefer, "", {.timeout = index % 2 == 0 ? 50ms : 10s});
  simulation.run_for(100ms);
  EXPECT_EQ(deferred_calls.size(), 1000U);
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 5ms}), HasResponse("a"));
  for (int index = 0; index < 100; ++index) submit_call(kDefer, "", {.timeout = 10s});
  simulation.run_for(100ms);
  EXPECT_EQ(deferred_calls.size(), 1024U);
  EXPECT_EQ(get_client_statistics().slots_in_use, 1024U);
}

// More would lengthen the batches that a server cannot interrupt, and the large responses that it must hold.
TEST_F(DefaultSlotsTest, AtMost32OtherCallsAreInFlight) {
  start_nodes();
  for (int index = 0; index < 100; ++index) submit_call(kDefer, "");
  wait_until([&] { return deferred_calls.size() == 100; });
  for (ServerCall& call : deferred_calls) call.respond(ByteView{});
  simulation.run_for(10ms);
  server->pause();
  for (int index = 0; index < 100; ++index) submit_call(kEcho, "");
  simulation.run_for(100us);
  EXPECT_EQ(get_client_statistics().slots_in_use, 32U);
}

TEST_F(DefaultSlotsTest, SlotsForDeferredCallsLeaveALowCreditLimitToLargeMessages) {
  server = &add_server({.limits = {.max_slots_per_session = 256, .max_credits_per_session = 256}});
  client = &add_client();
  session = client->open_session(*server);
  simulation.set_default_link({.latency = 1ms});
  // With one fragment per round trip, each direction would take 1.4 s.
  EXPECT_TRUE(run_call(kEcho, make_payload(1'000'000), {.timeout = 500ms}).is_ok());
}

TEST_F(DefaultSlotsTest, LowSlotLimitOfTheServerAddsNoSharedCredits) {
  server = &add_server({.limits = {.max_slots_per_session = 7}});
  client = &add_client();
  session = client->open_session(*server);
  simulation.set_default_link({.latency = 5ms});
  const TrackedCall& call = submit_call(kEcho, make_payload(16'000'000), {.timeout = 10s});
  std::uint64_t max_credit_count = 0;
  wait_until([&] {
    max_credit_count =
        std::max<std::uint64_t>(max_credit_count, get_client_statistics().shared_credits_in_use);
    return execution_count == 1;
  });
  EXPECT_EQ(max_credit_count, 1024U);
  EXPECT_TRUE(wait_for_completion(call).is_ok());
}

TEST_F(DefaultSlotsTest, QueueHoldsTheCallsOfAShortPause) {
  start_nodes();
  connect_session();
  server->pause();
  for (int index = 0; index < 6000; ++index) submit_call(kEcho, "a");
  simulation.run_for(20ms);
  server->resume();
  for (const TrackedCall& call : calls) ASSERT_NE(wait_for_completion(call).status, Status::kQueueFull);
  EXPECT_EQ(execution_count, 6000U);
}

}  // namespace
}  // namespace crpc::test
