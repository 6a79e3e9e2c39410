#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class InterceptorTest : public LoopbackTest {
 protected:
  ~InterceptorTest() override { server->stop(); }

  Collector<std::string> audit_log;
};

TEST_F(InterceptorTest, AnswerOrExceptionKeepsTheHandlerFromRunning) {
  create_server({.interceptor = [](ServerCall& call) {
    if (as_text(call.request()) == "throw") throw Error("invalid token");
    if (as_text(call.request()) == "refuse") call.refuse("no token", Status::kPermissionDenied);
  }});
  start_and_connect();
  EXPECT_THAT(call_text(kEcho, "throw"),
              AllOf(IsRefusal(Status::kHandlerError), HasErrorText("invalid token")));
  EXPECT_THAT(call_text(kEcho, "refuse"), IsRefusal(Status::kPermissionDenied));
  EXPECT_THAT(call_text(kStatisticsMethod, "refuse"), IsRefusal(Status::kPermissionDenied));
  EXPECT_EQ(echo_count, 0U);
  EXPECT_THAT(call_text(kEcho, "pass"), HasResponse("pass"));
}

TEST_F(InterceptorTest, ExceptionAfterMovingTheCallHasUnknownOutcome) {
  create_server({.interceptor = [](ServerCall& call) {
    const ServerCall moved_call = std::move(call);
    throw Error("invalid token");
  }});
  start_and_connect();
  EXPECT_THAT(call_text(kEcho, ""),
              AllOf(HasOutcome(Status::kHandlerAborted, Execution::kUnknown), HasErrorText("invalid token")));
  EXPECT_EQ(echo_count, 0U);
}

TEST_F(InterceptorTest, RunsAfterTheIdentityCheck) {
  create_server({.interceptor = [](ServerCall& call) { call.respond(as_bytes("cached")); }});
  server->register_method(kCustom, deferred_calls.make_callback(), {.allowed_identities = {"gateway"}});
  start_and_connect();
  EXPECT_THAT(call_text(kEcho, ""), HasResponse("cached"));
  EXPECT_THAT(call_text(kCustom, ""), IsRefusal(Status::kPermissionDenied));
}

TEST_F(InterceptorTest, ObserverSeesTheAnswerOfEveryKindOfHandler) {
  create_server({.interceptor = [this](ServerCall& call) {
    call.add_reply_observer([this, identity = call.get_identity()](const CallResult& answer) {
      audit_log.add_value(
          fmt::format("{} {} {}", identity, to_string(answer.status), answer.get_error_code()));
    });
  }});
  const auto respond_with_identity = [](ServerCall call) {
    if (call.request().empty()) throw Error("empty request");
    call.respond(as_bytes(call.get_identity()));
  };
  server->register_method(kCustom, respond_with_identity);
  server->register_method(kCustom + 1, respond_with_identity, Dispatch::kWorkerPool);
  server->set_credentials(ClusterKey{key.bytes, "gateway"});
  start_and_connect();
  for (const MethodId method : {kCustom, MethodId{kCustom + 1}}) {
    EXPECT_THAT(call_text(method, "a"), HasResponse("gateway"));
    EXPECT_THAT(call_text(method, ""), HasErrorText("empty request"));
    EXPECT_THAT(audit_log.take_values(2), ElementsAre("gateway ok 0", "gateway handler_aborted 0"));
  }
  submit_text(kDefer, "declined");
  ServerCall call = deferred_calls.take_value();
  call.fail(as_text(call.request()), 51);
  EXPECT_THAT(results.take_value(), HasErrorText("declined"));
  EXPECT_EQ(audit_log.take_value(), "gateway handler_error 51");
}

TEST_F(InterceptorTest, HandlerRunsIfTheCallIsMovedBack) {
  create_server({.interceptor = [](ServerCall& call) {
    if (as_text(call.request()) == "observed") call.add_reply_observer([](const CallResult&) {});
    ServerCall moved_call = std::move(call);
    call = std::move(moved_call);
  }});
  server->register_method(
      kCustom, [](ServerCall call) { call.respond(call.request()); }, Dispatch::kWorkerPool);
  start_and_connect();
  for (const MethodId method : {kEcho, kCustom}) {
    for (const std::string& request : {std::string("a"), std::string("observed"), std::string(100'000, 'x')})
      EXPECT_THAT(call_text(method, request), HasResponse(request));
  }
}

TEST_F(InterceptorTest, CallThatReplacesAnotherIsAborted) {
  const auto previous_call = std::make_shared<ServerCall>();
  create_server({.interceptor = [previous_call](ServerCall& call) { std::swap(call, *previous_call); }});
  server->register_method(kCustom, deferred_calls.make_callback(), Dispatch::kWorkerPool);
  start_and_connect();
  submit_text(kEcho, "");
  session.call(kCustom, ByteView{}, kCallOptions, [](const CallResult&) {});
  EXPECT_THAT(results.take_value(),
              AllOf(HasOutcome(Status::kHandlerAborted, Execution::kUnknown), HasErrorText("interceptor")));
  EXPECT_EQ(deferred_calls.get_count(), 0U);
}

}  // namespace
}  // namespace crpc::test
