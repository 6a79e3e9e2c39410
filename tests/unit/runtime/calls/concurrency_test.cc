#include <set>

#include "unit/runtime/loopback_fixture.h"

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

TEST_F(ConcurrencyTest, ThreadsCallThroughRedirectsAndReplacedAddresses) {
  create_server();
  Server standby({.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  const std::array<Server*, 2> replicas{&*server, &standby};
  std::atomic<std::size_t> primary_index = 0;
  std::atomic<int> run_count = 0;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    replicas[index]->register_method(kCustom, [&, index](ServerCall call) {
      if (index != primary_index) return call.redirect(replicas[1 - index]->get_local_address());
      ++run_count;
      call.respond(call.request());
    });
  }
  standby.start();
  start_and_connect();
  const MutableServerName name({server->get_local_address()});
  const Session plain_session = client->open_session(name, kUnnamedSession);
  session =
      make_retrying_session(plain_session, {.max_attempts = 1000, .max_backoff = 2ms, .budget_ratio = 100});
  std::vector<std::jthread> threads;
  for (const char prefix : {'a', 'b', 'c'}) {
    threads.emplace_back([&, prefix] {
      for (int index = 0; index < 100; ++index) {
        if (prefix == 'a' && index % 10 == 0) primary_index = 1 - primary_index;
        if (prefix == 'b' && index % 25 == 0)
          name.set_addresses({replicas[primary_index]->get_local_address()});
        const std::string request = prefix + std::to_string(index);
        EXPECT_THAT(call_text(kCustom, request), HasResponse(request));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(run_count, 300);
  plain_session.close();
  EXPECT_THAT(call_text(kCustom, ""), IsRefusal(Status::kClosed));
  server->stop();
}

TEST_F(ConcurrencyTest, ReplacedAddressesWakeAnIdleEndpoint) {
  start_and_connect();
  const MutableServerName name({server->get_local_address()});
  session = client->open_session(name, kUnnamedSession);
  EXPECT_THAT(call_text(kEcho, "a"), HasResponse("a"));
  const std::uint64_t connection_count = client->get_statistics().client_connections;
  std::this_thread::sleep_for(100ms);  // The last ack has arrived, and the thread blocks.
  name.set_addresses({{.ip = server->get_local_address().ip, .port = 1}});
  EXPECT_TRUE(wait_until([&] { return client->get_statistics().client_connections < connection_count; }));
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

TEST_F(ConcurrencyTest, CallsInTheRingOutliveTheirRetryingSession) {
  start_and_connect();
  session.get_backend().post_continuation([this] { blocker.block_thread(); });
  blocker.wait_until_blocked();
  make_retrying_session(session).call(kDefer, as_bytes("debit"), kCallOptions, results.make_callback());
  blocker.release_thread();
  deferred_calls.take_value().refuse("busy");
  ServerCall second_attempt = deferred_calls.take_value();
  second_attempt.respond(second_attempt.share_request());
  EXPECT_THAT(results.take_value(), HasResponse("debit"));
}

TEST_F(ConcurrencyTest, CallsInTheRingOutliveTheirRetryingSessionAndClient) {
  start_and_connect();
  ThreadBlocker destruction_blocker;
  session.get_backend().post_continuation([&] {
    blocker.block_thread();
    client.reset();
    destruction_blocker.block_thread();
  });
  blocker.wait_until_blocked();
  {
    const Session retrying_session = make_retrying_session(session);
    retrying_session.call(kDefer, ByteView(), kCallOptions, results.make_callback());
    blocker.release_thread();
    destruction_blocker.wait_until_blocked();
  }
  EXPECT_EQ(results.get_count(), 0U);
  destruction_blocker.release_thread();
  EXPECT_EQ(results.take_value().status, Status::kClosed);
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
