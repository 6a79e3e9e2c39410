#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

class InlineOverload : public ControlTest {
 public:
  static constexpr double kCapacity = 1s / 45us;  // With kKernelCosts.

  void expect_full_goodput(int client_count, double load_factor) {
    simulation.set_default_link({.faults = kStandardLoss});
    start_inline_server(40us);
    add_open_loop_clients(client_count, load_factor * kCapacity, {272, 272, {.timeout = 100ms}});
    EXPECT_GT(measure_goodput(1500ms, 1s), 0.9 * kCapacity);
    EXPECT_LT(compute_unknown_ratio() / load_factor, 0.005);
  }
};

TEST_F(InlineOverload, FewClientsAtTenTimesCapacity) { expect_full_goodput(10, 10); }
TEST_F(InlineOverload, HundredClientsAtTwiceCapacity) { expect_full_goodput(100, 2); }
TEST_F(InlineOverload, ManyClientsJustAboveCapacity) { expect_full_goodput(2000, 1.1); }
TEST_F(InlineOverload, ManyClientsAtTwiceCapacity) { expect_full_goodput(1000, 2); }
TEST_F(InlineOverload, ManyClientsAtTenTimesCapacity) { expect_full_goodput(2000, 10); }

TEST_F(InlineOverload, RefusalsAloneWouldSaturateServer) {
  simulation.set_default_link({.faults = kStandardLoss});
  start_inline_server(160us, {.hardware = {.cpu_per_batch = 48us}});
  add_open_loop_clients(500, 60'000, {272, 272, {.timeout = 100ms}});
  EXPECT_GT(measure_goodput(1500ms, 1s), 0.8 * (1s / 208us));
  EXPECT_LT(compute_unknown_ratio(), 0.1);
}

// A datagram for each freed slot and for each CANCEL would keep the queue beyond the timeout.
TEST_F(InlineOverload, OnsetOnASlowHostEndsSoon) {
  simulation.set_default_link({.faults = kStandardLoss});
  start_inline_server(0s, {.hardware = {.cpu_per_batch = 80us, .cpu_per_datagram = 20us}});
  add_open_loop_clients(16, 290'000, {272, 272, {.timeout = 10ms}});
  EXPECT_GT(measure_goodput(100ms, 400ms), 65'000);
  EXPECT_LT(compute_unknown_ratio(), 0.08);
}

TEST_F(InlineOverload, BackoffOfFewClientsDoesNotLeaveServerIdle) {
  simulation.set_default_link({.faults = kStandardLoss});
  start_inline_server(40us, {.hardware = {.cpu_per_batch = 12us}});
  add_open_loop_clients(10, 48'000, {272, 272, {.timeout = 100ms}});
  EXPECT_GT(measure_goodput(2s, 3s), 23'600);
}

TEST_F(InlineOverload, BatchWhoseCallsAreAllShedIsNotSent) {
  start_inline_server(160us, {.hardware = {.cpu_per_batch = 48us}});
  std::vector<const Statistics*> client_statistics;
  for (int index = 0; index < 500; ++index) {
    add_open_loop_clients(1, 24, {.options = {.timeout = 100ms}});
    client_statistics.push_back(&last_client->get_endpoint().get_statistics());
  }
  const auto count_datagrams_without_calls = [&] {
    std::uint64_t count = 0;
    for (const Statistics* statistics : client_statistics)
      count += statistics->datagrams_sent - statistics->call_datagrams_sent - statistics->probes_sent;
    return static_cast<double>(count);
  };
  simulation.run_for(2s);
  const double previous_count = count_datagrams_without_calls();
  simulation.run_for(2s);
  EXPECT_LT(record_value("datagram_count", count_datagrams_without_calls() - previous_count), 750);
}

TEST_F(InlineOverload, LongBatchesOfOneClientKeepServerBusy) {
  start_inline_server(4ms);
  add_open_loop_clients(1, 2500, {.options = {.timeout = 100ms}});
  EXPECT_GT(measure_goodput(3s, 2s), 0.9 * 250);
  EXPECT_LT(compute_unknown_ratio(), 0.01);
}

TEST_F(InlineOverload, BatchRunsOnlyHandlersThatFinishInTime) {
  simulation.set_default_link({.latency = 200us});
  start_inline_server(200us);
  CallStream& stream = add_client({4, 4, {.timeout = 10ms}}, {.slot_count = 100});
  for (int round = 0; round < 3; ++round) {
    const std::uint64_t previous_count = get_server_statistics().handlers_run;
    for (int count = 0; count < 100; ++count) stream.issue_call();
    workload.measure_interval(0s, 2s);
    EXPECT_GE(stream.ok_count, 30U);
    EXPECT_EQ(stream.ok_count, get_server_statistics().handlers_run - previous_count);
    EXPECT_EQ(stream.unknown_count, 0U);
  }
}

TEST_F(InlineOverload, HandlerThatWouldOutlastDeadlineDoesNotStart) {
  start_inline_server(30ms);
  CallStream& stream = add_client({.options = {.timeout = 50ms}});
  stream.issue_call();
  stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(get_server_statistics().handlers_run, 1U);
  EXPECT_EQ(stream.unknown_count, 0U);
}

TEST_F(InlineOverload, AnswerDoesNotWaitForLaterHandlersOfItsBatch) {
  start_inline_server(5ms);
  const Session session = simulation.add_client().open_session(*server);
  CallStream& urgent_stream = workload.add_stream(session, {.options = {.timeout = 10ms}});
  CallStream& other_stream = workload.add_stream(session);
  urgent_stream.issue_call();
  for (int count = 0; count < 5; ++count) other_stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(urgent_stream.ok_count + other_stream.ok_count, 6U);
}

TEST_F(InlineOverload, AnswerDoesNotWaitForHandlerOfNextClient) {
  start_inline_server(30ms);
  CallStream& urgent_stream = add_client({.options = {.timeout = 50ms}});
  CallStream& other_stream = add_client({});
  for (const bool is_one_read : {false, true}) {
    if (is_one_read) server->pause();
    for (CallStream* stream : {&urgent_stream, &other_stream}) {
      stream->issue_call();
      simulation.run_for(is_one_read ? 15us : 100ms);
    }
    server->resume();
    simulation.run_for(100ms);
  }
  EXPECT_EQ(urgent_stream.ok_count + other_stream.ok_count, 4U);
}

TEST_F(InlineOverload, StallInsideHandlerDoesNotDisableItsMethod) {
  start_inline_server(10s);
  CallStream& stream = add_client({});
  stream.issue_call();
  simulation.run_for(11s);
  inline_handler_time = 1us;
  stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(stream.ok_count, 1U);
}

TEST_F(InlineOverload, StallsBelowTheFailureTimeoutRefuseNothingByDefault) {
  simulation.set_default_link({.faults = kStandardLoss});
  start_inline_server(200us);
  add_open_loop_clients(100, 4000, {});
  simulation.run_for(100ms);
  for (const Duration stall : {5ms, 5ms, 20ms, 5ms, 60ms, 5ms, 150ms, 5ms}) {
    server->pause();
    simulation.run_for(stall);
    server->resume();
    simulation.run_for(50ms);
  }
  simulation.run_for(2s);
  EXPECT_GT(workload.sum_counts(&CallStream::ok_count), 9000);
  EXPECT_EQ(count_failures(), 0);
}

TEST_F(InlineOverload, StallsOfHealthyServerRefuseNothing) {
  simulation.set_default_link({.faults = kStandardLoss});
  start_inline_server(200us);
  add_open_loop_clients(100, 4000, {.options = {.wait_for_ready = true}});
  simulation.run_for(100ms);
  for (const Duration stall : {5ms, 5ms, 20ms, 5ms, 60ms, 5ms, 150ms, 5ms}) {
    server->pause();
    simulation.run_for(stall);
    server->resume();
    simulation.run_for(50ms);
  }
  simulation.run_for(2s);
  simulation.set_default_link({});  // A lost call would pass the backlog of this pause twice.
  simulation.run_for(10ms);
  server->pause();
  simulation.run_for(400ms);
  server->resume();
  simulation.run_for(3s);
  EXPECT_GT(workload.sum_counts(&CallStream::ok_count), 15000);
  EXPECT_EQ(count_failures(), 0);
}

TEST_F(InlineOverload, PausesBeyondTheTimeoutAreNoOverload) {
  start_inline_server(40us);
  add_open_loop_clients(10, 5000, {.options = {.timeout = 100ms}});
  for (int count = 0; count < 5; ++count) {
    simulation.run_for(200ms);
    server->pause();
    simulation.run_for(150ms);
    server->resume();
  }
  simulation.run_for(200ms);
  EXPECT_GT(count_failures(), 0);
  const auto& methods = last_client->get_endpoint().get_statistics().client_methods;
  EXPECT_EQ(methods.find_row(kSizedMethod)->get_call_count(Status::kServerOverloaded), 0U);
}

TEST_F(InlineOverload, BurstThatFitsItsTimeoutSucceeds) {
  start_inline_server(200us);
  CallStream& stream = add_client({});
  for (int count = 0; count < 4000; ++count) stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(stream.ok_count, 4000U);
}

TEST_F(InlineOverload, LightClientIsNotRefusedAndRecoveryIsComplete) {
  start_inline_server(200us);
  const CallShape shape{.options = {.timeout = 100ms}};
  add_open_loop_clients(1, 5, shape);
  add_open_loop_clients(1, 500, shape);
  std::vector<Node*> heavy_clients;
  for (int index = 0; index < 50; ++index) {
    add_open_loop_clients(1, 500, shape);
    heavy_clients.push_back(last_client);
  }
  workload.measure_interval(1s, 6s);
  EXPECT_GT(workload.streams[0].ok_count, 10U);
  EXPECT_EQ(workload.streams[0].failure_count, 0U);
  EXPECT_GT(count_failures(), 100'000);
  record_value("jain", workload.compute_jain_index());

  for (Node* client : heavy_clients) client->pause();
  workload.measure_interval(5s, 1s);
  EXPECT_EQ(count_failures(), 0);
  EXPECT_LT(workload.streams[1].latency.get_quantile(0.5), 500us);
}

TEST_F(InlineOverload, ConnectionThatBecomesLightDoesNotOvertakeItself) {
  start_inline_server(200us);
  add_open_loop_clients(1, 500, {});
  for (int index = 0; index < 10; ++index) add_client({}).start_closed_loop(8);
  add_open_loop_clients(1, 200, {});  // Half of an equal share.
  simulation.run_for(5s);
  EXPECT_EQ(last_client->get_endpoint().get_statistics().retransmissions, 0U);
}

TEST_F(InlineOverload, PostponedBatchesTakeAtMostSocketBufferBytes) {
  start_inline_server(40us,
                      {.tuning = {.socket_buffer_bytes = 65536}, .hardware = {.receive_queue_bytes = 65536}});
  add_open_loop_clients(20, 200, {});
  for (int index = 0; index < 200; ++index) {
    add_client({1000, 32, {}}).start_closed_loop(1);
    simulation.run_for(1ms);
  }
  workload.measure_interval(500ms, 500ms);
  EXPECT_GT(simulation.get_statistics().receive_queue_drops, workload.network_before.receive_queue_drops);
}

TEST_F(InlineOverload, GreedyClientsKeepLatencyOfLightClientsLow) {
  simulation.set_default_link({.faults = kStandardLoss});
  start_inline_server(2us);
  add_open_loop_clients(10, 5000, {272, 272, {}});
  for (int index = 0; index < 64; ++index)
    add_client({272, 272, {}}, {.slot_count = 512}).start_closed_loop(512);
  EXPECT_GT(measure_goodput(500ms, 500ms), 350'000);
  EXPECT_EQ(count_failures(), 0);
  LatencyHistogram latency;
  for (std::size_t index = 0; index < 10; ++index) latency += workload.streams[index].latency;
  record_value("p50_ms", latency.get_quantile(0.5) / 1.0ms);
  EXPECT_LT(record_value("p99_ms", latency.get_quantile(0.99) / 1.0ms), 5);
}

}  // namespace
}  // namespace crpc::testing
