#include "core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// The callback of each call to a dead server takes 2 us of the client's thread.
class FirstBacklogTest : public SimulationTest {
 public:
  void SetUp() override {
    start_nodes();
    connect_session();
    testing::Node& dead_server = add_server();
    dead_session = client->open_session(dead_server, {.max_queued_calls = 200'000});
    dead_server.crash();
  }

  void submit_to_dead_server(int call_count, Duration timeout) {
    const TimePoint deadline = client->get_endpoint().get_time() + timeout;
    for (int index = 0; index < call_count; ++index) {
      ++outstanding_count;
      dead_session.call(kEcho, ByteView(), {.deadline = deadline},
                        [this, deadline](const CallResult& result) {
                          --outstanding_count;
                          EXPECT_EQ(result.execution, Execution::kNotExecuted);
                          if (result.status == Status::kQueueFull) {
                            ++refused_count;
                            return;
                          }
                          client->consume_cpu_time(2us, 0);
                          max_lateness = std::max(max_lateness, client->get_endpoint().get_time() - deadline);
                          min_lateness = std::min(min_lateness, client->get_endpoint().get_time() - deadline);
                        });
    }
  }
  void wait_for_dead_calls() {
    wait_until([this] { return outstanding_count == 0; });
  }

  Session dead_session;
  int outstanding_count = 0;
  int refused_count = 0;
  Duration max_lateness = Duration::min();
  Duration min_lateness = Duration::max();
};

class BacklogExpiryTest : public FirstBacklogTest {
 public:
  void SetUp() override {
    FirstBacklogTest::SetUp();
    // These show the endpoint what a failure costs.
    submit_to_dead_server(1000, 1ms);
    wait_for_dead_calls();
    max_lateness = Duration::min();
    min_lateness = Duration::max();
  }
};

TEST_F(FirstBacklogTest, FinishesByItsDeadline) {
  submit_to_dead_server(40'000, 1s);
  wait_for_dead_calls();
  EXPECT_EQ(refused_count, 0);
  EXPECT_LT(max_lateness, 5ms);
  EXPECT_GE(min_lateness, -500ms);
}

TEST_F(FirstBacklogTest, QueueThatIsServedLosesNoCall) {
  constexpr int kCallCount = 16'000;
  int ok_count = 0;
  const auto run_burst = [&](Duration timeout) {
    const TimePoint start_time = client->get_endpoint().get_time();
    ok_count = 0;
    outstanding_count = kCallCount;
    for (int index = 0; index < kCallCount; ++index) {
      session.call(kEcho, ByteView(), {.timeout = timeout}, [&](const CallResult& result) {
        --outstanding_count;
        ok_count += result.is_ok() ? 1 : 0;
      });
    }
    wait_for_dead_calls();
    return client->get_endpoint().get_time() - start_time;
  };
  run_burst(run_burst(10s) * 3 / 2);
  EXPECT_EQ(ok_count, kCallCount);
}

TEST_F(BacklogExpiryTest, BurstIsQueuedAndFinishesByItsDeadline) {
  submit_to_dead_server(40'000, 1s);
  wait_for_dead_calls();
  EXPECT_EQ(refused_count, 0);
  EXPECT_LT(max_lateness, 5ms);
  EXPECT_GT(min_lateness, -200ms);
}

TEST_F(BacklogExpiryTest, SmallBacklogDoesNotFailEarly) {
  submit_to_dead_server(2000, 1s);
  wait_for_dead_calls();
  EXPECT_GE(min_lateness, 0ms);
}

TEST_F(BacklogExpiryTest, ExcessRateIsRefusedAndOtherServerIsServed) {
  std::vector<const TrackedCall*> healthy_calls;
  for (int index = 0; index < 250; ++index) {
    submit_to_dead_server(1000, 100ms);
    healthy_calls.push_back(&submit_call(kEcho, "a", {.timeout = 10ms}));
    simulation.run_for(1ms);
  }
  wait_for_dead_calls();
  EXPECT_GT(refused_count, 0);
  EXPECT_LT(max_lateness, 5ms);
  EXPECT_GE(min_lateness, -50ms);
  for (const TrackedCall* call : healthy_calls) ASSERT_THAT(wait_for_completion(*call), HasResponse("a"));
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
