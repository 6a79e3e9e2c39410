#include <cstdio>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using MetricsTest = LoopbackTest;

TEST_F(MetricsTest, LatencySumCoversYearsAtFullRate) {
  Statistics statistics;
  LatencyHistogram& latency = statistics.call_latency;
  latency.record_duration(1ms);
  EXPECT_EQ(latency.get_sum(), 1ms);
  // 2^52 calls take 28 years at 5 million per second.
  for (int index = 0; index < 52; ++index) latency += LatencyHistogram(latency);
  EXPECT_THAT(format_prometheus(statistics),
              HasSubstr("\ncrpc_call_latency_seconds_sum 4503599627370.496\n"));
  EXPECT_EQ(latency.get_sum(), Duration::max());

  const LatencyHistogram earlier = latency;
  latency.record_duration(12345ns);
  latency -= earlier;
  EXPECT_EQ(latency.get_sum(), 12345ns);
}

TEST_F(MetricsTest, RefusalsAndFailuresOfHandlersAreCounted) {
  create_server({.worker_thread_count = 1, .max_queued_worker_calls = 1});
  server->register_method(
      kCustom,
      [this](ServerCall) {
        blocker.block_thread();
        throw std::runtime_error("account is locked");
      },
      Dispatch::kWorkerPool);
  start_and_connect();
  submit_text(kDefer, "");
  deferred_calls.take_value().refuse("refused");
  submit_text(kDefer, "");
  deferred_calls.take_value().fail("failed");
  results.take_values(2);
  EXPECT_EQ(server->get_statistics().calls_refused, 1U);
  EXPECT_EQ(server->get_statistics().handlers_failed, 0U);

  submit_text(kCustom, "");
  blocker.wait_until_blocked();
  for (int index = 0; index < 2; ++index) submit_text(kCustom, "");
  ASSERT_TRUE(wait_until([&] { return results.get_count() != 0; }));
  blocker.release_thread();
  const auto refused_count = static_cast<std::uint64_t>(
      std::ranges::count(results.take_values(3), Status::kServerOverloaded, &CallResult::status));
  EXPECT_GT(refused_count, 0);
  EXPECT_EQ(server->get_statistics().calls_refused, 1 + refused_count);
  EXPECT_EQ(server->get_statistics().handlers_failed, 3 - refused_count);
}

TEST_F(MetricsTest, TimeInABlockedServerThreadIsNotNetworkTime) {
  start_and_connect();
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  server->post_task(0, [this](Endpoint&) { blocker.block_thread(); });
  blocker.wait_until_blocked();
  submit_text(kEcho, "", {.timeout = kTestTimeout, .record_timing = true});
  ASSERT_TRUE(wait_until([&] { return client->get_statistics().calls_transmitted == 2; }));
  client->run_on_endpoints([](Endpoint&, std::size_t) {});  // The poll that counted the call has sent it.
  std::this_thread::sleep_for(50ms);
  blocker.release_thread();
  EXPECT_GE(results.take_value().get_timing().server_queued, 49ms);
}

TEST_F(MetricsTest, EachThreadHasItsOwnSeries) {
  create_server({.thread_count = 3});
  server->register_method(kCustom, [](ServerCall call) {
    std::this_thread::sleep_for(5ms);
    call.respond(ByteView());
  });
  start_and_connect();
  server->post_task(2, [this](Endpoint&) { blocker.block_thread(); });
  blocker.wait_until_blocked();
  ASSERT_TRUE(call_text(kCustom, "").is_ok());
  ASSERT_TRUE(wait_until([&] { return server->get_statistics().stuck_threads > 0; }));
  const Statistics statistics = server->get_statistics();
  blocker.release_thread();
  const auto& threads = statistics.threads;
  EXPECT_EQ(threads.find_row(0)->slow_handlers + threads.find_row(1)->slow_handlers, 1U);
  EXPECT_EQ(threads.find_row(2)->handlers_run, 0U);
  EXPECT_THAT(format_prometheus(statistics),
              HasSubstr("\ncrpc_thread_stuck_threads{role=\"server\",thread=\"2\"} 1\n"));
  EXPECT_THAT(format_prometheus(client->get_statistics()),
              HasSubstr("\ncrpc_thread_calls_submitted_total{role=\"client\",thread=\"0\"} 1\n"));
}

/// Returns the exit status of `promtool check metrics`, which prints its findings.
int check_with_promtool(const std::string& text) {
  FILE* const input = popen("promtool check metrics", "w");  // NOLINT(cert-env33-c)
  if (input == nullptr) return -1;
  std::fwrite(text.data(), 1, text.size(), input);
  return pclose(input);
}

TEST_F(MetricsTest, PromtoolAcceptsServerAndClient) {
  create_server({.thread_count = 2, .service_name = "balances/7"});
  server->register_method(kCustom, [](ServerCall call) { call.fail(""); }, {.name = "a\"b\\c\nd"});
  start_and_connect();
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  ASSERT_FALSE(call_text(kCustom, "").is_ok());
  Statistics statistics = server->get_statistics();
  EXPECT_EQ(check_with_promtool(format_prometheus(statistics)), 0);
  EXPECT_EQ(check_with_promtool(format_prometheus(client->get_statistics())), 0);

  const std::string text = format_prometheus({{"shard", statistics}, {"frontend", client->get_statistics()}});
  EXPECT_EQ(check_with_promtool(text), 0);
  EXPECT_THAT(text, HasSubstr("\ncrpc_calls_failed_total{component=\"frontend\"} 1\n"
                              "crpc_calls_failed_total{component=\"shard\"} 0\n"));
  statistics += client->get_statistics();
  EXPECT_EQ(check_with_promtool(format_prometheus(statistics)), 0);
}

TEST_F(MetricsTest, DurationsAreExportedInSeconds) {
  Statistics statistics;
  statistics.loop_busy_nanoseconds += 1'500'000'000;
  EXPECT_THAT(format_prometheus(statistics), HasSubstr("\ncrpc_loop_busy_seconds_total 1.5\n"));
}

}  // namespace
}  // namespace crpc::test
