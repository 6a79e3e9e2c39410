#include <gtest/gtest-spi.h>

#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using CompletionTest = SimulationTest;

TEST_F(CompletionTest, LostResponseIsRepeatedWithoutSecondExecution) {
  start_nodes();
  server->drop_next_reply();
  const CallResult result = run_call(kEcho, "a", {.record_timing = true});
  EXPECT_THAT(result, HasResponse("a"));
  EXPECT_EQ(result.get_timing().retransmission_count, 1U);
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(CompletionTest, LostDeferredResponseIsRecovered) {
  start_nodes();
  const TrackedCall& call = start_deferred_call();
  simulation.run_for(50ms);
  drop_datagrams(DatagramType::kServerData);
  deferred_calls.at(0).respond(as_bytes("a"));
  EXPECT_EQ(wait_for_datagram().get_type(), DatagramType::kServerData);
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(CompletionTest, EarlierOfTimeoutAndDeadlineAppliesDuringHandshake) {
  start_nodes();
  server->crash();
  const TimePoint start_time = client->get_endpoint().get_time();
  const TrackedCall& second = submit_call(kEcho, "", {.timeout = 20ms, .deadline = start_time + 1s});
  const TrackedCall& first = submit_call(kEcho, "", {.deadline = start_time + 10ms});
  for (const auto& [call, timeout_us] : {std::pair(&first, 10'000), std::pair(&second, 20'000)}) {
    EXPECT_THAT(
        wait_for_completion(*call),
        match_refusal(Status::kTimeout, fmt::format("handshake within the timeout of {} us", timeout_us)));
    EXPECT_EQ((client->get_endpoint().get_time() - start_time) / 1us, timeout_us);
  }
}

TEST_F(CompletionTest, ExtremeTimeoutsDoNotOverflow) {
  start_nodes();
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = Duration::max()}), HasResponse("a"));
  for (const CallOptions& options : {CallOptions{.timeout = 0s}, CallOptions{.timeout = Duration::min()},
                                     CallOptions{.deadline = TimePoint::min()}}) {
    EXPECT_THAT(run_call(kEcho, "", options), match_refusal(Status::kTimeout, "timeout of 0 us"));
  }
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(CompletionTest, TimedOutCallKeepsSlotUntilResponseResolvesIt) {
  start_nodes({}, {}, {.slot_count = 1});
  for (const std::size_t size : {10U, 100'000U}) {
    const TrackedCall& call = start_deferred_call("", {.timeout = 5ms});
    EXPECT_FALSE(deferred_calls.back().is_cancelled());
    EXPECT_THAT(wait_for_completion(call),
                HasError(Status::kTimeout, Execution::kUnknown, "the handler did not"));
    EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kTimeout, "could not leave the client's queue"));
    EXPECT_TRUE(deferred_calls.back().is_cancelled());
    deferred_calls.back().respond(as_bytes(make_payload(size)));
    EXPECT_THAT(wait_for_resolution(call), HasResponse(make_payload(size)));
    EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
  }
}

TEST_F(CompletionTest, RequestDelayedPastItsResolutionNeverRuns) {
  start_nodes();
  connect_session();
  drop_datagrams(DatagramType::kClientData);
  const TrackedCall& call = submit_call(kEcho, "a");
  const RecordedDatagram request = wait_for_datagram();
  session.cancel(call.id);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kCancelled, Execution::kUnknown, "cancelled"));
  drop_filter = {};
  EXPECT_THAT(wait_for_resolution(call), match_refusal(Status::kCancelled, "before the call ran"));
  deliver_datagram(request);
  EXPECT_EQ(get_server_statistics().duplicate_requests, 1U);
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(CompletionTest, RequestThatExpiresInServerSocketNeverRuns) {
  start_nodes();
  connect_session();
  server->pause();
  const TrackedCall& call = submit_call(kEcho, "", {.timeout = 50ms});
  EXPECT_THAT(wait_for_completion(call),
              HasError(Status::kTimeout, Execution::kUnknown, "answered no probe"));
  simulation.run_for(1ms);
  server->resume();
  EXPECT_THAT(wait_for_resolution(call), match_refusal(Status::kTimeout, "waited in the server"));
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(CompletionTest, CancelAffectsOnlyItsOwnUnfinishedCall) {
  start_nodes();
  connect_session();
  const TrackedCall& cancelled = submit_call(kEcho, "a");
  const TrackedCall& other = submit_call(kEcho, "b");
  for (const CallId id : {cancelled.id, cancelled.id, calls.front().id, CallId{0}, CallId{999}})
    session.cancel(id);
  EXPECT_THAT(wait_for_completion(cancelled), match_refusal(Status::kCancelled, "cancelled"));
  EXPECT_THAT(wait_for_completion(other), HasResponse("b"));
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(CompletionTest, CancelFindsCallsThatMoveBetweenQueuesAndSlots) {
  start_nodes({}, {}, {.slot_count = 4});
  std::minstd_rand random(1);
  std::size_t cancelled_count = 0;
  for (int round = 0; round < 1000; ++round) {
    for (int count = 0; count < 2; ++count) submit_call(kEcho, make_payload(random() % 2 == 0 ? 10 : 3000));
    simulation.run_for(random() % 40 * 1us);
    const TrackedCall& call = calls[calls.size() - 1 - random() % std::min<std::size_t>(calls.size(), 8)];
    const bool is_unfinished = call.completions.empty();
    session.cancel(call.id);
    simulation.run_for(1us);
    ASSERT_EQ(call.completions.size(), 1U);
    cancelled_count += is_unfinished && call.completions[0].status == Status::kCancelled ? 1 : 0;
  }
  std::size_t success_count = 0;
  for (const TrackedCall& call : calls) success_count += wait_for_completion(call).is_ok() ? 1 : 0;
  EXPECT_GT(cancelled_count, 100U);
  EXPECT_EQ(success_count + cancelled_count, calls.size());
}

// A search of the queue per cancellation would take 10^11 steps.
TEST_F(CompletionTest, EveryCallOfLongQueueCanBeCancelled) {
  constexpr std::uint32_t kCallCount = 500'000;
  start_nodes({}, {.limits = {.max_queued_calls = kCallCount}}, {.max_queued_calls = kCallCount});
  std::size_t cancelled_count = 0;
  for (std::uint32_t index = 0; index < kCallCount; ++index) {
    session.cancel(session.call(kEcho, ByteView(), {}, [&](const CallResult& result) {
      cancelled_count += result.status == Status::kCancelled ? 1 : 0;
    }));
  }
  simulation.run_for(1ms);
  EXPECT_EQ(cancelled_count, kCallCount);
}

TEST_F(CompletionTest, CancelDuringPullIsExecutedAndFreesResponse) {
  tracks_resolutions = false;
  start_nodes();
  const TrackedCall& call = start_deferred_call();
  deferred_calls.at(0).respond(as_bytes(make_payload(1 << 20)));
  wait_until([&] { return get_client_statistics().fragments_transferred > 0; });
  session.cancel(call.id);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kCancelled, Execution::kExecuted, "cancelled"));
  simulation.run_for(10ms);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
  EXPECT_EQ(get_client_statistics().shared_credits_in_use, 0U);
}

TEST_F(CompletionTest, CancelDuringPullKeepsCreditsUntilServerAnswers) {
  start_nodes();
  const TrackedCall& call = start_deferred_call();
  deferred_calls.at(0).respond(as_bytes(make_payload(1 << 20)));
  wait_until([&] { return get_client_statistics().fragments_transferred > 0; });
  simulation.partition_nodes(*client, *server);
  session.cancel(call.id);
  simulation.run_for(10ms);
  EXPECT_EQ(get_client_statistics().slots_in_use, 1U);
  EXPECT_GT(get_client_statistics().shared_credits_in_use, 0U);
  simulation.heal_partitions();
  wait_until([&] { return get_client_statistics().slots_in_use == 0; });
  EXPECT_EQ(get_client_statistics().shared_credits_in_use, 0U);
}

TEST_F(CompletionTest, DeferredResponsesOfSeveralFragmentsCountNoLoss) {
  start_nodes();
  const std::string response = make_payload(10'000);
  for (int index = 0; index < 20; ++index) {
    const TrackedCall& call = start_deferred_call();
    simulation.run_for(index * 2us);  // Before and after the release of a held reply.
    deferred_calls.back().respond(as_bytes(response));
    EXPECT_THAT(wait_for_completion(call), HasResponse(response));
  }
  EXPECT_EQ(get_client_statistics().fragment_retransmissions, 0U);
}

// Loss on a replication link delays some handlers. That must not double the replies to all the others.
TEST_F(CompletionTest, FastDeferredHandlerNeedsOneReplyAfterSlowHandlers) {
  start_nodes();
  const auto count_replies = [&](Duration handler_duration) {
    const std::uint64_t previous_count = get_server_statistics().datagrams_sent;
    for (int index = 0; index < 20; ++index) {
      const TrackedCall& call = start_deferred_call();
      simulation.run_for(handler_duration);
      deferred_calls.back().respond(as_bytes("a"));
      EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
    }
    return get_server_statistics().datagrams_sent - previous_count;
  };
  EXPECT_GE(count_replies(100us), 40U);
  EXPECT_EQ(count_replies(2us), 20U);
}

TEST_F(CompletionTest, CloseCompletesTransmittedQueuedAndLaterCalls) {
  start_nodes({}, {}, {.slot_count = 1});
  const TrackedCall& transmitted = start_deferred_call();
  const TrackedCall& queued = submit_call(kEcho, "");
  session.close();
  EXPECT_THAT(wait_for_completion(transmitted), HasError(Status::kClosed, Execution::kUnknown, "closed"));
  EXPECT_THAT(wait_for_completion(queued), match_refusal(Status::kClosed, "closed"));
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kClosed, "closed"));
  deferred_calls.at(0).respond(as_bytes("a"));
  EXPECT_THAT(wait_for_resolution(transmitted), HasResponse("a"));
}

TEST_F(CompletionTest, CloseInFailureCallbackKeepsQueuedCallsFromLeaving) {
  start_nodes();
  connect_session();
  session.call(kEcho, ByteView(), {.timeout = 0s}, [&](const CallResult& /*result*/) { session.close(); });
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kClosed, "closed"));
}

TEST_F(CompletionTest, DestructionCompletesCallsAndCancelsTheirHandlers) {
  start_nodes();
  const TrackedCall& transmitted = start_deferred_call();
  const TrackedCall& queued = submit_call(kEcho, "");
  client->stop();
  EXPECT_THAT(transmitted.completions,
              ElementsAre(HasError(Status::kClosed, Execution::kUnknown, "destroyed")));
  EXPECT_THAT(queued.completions, ElementsAre(match_refusal(Status::kClosed, "destroyed")));
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kClosed, "destroyed"));
  simulation.run_for(1ms);
  EXPECT_TRUE(deferred_calls.at(0).is_cancelled());
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
}

TEST_F(CompletionTest, CallOutlivesSessionHandleAndConnectionThenCloses) {
  start_nodes();
  const TrackedCall& call = submit_call(kEcho, "a");
  session = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  simulation.run_for(2s);
  EXPECT_EQ(get_client_statistics().client_sessions, 0U);
  EXPECT_EQ(get_client_statistics().client_connections, 0U);
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
}

TEST_F(CompletionTest, SealedRequestLeavesBeforeItsCancellationCompletes) {
  start_nodes();
  connect_session();
  const Session other_session = std::exchange(session, client->open_session(add_server()));
  connect_session();
  bool was_sent = false;
  client->pause();
  const CallId id = other_session.call(kEcho, as_bytes("a"), {}, [&](const CallResult& result) {
    EXPECT_THAT(result, HasError(Status::kCancelled, Execution::kUnknown, ""));
    was_sent = !datagrams.empty();
  });
  simulation.run_for(1us);
  session.call(kEcho, as_bytes("b"), {.timeout = 1us},
               [&](const CallResult& /*result*/) { other_session.cancel(id); });
  simulation.run_for(10us);
  datagrams.clear();
  client->resume();
  simulation.run_for(1us);
  EXPECT_TRUE(was_sent);
}

TEST_F(CompletionTest, CallbackMayDestroySessionHandleDuringBlockingCall) {
  start_nodes();
  session.call(kEcho, ByteView(), {.timeout = 0s}, [&](const CallResult& /*result*/) { session = {}; });
  EXPECT_THAT(session.call_blocking(kEcho, as_bytes("a")), HasResponse("a"));
}

TEST_F(CompletionTest, ThrowingCallbackIsLoggedAndAffectsNoOtherCall) {
  start_nodes();
  session.call(kEcho, ByteView(), {}, [](const CallResult& /*result*/) { throw Error("invalid state"); });
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_THAT(log_text, HasSubstr("a callback threw: invalid state"));
}

TEST_F(CompletionTest, ResubmissionFromRefusalCallbackDoesNotRecurse) {
  start_nodes();
  session.close();
  int completion_count = 0;
  std::function<void()> submit_again = [&] {
    session.call(kEcho, ByteView(), {}, [&](const CallResult& /*result*/) {
      if (++completion_count < 100) submit_again();
    });
  };
  submit_again();
  EXPECT_EQ(completion_count, 1);
  wait_until([&] { return completion_count == 100; });
}

using RefusedBlockingCallTest = SimulationTest;

TEST_F(RefusedBlockingCallTest, RunsTheEventLoopOfARetryingSession) {
  start_nodes({}, {}, {.slot_count = 1, .max_queued_calls = 1});
  session = make_retrying_session(session, {.max_attempts = 1});
  for (int index = 0; index < 2; ++index) submit_call(kEcho, "");
  int refusal_count = 0;
  while (session.call_blocking(kEcho, ByteView{}).status == Status::kQueueFull)
    ASSERT_LT(++refusal_count, 10000);
  EXPECT_GT(refusal_count, 0);
}

using DocumentedLimitOfDeadlines = SimulationTest;

TEST_F(DocumentedLimitOfDeadlines, RequestThatTheNetworkDelaysDoesNotStartLate) {
  start_nodes();
  connect_session();
  drop_datagrams(DatagramType::kClientData);
  const TrackedCall& call = submit_call(kEcho, "", {.timeout = 10ms});
  inject_datagram(wait_for_datagram(), 100ms);
  ASSERT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kUnknown, ""));
  ASSERT_EQ(execution_count, 0U);
  simulation.run_for(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(execution_count, 0U) << "a late start", "a late start");
}

}  // namespace
}  // namespace crpc::test
