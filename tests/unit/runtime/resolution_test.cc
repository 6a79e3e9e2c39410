#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

const CallOptions kTrackedOptions{.timeout = kTestTimeout, .track_resolution = true};

class ResolutionTest : public LoopbackTest {
 protected:
  /// Returns the result of a call that timed out after the server had deferred it.
  CallResult time_out_deferred_call() {
    for (Duration timeout = 20ms;; timeout *= 2) {
      CallResult result =
          session.call_blocking(kDefer, ByteView{}, {.timeout = timeout, .track_resolution = true});
      while (deferred_calls.get_count() == 0 &&
             result.get_resolution().wait_for_result(1ms).execution == Execution::kUnknown) {
      }
      if (deferred_calls.get_count() != 0) return result;
    }
  }
};

Task<> collect_resolution(Resolution resolution, Collector<CallResult>& resolutions) {
  resolutions.add_value(co_await resolution);
}

TEST_F(ResolutionTest, LateResponseReachesEveryKindOfWaiter) {
  start_and_connect();
  Endpoint endpoint({.credentials = key});
  for (const Session& caller :
       {session, endpoint.open_session(server->get_local_address(), kUnnamedSession)}) {
    session = caller;
    const CallResult result = time_out_deferred_call();
    ASSERT_THAT(result, HasOutcome(Status::kTimeout, Execution::kUnknown));
    const Resolution resolution = result.get_resolution();
    EXPECT_THAT(resolution.wait_for_result(2ms),
                AllOf(HasOutcome(Status::kTimeout, Execution::kUnknown), HasErrorText("within 2000 us")));
    resolution.notify_on_result(resolutions.make_callback());
    spawn_task(collect_resolution(resolution, resolutions));
    EXPECT_EQ(resolutions.get_count(), 0);

    deferred_calls.take_value().respond(as_bytes("late"));
    EXPECT_THAT(resolution.wait_for_result(std::chrono::hours::max()), HasResponse("late"));
    resolution.notify_on_result(resolutions.make_callback());
    spawn_task(collect_resolution(resolution, resolutions));
    EXPECT_THAT(resolutions.take_values(4), Each(HasResponse("late")));
  }
}

Task<CallResult> await_final_outcome(Session session) {
  const std::string request = "known";
  const auto result =
      co_await Method<std::string, std::string>{kEcho}.call(session, request, kTrackedOptions);
  co_return co_await result.resolution;
}

TEST_F(ResolutionTest, KnownOutcomeIsItsOwnResolution) {
  start_and_connect();
  EXPECT_THAT(sync_wait(await_final_outcome(session)), HasResponse("known"));
  session.close();
  EXPECT_THAT(sync_wait(await_final_outcome(session)), IsRefusal(Status::kClosed));
}

TEST_F(ResolutionTest, MisuseNamesTheOptionAndSendsNothing) {
  start_and_connect();
  const CallOptions options{.on_resolution = resolutions.make_callback()};
  EXPECT_THAT([&] { return session.call_blocking(kEcho, ByteView{}, options); },
              ThrowsError("set track_resolution"));
  const Resolution resolution = call_text(kEcho, "").get_resolution();
  EXPECT_THAT([&] { return resolution.wait_for_result(1s); }, ThrowsError("track_resolution"));
  EXPECT_EQ(echo_count, 1);
}

TEST_F(ResolutionTest, CallbackOfAnEndpointRunsAfterTheBlockingCallReturns) {
  create_server({.listen = get_restartable_address()});
  server->start();
  Endpoint endpoint({.credentials = key});
  session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
  const std::jthread restarter([this] {
    const ServerCall call = deferred_calls.take_value();
    create_server({.listen = get_restartable_address()});
    server->start();
  });
  const CallOptions options{.timeout = kTestTimeout, .on_resolution = resolutions.make_callback()};
  EXPECT_EQ(session.call_blocking(kDefer, ByteView{}, options).execution, Execution::kUnknown);
  EXPECT_EQ(resolutions.get_count(), 0);
  while (resolutions.get_count() == 0) endpoint.run_once();
  EXPECT_EQ(resolutions.take_value().execution, Execution::kUnknown);
}

TEST_F(ResolutionTest, UnknownOutcomeOfAHandlerIsFinal) {
  create_server();
  server->register_method(kCustom, [](ServerCall call) { call.report_unknown_outcome("no answer"); });
  start_and_connect();
  const CallResult result = session.call_blocking(kCustom, ByteView{}, kTrackedOptions);
  const auto is_unknown =
      AllOf(HasOutcome(Status::kOutcomeUnknown, Execution::kUnknown), HasErrorText("no answer"));
  EXPECT_THAT(result, is_unknown);
  EXPECT_THAT(result.get_resolution().wait_for_result(kTestTimeout), is_unknown);
}

TEST_F(ResolutionTest, ResponseOverTheMemoryLimitIsDelivered) {
  create_server({.limits = {.max_message_bytes = 1 << 22, .max_server_memory_bytes = 1 << 20}});
  server->register_method(kCustom,
                          [](ServerCall call) { call.respond(as_bytes(std::string(1 << 21, 'x'))); });
  start_and_connect();
  EXPECT_THAT(call_text(kCustom, ""), HasResponse(std::string(1 << 21, 'x')));
}

class GatewayTest : public LoopbackTest, public ::testing::WithParamInterface<Dispatch> {};

TEST_P(GatewayTest, ForwardsTheExecutionOfANestedCall) {
  start_and_connect();
  Server gateway({.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  const Session backend = session;
  gateway.register_method(
      kDefer,
      [backend](ServerCall call) -> Task<> {
        call.forward_result(co_await backend.call(kDefer, call.request(), kCallOptions));
      },
      GetParam());
  gateway.start();
  session = client->open_session(gateway.get_local_address(), kUnnamedSession);

  const std::string response(100'000, 'x');
  submit_text(kDefer, "");
  deferred_calls.take_value().respond(as_bytes(response));
  EXPECT_THAT(results.take_value(), HasResponse(response));
  submit_text(kDefer, "");
  deferred_calls.take_value().fail("declined");
  EXPECT_THAT(results.take_value(),
              AllOf(HasOutcome(Status::kHandlerError, Execution::kExecuted), HasErrorText("declined")));

  submit_text(kDefer, "");
  const ServerCall running_call = deferred_calls.take_value();
  backend.close();
  EXPECT_THAT(results.take_value(), HasOutcome(Status::kOutcomeUnknown, Execution::kUnknown));
  EXPECT_THAT(call_text(kDefer, ""), IsRefusal(Status::kUnavailable));
}

INSTANTIATE_TEST_SUITE_P(AllDispatches, GatewayTest,
                         ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool), get_dispatch_name);

}  // namespace
}  // namespace crpc::test
