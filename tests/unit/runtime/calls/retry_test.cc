#include "crpc/retry.h"

#include <set>

#include "crpc/sleep.h"
#include "crpc/task.h"
#include "crpc/typed.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class RetryTest : public SimulationTest {
 protected:
  /// kCustom refuses its first `refusal_count` calls, and then responds with the request.
  void start_retrying(const RetryOptions& options = {}, const SessionOptions& session_options = {}) {
    start_nodes({}, {}, session_options);
    server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
      attempt_times.push_back(simulation.get_time());
      if (attempt_times.size() <= refusal_count) return call.refuse("busy", refusal_status);
      call.respond(call.request());
    });
    connect_session();
    session = make_retrying_session(session, options);
  }

  std::size_t refusal_count = SIZE_MAX;
  Status refusal_status = Status::kUnavailable;
  std::vector<TimePoint> attempt_times;
};

TEST_F(RetryTest, BackoffDoublesUpToItsLimitWithJitter) {
  start_retrying({.max_attempts = 30, .initial_backoff = 10ms, .max_backoff = 50ms});
  refusal_count = 29;
  EXPECT_THAT(run_call(kCustom, "debit", {.timeout = 10s}), HasResponse("debit"));
  ASSERT_EQ(attempt_times.size(), 30U);
  std::set<std::int64_t> delays_ms;
  Duration backoff = 10ms;
  for (std::size_t index = 1; index < attempt_times.size(); ++index) {
    const Duration delay = attempt_times[index] - attempt_times[index - 1];
    EXPECT_GE(delay, backoff / 2);
    EXPECT_LE(delay, backoff + 1ms);
    delays_ms.insert(delay / 1ms);
    backoff = std::min<Duration>(2 * backoff, 50ms);
  }
  EXPECT_GT(delays_ms.size(), 8U);
  EXPECT_EQ(get_client_statistics().calls_retried, 29U);
}

TEST_F(RetryTest, KeepsItsOwnCopyOfALargeRequest) {
  start_retrying();
  refusal_count = 2;
  const TrackedCall& call = submit_call(kCustom, make_payload(50000));
  EXPECT_THAT(wait_for_completion(call), HasResponse(make_payload(50000)));
}

TEST_F(RetryTest, RepeatsTheRequestAndMetadataFromEveryStateOfTheFirstAttempt) {
  start_retrying({}, {.slot_count = 1, .max_queued_calls = 1});
  constexpr MethodId kRefuseOnce = 77;
  std::set<std::string> refused_requests;
  server->get_endpoint().register_method(kRefuseOnce, [&](ServerCall call) -> Task<> {
    const std::string request(as_text(call.request()));
    EXPECT_EQ(call.get_metadata().find("first"), request.substr(0, 2));
    if (request[0] == 'd') co_await sleep_for(5ms);
    refused_requests.insert(request).second ? call.refuse("busy") : call.respond(as_bytes(request));
  });
  // The three calls of a round find a free slot, the queue, and a full queue.
  for (const std::size_t request_bytes : {100, 1400, 50'000}) {
    for (const char handler_kind : {'i', 'd'}) {
      std::vector<std::pair<std::string, const TrackedCall*>> round;
      for (const char number : {'1', '2', '3'}) {
        const std::string request = std::string{handler_kind, number} + make_payload(request_bytes);
        Metadata metadata;
        metadata.set("first", request.substr(0, 2));
        round.emplace_back(request, &submit_call(kRefuseOnce, request, {.metadata = metadata}));
      }
      for (const auto& [request, call] : round) EXPECT_THAT(wait_for_completion(*call), HasResponse(request));
    }
  }
  EXPECT_EQ(refused_requests.size(), 18U);
}

TEST_F(RetryTest, CallContinuesAfterTheLastHandleIsDestroyed) {
  start_retrying();
  refusal_count = 2;
  const TrackedCall& call = submit_call(kCustom, "debit");
  session = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("debit"));
}

TEST_F(RetryTest, CancellationIsNotLostWhileTheRefusalArrives) {
  start_retrying({.initial_backoff = 100ms});
  for (Duration delay{}; delay < 400us; delay += 5us) {
    std::optional<Status> status;
    const CallId id =
        session.call(kCustom, ByteView(), {}, [&](const CallResult& result) { status = result.status; });
    // A task runs between the reception of the refusal and the cancellations of the same poll.
    client->get_endpoint().schedule_task(delay, [&] { session.cancel(id); });
    simulation.run_for(5ms);
    ASSERT_EQ(status, Status::kCancelled) << delay.count();
  }
}

TEST_F(RetryTest, RetriesBlockingAndAwaitedCalls) {
  start_retrying();
  refusal_count = 2;
  EXPECT_THAT(session.call_blocking(kCustom, as_bytes("a")), HasResponse("a"));
  refusal_count = 5;
  const auto await_call = [&]() -> Task<CallResult> {
    co_return co_await session.call(kCustom, as_bytes("b"));
  };
  EXPECT_THAT(sync_wait(client->get_endpoint(), await_call()), HasResponse("b"));
  EXPECT_EQ(attempt_times.size(), 6U);
}

TEST_F(RetryTest, StopsAtMaxAttempts) {
  start_retrying({.max_attempts = 3});
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kUnavailable, "busy"));
  EXPECT_EQ(attempt_times.size(), 3U);
}

TEST_F(RetryTest, StopsBeforeTheDeadline) {
  start_retrying({.max_attempts = 1000, .initial_backoff = 10ms, .max_backoff = 10ms});
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(run_call(kCustom, "", {.timeout = 100ms}).execution, Execution::kNotExecuted);
  EXPECT_GE(simulation.get_time() - start_time, 90ms);
  EXPECT_LE(attempt_times.back() - start_time, 100ms);
  EXPECT_LE(simulation.get_time() - start_time, 101ms);
}

TEST_F(RetryTest, BudgetLimitsRetriesToItsBurstAndRatio) {
  start_retrying({.budget_ratio = 0.25, .budget_burst = 5});
  for (int index = 0; index <= 40; ++index) EXPECT_EQ(run_call(kCustom, "").status, Status::kUnavailable);
  EXPECT_EQ(attempt_times.size(), 41U + 5 + 10);
}

TEST_F(RetryTest, SessionsToOneServerShareABudgetThatOutlivesThem) {
  const RetryOptions options{.budget_ratio = 0, .budget_burst = 5};
  start_retrying(options);
  for (int index = 0; index < 20; ++index) {
    session = {};
    session = make_retrying_session(client->open_session(*server), options);
    EXPECT_EQ(run_call(kCustom, "").status, Status::kUnavailable);
  }
  EXPECT_EQ(attempt_times.size(), 20U + 5);

  testing::Node& other_server = add_server();
  other_server.get_endpoint().register_method(kCustom, [](ServerCall call) { call.refuse("busy"); });
  session = make_retrying_session(client->open_session(other_server), options);
  run_call(kCustom, "");
  EXPECT_EQ(other_server.get_endpoint().get_statistics().handlers_run, 1U + 5);
}

TEST_F(RetryTest, OnlyTheLastHopOfAChainRetries) {
  start_retrying({.max_attempts = 3});
  testing::Node* next_hop = server;
  for (const bool is_typed : {false, true}) {
    testing::Node& hop = add_server();
    const Session nested_session = make_retrying_session(hop.open_session(*next_hop), {.max_attempts = 3});
    hop.get_endpoint().register_method(kCustom, [nested_session, is_typed](ServerCall call) {
      nested_session.call(
          kCustom, ByteView(), {},
          [is_typed, call = std::make_shared<ServerCall>(std::move(call))](const CallResult& result) {
            if (!is_typed) return call->forward_result(result);
            TypedCall<int>(*call).forward_error(TypedResult<int>(kCustom, result));
          });
    });
    next_hop = &hop;
  }
  session = make_retrying_session(client->open_session(*next_hop), {.max_attempts = 3});
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kUnavailable, "busy"));
  EXPECT_EQ(attempt_times.size(), 3U);
}

TEST_F(RetryTest, RepeatsNeitherAPermanentRefusalNorAnExecutedCall) {
  start_retrying();
  refusal_status = Status::kPermissionDenied;
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kPermissionDenied, "busy"));
  const TrackedCall& call = start_deferred_call();
  deferred_calls[0].send_reply({Status::kUnavailable, Execution::kExecuted});
  EXPECT_EQ(wait_for_completion(call).execution, Execution::kExecuted);
  EXPECT_EQ(get_client_statistics().calls_retried, 0U);
}

TEST_F(RetryTest, RetriesALocalRefusal) {
  start_retrying({}, {.slot_count = 1, .max_queued_calls = 2});
  for (int index = 0; index < 8; ++index) submit_call(kEcho, "a");
  for (const TrackedCall& call : calls) wait_for_completion(call);
  EXPECT_EQ(execution_count, 8U);
  EXPECT_GT(get_client_statistics().calls_retried, 0U);
}

TEST_F(RetryTest, CompletesWithTheResolutionAfterATimeout) {
  start_retrying();
  const TrackedCall& call = start_deferred_call("", {.timeout = 10ms});
  simulation.run_for(200ms);
  EXPECT_THAT(call.completions, IsEmpty());
  deferred_calls[0].respond(as_bytes("late"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("late"));
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(RetryTest, ResolvesALostRequestAsATimeoutThatWasNotExecuted) {
  start_retrying();
  simulation.partition_one_way(*client, *server);
  simulation.schedule_task(50ms, [&] { simulation.heal_partitions(); });
  EXPECT_THAT(run_call(kEcho, "", {.timeout = 10ms}), match_refusal(Status::kTimeout, "10000 us"));
  simulation.run_for(2s);
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(RetryTest, ReportsUnknownAtTheResolutionTimeoutAndTheResolutionLater) {
  start_retrying({.resolution_timeout = 50ms});
  const TimePoint start_time = simulation.get_time();
  const TrackedCall& call = start_deferred_call("", {.timeout = 10ms});
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kUnknown, ""));
  EXPECT_EQ((simulation.get_time() - start_time) / 10ms, 6);
  deferred_calls[0].respond(as_bytes("late"));
  EXPECT_THAT(wait_for_resolution(call), HasResponse("late"));
}

TEST_F(RetryTest, PauseDoesNotExtendTheResolutionTimeout) {
  start_retrying({.resolution_timeout = 50ms});
  const TimePoint start_time = simulation.get_time();
  const TrackedCall& call = start_deferred_call("", {.timeout = 10ms});
  client->pause();
  simulation.run_for(40ms);
  client->resume();
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kUnknown, ""));
  EXPECT_EQ((simulation.get_time() - start_time) / 10ms, 6);
}

TEST_F(RetryTest, NeverRepeatsACallThatMayHaveRun) {
  start_retrying();
  const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
  server->restart();
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kServerRestarted, Execution::kUnknown, ""));
  simulation.run_for(5s);
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(RetryTest, UnknownOutcomeOfALaterAttemptStaysUnknown) {
  for (const std::string_view action : {"restart", "cancel", "close", "destroy", "wait"}) {
    start_retrying({.resolution_timeout = 50ms});
    // The first attempt is refused, and the second runs without an answer. Any later one would be refused.
    int attempt_count = 0;
    server->get_endpoint().register_method(kCustom + 1, [&](ServerCall call) {
      ++attempt_count == 2 ? deferred_calls.push_back(std::move(call)) : call.refuse("busy");
    });
    const TrackedCall& call = submit_call(kCustom + 1, "", {.timeout = 30ms});
    simulation.run_for(40ms);
    if (action == "restart") server->restart();
    if (action == "cancel") session.cancel(call.id);
    if (action == "close") session.close();
    if (action == "destroy") client->crash();
    EXPECT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kUnknown, "")) << action;
    simulation.run_for(1s);
    EXPECT_EQ(attempt_count, 2) << action;
  }
}

TEST_F(RetryTest, BackoffThatEndsAfterTheDeadlineStartsNoAttempt) {
  start_retrying({.initial_backoff = 10ms});
  const TrackedCall& call = submit_call(kCustom, "", {.timeout = 20ms});
  simulation.run_for(2ms);
  client->pause();
  simulation.run_for(40ms);
  client->resume();
  EXPECT_THAT(wait_for_completion(call), match_refusal(Status::kUnavailable, "busy"));
  EXPECT_EQ(get_client_statistics().calls_retried, 0U);
}

TEST_F(RetryTest, CancellingACompletedCallDoesNotAffectALaterOne) {
  start_retrying();
  const TrackedCall& completed_call = submit_call(kEcho, "");
  simulation.run_for(10ms);
  const TrackedCall& call = start_deferred_call();
  session.cancel(completed_call.id);
  simulation.run_for(10ms);
  deferred_calls[0].respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(RetryTest, CompletesAtOnceWhenTheHandlerReportsAnUnknownOutcome) {
  start_retrying();
  const TrackedCall& call = start_deferred_call();
  deferred_calls[0].report_unknown_outcome("no answer from the shard");
  simulation.run_for(1ms);
  EXPECT_THAT(call.completions, ElementsAre(HasError(Status::kOutcomeUnknown, Execution::kUnknown, "shard")));
}

TEST_F(RetryTest, CloseEndsEveryBackoffAlthoughCallbacksThrow) {
  start_retrying({.initial_backoff = 10s, .max_backoff = 10s});
  int closed_count = 0;
  for (int count = 0; count < 3; ++count) {
    session.call(kCustom, ByteView{}, {.timeout = 60s}, [&closed_count](const CallResult& result) {
      closed_count += result.status == Status::kClosed ? 1 : 0;
      throw Error("the callback failed");
    });
  }
  simulation.run_for(50ms);
  session.close();
  simulation.run_for(1ms);
  EXPECT_EQ(closed_count, 3);
  EXPECT_THAT(log_text, HasSubstr("the callback failed"));
  client->crash();
}

TEST_F(RetryTest, DestructionReportsTheResolutionAlthoughTheCallbackThrows) {
  start_retrying({.resolution_timeout = 10s});
  std::vector<Execution> resolutions;
  session.call(kDefer, ByteView{},
               {.timeout = 10ms,
                .on_resolution = [&](const CallResult& result) { resolutions.push_back(result.execution); }},
               [](const CallResult& /*result*/) { throw Error("the callback failed"); });
  simulation.run_for(50ms);
  client->crash();
  EXPECT_EQ(resolutions, std::vector{Execution::kUnknown});
  EXPECT_THAT(log_text, HasSubstr("the callback failed"));
}

TEST_F(RetryTest, CancelCloseAndDestructionEndEveryPhase) {
  for (const std::string_view action : {"cancel", "close", "destroy"}) {
    start_retrying({.initial_backoff = 10s, .max_backoff = 10s, .resolution_timeout = 10s});
    const TrackedCall& backing_off_call = submit_call(kCustom, "", {.timeout = 60s});
    const TrackedCall& running_call = start_deferred_call("", {.timeout = 60s});
    const TrackedCall& resolving_call = start_deferred_call("", {.timeout = 10ms});
    simulation.run_for(50ms);
    const TimePoint start_time = simulation.get_time();
    if (action == "close") session.close();
    if (action == "destroy") client->crash();
    if (action == "cancel") {
      for (const CallId id : {backing_off_call.id, running_call.id, resolving_call.id}) session.cancel(id);
    }
    const Status expected = action == "cancel" ? Status::kCancelled : Status::kClosed;
    EXPECT_THAT(wait_for_completion(backing_off_call), match_refusal(expected, "")) << action;
    EXPECT_THAT(wait_for_completion(running_call), HasError(expected, Execution::kUnknown, "")) << action;
    EXPECT_EQ(wait_for_completion(resolving_call).execution, Execution::kUnknown) << action;
    EXPECT_LT(simulation.get_time() - start_time, 1ms) << action;
    simulation.run_for(20s);
  }
  EXPECT_EQ(attempt_times.size(), 3U);
}

TEST_F(RetryTest, OutcomesAreTrueUnderLossRefusalsCancellationsAndRestarts) {
  std::mt19937 random(1);
  std::multiset<std::string> executions;
  testing::Node& shard = simulation.add_server(
      [&](Endpoint& endpoint) {
        endpoint.register_method(kCustom, [&](ServerCall call) {
          if (random() % 2 == 0) return call.refuse("busy");
          executions.emplace(as_text(call.request()));
          call.respond(call.request());
        });
      },
      {.credentials = key});
  session =
      make_retrying_session(add_client().open_session(shard), {.budget_ratio = 2, .resolution_timeout = 2ms});
  simulation.set_default_link({.faults = {.loss = 0.2, .duplicate = 0.1, .reorder = 0.1}});
  for (int index = 0; index < 3000; ++index) {
    submit_call(kCustom, std::to_string(index), {.timeout = 100us * (1 + random() % 300)});
    if (random() % 10 == 0) session.cancel(calls[index - random() % std::min(index + 1, 10)].id);
    if (index % 500 == 250) shard.restart();
    simulation.run_for(500us);
  }
  std::map<Execution, int> outcome_counts;
  for (const TrackedCall& call : calls) ++outcome_counts[wait_for_completion(call).execution];
  simulation.run_for(1s);
  shard.crash();
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const TrackedCall& call = calls[index];
    const Execution execution = (call.resolutions.empty() ? call.completions : call.resolutions)[0].execution;
    EXPECT_GE(executions.count(std::to_string(index)), execution == Execution::kExecuted ? 1U : 0U) << index;
    EXPECT_LE(executions.count(std::to_string(index)), execution == Execution::kNotExecuted ? 0U : 1U)
        << index;
  }
  EXPECT_EQ(outcome_counts.size(), 3U);
}

TEST_F(RetryTest, RejectsInvalidArguments) {
  EXPECT_THAT([&] { return make_retrying_session(session); }, match_error("Session is empty"));
  start_nodes();
  const std::pair<RetryOptions, std::string> cases[] = {{{.max_attempts = 0}, "max_attempts is 0"},
                                                        {{.initial_backoff = 0s}, "initial_backoff"},
                                                        {{.max_backoff = 1us}, "max_backoff"},
                                                        {{.budget_ratio = NAN}, "budget_ratio"},
                                                        {{.resolution_timeout = -1s}, "resolution_timeout"}};
  for (const auto& entry : cases)
    EXPECT_THAT([&] { return make_retrying_session(session, entry.first); }, match_error(entry.second));
}

}  // namespace
}  // namespace crpc::test
