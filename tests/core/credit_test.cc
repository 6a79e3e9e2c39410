#include "core/simulation_fixture.h"

namespace crpc::test {
namespace {

class CreditTest : public SimulationTest {
 public:
  /// Checks that the only call still holds its slot and credits, and returns them once the network works.
  void expect_credits_held_until_echo() {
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
  expect_credits_held_until_echo();
}

TEST_F(CreditTest, DelayedFirstFragmentDoesNotFreeCreditsOfAbandonedPull) {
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
  expect_credits_held_until_echo();
}

TEST_F(CreditTest, FirstFragmentDoesNotFreeCreditsOfAbandonedEarlyPull) {
  start_nodes();
  server->get_endpoint().register_method(kCustom,
                                         [](ServerCall call) { call.respond(as_bytes(make_payload(5000))); });
  ASSERT_TRUE(run_call(kCustom, "").is_ok());
  const CallId id = session.call(kCustom, ByteView(), {}, [](const CallResult& /*result*/) {});
  const RecordedDatagram first_fragment = intercept_server_datagram();
  session.cancel(id);
  simulation.run_for(1us);
  deliver_datagram(first_fragment);
  expect_credits_held_until_echo();
}

TEST_F(CreditTest, RefusalIsReportedAtOnceButDoesNotFreeCreditsOfPush) {
  for (const bool is_cancelled : {false, true}) {
    start_nodes();
    connect_session();
    drop_datagrams(DatagramType::kClientData);
    const TrackedCall& call = submit_call(kCustom, make_payload(1 << 20));
    deliver_datagram(wait_for_datagram());
    if (is_cancelled) session.cancel(call.id);
    EXPECT_THAT(is_cancelled ? wait_for_resolution(call) : wait_for_completion(call),
                match_refusal(Status::kUnknownMethod, ""));
    expect_credits_held_until_echo();
  }
}

}  // namespace
}  // namespace crpc::test
