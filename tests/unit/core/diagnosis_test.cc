// Causes each kind of latency in docs/troubleshooting.md, and reads the metrics that the page names.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using Series = std::map<std::string, double>;

/// Returns the samples of the metric `name` by their labels.
Series find_series(const Statistics& statistics, const std::string& name) {
  Series series;
  std::istringstream lines(format_prometheus(statistics));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(name + "{"))
      series[line.substr(name.size(), line.rfind(' ') - name.size())] =
          std::stod(line.substr(line.rfind(' ')));
  }
  return series;
}

/// One client that calls each of 400 shards every 2 ms. An incident affects the shard kSlowIndex.
class ShardDiagnosisTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kSlowIndex = 273;
  static constexpr MethodId kDebit = 1;

  ShardDiagnosisTest() {
    for (std::size_t index = 0; index < 400; ++index) {
      const auto register_methods = [this, index](Endpoint& endpoint) {
        endpoint.register_method(kDebit, [this, index](ServerCall call) {
          if (index == kSlowIndex && slow_handler) return slow_handler(std::move(call));
          call.respond(ByteView());
        });
      };
      shards.push_back(
          &simulation.add_server(register_methods, {.service_name = fmt::format("shard/{}", index)}));
      sessions.push_back(client.open_session(*shards.back()));
    }
    run_load(5);
  }

  void run_load(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (const Session& session : sessions) session.call(kDebit, ByteView(), {}, [](const CallResult&) {});
      simulation.run_for(2ms);
    }
  }

  /// Returns the labels of the series of `name` that has risen most since `earlier`, and its share of the
  /// rise.
  std::pair<std::string, double> find_largest_rise(const Statistics& earlier, const std::string& name) {
    Series rises = find_series(client.get_endpoint().get_statistics(), name);
    for (const auto& [labels, value] : find_series(earlier, name)) rises[labels] -= value;
    return *std::ranges::max_element(rises, {}, &Series::value_type::second);
  }

  /// Runs 40 rounds, and expects the metrics to name the slow shard and `phase`.
  void expect_diagnosis(std::string_view phase) {
    const Statistics earlier = client.get_endpoint().get_statistics();
    run_load(40);
    simulation.run_for(500ms);
    const std::string labels =
        fmt::format(R"({{peer="{}",service="shard/273")", get_slow_shard().get_address().to_string());
    const auto [slow_peer, latency] = find_largest_rise(earlier, "crpc_peer_latency_seconds_sum");
    EXPECT_EQ(slow_peer, labels + "}");
    const auto [slow_phase, phase_time] = find_largest_rise(earlier, "crpc_peer_phase_seconds_total");
    EXPECT_EQ(slow_phase, fmt::format(R"({},phase="{}"}})", labels, phase));
    EXPECT_NEAR(phase_time / latency, 1, 0.25);
  }

  testing::Node& get_slow_shard() { return *shards[kSlowIndex]; }
  const Statistics& get_shard_statistics() { return get_slow_shard().get_endpoint().get_statistics(); }

  std::function<void(ServerCall)> slow_handler;
  testing::Simulation simulation{{.isolated_endpoints = true}};
  testing::Node& client = simulation.add_client();
  std::vector<testing::Node*> shards;
  std::vector<Session> sessions;
};

TEST_F(ShardDiagnosisTest, StaleAddressDoesNotNameTheSeriesOfAnUnnamedServer) {
  testing::Node& server = simulation.add_server([](Endpoint& endpoint) {
    endpoint.register_method(kDebit, [](ServerCall call) { call.respond(ByteView()); });
  });
  ASSERT_TRUE(client.open_session(server).call_blocking(kDebit, ByteView()).is_ok());
  const Session session = client.open_session(server, {.service_name = "shard/0"});
  ASSERT_EQ(session.call_blocking(kDebit, ByteView()).status, Status::kWrongService);
  Series counts = find_series(client.get_endpoint().get_statistics(), "crpc_peer_latency_seconds_count");
  EXPECT_EQ(counts[fmt::format(R"({{peer="{}",service="shard/0"}})", server.get_address().to_string())], 1);
}

TEST_F(ShardDiagnosisTest, SessionWithAStaleAddressHasItsOwnSeries) {
  // Among 400 shards, only one with a recent delay is sure to be exported.
  slow_handler = [this](ServerCall call) {
    get_slow_shard().consume_cpu_time(5ms, 0);
    call.respond(ByteView());
  };
  ASSERT_TRUE(sessions[kSlowIndex].call_blocking(kDebit, ByteView()).is_ok());
  const Session session = client.open_session(get_slow_shard(), {.service_name = "shard/0"});
  ASSERT_EQ(session.call_blocking(kDebit, ByteView()).status, Status::kWrongService);
  Series counts = find_series(client.get_endpoint().get_statistics(), "crpc_peer_latency_seconds_count");
  const auto format_labels = [this](std::string_view service_name) {
    return fmt::format(R"({{peer="{}",service="{}"}})", get_slow_shard().get_address().to_string(),
                       service_name);
  };
  EXPECT_EQ(counts[format_labels("shard/273")], 6);
  EXPECT_EQ(counts[format_labels("shard/0")], 1);
}

TEST_F(ShardDiagnosisTest, LongPathIsNetworkTime) {
  simulation.set_link(get_slow_shard(), client, {.latency = 3ms});
  expect_diagnosis("network");
}

TEST_F(ShardDiagnosisTest, LostRequestsAreNetworkTime) {
  simulation.set_link(client, get_slow_shard(), {.faults = {.loss = 0.4}});
  expect_diagnosis("network");
}

TEST_F(ShardDiagnosisTest, LostAnswersAreNetworkTime) {
  simulation.set_link(get_slow_shard(), client, {.faults = {.loss = 0.4}});
  expect_diagnosis("network");
}

TEST_F(ShardDiagnosisTest, BlockingHandlerIsServerTimeAndIsNamed) {
  int call_count = 0;
  slow_handler = [&](ServerCall call) {
    if (++call_count % 4 == 0) get_slow_shard().consume_cpu_time(1900us, 0);
    call.respond(ByteView());
  };
  expect_diagnosis("server");
  EXPECT_EQ(find_series(get_shard_statistics(), "crpc_method_slow_handlers_total")[R"({method="1"})"], 10);
}

TEST_F(ShardDiagnosisTest, BlockingTaskIsServerQueueTimeWithoutSlowHandlers) {
  for (int index = 0; index < 10; ++index) {
    get_slow_shard().get_endpoint().schedule_task(1900us + index * 8ms,
                                                  [this] { get_slow_shard().consume_cpu_time(1900us, 0); });
  }
  expect_diagnosis("server");
  EXPECT_GT(get_shard_statistics().server_queue_delay.get_quantile(0.9), 1ms);
  EXPECT_EQ(get_shard_statistics().slow_handlers, 0U);
}

TEST_F(ShardDiagnosisTest, SlowDeferredHandlerIsDeferredTime) {
  slow_handler = [this](ServerCall call) {
    get_slow_shard().get_endpoint().schedule_task(
        5ms, [call = std::move(call)]() mutable { call.respond(ByteView()); });
  };
  expect_diagnosis("deferred");
  EXPECT_EQ(get_shard_statistics().slow_handlers, 0U);
}

TEST_F(ShardDiagnosisTest, LackOfSlotsIsQueueTime) {
  sessions[kSlowIndex] = client.open_session(get_slow_shard(), {.slot_count = 1});
  for (int count = 0; count < 200; ++count)
    sessions[kSlowIndex].call(kDebit, ByteView(), {}, [](const CallResult&) {});
  expect_diagnosis("queue");
}

class DiagnosisTest : public SimulationTest {
 protected:
  /// kCustom blocks for the milliseconds in its request, and kOther never does.
  void start_blocking_server() {
    start_nodes({}, {}, {.slot_count = 1024});
    const auto handler = [this](ServerCall call) {
      server->consume_cpu_time(
          call.request().empty() ? 100ns : std::stoi(std::string(as_text(call.request()))) * 1ms, 0);
      call.respond(ByteView());
    };
    server->get_endpoint().register_method(kCustom, handler, {.name = "bank/Debit"});
    server->get_endpoint().register_method(kOther, handler);
    connect_session();
  }

  /// Alternates between the methods. One of the last calls to kCustom has `request`.
  void run_mixed_batch(int call_count, std::string_view request) {
    for (int index = 0; index < call_count; ++index)
      submit_call(index % 2 == 0 ? kOther : kCustom, index == call_count - 5 ? request : "");
    wait_for_completion(calls.back());
  }

  PeerStatistics get_peer_statistics() const {
    PeerStatistics total;
    get_client_statistics().peers.visit_rows(
        [&](const std::string&, const std::string&, const PeerStatistics& row) { total += row; });
    return total;
  }
  std::uint64_t count_slow_handlers(MethodId method) const {
    return get_server_statistics().server_methods.find_row(method)->slow_handlers;
  }

  static constexpr MethodId kOther = 4;
};

TEST_F(DiagnosisTest, RareBlockingHandlersAreAllCounted) {
  start_blocking_server();
  int blocked_ms = 0;
  for (int index = 1; index <= 33'000; ++index) {
    const int duration_ms = index % 3333 == 0 ? 5 + index % 16 : 0;
    blocked_ms += duration_ms;
    submit_call(kCustom, duration_ms > 0 ? std::to_string(duration_ms) : "");
    if (index % 50 == 0) simulation.run_for(200us);
  }
  ASSERT_TRUE(wait_for_completion(calls.back()).is_ok());
  const std::string labels = R"({method="3",name="bank/Debit"})";
  EXPECT_EQ(find_series(get_server_statistics(), "crpc_method_slow_handlers_total")[labels], 9);
  EXPECT_NEAR(find_series(get_server_statistics(), "crpc_method_slow_handler_seconds_total")[labels],
              blocked_ms * 1e-3, 1e-3);
  const PeerStatistics peer = get_peer_statistics();
  EXPECT_GT(peer.server_nanoseconds, 10 * (peer.network_nanoseconds + peer.client_nanoseconds));
  EXPECT_NEAR(
      static_cast<double>(peer.queue_nanoseconds + peer.network_nanoseconds + peer.server_nanoseconds) /
          static_cast<double>(peer.latency_nanoseconds),
      1, 0.05);
}

TEST_F(DiagnosisTest, CallsQueuedBehindAStalledServerAreServerTime) {
  start_blocking_server();
  session = client->open_session(*server, {.slot_count = 32});
  for (int index = 0; index < 5000; ++index) {
    submit_call(kCustom, index % 1000 == 500 ? "15" : "");
    simulation.run_for(50us);
  }
  ASSERT_TRUE(wait_for_completion(calls.back()).is_ok());
  const PeerStatistics peer = get_peer_statistics();
  const auto latency = static_cast<double>(peer.latency_nanoseconds);
  EXPECT_NEAR(static_cast<double>(peer.server_nanoseconds) / latency, 0.9, 0.1);
  EXPECT_LT(static_cast<double>(peer.queue_nanoseconds) / latency, 0.1);
}

TEST_F(DiagnosisTest, SlowHandlerAmongOtherMethodsIsNamed) {
  start_blocking_server();
  for (int count = 0; count < 5; ++count) {
    simulation.run_for(1s);
    // The first batch takes each method's timed sample, which would reveal a slow handler by chance.
    run_mixed_batch(20, "");
    run_mixed_batch(20, "5");
  }
  EXPECT_EQ(get_server_statistics().slow_handlers, 5U);
  EXPECT_EQ(count_slow_handlers(kCustom), 5U);
}

TEST_F(DiagnosisTest, SaturatedThreadCountsSlowHandlerAndBlamesNoOtherMethod) {
  start_blocking_server();
  // The methods change more often than the thread may read its clock.
  for (int count = 0; count < 50; ++count) run_mixed_batch(1000, "");
  run_mixed_batch(1000, "5");
  EXPECT_EQ(get_server_statistics().slow_handlers, 1U);
  EXPECT_EQ(count_slow_handlers(kCustom), 0U);
  EXPECT_EQ(count_slow_handlers(kOther), 0U);
}

TEST_F(DiagnosisTest, EachOfConsecutiveSlowHandlersIsCounted) {
  start_blocking_server();
  for (int count = 0; count < 20; ++count) submit_call(kCustom, "2");
  wait_for_completion(calls.back());
  EXPECT_EQ(count_slow_handlers(kCustom), 20U);
}

TEST_F(DiagnosisTest, LongBatchOfModerateHandlersHasNoSlowHandler) {
  start_nodes({}, {}, {.slot_count = 1024});
  server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
    server->consume_cpu_time(200us, 0);
    call.respond(ByteView());
  });
  for (int count = 0; count < 200; ++count) submit_call(count % 10 == 9 ? kEcho : kCustom, "");
  ASSERT_TRUE(wait_for_completion(calls.back()).is_ok());
  EXPECT_EQ(get_server_statistics().slow_handlers, 0U);
}

TEST_F(DiagnosisTest, BlockedClientThreadIsClientTime) {
  start_nodes();
  connect_session();
  const TrackedCall& call = submit_call(kEcho, "", {.record_timing = true});
  wait_for_datagram();
  client->pause();
  simulation.run_for(20ms);
  client->resume();
  const CallTiming timing = wait_for_completion(call).get_timing();
  EXPECT_GT(timing.response_queued, 19ms);
  EXPECT_LT(timing.network + timing.server_queued, 1ms);
  const PeerStatistics peer = get_peer_statistics();
  EXPECT_GT(peer.client_nanoseconds, 19'000'000U);
  EXPECT_LT(peer.network_nanoseconds + peer.server_nanoseconds, 1'000'000U);
}

TEST_F(DiagnosisTest, TimeoutsCountForTheirServer) {
  start_nodes({}, {}, {.slot_count = 1});
  connect_session();
  server->pause();
  submit_call(kEcho, "transmitted", {.timeout = 10ms});
  run_call(kEcho, "queued", {.timeout = 10ms});
  simulation.run_for(1ms);
  server->resume();
  simulation.run_for(100ms);
  const std::string peer = fmt::format(R"({{peer="{}")", server->get_address().to_string());
  EXPECT_EQ(find_series(get_client_statistics(), "crpc_peer_failed_calls_total")[peer + "}"], 3);
  Series buckets = find_series(get_client_statistics(), "crpc_peer_latency_seconds_bucket");
  EXPECT_EQ(buckets[peer + R"(,le="0.004194304"})"], 1);
  EXPECT_EQ(buckets[peer + R"(,le="0.016777216"})"], 3);
  EXPECT_EQ(buckets[peer + R"(,le="+Inf"})"], 3);
}

TEST_F(DiagnosisTest, SeriesPerServerAreBoundedAndFollowTheServersInUse) {
  start_nodes();
  std::vector<Session> sessions;
  const auto call_port = [&](std::uint16_t port) {
    Address address = server->get_address();
    address.port = port;
    session = sessions.emplace_back(client->get_endpoint().open_session(address, kUnnamedSession));
    submit_call(kEcho, "", {.timeout = 1ms});
    return fmt::format(R"({{peer="{}"}})", address.to_string());
  };
  for (std::uint16_t port = 1; port <= 1100; ++port) call_port(port);
  wait_for_completion(calls.back());
  Series failures = find_series(get_client_statistics(), "crpc_peer_failed_calls_total");
  EXPECT_EQ(get_client_statistics().peers.count_rows(), 1025U);
  EXPECT_EQ(failures.size(), 64U);
  EXPECT_EQ(failures[R"({peer="other"})"], 76);

  sessions.clear();
  session = {};
  simulation.run_for(5s);
  const std::string labels = call_port(2000);
  wait_for_completion(calls.back());
  EXPECT_EQ(find_series(get_client_statistics(), "crpc_peer_failed_calls_total"), (Series{{labels, 1}}));
}

}  // namespace
}  // namespace crpc::test
