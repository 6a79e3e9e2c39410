// Clients with many queued calls for a silent server.

#pragma once

#include "unit/core/simulation_fixture.h"

namespace crpc::test {

/// The callback of each call to a dead server takes 2 us of the client's thread.
class BacklogExpiryTest : public SimulationTest {
 public:
  void SetUp() override {
    start_nodes();
    connect_session();
    testing::Node& dead_server = add_server();
    dead_session = client->open_session(dead_server, {.max_queued_calls = 200'000});
    dead_server.crash();
    // These show the endpoint what a failure costs.
    submit_to_dead_server(1000, 1ms);
    wait_for_dead_calls();
    max_lateness = Duration::min();
    min_lateness = Duration::max();
  }

  void submit_to_dead_server(int call_count, Duration timeout) {
    const TimePoint deadline = client->get_endpoint().get_time() + timeout;
    for (int index = 0; index < call_count; ++index) {
      ++outstanding_count;
      dead_session.call(kEcho, ByteView(), {.deadline = deadline, .wait_for_ready = true},
                        [this, deadline](const CallResult& result) {
                          --outstanding_count;
                          EXPECT_EQ(result.execution, Execution::kNotExecuted);
                          if (result.status == Status::kQueueFull) {
                            ++refused_count;
                            client->consume_cpu_time(refusal_cost, 0);
                            return;
                          }
                          client->consume_cpu_time(timeout_cost, 0);
                          max_lateness = std::max(max_lateness, client->get_endpoint().get_time() - deadline);
                          min_lateness = std::min(min_lateness, client->get_endpoint().get_time() - deadline);
                        });
    }
  }
  std::vector<Session> open_dead_sessions(std::size_t session_count) {
    testing::Node& dead_server = add_server();
    std::vector<Session> sessions(session_count);
    for (Session& element : sessions)
      element = client->open_session(dead_server, {.max_queued_calls = 200'000});
    dead_server.crash();
    return sessions;
  }
  void wait_for_dead_calls() {
    wait_until([this] { return outstanding_count == 0; });
  }
  /// Each millisecond, submits `call_count` calls to the dead server and one to the healthy one.
  void run_load(int call_count, Duration timeout) {
    std::vector<const TrackedCall*> healthy_calls;
    for (int index = 0; index < 250; ++index) {
      submit_to_dead_server(call_count, timeout);
      healthy_calls.push_back(&submit_call(kEcho, "a", {.timeout = 10ms}));
      simulation.run_for(1ms);
    }
    wait_for_dead_calls();
    for (const TrackedCall* call : healthy_calls) ASSERT_THAT(wait_for_completion(*call), HasResponse("a"));
  }
  void run_excess_load(const std::vector<Session>& sessions) {
    for (std::size_t index = 0; index < 250'000; ++index) {
      dead_session = sessions[index % sessions.size()];
      submit_to_dead_server(1, 100ms);
      if (index % 1000 == 0) simulation.run_for(1ms);
    }
    wait_for_dead_calls();
  }
  void expect_no_refusal_of_healthy_calls(const std::vector<Session>& sessions) {
    simulation.set_default_link({.latency = 5ms});
    for (std::size_t index = 0; index < 300; ++index) {
      for (std::size_t count = 0; count < 1000; ++count) {
        dead_session = sessions[(1000 * index + count) % sessions.size()];
        submit_to_dead_server(1, 400ms);
      }
      if (index % 50 == 0) {
        for (int count = 0; count < 40; ++count) submit_call(kEcho, "a", {.timeout = 70ms});
      }
      if (index % 50 == 9) submit_call(kEcho, "a", {.timeout = 70ms});
      simulation.run_for(1ms);
    }
    for (const TrackedCall& call : calls) ASSERT_NE(wait_for_completion(call).status, Status::kQueueFull);
    wait_for_dead_calls();
    EXPECT_GT(refused_count, 0);
  }
  void run_outage_with_slow_callbacks() {
    for (int index = 0; index < 1000; ++index) {
      dead_session.call(kEcho, ByteView(), {.timeout = 10ms + index * 200us, .wait_for_ready = true},
                        [this](const CallResult& /*result*/) { client->consume_cpu_time(100us, 0); });
    }
    simulation.run_for(2s);
  }
  void run_outage_at_a_low_rate() {
    for (int index = 0; index < 600; ++index) {
      submit_to_dead_server(20, 1s);
      simulation.run_for(1ms);
    }
    wait_for_dead_calls();
  }

  Session dead_session;
  /// Of a callback with Status::kTimeout, and of one with Status::kQueueFull.
  Duration timeout_cost = 2us;
  Duration refusal_cost{};
  int outstanding_count = 0;
  int refused_count = 0;
  Duration max_lateness = Duration::min();
  Duration min_lateness = Duration::max();
};

class QueuedTimeoutTest : public SimulationTest {
 public:
  static constexpr std::uint32_t kCallCount = 250'000;

  QueuedTimeoutTest() {
    start_nodes({}, {}, {.max_queued_calls = kCallCount});
    server->pause();
  }

  /// Returns the largest distance between the completion of a queued call and its deadline.
  Duration measure_max_timeout_error() {
    const std::uint64_t previous_count = get_client_statistics().calls_failed;
    Duration max_error{};
    for (std::uint32_t index = 0; index < kCallCount; ++index) {
      const Duration timeout = 1s + index * 7919 % 100'000 * 1us;
      session.call(kEcho, ByteView(), {.timeout = timeout, .wait_for_ready = true},
                   [&, deadline = simulation.get_time() + timeout](const CallResult& /*result*/) {
                     max_error = std::max(max_error, std::chrono::abs(simulation.get_time() - deadline));
                   });
    }
    wait_until([&] { return get_client_statistics().calls_failed == previous_count + kCallCount; });
    return max_error;
  }
};

}  // namespace crpc::test
