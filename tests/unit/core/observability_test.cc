#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using ObservabilityTest = SimulationTest;

std::string_view get_bottleneck(testing::Node* node) {
  const std::vector<ConnectionInfo> connections = node->get_endpoint().list_connections();
  return connections.empty() ? "" : to_string(connections.front().bottleneck);
}

TEST_F(ObservabilityTest, TimingSeparatesQueueNetworkAndHandler) {
  simulation.set_default_link({.latency = 1ms});
  start_nodes({}, {}, {.slot_count = 1});
  connect_session();
  submit_call(kEcho, "");
  const TrackedCall& call = start_deferred_call("", {.record_timing = true});
  simulation.run_for(7ms);
  deferred_calls.at(0).respond(ByteView());
  const CallTiming timing = wait_for_completion(call).get_timing();
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(timing.queued + timing.paced).count(), 2);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(timing.network).count(), 2);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(timing.handler).count(), 7);
  EXPECT_EQ(run_call(kEcho, "").get_timing().network, 0s);
}

TEST_F(ObservabilityTest, TimingAttributesBlockedServerThreadToServerQueue) {
  start_nodes();
  connect_session();
  server->pause();
  const TrackedCall& call = submit_call(kEcho, "", {.record_timing = true});
  simulation.run_for(47ms);
  server->resume();
  const CallTiming timing = wait_for_completion(call).get_timing();
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(timing.server_queued).count(), 47);
  EXPECT_LT(timing.network, 1ms);
}

TEST_F(ObservabilityTest, FailuresAndRefusalsOfHandlersAreCounted) {
  start_nodes();
  server->get_endpoint().register_method(kCustom, [](ServerCall call) {
    if (as_text(call.request()) == "throw") throw Error("thrown");
    as_text(call.request()) == "fail" ? call.fail("") : call.refuse("");
  });
  run_call(kEcho, "");
  for (const char* request : {"throw", "fail", "refuse"}) run_call(kCustom, request);
  start_deferred_call();
  deferred_calls.back().fail("");
  start_deferred_call();
  deferred_calls.back().refuse("", Status::kServerOverloaded);  // As the worker pool does.
  simulation.run_for(1ms);
  EXPECT_EQ(get_server_statistics().handlers_failed, 1U);
  EXPECT_EQ(get_server_statistics().calls_refused, 2U);
}

TEST_F(ObservabilityTest, BottleneckFollowsConnectionState) {
  start_nodes({}, {}, {.slot_count = 1});
  submit_call(kEcho, "");
  wait_for_datagram();
  EXPECT_EQ(get_bottleneck(client), "handshake");
  simulation.run_for(1ms);
  EXPECT_EQ(get_bottleneck(client), "application");
  start_deferred_call();
  simulation.run_for(1ms);
  EXPECT_EQ(get_bottleneck(server), "handler");
  EXPECT_FALSE(simulation.run_until([&] { return get_bottleneck(client) != "handler"; }, 50ms));
  submit_call(kEcho, "");
  EXPECT_THAT(format_connections(client->get_endpoint().list_connections()),
              ::testing::ContainsRegex("limited_by.*\n10.0.0.1:7400 +outgoing +slots +1 +1 +1 "));
  server->get_endpoint().start_drain();
  simulation.run_for(1ms);
  EXPECT_EQ(get_bottleneck(client), "draining");
  server->pause();
  simulation.run_for(100ms);
  EXPECT_EQ(get_bottleneck(client), "peer_silent");
}

TEST_F(ObservabilityTest, BottleneckOfTransferIsCreditsOrWindow) {
  for (const auto& [credit_count, expected] :
       {std::pair(2U, "credits"), std::pair(0U, "congestion_window")}) {
    start_nodes({}, {}, {.slot_count = 1, .credit_count = credit_count});
    submit_call(kEcho, make_payload(1 << 20));
    wait_until([&] { return get_server_statistics().server_memory_bytes > 0; });
    EXPECT_EQ(get_bottleneck(client), expected);
  }
}

TEST_F(ObservabilityTest, BottleneckOfFullServerIsMemory) {
  start_nodes({.limits = {.max_server_memory_bytes = 100'000}}, {}, {.slot_count = 200});
  for (int count = 0; count < 200; ++count) submit_call(kDefer, make_payload(1000));
  simulation.run_for(10ms);
  EXPECT_EQ(get_bottleneck(server), "server_memory");
  EXPECT_LE(get_server_statistics().server_memory_bytes, 100'000U);
}

TEST_F(ObservabilityTest, BusyServerCausesBatchDelay) {
  server = &add_server({.hardware = {.cpu_per_batch = 10us}});
  std::vector<Session> sessions;
  for (int count = 0; count < 40; ++count) {
    client = &add_client();
    sessions.push_back(client->open_session(*server));
  }
  for (int round = 0; round < 100; ++round) {
    simulation.run_for(100us);
    for (const Session& other : sessions)
      other.call(kEcho, ByteView(), {}, [](const CallResult& /*result*/) {});
  }
  EXPECT_EQ(get_bottleneck(client), "batch_delay");
  EXPECT_GT(client->get_endpoint().list_connections().at(0).batch_delay, 0us);
}

TEST_F(ObservabilityTest, PrometheusTextReportsCalls) {
  start_nodes();
  run_call(kEcho, "a");
  run_call(kCustom, "");
  run_call(kDefer, "", {.timeout = 1ms});
  Statistics sum = get_client_statistics();
  sum += get_server_statistics();
  EXPECT_EQ(sum.datagrams_sent, simulation.get_statistics().datagrams_sent);
  EXPECT_EQ(sum.bytes_sent, simulation.get_statistics().bytes_sent);
  const std::string text = format_prometheus(sum);
  for (const char* line :
       {"# TYPE crpc_calls_submitted_total counter", "crpc_calls_submitted_total 3",
        "crpc_calls_succeeded_total 1", "crpc_calls_failed_total 2", "crpc_calls_unknown_total 1",
        "crpc_handlers_run_total 2", "crpc_calls_refused_total 1", "# TYPE crpc_deferred_calls gauge",
        "crpc_deferred_calls 1", "crpc_call_latency_seconds_bucket{le=\"4.096e-06\"} 0",
        "crpc_call_latency_seconds_bucket{le=\"0.001048576\"} 1",
        "crpc_call_latency_seconds_bucket{le=\"+Inf\"} 1", "crpc_call_latency_seconds_count 1"}) {
    EXPECT_THAT(text, HasSubstr(fmt::format("\n{}\n", line)));
  }
  std::istringstream lines(text);
  const auto is_valid_line = ::testing::MatchesRegex(
      R"(# HELP crpc_\w+ .+|# TYPE crpc_\w+ (counter|gauge|histogram)|crpc_\w+(\{\w+="[^"]*"(,\w+="[^"]*["])*\})? [0-9.e-]+)");
  for (std::string line; std::getline(lines, line);) EXPECT_THAT(line, is_valid_line);
}

TEST(LatencyHistogramTest, QuantileIsWithinStatedError) {
  for (Duration value = 1ns; value < 137s; value += value / 3 + 1ns) {
    LatencyHistogram histogram;
    for (const Duration sample : {Duration::min(), value, Duration::max()}) histogram.record_duration(sample);
    ASSERT_GE(histogram.get_quantile(0.5), value);
    ASSERT_LE(histogram.get_quantile(0.5), value + value / 64);
  }
}

TEST(LatencyHistogramTest, SubtractionLeavesLaterSamples) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.99), 0ns);
  histogram.record_duration(1s);
  const LatencyHistogram earlier = histogram;
  histogram.record_duration(100ns);
  histogram -= earlier;
  EXPECT_EQ(histogram.get_count(), 1U);
  EXPECT_EQ(histogram.get_sum(), 100ns);
  EXPECT_EQ(histogram.get_quantile(1), 100ns);
}

}  // namespace
}  // namespace crpc::test
