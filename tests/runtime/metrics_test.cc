#include "runtime/loopback_fixture.h"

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

}  // namespace
}  // namespace crpc::test
