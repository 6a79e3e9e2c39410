#include "simulation_fixture.h"

namespace crpc::test {
namespace {

/// The message bytes of a full GSO batch at MTU 1,500.
constexpr std::size_t kBatchBytes = std::size_t{44} * 1398;

class TransferTest : public SimulationTest {
 public:
  /// Starts a client that needs more time for a datagram than its server.
  void start_slow_client() {
    simulation.set_default_link({.latency = 1us});
    testing::NodeOptions client_options;
    client_options.hardware.cpu_per_datagram = 500ns;
    start_nodes({}, client_options);
    pull_response();
  }

  /// Pulls 4 MiB, and sets `max_bytes_in_flight`.
  void pull_response() {
    const std::string response = make_payload(4 << 20);
    const TrackedCall& call = start_deferred_call();
    deferred_calls.back().respond(as_bytes(response));
    max_bytes_in_flight = 0;
    const Statistics& statistics = get_client_statistics();
    drop_filter = [&](const RecordedDatagram& datagram) {
      if (datagram.get_type() != DatagramType::kClientData) return false;
      max_bytes_in_flight =
          std::max<std::size_t>(max_bytes_in_flight, statistics.shared_credits_in_use * 1398);
      return false;
    };
    EXPECT_THAT(wait_for_completion(call), HasResponse(response));
    drop_filter = nullptr;
  }

  std::size_t max_bytes_in_flight = 0;
};

TEST_F(TransferTest, EchoOfUpTo64KiBTakesOneRoundTrip) {
  simulation.set_default_link({.latency = 1ms});
  start_nodes();
  for (const std::size_t message_bytes : {4096, 40000, 60000, 65536}) {
    const std::string message = make_payload(message_bytes);
    for (int count = 0; count < 40; ++count) run_call(kEcho, message);
    const TimePoint start_time = simulation.get_time();
    for (int count = 0; count < 20; ++count) ASSERT_THAT(run_call(kEcho, message), HasResponse(message));
    EXPECT_LT((simulation.get_time() - start_time) / 20 / 1us, 3000) << message_bytes;
  }
}

TEST_F(TransferTest, OnlyClientPullsSixBatchesAheadWithinTheLimitOfEachPacket) {
  start_slow_client();
  pull_response();
  EXPECT_GT(max_bytes_in_flight, 5 * kBatchBytes);
  EXPECT_EQ(get_server_statistics().datagrams_malformed.get_value(), 0U);
  EXPECT_EQ(get_client_statistics().fragment_retransmissions.get_value(), 0U);
}

TEST_F(TransferTest, ClientOfASharedServerPullsThreeBatchesAhead) {
  start_slow_client();
  Session other_session = add_client().open_session(*server);
  std::swap(session, other_session);
  connect_session();
  std::swap(session, other_session);
  pull_response();
  EXPECT_LT(max_bytes_in_flight, 4 * kBatchBytes);
}

TEST_F(TransferTest, ConcurrentCallsEachGetTheirWholeAllowance) {
  simulation.set_default_link({.latency = 1us});
  start_nodes();
  const std::string response = make_payload(60000);
  server->get_endpoint().register_method(kCustom, [&](ServerCall call) { call.respond(as_bytes(response)); });
  pull_response();
  run_call(kCustom, "");
  datagrams.clear();
  const TrackedCall& first_call = submit_call(kCustom, "");
  ASSERT_THAT(run_call(kCustom, ""), HasResponse(response));
  ASSERT_THAT(wait_for_completion(first_call), HasResponse(response));
  // Two allowances exceed the limit of one packet. A cut allowance would need a PULL after the first DATA.
  EXPECT_TRUE(std::ranges::is_sorted(datagrams, {}, &RecordedDatagram::get_type));
  EXPECT_EQ(std::ranges::count(datagrams, DatagramType::kClientData, &RecordedDatagram::get_type), 2);
}

TEST_F(TransferTest, NewCallsWithAllowancesDoNotStarveThePullsOfEarlierOnes) {
  start_slow_client();
  const std::string response = make_payload(65536);
  server->get_endpoint().register_method(kCustom, [&](ServerCall call) { call.respond(as_bytes(response)); });
  std::vector<Duration> latencies;
  int remaining_count = 1000;
  const std::function<void()> issue_call = [&] {
    if (remaining_count-- <= 0) return;
    session.call(kCustom, as_bytes("request"), {},
                 [&, start_time = simulation.get_time()](const CallResult& result) {
                   EXPECT_TRUE(result.is_ok());
                   latencies.push_back(simulation.get_time() - start_time);
                   issue_call();
                 });
  };
  for (int count = 0; count < 32; ++count) issue_call();
  wait_until([&] { return latencies.size() == 1000; });
  std::sort(latencies.begin(), latencies.end());
  EXPECT_LT(latencies.back(), 3 * latencies[500]);
}

}  // namespace
}  // namespace crpc::test
