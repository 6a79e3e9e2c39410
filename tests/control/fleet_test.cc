#include <gtest/gtest.h>

#include "control/workload.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// One client that calls 400 servers.
class FleetOutage : public ::testing::Test {
 protected:
  FleetOutage() {
    simulation_.set_default_link({.latency = 3ms});
    Node& client = simulation_.add_client();
    while (servers_.size() < 400) {
      servers_.push_back(&simulation_.add_server(register_sized_method));
      workload_.add_stream(client.open_session(*servers_.back()), {.options = {.timeout = 10s}});
    }
    call_all_servers();
    workload_.measure_interval(200ms, 0ms);
  }

  void call_all_servers() {
    for (CallStream& stream : workload_.streams) stream.issue_call();
  }

  /// Returns the datagrams sent from 1 s to 2 s after a call to each server.
  std::uint64_t count_retry_datagrams() {
    call_all_servers();
    workload_.measure_interval(1s, 1s);
    return simulation_.get_statistics().datagrams_sent - workload_.network_before.datagrams_sent;
  }

  Workload workload_{{.seed = get_test_seed(), .isolated_endpoints = true}};
  Simulation& simulation_ = workload_.simulation;
  std::vector<Node*> servers_;
};

// Each probe or HELLO can be accompanied by two route probes.
TEST_F(FleetOutage, ProbeAndHelloRatesAreBoundedPerEndpoint) {
  for (Node* server : servers_) server->crash();
  EXPECT_LT(count_retry_datagrams(), 5000U);

  simulation_.run_for(60s);
  EXPECT_LT(count_retry_datagrams(), 5000U);

  for (Node* server : servers_) server->start();
  simulation_.run_for(700ms);
  EXPECT_EQ(workload_.sum_counts(&CallStream::ok_count), 400);
}

TEST_F(FleetOutage, SingleServerRecoversWithin100MillisecondsAfterAFleetWideOutage) {
  for (Node* server : servers_) server->pause();
  call_all_servers();
  simulation_.run_for(1s);
  for (Node* server : servers_) server->resume();
  simulation_.run_for(1s);

  for (std::size_t index = 0; index < 5; ++index) {
    CallStream& stream = workload_.streams[index];
    servers_[index]->crash();
    stream.start_closed_loop(1);
    simulation_.run_for(1s);
    servers_[index]->start();
    workload_.measure_interval(0ms, 100ms);
    EXPECT_GT(stream.ok_count, 0U) << "server " << index;
  }
}

// An equal share of the link would take 6.3 s, even without the connection's own small calls.
TEST(SaturatedLink, TransferFinishesWithinFiveSecondsAndSmallCallsKeepMostOfTheirRate) {
  Workload workload({.seed = get_test_seed(), .isolated_endpoints = true});
  workload.simulation.set_default_link({.latency = 600us});
  const Node& server = workload.simulation.add_server(
      register_sized_method,
      {.hardware = {.ingress_bits_per_second = 200e6, .ingress_queue_bytes = 2 << 20}});
  Node* client = nullptr;
  for (int index = 0; index < 36; ++index) {
    client = &workload.simulation.add_client();
    workload.add_stream(client->open_session(server, {.slot_count = 128}), {272, 32, {.timeout = 3s}})
        .start_closed_loop(128);
  }
  workload.measure_interval(300ms, 500ms);
  const double baseline_count = workload.sum_counts(&CallStream::ok_count);

  CallStream& transfers = workload.add_stream(client->open_session(server), {4 << 20, 32, {.timeout = 5s}});
  transfers.issue_call();
  workload.measure_interval(500ms, 500ms);
  EXPECT_GT(workload.sum_counts(&CallStream::ok_count), 0.75 * baseline_count);
  EXPECT_TRUE(workload.simulation.run_until([&] { return transfers.ok_count == 1; }, 4s));
  EXPECT_EQ(workload.sum_counts(&CallStream::failure_count), 0);
}

}  // namespace
}  // namespace crpc::testing
