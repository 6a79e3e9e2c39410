#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// One client that calls 400 servers.
class FleetOutage : public ControlTest {
 protected:
  FleetOutage() {
    simulation.set_default_link({.latency = 3ms});
    Node& client = simulation.add_client();
    while (servers_.size() < 400) {
      servers_.push_back(&simulation.add_server(register_sized_method));
      workload.add_stream(client.open_session(*servers_.back()),
                          {.options = {.timeout = 10s, .wait_for_ready = true}});
    }
    call_all_servers();
    workload.measure_interval(200ms, 0ms);
  }

  void call_all_servers() {
    for (CallStream& stream : workload.streams) stream.issue_call();
  }

  /// Returns the datagrams sent from 1 s to 2 s after a call to each server.
  std::uint64_t count_retry_datagrams() {
    call_all_servers();
    workload.measure_interval(1s, 1s);
    return simulation.get_statistics().datagrams_sent - workload.network_before.datagrams_sent;
  }

  std::vector<Node*> servers_;
};

// Each probe or HELLO can be accompanied by two route probes.
TEST_F(FleetOutage, ProbeAndHelloRatesAreBoundedPerEndpoint) {
  for (Node* node : servers_) node->crash();
  EXPECT_LT(count_retry_datagrams(), 5000U);

  simulation.run_for(60s);
  EXPECT_LT(count_retry_datagrams(), 5000U);

  for (Node* node : servers_) node->start();
  simulation.run_for(700ms);
  EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), 400);
}

TEST_F(FleetOutage, SingleServerRecoversWithin100MillisecondsAfterAFleetWideOutage) {
  for (Node* node : servers_) node->pause();
  call_all_servers();
  simulation.run_for(1s);
  for (Node* node : servers_) node->resume();
  simulation.run_for(1s);

  for (std::size_t index = 0; index < 5; ++index) {
    CallStream& stream = workload.streams[index];
    servers_[index]->crash();
    stream.start_closed_loop(1);
    simulation.run_for(1s);
    servers_[index]->start();
    workload.measure_interval(0ms, 100ms);
    EXPECT_GT(stream.ok_count, 0U) << "server " << index;
  }
}

using SaturatedLink = ControlTest;

// An equal share of the link would take 6.3 s.
TEST_F(SaturatedLink, TransferGetsAThirdOfAnEqualShareAndSmallCallsKeepMostOfTheirRate) {
  start_server({.latency = 600us}, {.ingress_bits_per_second = 200e6, .ingress_queue_bytes = 2 << 20});
  for (int index = 0; index < 36; ++index)
    add_client({272, 32, {.timeout = 3s}}, {.slot_count = 128}).start_closed_loop(128);
  workload.measure_interval(300ms, 500ms);
  const double baseline_count = workload.sum_counts(&CallStream::ok_count);

  CallStream& transfers =
      workload.add_stream(last_client->open_session(*server), {4 << 20, 32, {.timeout = 19s}});
  transfers.issue_call();
  workload.measure_interval(500ms, 500ms);
  EXPECT_GT(workload.sum_counts(&CallStream::ok_count), 0.75 * baseline_count);
  EXPECT_TRUE(simulation.run_until([&] { return transfers.ok_count == 1; }, 18s));
  EXPECT_EQ(workload.sum_counts(&CallStream::failure_count), 0);
}

}  // namespace
}  // namespace crpc::testing
