#include <gtest/gtest.h>

#include "scale/workload.h"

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

}  // namespace
}  // namespace crpc::testing
