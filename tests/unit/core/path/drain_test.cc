#include "crpc/builtin_methods.h"
#include "unit/core/path/path_fixture.h"

namespace crpc::test {
namespace {

class DrainTest : public PathTest {
 public:
  DrainTest() {
    start_nodes();
    connect_session();
    simulation.run_for(1s);
  }

  Duration measure_drain() {
    const TimePoint start_time = simulation.get_time();
    server->get_endpoint().start_drain();
    wait_until([this] { return server->get_endpoint().is_drained(); });
    return simulation.get_time() - start_time;
  }
};

TEST_F(DrainTest, LiveClientEndsItWithinRoundTrips) { EXPECT_LT(measure_drain(), 1ms); }

TEST_F(DrainTest, CrashedIdleClientCostsUnder200Milliseconds) {
  client->crash();
  EXPECT_LT(measure_drain(), 200ms);
}

TEST_F(DrainTest, CrashedClientWithAnUnacknowledgedOutcomeCostsTwoSeconds) {
  run_call(kEcho, "a");
  client->crash();
  EXPECT_NEAR(measure_drain() / 1.0s, 2, 0.05);
}

TEST_F(DrainTest, ClientThatCrashedLongBeforeTheDrainCostsUnder200Milliseconds) {
  run_call(kEcho, "a");
  client->crash();
  simulation.run_for(2s);
  EXPECT_LT(measure_drain(), 200ms);
  EXPECT_FALSE(server->get_endpoint().is_drained_without_loss());
}

TEST_F(DrainTest, WaitsForAClientThatMissedItsResponseOrRefusal) {
  for (const MethodId method : {kEcho, kCustom, kDefer}) {
    start_nodes();
    connect_session();
    simulation.partition_one_way(*server, *client);
    const TrackedCall& call = submit_call(method, "a", {.timeout = 10s});
    simulation.run_for(1ms);
    simulation.partition_nodes(*server, *client);
    const Duration handler_duration = method == kDefer ? 3s : 0s;
    if (method == kDefer)
      simulation.schedule_task(handler_duration, [this] { deferred_calls.back().respond(as_bytes("a")); });
    simulation.schedule_task(handler_duration + 1s, [this] { simulation.heal_partitions(); });
    measure_drain();
    server->stop();
    EXPECT_NE(wait_for_completion(call).execution, Execution::kUnknown);
  }
}

// The server knows of no call, so DrainMonitor::kIdleSilence could end its wait.
TEST_F(DrainTest, ClientWhoseRequestIsAlwaysLostIsNeverSilentFor100Milliseconds) {
  simulation.set_default_link({.latency = 10ms});
  drop_filter = [](const RecordedDatagram& datagram) { return datagram.bytes.size() > 200; };
  const TrackedCall& call = submit_call(kEcho, make_payload(1000), {.timeout = Duration::max()});
  simulation.run_for(20s);
  server->get_endpoint().start_drain();
  for (int count = 0; count < 50; ++count) {
    datagrams.clear();
    simulation.run_for(100ms);
    ASSERT_TRUE(std::ranges::any_of(datagrams, [](const RecordedDatagram& datagram) {
      return datagram.get_type() == DatagramType::kClientData && datagram.bytes.size() <= 200;
    }));
  }
  drop_filter = {};
  EXPECT_NE(wait_for_completion(call).execution, Execution::kUnknown);
}

TEST_F(DrainTest, StatisticsAreServedMeanwhileAndDoNotProlongIt) {
  server->get_endpoint().register_method(
      kStatisticsMethod, [](ServerCall call) { call.respond(as_bytes(make_payload(20'000))); });
  start_deferred_call("", {.timeout = 10s});
  server->get_endpoint().start_drain();
  simulation.run_for(1ms);
  for (testing::Node* node : {client, &add_client()}) {
    session = node->open_session(*server);
    EXPECT_THAT(run_call(kStatisticsMethod, ""), HasResponse(make_payload(20'000)));
    EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kServerDraining, ""));
  }
  testing::Node& inspector = add_client();
  session = inspector.open_session(*server);
  run_call(kStatisticsMethod, "");
  inspector.crash();
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_LT(measure_drain(), 10ms);
}

TEST_F(DrainTest, StopLeavesNoUnknownOutcomeOnAConnectionThatInspectsTheServer) {
  // The ordinary call is submitted at each step of the inspection, and the server stops at each later step.
  for (Duration submit_delay{}; submit_delay <= 120us; submit_delay += 10us) {
    for (Duration stop_delay{}; stop_delay <= 120us; stop_delay += 10us) {
      start_nodes();
      measure_drain();
      submit_call(kStatisticsMethod, "", {.timeout = 10ms});
      simulation.run_for(submit_delay);
      const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 10ms});
      simulation.run_for(stop_delay);
      server->stop();
      ASSERT_EQ(wait_for_completion(call).execution, Execution::kNotExecuted)
          << "submit_delay " << submit_delay.count() << " ns, stop_delay " << stop_delay.count() << " ns";
      client->stop();
    }
  }
}

TEST_F(DrainTest, ConcurrentStatisticsCallsAreServedBeforeAnOrdinaryCallIsRefused) {
  server->get_endpoint().register_method(kStatisticsMethod,
                                         [](ServerCall call) { call.respond(as_bytes("a")); });
  measure_drain();
  const TrackedCall& first_call = submit_call(kStatisticsMethod, "");
  const TrackedCall& second_call = submit_call(kStatisticsMethod, "");
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kServerDraining, ""));
  EXPECT_THAT(wait_for_completion(first_call), HasResponse("a"));
  EXPECT_THAT(wait_for_completion(second_call), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
