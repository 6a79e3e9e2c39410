#include "crpc/crpc.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using ::testing::AllOf;
using ::testing::Not;

thread_local std::string current_trace;

void respond_with_metadata(ServerCall call) {
  std::string text;
  for (const MetadataEntry entry : call.get_metadata()) text += fmt::format("{}={};", entry.key, entry.value);
  call.respond(as_bytes(text));
}

Task<CallResult> await_call(Session session, CallOptions options) {
  co_return co_await session.call(kCustom, ByteView(), options);
}

class ClientInterceptorTest : public SimulationTest {
 protected:
  ClientInterceptor make_interceptor() {
    return [this](ClientCall& call) {
      ++interception_count;
      if (as_text(call.request()) == "throw") throw Error("no trace context");
      call.set_metadata("traceparent", current_trace);
      call.add_completion_observer(
          [this](const CallResult& result) { observed_statuses.push_back(result.status); });
    };
  }
  void start_traced_nodes() {
    current_trace = "t1";
    start_nodes({}, {.client_interceptor = make_interceptor()});
  }

  int interception_count = 0;
  std::vector<Status> observed_statuses;
};

TEST_F(ClientInterceptorTest, AddsMetadataToEveryFormOfCall) {
  start_traced_nodes();
  server->get_endpoint().register_method(kCustom, respond_with_metadata);
  Metadata metadata;
  metadata.set("tenant", "a");
  metadata.set("traceparent", "old");
  const CallResult result = run_call(kCustom, "", {.metadata = metadata});
  EXPECT_THAT(as_text(result.response()),
              AllOf(HasSubstr("tenant=a;"), HasSubstr("traceparent=t1;"), Not(HasSubstr("old"))));
  EXPECT_EQ(metadata.find("traceparent"), "old");
  EXPECT_THAT(session.call_blocking(kCustom, ByteView()), HasResponse("traceparent=t1;"));
  EXPECT_EQ(session.call_blocking(0xABCD, ByteView()).status, Status::kUnknownMethod);
  EXPECT_THAT(observed_statuses, ElementsAre(Status::kOk, Status::kOk, Status::kUnknownMethod));
}

TEST_F(ClientInterceptorTest, RunsOncePerRetriedCall) {
  start_traced_nodes();
  int attempt_count = 0;
  server->get_endpoint().register_method(kCustom, [&](ServerCall call) {
    current_trace = "another call's trace";
    ++attempt_count < 3 ? call.refuse("not yet") : respond_with_metadata(std::move(call));
  });
  session = make_retrying_session(make_retrying_session(session));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("traceparent=t1;"));
  EXPECT_EQ(attempt_count, 3);
  EXPECT_EQ(interception_count, 1);
  EXPECT_THAT(observed_statuses, ElementsAre(Status::kOk));
}

TEST_F(ClientInterceptorTest, ExceptionSubmitsNothing) {
  start_traced_nodes();
  EXPECT_THAT([&] { session.call(kEcho, as_bytes("throw"), {}, [](const CallResult&) { ADD_FAILURE(); }); },
              match_error("no trace context"));
  current_trace.assign(kMaxMetadataBytes, 't');
  EXPECT_THAT([&] { (void)session.call_blocking(kEcho, ByteView()); }, match_error("1024"));
  simulation.run_for(2s);
  EXPECT_EQ(execution_count, 0U);
  EXPECT_THAT(observed_statuses, IsEmpty());
}

TEST_F(ClientInterceptorTest, ObserverSeesCancellationButNoResolution) {
  start_traced_nodes();
  const TrackedCall& call = start_deferred_call();
  session.cancel(call.id);
  EXPECT_EQ(wait_for_completion(call).status, Status::kCancelled);
  deferred_calls[0].respond(as_bytes("late"));
  EXPECT_THAT(wait_for_resolution(call), HasResponse("late"));
  session.close();
  EXPECT_EQ(run_call(kEcho, "").status, Status::kClosed);
  EXPECT_THAT(observed_statuses, ElementsAre(Status::kCancelled, Status::kClosed));
}

TEST_F(ClientInterceptorTest, NamesTheServiceAndEnablesTiming) {
  std::string description;
  start_nodes({.service_name = "ledger/7"}, {.client_interceptor = [&](ClientCall& call) {
                description = fmt::format("{} {}", call.get_service_name(), call.get_method());
                call.enable_timing();
              }});
  EXPECT_GT(run_call(kEcho, "").get_timing().network, 0ns);
  EXPECT_EQ(description, "ledger/7 1");
}

TEST(ClientInterceptorThreadTest, RunsOnTheCallingThreadOfAClient) {
  const Credentials credentials = ClusterKey::generate();
  Server server({.listen = "127.0.0.1:0", .credentials = credentials, .service_name = "traced"});
  std::atomic<int> attempt_count = 0;
  server.register_method(kCustom, [&](ServerCall call) {
    ++attempt_count % 2 == 1 ? call.refuse("not yet") : respond_with_metadata(std::move(call));
  });
  constexpr Method<std::uint64_t, std::uint64_t> kCountMetadataBytes{7};
  server.register_method(kCountMetadataBytes.id, [](ServerCall call) {
    const std::uint64_t byte_count = call.get_metadata().find("traceparent").value_or("").size();
    call.respond(std::as_bytes(std::span(&byte_count, 1)));
  });
  server.start();
  std::atomic<int> interception_count = 0;
  std::atomic<int> completion_count = 0;
  Client client({.credentials = credentials, .client_interceptor = [&](ClientCall& call) {
                   ++interception_count;
                   call.set_metadata("traceparent", current_trace);
                   call.add_completion_observer([&](const CallResult&) { ++completion_count; });
                 }});
  const Session session =
      make_retrying_session(client.open_session(server.get_local_address(), {.service_name = "traced"}));
  const CallOptions options{.timeout = 60s, .wait_for_ready = true};
  current_trace = "blocking";
  EXPECT_THAT(session.call_blocking(kCustom, ByteView(), options), HasResponse("traceparent=blocking;"));
  current_trace = "awaited";
  EXPECT_THAT(sync_wait(await_call(session, options)), HasResponse("traceparent=awaited;"));
  current_trace = "typed";
  const auto typed_result = kCountMetadataBytes.call_blocking(session, 0, options);
  EXPECT_EQ(typed_result.get_response(), 5U);
  EXPECT_EQ(interception_count, 3);
  EXPECT_EQ(completion_count, 3);
}

}  // namespace
}  // namespace crpc::test
