#include <poll.h>
#include <sys/socket.h>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

/// One endpoint that calls itself, so that handlers, tasks and callbacks all run on the test's thread.
class DeferralTest : public LoopbackTest {
 protected:
  DeferralTest() {
    endpoint.emplace(EndpointOptions{
        .listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
    endpoint->register_method(kDefer, deferred_calls.make_callback());
    session = endpoint->open_session(endpoint->get_local_address(), kUnnamedSession);
  }

  template <class Value>
  std::vector<Value> poll_for_values(Collector<Value>& collector, std::size_t count) {
    EXPECT_TRUE(wait_until([&] { return !endpoint->poll() && collector.get_count() >= count; }));
    return collector.take_values(count);
  }

  std::optional<Endpoint> endpoint;
};

TEST_F(DeferralTest, InlineAndDeferredCallsOfOneDatagramGetTheirOwnResponses) {
  constexpr std::size_t kCallCount = 30;
  endpoint->register_method(kCustom, [this](ServerCall call) {
    call.request().size() % 5 < 2 ? call.respond(call.request()) : deferred_calls.add_value(std::move(call));
  });
  for (std::size_t round = 1; round <= 3; ++round) {
    for (std::size_t size = 0; size < kCallCount; ++size) {
      session.call(kCustom, as_bytes(std::string(size, 'x')), kCallOptions,
                   [this, size](const CallResult& result) {
                     EXPECT_THAT(result, HasResponse(std::string(size, 'x')));
                     results.add_value(result);
                   });
    }
    std::vector<ServerCall> calls = poll_for_values(deferred_calls, kCallCount * 3 / 5);
    calls[3].respond(calls[3].request());
    endpoint->post_task([&calls] {
      for (; !calls.empty(); calls.pop_back()) {
        if (calls.back()) calls.back().respond(calls.back().request());
      }
    });
    poll_for_values(results, kCallCount);
    EXPECT_EQ(endpoint->get_statistics().handlers_run, round * kCallCount);
    EXPECT_EQ(endpoint->get_statistics().deferred_calls, 0U);
  }
  EXPECT_THAT(format_prometheus(endpoint->get_statistics()),
              HasSubstr("crpc_server_calls_total{method=\"3\",status=\"ok\"} 90\n"));
}

TEST_F(DeferralTest, AnswerAtEndOfPollMakesDescriptorReadable) {
  pollfd descriptor{endpoint->get_file_descriptor(), POLLIN, 0};
  ServerCall deferred_call;
  const CallId id = session.call(kDefer, ByteView(), kCallOptions,
                                 [&](const CallResult&) { deferred_call.respond(ByteView()); });
  deferred_call = std::move(poll_for_values(deferred_calls, 1).front());
  session.cancel(id);
  while (deferred_call) endpoint->poll();
  // Removes the CANCEL, which would make the descriptor readable too.
  while (recv(endpoint->get_socket_descriptor(), nullptr, 0, 0) >= 0) {
  }
  EXPECT_EQ(endpoint->get_statistics().deferred_calls, 1U);
  EXPECT_EQ(poll(&descriptor, 1, 0), 1);
}

TEST_F(DeferralTest, CallsMayBeAnsweredDuringAndAfterDestructionOfEndpoint) {
  std::vector<ServerCall> calls;
  session.call(kDefer, ByteView(), kCallOptions, [&](const CallResult&) { calls[0].respond(ByteView()); });
  submit_text(kDefer, "");
  calls = poll_for_values(deferred_calls, 2);
  endpoint.reset();
  EXPECT_FALSE(calls[0]);
  EXPECT_TRUE(calls[1].is_cancelled());
  EXPECT_LE(calls[1].get_remaining_time(), 2 * kTestTimeout);
  calls[1].respond(ByteView());
  EXPECT_THAT(results.take_value(), HasOutcome(Status::kClosed, Execution::kUnknown));
}

}  // namespace
}  // namespace crpc::test
