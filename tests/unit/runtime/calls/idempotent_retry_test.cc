#include <future>

#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

bool is_deferring_method(MethodId method) { return method == kDefer; }

class IdempotentRetryTest : public SimulationTest {
 public:
  /// Returns a call to kDefer whose server has crashed inside the handler, and has restarted.
  const TrackedCall& restart_during_call(const RetryOptions& options, Duration timeout = 1s) {
    start_nodes();
    session = make_retrying_session(session, options);
    const TrackedCall& call = start_deferred_call("", {.timeout = timeout});
    server->restart();
    return call;
  }
};

TEST_F(IdempotentRetryTest, ListedMethodRunsAgainAfterARestart) {
  const TrackedCall& call = restart_during_call({.is_idempotent = is_deferring_method});
  wait_until([this] { return deferred_calls.size() == 2; });
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(IdempotentRetryTest, OnlyAListedMethodMovesFromAServerThatStaysDown) {
  client = &add_client();
  for (const BalancingPolicy policy : {BalancingPolicy::kOrdered, BalancingPolicy::kFewestOutstanding}) {
    for (const bool is_listed : {true, false}) {
      const std::array<testing::Node*, 2> servers{&add_server(), &add_server()};
      const Session plain_session = client->get_endpoint().open_session(
          ServerName({servers[0]->get_address(), servers[1]->get_address()}),
          {.service_name = ServiceName::make_unnamed(), .balancing_policy = policy});
      session =
          make_retrying_session(plain_session, {.is_idempotent = is_listed ? is_deferring_method : nullptr});
      deferred_calls.clear();
      const TrackedCall& call = start_deferred_call("", {.timeout = 1s});
      servers[servers[0]->get_endpoint().get_statistics().handlers_run > 0 ? 0 : 1]->crash();
      simulation.run_for(500ms);
      ASSERT_EQ(deferred_calls.size(), is_listed ? 2U : 1U);
      if (is_listed) {
        deferred_calls.back().respond(as_bytes("a"));
        EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
      } else {
        EXPECT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kUnknown, ""));
        wait_for_resolution(call);
      }
    }
  }
}

TEST_F(IdempotentRetryTest, TimedAndLaterAttemptsMoveFromADownServerUnlessTheyAreTheLast) {
  client = &add_client();
  for (const bool is_timed : {false, true}) {
    const std::array<testing::Node*, 4> servers{&add_server(), &add_server(), &add_server(), &add_server()};
    std::vector<Address> addresses;
    addresses.reserve(servers.size());
    for (const testing::Node* node : servers) addresses.push_back(node->get_address());
    session = make_retrying_session(client->get_endpoint().open_session(
                                        ServerName(addresses), {.service_name = ServiceName::make_unnamed()}),
                                    {.max_attempts = 3, .is_idempotent = is_deferring_method});
    deferred_calls.clear();
    const TrackedCall& call = start_deferred_call("", {.timeout = 10s, .record_timing = is_timed});
    for (const std::size_t expected_count : {2U, 3U, 3U}) {
      for (testing::Node* node : servers) {
        if (node->get_endpoint().get_statistics().handlers_run > 0 && !node->is_paused()) node->pause();
      }
      simulation.run_for(1s);
      ASSERT_EQ(deferred_calls.size(), expected_count);
    }
    for (testing::Node* node : servers) node->resume();
    deferred_calls.back().respond(as_bytes("a"));
    EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  }
}

TEST_F(IdempotentRetryTest, CallWaitsForItsOnlyServer) {
  start_nodes();
  session = make_retrying_session(session, {.is_idempotent = is_deferring_method});
  const TrackedCall& call = start_deferred_call("", {.timeout = 5s});
  server->pause();
  simulation.run_for(2s);
  server->resume();
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(IdempotentRetryTest, OtherMethodIsNotRepeated) {
  const TrackedCall& call =
      restart_during_call({.is_idempotent = [](MethodId method) { return method == kEcho; }});
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kServerRestarted, Execution::kUnknown, ""));
  wait_for_resolution(call);
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(IdempotentRetryTest, CallStaysUnknownIfNoLaterAttemptRuns) {
  for (const std::uint32_t max_attempts : {1U, 3U}) {
    const TrackedCall& call =
        restart_during_call({.max_attempts = max_attempts, .is_idempotent = is_deferring_method});
    server->get_endpoint().start_drain();
    EXPECT_EQ(wait_for_completion(call).execution, Execution::kUnknown);
    EXPECT_EQ(wait_for_resolution(call).execution, Execution::kUnknown);
  }
  EXPECT_EQ(execution_count, 2U);
}

TEST_F(IdempotentRetryTest, CallThatIsCancelledInItsBackoffStaysUnknown) {
  const TrackedCall& call = restart_during_call(
      {.initial_backoff = 20s, .max_backoff = 20s, .is_idempotent = is_deferring_method}, 60s);
  simulation.run_for(5s);
  session.cancel(call.id);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kCancelled, Execution::kUnknown, ""));
  EXPECT_EQ(wait_for_resolution(call).execution, Execution::kUnknown);
}

// The attempt passes the submission ring.
TEST(IdempotentRetryOfAClientTest, TimedCallMovesFromADownServer) {
  const auto key = ClusterKey::generate();
  const ServerOptions options{.listen = "127.0.0.1:0", .credentials = key, .service_name = "a"};
  Server blocked_server(options);
  Server other_server(options);
  // Its destructor unblocks the handler.
  std::promise<void> unblock_promise;
  blocked_server.register_method(kDefer, [future = unblock_promise.get_future().share()](ServerCall call) {
    future.wait();
    call.respond(as_bytes("blocked"));
  });
  other_server.register_method(kDefer, [](ServerCall call) { call.respond(as_bytes("other")); });
  blocked_server.start();
  other_server.start();
  Client client({.credentials = key});
  const Session session = make_retrying_session(
      client.open_session(ServerName({blocked_server.get_local_address(), other_server.get_local_address()}),
                          {.service_name = "a"}),
      {.is_idempotent = is_deferring_method});
  EXPECT_THAT(session.call_blocking(kDefer, ByteView(), {.timeout = 20s, .record_timing = true}),
              HasResponse("other"));
}

TEST_F(IdempotentRetryTest, RetryReturnsFromADownServerToTheFirstAddress) {
  start_nodes();
  testing::Node& second_server = add_server();
  session = make_retrying_session(
      client->get_endpoint().open_session(ServerName({server->get_address(), second_server.get_address()}),
                                          kUnnamedSession),
      {.is_idempotent = is_deferring_method});
  const TrackedCall& call = start_deferred_call("", {.timeout = 4s});
  deferred_calls.back().refuse("busy", Status::kServerOverloaded);
  wait_until([this] { return deferred_calls.size() == 2; });
  ASSERT_EQ(second_server.get_endpoint().get_statistics().handlers_run, 1U);
  second_server.pause();
  simulation.run_for(1s);
  ASSERT_EQ(deferred_calls.size(), 3U);
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
