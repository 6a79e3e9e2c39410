#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using TaskTest = LoopbackTest;

Task<std::string> echo_text(Session session, std::string text) {
  const CallResult result = co_await session.call(kEcho, as_bytes(text), kCallOptions);
  if (!result.is_ok()) throw Error(std::string(to_string(result.status)));
  co_return std::string(as_text(result.response()));
}

Task<std::unique_ptr<std::string>> concatenate_echoes(Session session) {
  auto text = std::make_unique<std::string>();
  for (int index = 0; index < 5; ++index) *text += co_await echo_text(session, std::to_string(index));
  co_return text;
}

Task<> count_completion(int& count) {
  ++count;
  co_return;
}

Task<int> count_refusals(Session session, int call_count) {
  int refusal_count = 0;
  for (int index = 0; index < call_count; ++index) {
    const CallResult result = co_await session.call(kEcho, ByteView{});
    if (result.status == Status::kClosed) co_await count_completion(refusal_count);
  }
  co_return refusal_count;
}

Task<> collect_result(Session session, MethodId method, Collector<CallResult>& results) {
  const CallResult result = co_await session.call(method, as_bytes("spawned"), {.timeout = kTestTimeout});
  results.add_value(result);
}

TEST_F(TaskTest, AwaitsNestedTasksOnClientAndEndpoint) {
  start_and_connect();
  EXPECT_EQ(*sync_wait(concatenate_echoes(session)), "01234");
  Endpoint endpoint({.credentials = key});
  EXPECT_EQ(*sync_wait(endpoint, concatenate_echoes(
                                     endpoint.open_session(server->get_local_address(), kUnnamedSession))),
            "01234");
  EXPECT_EQ(*sync_wait(endpoint, concatenate_echoes(session)), "01234");
}

TEST_F(TaskTest, PropagatesExceptions) {
  start_and_connect();
  session.close();
  EXPECT_THAT([&] { sync_wait(concatenate_echoes(session)); }, ThrowsError("closed"));
}

TEST_F(TaskTest, SynchronousCompletionsDoNotGrowTheStack) {
  start_and_connect();
  session.close();
  EXPECT_EQ(sync_wait(count_refusals(session, 300'000)), 300'000);
}

/// Suspends a coroutine until the test resumes `*handle`.
struct ManualResumption : std::suspend_always {
  void await_suspend(std::coroutine_handle<> coroutine) const { *handle = coroutine; }

  std::coroutine_handle<>* handle;
};

Task<> count_chained_tasks(std::coroutine_handle<>& suspended, int depth, int& finished_count) {
  co_await ManualResumption{{}, &suspended};
  if (depth > 1) co_await count_chained_tasks(suspended, depth - 1, finished_count);
  ++finished_count;
}

TEST_F(TaskTest, ChainOfCompletionsDoesNotGrowTheStack) {
  constexpr int kDepth = 500'000;
  std::coroutine_handle<> suspended;
  int finished_count = 0;
  spawn_task(count_chained_tasks(suspended, kDepth, finished_count));
  while (suspended) std::exchange(suspended, nullptr).resume();
  EXPECT_EQ(finished_count, kDepth);
}

TEST_F(TaskTest, ClientDestructionResumesSpawnedTasks) {
  start_and_connect();
  spawn_task(collect_result(session, kEcho, results));
  EXPECT_THAT(results.take_value(), HasResponse("spawned"));
  spawn_task(collect_result(session, kDefer, results));
  const ServerCall call = deferred_calls.take_value();
  client.reset();
  EXPECT_THAT(results.take_current_values(), ElementsAre(HasOutcome(Status::kClosed, Execution::kUnknown)));
}

TEST_F(TaskTest, SyncWaitThrowsOnAnEndpointThread) {
  create_server();
  server->register_method(kCustom, [this](ServerCall) { sync_wait(echo_text(session, "")); });
  start_and_connect();
  EXPECT_THAT(call_text(kCustom, ""), HasErrorText("sync_wait blocks"));
}

Task<> repeat_refused_call(Session session, MethodId method, Collector<CallResult>& results) {
  for (;;) {
    const CallResult result = co_await session.call(method, as_bytes("retried"), kCallOptions);
    if (result.execution != Execution::kNotExecuted || result.status == Status::kClosed)
      co_return results.add_value(result);
  }
}

constexpr SessionOptions kSmallQueue{
    .slot_count = 1, .max_queued_calls = 4, .service_name = ServiceName::make_unnamed()};

TEST_F(TaskTest, ImmediateRetriesLetAnEndpointPoll) {
  start_and_connect();
  Endpoint endpoint({.credentials = key});
  session = endpoint.open_session(server->get_local_address(), kSmallQueue);
  for (int index = 0; index < 10; ++index) spawn_task(repeat_refused_call(session, kEcho, results));
  while (call_text(kEcho, "blocking").execution == Execution::kNotExecuted) {
  }
  while (results.get_count() < 10) endpoint.run_once();
  EXPECT_THAT(results.take_values(10), Each(HasResponse("retried")));
  EXPECT_EQ(echo_count, 11);
}

TEST_F(TaskTest, ImmediateRetriesBlockNeitherOtherSessionsNorTheDestructionOfAClient) {
  start_and_connect();
  const Session full_session = client->open_session(server->get_local_address(), kSmallQueue);
  client->run_on_endpoints([&](Endpoint&, std::size_t) {
    for (int index = 0; index < 10; ++index) spawn_task(repeat_refused_call(full_session, kDefer, results));
  });
  EXPECT_THAT(call_text(kEcho, "other"), HasResponse("other"));
  client.reset();
  EXPECT_THAT(results.take_values(10), Each(::testing::Field(&CallResult::status, Status::kClosed)));
}

TEST_F(TaskTest, DestroyingASuspendedTaskDiscardsItsResult) {
  start_and_connect();
  std::optional<Endpoint> endpoint(std::in_place, EndpointOptions{.credentials = key});
  const Session refusing_session = endpoint->open_session(server->get_local_address(), kUnnamedSession);
  refusing_session.close();
  for (const Session& caller :
       {session, endpoint->open_session(server->get_local_address(), kUnnamedSession), refusing_session}) {
    Task<> task = collect_result(caller, kDefer, results);
    EXPECT_TRUE(task.await_suspend(std::noop_coroutine()));
  }
  while (deferred_calls.get_count() < 2) endpoint->run_once(1ms);
  for (ServerCall& call : deferred_calls.take_values(2)) call.respond(call.request());
  while (endpoint->get_statistics().calls_succeeded + client->get_statistics().calls_succeeded < 2)
    endpoint->run_once(1ms);
  endpoint.reset();
  client.reset();
  EXPECT_EQ(results.get_count(), 0);
}

Task<> await_twice(Task<> task) {
  co_await task;
  co_await task;
}

TEST_F(TaskTest, SecondStartThrows) {
  int count = 0;
  EXPECT_THAT([&] { sync_wait(await_twice(count_completion(count))); }, ThrowsError("only once"));
  EXPECT_EQ(count, 1);
}

TEST_F(TaskTest, CoroutineHandlerRunsAndReportsItsException) {
  create_server();
  server->register_method(kCustom, [this](ServerCall call) -> Task<> {
    const std::string text = co_await echo_text(session, std::string(as_text(call.request())));
    if (text == "throw") throw std::runtime_error("account is locked");
    call.respond(as_bytes(text));
  });
  start_and_connect();
  EXPECT_THAT(call_text(kCustom, "nested"), HasResponse("nested"));
  EXPECT_THAT(call_text(kCustom, "throw"), AllOf(HasOutcome(Status::kHandlerAborted, Execution::kUnknown),
                                                 HasErrorText("account is locked")));
}

TEST_F(TaskTest, CapturesOfACoroutineHandlerOutliveItsServer) {
  start_and_connect();
  std::optional<Server> gateway(std::in_place, ServerOptions{.listen = "127.0.0.1:0",
                                                             .credentials = key,
                                                             .service_name = ServiceName::make_unnamed()});
  Collector<std::string> captures;
  gateway->register_method(kCustom, [&, capture = std::string(100, 'x')](ServerCall) -> Task<> {
    std::ignore = co_await session.call(kDefer, ByteView{}, kCallOptions);
    captures.add_value(capture);
  });
  gateway->start();
  client->open_session(gateway->get_local_address(), kUnnamedSession)
      .call(kCustom, ByteView{}, kCallOptions, [](CallResult) {});
  ServerCall call = deferred_calls.take_value();
  gateway.reset();
  call.respond(ByteView{});
  EXPECT_EQ(captures.take_value(), std::string(100, 'x'));
}

}  // namespace
}  // namespace crpc::test
