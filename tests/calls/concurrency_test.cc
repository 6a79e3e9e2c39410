#include <set>

#include "runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using ConcurrencyTest = LoopbackTest;

TEST_F(ConcurrencyTest, ThreadsShareARetryingSession) {
  create_server();
  std::set<std::string> refused_requests;
  server->register_method(kCustom, [&](ServerCall call) {
    if (refused_requests.emplace(as_text(call.request())).second) return call.refuse("busy");
    call.respond(call.request());
  });
  start_and_connect();
  session = make_retrying_session(session, {.initial_backoff = 10us, .budget_ratio = 2});
  std::vector<std::jthread> threads;
  for (const char prefix : {'a', 'b', 'c'}) {
    threads.emplace_back([this, prefix] {
      for (int index = 0; index < 100; ++index) {
        const std::string request = prefix + std::to_string(index);
        session.cancel(submit_text(kCustom, "early " + request));
        const CallId id = submit_text(kCustom, "late " + request);
        EXPECT_THAT(call_text(kCustom, request), HasResponse(request));
        session.cancel(id);
      }
    });
  }
  threads.clear();
  for (const CallResult& result : results.take_values(600))
    EXPECT_THAT(result.status, ::testing::AnyOf(Status::kOk, Status::kCancelled));
  server->stop();
  client.reset();
  EXPECT_EQ(results.get_count(), 0U);
}

TEST_F(ConcurrencyTest, DestroyingTheClientEndsABackoff) {
  start_and_connect();
  session = make_retrying_session(session, {.initial_backoff = 1h, .max_backoff = 1h});
  submit_text(kDefer, "", {.timeout = 2h});
  deferred_calls.take_value().refuse("busy");
  ASSERT_TRUE(wait_until([&] { return client->get_statistics().calls_failed == 1; }));
  client.reset();
  EXPECT_THAT(results.take_value(), IsRefusal(Status::kClosed));
  EXPECT_THAT(call_text(kEcho, ""), IsRefusal(Status::kClosed));
}

TEST_F(ConcurrencyTest, RetryingSessionHoldsABoundedNumberOfRefusedCalls) {
  start_and_connect({.ring_bytes = 1 << 14});
  session = make_retrying_session(session, {.budget_burst = 10});
  session.get_backend().post_continuation([this] { blocker.block_thread(); });
  blocker.wait_until_blocked();
  for (int index = 0; index < 10000; ++index) submit_text(kEcho, "");
  constexpr std::size_t kMaxCallsInRing = (1 << 14) / 64;
  EXPECT_GE(results.get_count(), 10000 - kMaxCallsInRing - 10);
  blocker.release_thread();
  EXPECT_EQ(results.take_values(10000).size(), 10000U);
}

TEST_F(ConcurrencyTest, BlockingRetriedCallIsRefusedOnAnEndpointThread) {
  start_and_connect();
  session = make_retrying_session(session);
  client->run_on_endpoints(
      [&](Endpoint&, std::size_t) { EXPECT_THAT(call_text(kEcho, ""), IsRefusal(Status::kWouldDeadlock)); });
}

TEST_F(ConcurrencyTest, RefusalsOnEitherThreadCountForTheirMethod) {
  start_and_connect({.limits = {.max_message_bytes = 10000}});
  const std::string request(20000, 'x');
  submit_text(kEcho, request);
  client->run_on_endpoints([&](Endpoint&, std::size_t) { submit_text(kEcho, request); });
  EXPECT_THAT(results.take_values(2), Each(IsRefusal(Status::kRequestTooLarge)));
  EXPECT_EQ(client->get_statistics().client_methods.find_row(kEcho)->get_call_count(Status::kRequestTooLarge),
            2U);
}

TEST_F(ConcurrencyTest, AnotherThreadStopsAwaitedCallsAndSleeps) {
  start_and_connect();
  for (int index = 0; index < 200; ++index) {
    std::stop_source stop_source;
    const std::jthread thread([&] {
      std::this_thread::sleep_for(1us * index);
      stop_source.request_stop();
    });
    const auto [result, has_elapsed] =
        sync_wait(when_all(session.call(kEcho, ByteView(), kCallOptions, stop_source.get_token()),
                           sleep_for(session, 1h, stop_source.get_token())));
    EXPECT_THAT(result.status, ::testing::AnyOf(Status::kOk, Status::kCancelled));
    EXPECT_FALSE(has_elapsed);
  }
}

}  // namespace
}  // namespace crpc::test
