#include "unit/core/backlog_fixtures.h"

namespace crpc::test {
namespace {

TEST_F(BacklogExpiryTest, BurstToADeadServerFinishesByItsDeadline) {
  submit_to_dead_server(40'000, 1s);
  wait_for_dead_calls();
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, ExcessRateToADeadServerFinishesByItsDeadlines) {
  run_load(1000, 100ms);
  EXPECT_LT(max_lateness, 5ms);
}

// The callbacks need 80 ms in all, so some must run before the deadline.
TEST_F(BacklogExpiryTest, BurstWaitsAsLongAsItCanAndThenBlocksNoOtherServer) {
  refusal_cost = 2us;
  const TimePoint deadline = client->get_endpoint().get_time() + 1s;
  submit_to_dead_server(40'000, 1s);
  wait_until([this] { return outstanding_count < 40'000; });
  EXPECT_LE(deadline - simulation.get_time(), 120ms);
  EXPECT_THAT(wait_for_completion(submit_call(kEcho, "a", {.timeout = 10ms})), HasResponse("a"));
  EXPECT_GT(outstanding_count, 30'000);
  wait_for_dead_calls();
  EXPECT_LT(max_lateness, 5ms);
  EXPECT_GE(min_lateness, 0ms);
}

TEST_F(BacklogExpiryTest, ServerThatReturnsInTimeAnswersAWholeBurst) {
  const Session long_session = client->open_session(*server, {.max_queued_calls = 200'000});
  int success_count = 0;
  server->pause();
  for (int index = 0; index < 40'000; ++index) {
    long_session.call(kEcho, ByteView(), {.timeout = 1s, .wait_for_ready = true},
                      [&](const CallResult& result) {
                        client->consume_cpu_time(2us, 0);
                        success_count += result.is_ok() ? 1 : 0;
                      });
  }
  simulation.run_for(750ms);
  server->resume();
  simulation.run_for(300ms);
  EXPECT_EQ(success_count, 40'000);
}

TEST_F(BacklogExpiryTest, BurstBehindASlowServerFinishesByItsDeadline) {
  testing::Node& slow_server = add_server();
  simulation.set_link(*client, slow_server, {.latency = 20ms});
  dead_session = client->open_session(slow_server, {.slot_count = 1, .max_queued_calls = 200'000});
  const TimePoint deadline = client->get_endpoint().get_time() + 500ms;
  for (int index = 0; index < 40'000; ++index) {
    ++outstanding_count;
    dead_session.call(kEcho, ByteView(), {.deadline = deadline}, [this](const CallResult& /*result*/) {
      client->consume_cpu_time(2us, 0);
      --outstanding_count;
    });
  }
  wait_for_dead_calls();
  EXPECT_LT(client->get_endpoint().get_time() - deadline, 5ms);
}

TEST_F(BacklogExpiryTest, FirstBurstWithFastCallbacksLosesOnlyASample) {
  client = &add_client();
  dead_session = open_dead_sessions(1).front();
  timeout_cost = 0us;
  submit_to_dead_server(150'000, 1s);
  wait_for_dead_calls();
  EXPECT_LE(refused_count, 1);
  EXPECT_GE(min_lateness, 0ms);
  EXPECT_LT(max_lateness, 1ms);
}

TEST_F(BacklogExpiryTest, FirstBurstMeasuresItsCallbacksInTime) {
  client = &add_client();
  dead_session = open_dead_sessions(1).front();
  refusal_cost = 2us;
  submit_to_dead_server(40'000, 1s);
  wait_for_dead_calls();
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, FirstBurstWithSlowCallbacksFinishesByItsDeadline) {
  simulation.run_for(2s);
  refusal_cost = timeout_cost = 10us;
  submit_to_dead_server(20'000, 1s);
  wait_for_dead_calls();
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, FirstBurstFinishesByItsDeadlineWithCallbacksOfUpTo20Microseconds) {
  for (const Duration timeout : {200ms, 1000ms, 5000ms}) {
    for (const Duration cost : {3us, 8us, 20us}) {
      simulation.run_for(2s);
      refusal_cost = timeout_cost = cost;
      submit_to_dead_server(static_cast<int>(std::min<std::int64_t>(timeout / 3 / cost, 100'000)), timeout);
      wait_for_dead_calls();
      ASSERT_LT(max_lateness, 5ms) << timeout.count() << " ns, " << cost.count() << " ns";
    }
  }
}

TEST_F(BacklogExpiryTest, FirstBurstWithVerySlowCallbacksFinishesByItsDeadline) {
  simulation.run_for(2s);
  refusal_cost = timeout_cost = 50us;
  submit_to_dead_server(5000, 1s);
  wait_for_dead_calls();
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, FirstBurstWithALongTimeoutLosesOnlyOneSample) {
  simulation.run_for(2s);
  timeout_cost = 0us;
  submit_to_dead_server(5000, 20s);
  wait_for_dead_calls();
  EXPECT_EQ(refused_count, 1);
}

TEST_F(BacklogExpiryTest, BacklogWithUnorderedDeadlinesFailsEarlyEnough) {
  refusal_cost = 2us;
  submit_to_dead_server(1, 1ms);
  submit_to_dead_server(3000, 100s);
  submit_to_dead_server(40'000, 600ms);
  wait_until([this] { return outstanding_count <= 3000; });
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, FirstPollAfterAPauseFinishesOverdueCallsWithUnorderedDeadlines) {
  for (int index = 0; index < 40'000; ++index) submit_to_dead_server(1, 100ms + index * 7919 % 50'000 * 1us);
  client->pause();
  simulation.run_for(200ms);
  client->resume();
  wait_until([this] { return outstanding_count < 40'000; });
  EXPECT_EQ(outstanding_count, 0);
}

TEST_F(BacklogExpiryTest, FirstPollAfterAPauseFinishesEveryOverdueCall) {
  submit_to_dead_server(40'000, 100ms);
  client->pause();
  simulation.run_for(200ms);
  client->resume();
  wait_until([this] { return outstanding_count < 40'000; });
  EXPECT_EQ(outstanding_count, 0);
}

TEST_F(BacklogExpiryTest, FeasibleRateIsNeitherRefusedNorFailedEarly) {
  run_load(300, 100ms);
  EXPECT_EQ(refused_count, 0);
  EXPECT_LT(max_lateness, 5ms);
  EXPECT_GE(min_lateness, 0ms);
}

TEST_F(BacklogExpiryTest, CapacityReturnsBeforeAnyCallExpires) {
  submit_to_dead_server(3000, 1s);
  simulation.run_for(200ms);
  submit_to_dead_server(100'000, 1s);
  ASSERT_GT(refused_count, 0);
  const int queued_count = outstanding_count;
  bool has_capacity = false;
  dead_session.notify_on_capacity(0, [&] { has_capacity = true; });
  wait_until([&] { return has_capacity; });
  EXPECT_EQ(outstanding_count, queued_count);
  wait_for_dead_calls();
}

TEST_F(BacklogExpiryTest, SlowCallbacksOfAnEarlierOutageRefuseNoCall) {
  run_outage_with_slow_callbacks();
  run_outage_at_a_low_rate();
  EXPECT_EQ(refused_count, 0);
}

TEST_F(BacklogExpiryTest, FastCallbacksCompleteNoSampleOfAnEarlierOutage) {
  run_outage_with_slow_callbacks();
  submit_to_dead_server(50, 20ms);
  run_outage_at_a_low_rate();
  EXPECT_EQ(refused_count, 0);
}

class BacklogSessionCountTest : public BacklogExpiryTest,
                                public ::testing::WithParamInterface<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(Sessions, BacklogSessionCountTest, ::testing::Values(1, 30'000));

TEST_P(BacklogSessionCountTest, ExcessRateToADeadServerRefusesNoCallToAHealthyOne) {
  const std::vector<Session> sessions = open_dead_sessions(GetParam());
  expect_no_refusal_of_healthy_calls(sessions);
}

TEST_F(BacklogExpiryTest, ExcessRateToManyDeadServersRefusesNoCallToAHealthyOne) {
  std::vector<Session> sessions(400);
  for (Session& element : sessions) element = open_dead_sessions(1).front();
  expect_no_refusal_of_healthy_calls(sessions);
}

TEST_F(BacklogExpiryTest, ExcessRateOverManySessionsIsRefused) {
  const std::vector<Session> sessions = open_dead_sessions(400);
  run_excess_load(sessions);
  EXPECT_GT(refused_count, 100'000);
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, ExcessRateIsRefusedBesideALongerQueue) {
  const Session long_session = open_dead_sessions(1).front();
  for (int index = 0; index < 100'000; ++index)
    long_session.call(kEcho, ByteView(), {.timeout = 60s, .wait_for_ready = true},
                      [](const CallResult& /*result*/) {});
  run_load(1000, 100ms);
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, ExcessRateToManyAnsweringServersIsRefused) {
  std::vector<Session> sessions(64);
  for (Session& element : sessions) {
    element = client->open_session(add_server(), {.slot_count = 1});
    element.call(kDefer, ByteView(), {.timeout = 60s}, [](const CallResult& /*result*/) {});
  }
  simulation.run_for(10ms);
  run_excess_load(sessions);
  EXPECT_LT(max_lateness, 5ms);
}

TEST_F(BacklogExpiryTest, SmallBacklogDoesNotFailEarly) {
  submit_to_dead_server(2000, 1s);
  wait_for_dead_calls();
  EXPECT_GE(min_lateness, 0ms);
}

TEST_F(BacklogExpiryTest, ExcessRateIsRefusedAndOtherServerIsServed) {
  run_load(1000, 100ms);
  EXPECT_GT(refused_count, 0);
  EXPECT_LT(max_lateness, 21ms);
  EXPECT_GE(min_lateness, 0ms);
}

TEST_F(BacklogExpiryTest, BacklogWithLongTimeoutsDoesNotShortenOtherCalls) {
  submit_to_dead_server(100'000, 10s);
  server->pause();
  for (int index = 0; index < 90; ++index) {
    submit_call(kEcho, "a", {.timeout = 100ms});
    simulation.run_for(1ms);
  }
  for (std::size_t index = 1; index < calls.size(); ++index) ASSERT_THAT(calls[index].completions, IsEmpty());
  dead_session.close();
  wait_for_dead_calls();
}

}  // namespace
}  // namespace crpc::test
