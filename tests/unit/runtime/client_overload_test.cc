#include <numeric>
#include <set>

#include "crpc/retry.h"
#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class ClientOverloadTest : public LoopbackTest {
 protected:
  /// Later calls stay in the ring until blocker.release_thread.
  void block_client_thread() {
    session.call(kEcho, ByteView{}, kCallOptions, [this](const CallResult&) { blocker.block_thread(); });
    blocker.wait_until_blocked();
  }

  /// Submits a call behind a backlog in the ring, and expects it to complete with `status` before half of
  /// that backlog has reached the endpoint.
  void expect_completion_in_ring(const CallOptions& options, Status status) {
    constexpr std::size_t kBacklogCount = 4000;
    start_and_connect();
    block_client_thread();
    for (std::size_t index = 0; index < kBacklogCount; ++index) submit_text(kEcho, "earlier");
    Collector<std::pair<CallResult, std::uint64_t>> completions;
    const CallId id =
        session.call(kEcho, as_bytes(std::string(5000, 'x')), options, [&](const CallResult& result) {
          completions.add_value({result, Endpoint::get_current()->get_statistics().calls_submitted});
        });
    if (status == Status::kCancelled) session.cancel(id);
    std::this_thread::sleep_for(2ms);
    blocker.release_thread();
    const auto [result, forwarded_count] = completions.take_value();
    EXPECT_THAT(result, IsRefusal(status));
    EXPECT_GE(result.get_timing().queued, 2ms);
    EXPECT_LT(forwarded_count, kBacklogCount / 2);
    EXPECT_THAT(results.take_values(kBacklogCount), Each(HasResponse("earlier")));
    EXPECT_EQ(echo_count, kBacklogCount + 1);
  }
};

TEST_F(ClientOverloadTest, DeadlineHoldsBehindABacklogInTheRing) {
  expect_completion_in_ring({.timeout = 1ms, .record_timing = true}, Status::kTimeout);
}

TEST_F(ClientOverloadTest, CancellationDoesNotWaitForTheBacklogInTheRing) {
  expect_completion_in_ring({.timeout = kTestTimeout, .record_timing = true}, Status::kCancelled);
}

TEST_F(ClientOverloadTest, BacklogStaysInTheRingWhileTheThreadServesEarlierCalls) {
  // The server answers before each poll of the client, so the client's thread is the bottleneck whatever the
  // machine's load.
  Endpoint inner_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  inner_server.register_method(kEcho, [](ServerCall call) { call.respond(call.request()); });
  std::function<void()> poll_server = [&] {
    inner_server.poll();
    session.get_backend().post_continuation(std::ref(poll_server));
  };
  client.emplace(ClientOptions{.credentials = key});
  session = client->open_session(
      inner_server.get_local_address(),
      {.slot_count = 32, .max_queued_calls = 4096, .service_name = ServiceName::make_unnamed()});
  client->run_on_endpoints([&](Endpoint&, std::size_t) { poll_server(); });
  block_client_thread();
  constexpr std::size_t kCallCount = 20'000;
  for (std::size_t index = 0; index < kCallCount; ++index) submit_text(kEcho, "a");
  blocker.release_thread();
  EXPECT_THAT(results.take_values(kCallCount), Each(HasResponse("a")));
  client.reset();
}

TEST_F(ClientOverloadTest, SilentServerDoesNotHoldUpTheRing) {
  start_and_connect();
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  const Session silent_session = client->open_session(silent_server.get_local_address(), kUnnamedSession);
  block_client_thread();
  constexpr std::size_t kCallCount = 4000;
  for (std::size_t index = 0; index < kCallCount; ++index)
    silent_session.call(kEcho, ByteView{}, kCallOptions, results.make_callback());
  blocker.release_thread();
  EXPECT_THAT(call_text(kEcho, "a"), HasResponse("a"));
  EXPECT_EQ(client->get_statistics().queued_calls, kCallCount);
  silent_session.close();
  EXPECT_THAT(results.take_values(kCallCount), Each(IsRefusal(Status::kClosed)));
}

TEST_F(ClientOverloadTest, SubmitterRefusesACallThatWouldWaitTooLongInTheRing) {
  constexpr std::size_t kCallCount = 3000;
  const std::string request(1024, 'x');
  start_and_connect();
  block_client_thread();
  for (std::size_t index = 0; index < kCallCount; ++index) submit_text(kEcho, request);
  // Five polls take 2 ms or more each, and under 200 calls. The rest thus needs over 20 ms.
  ThreadBlocker last_blocker;
  int poll_count = 0;
  std::function<void()> delay_poll = [&] {
    if (++poll_count > 5) return last_blocker.block_thread();
    std::this_thread::sleep_for(2ms);
    session.get_backend().post_continuation(std::ref(delay_poll));
  };
  session.get_backend().post_continuation(std::ref(delay_poll));
  blocker.release_thread();
  last_blocker.wait_until_blocked();

  submit_text(kEcho, request, {.timeout = 24h});
  Collector<CallResult> refusals;
  session.call(kEcho, ByteView{}, {.timeout = 40ms}, refusals.make_callback());
  EXPECT_THAT(
      refusals.take_current_values(),
      ElementsAre(AllOf(IsRefusal(Status::kQueueFull), HasErrorText("the client's thread is overloaded"))));
  last_blocker.release_thread();
  EXPECT_THAT(results.take_values(kCallCount + 1), Each(HasResponse(request)));
  client.reset();
}

TEST_F(ClientOverloadTest, SubmitterRefusesCallsWhileTheirQueueIsFull) {
  start_and_connect();
  const Session other_session = std::exchange(
      session, client->open_session(
                   server->get_local_address(),
                   {.slot_count = 1, .max_queued_calls = 16, .service_name = ServiceName::make_unnamed()}));
  submit_text(kDefer, "");
  ServerCall deferred_call = deferred_calls.take_value();
  for (int index = 0; index < 17; ++index) submit_text(kEcho, "a");
  EXPECT_THAT(results.take_value(), IsRefusal(Status::kQueueFull));
  EXPECT_THAT(other_session.call_blocking(kEcho, as_bytes("b"), kCallOptions), HasResponse("b"));

  submit_text(kEcho, "a");
  EXPECT_THAT(results.take_current_values(),
              ElementsAre(AllOf(IsRefusal(Status::kQueueFull), HasErrorText("max_queued_calls is 16"))));
  deferred_call.respond(as_bytes("a"));
  EXPECT_THAT(results.take_values(17), Each(HasResponse("a")));
  EXPECT_THAT(call_text(kEcho, "c"), HasResponse("c"));
}

TEST_F(ClientOverloadTest, IdleSessionAcceptsCallsBesideTheBacklogOfASilentServer) {
  // The backlog leaves 8 entries free, which is less than an eighth of the limit.
  start_and_connect({.limits = {.max_queued_calls = 72}});
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  const Session silent_session = client->open_session(silent_server.get_local_address(), kUnnamedSession);
  session = client->open_session(server->get_local_address(),
                                 {.slot_count = 1, .service_name = ServiceName::make_unnamed()});
  submit_text(kDefer, "");
  ServerCall deferred_call = deferred_calls.take_value();
  for (int index = 0; index < 64; ++index)
    silent_session.call(kEcho, ByteView{}, kCallOptions, [](const CallResult&) {});
  for (int index = 0; index < 9; ++index) submit_text(kEcho, "a");
  EXPECT_THAT(results.take_value(), IsRefusal(Status::kQueueFull));
  deferred_call.respond(as_bytes("a"));
  EXPECT_THAT(results.take_values(9), Each(HasResponse("a")));
  EXPECT_THAT(call_text(kEcho, "b"), HasResponse("b"));
}

// Only these refusals apply the expiry limit to a Client.
TEST_F(ClientOverloadTest, SubmitterRefusesTheCallsOfEveryFullSession) {
  constexpr std::size_t kSessionCount = 1500;
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  client.emplace(ClientOptions{.credentials = key, .limits = {.max_queued_calls = 1}});
  std::vector<Session> sessions(kSessionCount);
  for (Session& caller : sessions)
    caller = client->open_session(silent_server.get_local_address(), kUnnamedSession);
  sessions.front().call(kEcho, ByteView{}, kCallOptions, [](const CallResult&) {});
  std::atomic<std::size_t> submitter_refusal_count = 0;
  const auto record_result = [&, submitter_id = std::this_thread::get_id()](const CallResult& result) {
    if (std::this_thread::get_id() == submitter_id) ++submitter_refusal_count;
    results.add_value(result);
  };
  for (int round = 0; round < 2; ++round) {
    for (const Session& caller : sessions) caller.call(kEcho, ByteView{}, kCallOptions, record_result);
    EXPECT_THAT(results.take_values(kSessionCount), Each(IsRefusal(Status::kQueueFull)));
  }
  EXPECT_EQ(submitter_refusal_count, kSessionCount);
}

TEST_F(ClientOverloadTest, OnePollChecksABoundedNumberOfRefusedSessions) {
  constexpr std::size_t kSessionCount = 10'000;
  constexpr std::size_t kQueuedCount = 16;
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  client.emplace(ClientOptions{.credentials = key, .limits = {.max_queued_calls = kQueuedCount}});
  const CallOptions options{.timeout = Duration::max()};
  session = client->open_session(silent_server.get_local_address(), kUnnamedSession);
  // Blocks the thread at the start of the second poll after the cancellation.
  const CallId id = session.call(kEcho, ByteView{}, options, [this](const CallResult&) {
    session.get_backend().post_continuation(
        [this] { session.get_backend().post_continuation([this] { blocker.block_thread(); }); });
  });
  for (std::size_t count = 1; count < kQueuedCount; ++count)
    session.call(kEcho, ByteView{}, options, [](const CallResult&) {});
  std::vector<Session> sessions(kSessionCount);
  for (Session& caller : sessions) {
    caller = client->open_session(silent_server.get_local_address(), kUnnamedSession);
    caller.call(kEcho, ByteView{}, options, results.make_callback());
  }
  EXPECT_THAT(results.take_values(kSessionCount), Each(IsRefusal(Status::kQueueFull)));

  // One free entry resumes each session that the thread checks. The submitter refuses the calls of the
  // others.
  session.cancel(id);
  blocker.wait_until_blocked();
  for (const Session& caller : sessions) caller.call(kEcho, ByteView{}, options, results.make_callback());
  const std::size_t checked_count = kSessionCount - results.take_current_values().size();
  blocker.release_thread();
  EXPECT_GT(checked_count, 0U);
  EXPECT_LE(checked_count, 3 * 1024U);
  client.reset();
  EXPECT_EQ(results.take_current_values().size(), checked_count);
}

TEST_F(ClientOverloadTest, SessionsShareOneBudgetForRetriesOfRefusedSubmissions) {
  constexpr std::size_t kCallCount = 10'000;
  start_and_connect({.ring_bytes = 16384});
  std::vector<Session> sessions(100);
  for (Session& retrying_session : sessions)
    retrying_session =
        make_retrying_session(client->open_session(server->get_local_address(), kUnnamedSession));
  block_client_thread();
  for (std::size_t index = 0; index < kCallCount; ++index)
    sessions[index % sessions.size()].call(kEcho, as_bytes("a"), kCallOptions, results.make_callback());
  const std::vector<CallResult> refusals = results.take_current_values();
  EXPECT_THAT(refusals, Each(IsRefusal(Status::kQueueFull)));
  EXPECT_THAT(kCallCount - refusals.size(), AllOf(::testing::Gt(1000U), ::testing::Lt(1200U)));
  blocker.release_thread();
  EXPECT_THAT(results.take_values(kCallCount - refusals.size()), Each(HasResponse("a")));
}

TEST_F(ClientOverloadTest, FullQueueBoundsRetriesWhateverTheBudget) {
  constexpr std::size_t kQueuedCount = 16;
  constexpr std::size_t kCallCount = 3000;
  start_and_connect();
  const Session inner_session = client->open_session(
      server->get_local_address(),
      {.slot_count = 1, .max_queued_calls = kQueuedCount, .service_name = ServiceName::make_unnamed()});
  session = make_retrying_session(
      inner_session,
      {.initial_backoff = 1ns, .max_backoff = 1ns, .budget_ratio = 100, .budget_burst = 1'000'000});
  submit_text(kDefer, "");
  ServerCall deferred_call = deferred_calls.take_value();
  for (std::size_t index = 0; index < kQueuedCount; ++index) submit_text(kEcho, "a");
  // The first refusal precedes the endpoint's notice to the submitting threads, and the second follows it.
  for (int index = 0; index < 2; ++index)
    EXPECT_THAT(inner_session.call_blocking(kEcho, ByteView{}, kCallOptions), IsRefusal(Status::kQueueFull));

  std::set<CallId> ids;
  for (std::size_t index = 0; index < kCallCount; ++index)
    ids.insert(session.call(kEcho, ByteView{}, kCallOptions, results.make_callback()));
  EXPECT_EQ(ids.size(), kCallCount);
  for (const CallResult& result : results.take_values(kCallCount)) {
    ASSERT_THAT(result, AllOf(IsRefusal(Status::kQueueFull), HasErrorText("max_queued_calls is 16")));
    ASSERT_TRUE(result.get_completion().is_retry_exhausted);
  }
  EXPECT_LT(client->get_statistics().calls_retried, 1100U);

  // The id of a refused call refers to none of the queued calls.
  for (const CallId id : ids) session.cancel(id);
  deferred_call.respond(as_bytes("a"));
  EXPECT_THAT(results.take_values(kQueuedCount + 1), Each(HasResponse("a")));
  EXPECT_THAT(call_text(kEcho, "b"), HasResponse("b"));
}

TEST_F(ClientOverloadTest, OnePollTakesBoundedRequestBytes) {
  constexpr std::size_t kCallCount = 1000;
  const std::string request(1024, 'x');
  start_and_connect();
  Collector<std::uint64_t> submitted_counts;
  std::jthread thread([&] {
    client->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
      blocker.block_thread();
      endpoint.post_task([&] { submitted_counts.add_value(endpoint.get_statistics().calls_submitted); });
    });
  });
  blocker.wait_until_blocked();
  for (std::size_t index = 0; index < kCallCount; ++index) submit_text(kEcho, request);
  blocker.release_thread();
  EXPECT_LE(submitted_counts.take_value() * request.size(), 192U << 10);
  EXPECT_THAT(results.take_values(kCallCount), Each(HasResponse(request)));
}

TEST_F(ClientOverloadTest, DueTasksDoNotDelayADeadlineAndKeepTheirOrder) {
  constexpr std::size_t kTaskCount = 10'000;
  Endpoint endpoint({.credentials = key});
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  std::vector<std::size_t> posted_indices;
  std::vector<std::size_t> scheduled_indices;
  for (std::size_t index = 0; index < kTaskCount; ++index) {
    endpoint.post_task([&, index] { posted_indices.push_back(index); });
    endpoint.schedule_task(0s, [&, index] { scheduled_indices.push_back(index); });
  }
  EXPECT_THAT(endpoint.open_session(silent_server.get_local_address(), kUnnamedSession)
                  .call_blocking(kEcho, ByteView{}, {.timeout = 0s}),
              IsRefusal(Status::kTimeout));
  EXPECT_LT(posted_indices.size() + scheduled_indices.size(), kTaskCount / 10);

  while (posted_indices.size() + scheduled_indices.size() < 2 * kTaskCount) endpoint.run_once();
  std::vector<std::size_t> expected(kTaskCount);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(posted_indices, expected);
  EXPECT_EQ(scheduled_indices, expected);
}

}  // namespace
}  // namespace crpc::test
