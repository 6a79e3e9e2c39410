#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// The round-trip time is 2 ms. kCustom blocks its thread for 50 ms.
class TimingTest : public SimulationTest {
 protected:
  TimingTest() {
    simulation.set_default_link({.latency = 1ms});
    start_nodes();
    server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
      server->consume_cpu_time(50ms, 0);
      call.respond(ByteView());
    });
    connect_session();
  }

  /// Returns the parts of at least 0.5 ms, in milliseconds.
  static std::string describe_timing(const CallResult& result) {
    const CallTiming timing = result.get_timing();
    std::string text;
    for (const auto& [name, duration] : {std::pair("queued", timing.queued + timing.paced),
                                         {"network", timing.network},
                                         {"server_queued", timing.server_queued},
                                         {"handler", timing.handler},
                                         {"response_queued", timing.response_queued},
                                         {"backoff", timing.backoff},
                                         {"unattributed", timing.unattributed}}) {
      if (const auto count = std::chrono::round<std::chrono::milliseconds>(duration).count(); count != 0)
        text += fmt::format("{}{} {}", text.empty() ? "" : ", ", name, count);
    }
    return text;
  }

  /// kRefuseTwice takes 3 ms, and refuses its first two calls. Then it answers, or defers if the request says
  /// so.
  void start_retrying(const RetryOptions& options) {
    server->get_endpoint().register_method(kRefuseTwice, [this](ServerCall call) {
      server->consume_cpu_time(3ms, 0);
      if (++attempt_count <= 2) return call.refuse("busy");
      if (as_text(call.request()) == "defer") return deferred_calls.push_back(std::move(call));
      call.respond(ByteView());
    });
    session = make_retrying_session(session, options);
  }

  /// Waits for `call`, which was just submitted, and expects its timing to add up to its latency.
  CallTiming wait_for_timing(const TrackedCall& call) {
    const TimePoint start_time = simulation.get_time();
    const CallTiming timing = wait_for_completion(call).get_timing();
    EXPECT_LT(std::chrono::abs(timing.get_total() - (simulation.get_time() - start_time)), 10us);
    return timing;
  }

  static constexpr MethodId kRefuseTwice = 4;
  const CallOptions timed_options{.timeout = 20ms, .record_timing = true};
  int attempt_count = 0;
};

TEST_F(TimingTest, DeferredHandlerThatOutlastsTheTimeoutIsHandlerTime) {
  const TrackedCall& call = submit_call(kDefer, "", timed_options);
  EXPECT_EQ(describe_timing(wait_for_completion(call)), "network 2, handler 18");
  simulation.run_for(11ms);
  deferred_calls.at(0).respond(ByteView());
  EXPECT_EQ(describe_timing(wait_for_resolution(call)), "network 2, handler 30");
}

TEST_F(TimingTest, InlineHandlerThatOutlastsTheTimeoutIsNamedByTheResolution) {
  const TrackedCall& call = submit_call(kCustom, "", timed_options);
  EXPECT_EQ(describe_timing(wait_for_completion(call)), "unattributed 20");
  EXPECT_EQ(describe_timing(wait_for_resolution(call)), "network 2, handler 50");
}

TEST_F(TimingTest, InlineHandlerOfLargeRequestThatOutlastsTheTimeoutIsNotNetworkTime) {
  const CallTiming timing = wait_for_timing(submit_call(kCustom, make_payload(20'000), timed_options));
  EXPECT_LT(timing.network, 7ms);
  EXPECT_GT(timing.unattributed, 12ms);
}

TEST_F(TimingTest, UntransmittedTransferHasOnlyQueueTime) {
  server->pause();
  const std::string request = make_payload(1'000'000);
  for (int index = 0; index < 2; ++index) submit_call(kEcho, request, timed_options);
  EXPECT_EQ(describe_timing(run_call(kEcho, request, timed_options)), "queued 20");
}

TEST_F(TimingTest, PartitionIsNeitherServerNorHandlerTime) {
  CallOptions options = timed_options;
  options.timeout = 200ms;
  const TrackedCall& deferred_call = start_deferred_call("", options);
  simulation.run_for(2ms);
  simulation.partition_nodes(*client, *server);
  const TrackedCall& lost_call = submit_call(kEcho, "", options);
  EXPECT_EQ(describe_timing(wait_for_completion(deferred_call)), "network 2, unattributed 198");
  wait_for_completion(lost_call);
  simulation.heal_partitions();
  EXPECT_EQ(wait_for_resolution(lost_call).get_timing().server_queued, 0s);
}

TEST_F(TimingTest, WaitForLaterHandlerOfTheBatchIsServerTime) {
  const TrackedCall& call = submit_call(kEcho, "", {.record_timing = true});
  submit_call(kCustom, "");
  EXPECT_EQ(describe_timing(wait_for_completion(call)), "network 2, server_queued 50");
}

TEST_F(TimingTest, WaitBeforeRefusalIsServerTime) {
  server->pause();
  simulation.schedule_task(11ms, [this] { server->resume(); });
  EXPECT_EQ(describe_timing(run_call(0xABCD, "", timed_options)), "network 2, server_queued 10");
}

TEST_F(TimingTest, LostAnswerIsNetworkTime) {
  server->drop_next_reply();
  const CallTiming timing = wait_for_timing(submit_call(kEcho, "", {.record_timing = true}));
  EXPECT_GT(timing.network, 4ms);
  EXPECT_LT(timing.get_total() - timing.network, 100us);
}

TEST_F(TimingTest, RetriedCallCoversAllAttemptsAndBackoffs) {
  start_retrying({.initial_backoff = 10ms});
  const CallTiming timing = wait_for_timing(submit_call(kRefuseTwice, "", {.record_timing = true}));
  EXPECT_EQ(timing.retry_count, 2U);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(timing.handler), 9ms);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(timing.network), 6ms);
  EXPECT_LT(timing.get_total() - timing.handler - timing.network - timing.backoff, 100us);
  // The next call reuses the state of this one.
  EXPECT_EQ(describe_timing(run_call(kRefuseTwice, "", timed_options)), "network 2, handler 3");
}

TEST_F(TimingTest, CallCancelledInItsBackoffKeepsItsAttempt) {
  start_retrying({.initial_backoff = 100ms, .max_backoff = 100ms});
  const TrackedCall& call = submit_call(kRefuseTwice, "", {.record_timing = true});
  simulation.run_for(12ms);
  session.cancel(call.id);
  EXPECT_EQ(describe_timing(wait_for_completion(call)), "network 2, handler 3, backoff 7");
}

TEST_F(TimingTest, ResolutionOfRetriedCallCoversAllAttempts) {
  start_retrying({.initial_backoff = 1ms, .resolution_timeout = 10ms});
  const TimePoint start_time = simulation.get_time();
  const TrackedCall& call = submit_call(kRefuseTwice, "defer", {.timeout = 40ms, .record_timing = true});
  EXPECT_EQ(wait_for_timing(call).retry_count, 2U);
  deferred_calls.at(0).respond(ByteView());
  const CallTiming timing = wait_for_resolution(call).get_timing();
  EXPECT_LT(std::chrono::abs(timing.get_total() - (simulation.get_time() - start_time)), 10us);
  EXPECT_GT(timing.handler, 40ms);
}

TEST_F(TimingTest, TimedCallWithoutResolutionCallbackDiscardsLateResponse) {
  std::vector<Execution> executions;
  session.call(kDefer, ByteView(), {.timeout = 10ms, .record_timing = true},
               [&](const CallResult& result) { executions.push_back(result.execution); });
  simulation.run_for(20ms);
  ASSERT_THAT(executions, ElementsAre(Execution::kUnknown));

  datagrams.clear();
  deferred_calls.at(0).respond(as_bytes(make_payload(1'000'000)));
  simulation.run_for(500ms);
  EXPECT_LT(datagrams.size(), 20U);
  EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
  EXPECT_THAT(log_text, ::testing::Not(HasSubstr("a callback threw")));
}

}  // namespace
}  // namespace crpc::test
