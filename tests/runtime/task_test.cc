#include "runtime/loopback_fixture.h"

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
  EXPECT_EQ(*sync_wait(endpoint, concatenate_echoes(endpoint.open_session(server->get_local_address()))),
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

}  // namespace
}  // namespace crpc::test
