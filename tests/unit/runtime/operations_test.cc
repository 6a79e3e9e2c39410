#include <deque>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

/// Runs closed-loop echo calls from several clients while a test drains, restarts or rekeys the server.
class OperationsTest : public LoopbackTest {
 protected:
  void start_load() {
    create_server({.listen = get_restartable_address(), .thread_count = 2});
    server->start();
    for (int index = 0; index < 6; ++index) {
      if (index % 2 == 0) load_clients.emplace_back(ClientOptions{.credentials = key});
      callers.emplace_back(
          [this, caller_session = load_clients.back().open_session(
                     server->get_local_address(), kUnnamedSession)](const std::stop_token& stop_token) {
            while (!stop_token.stop_requested()) {
              const CallResult result = caller_session.call_blocking(kEcho, as_bytes("load"), kCallOptions);
              if (result.is_ok()) {
                ++success_count;
              } else {
                failures.add_value(result);
              }
            }
          });
    }
    wait_for_progress();
  }

  /// Waits until every client has completed further calls.
  void wait_for_progress() {
    for (const Client& load_client : load_clients) {
      const std::uint64_t target_count = load_client.get_statistics().calls_succeeded + 50;
      ASSERT_TRUE(wait_until([&] { return load_client.get_statistics().calls_succeeded >= target_count; }));
    }
  }

  std::atomic<std::uint64_t> success_count{0};
  Collector<CallResult> failures;
  std::deque<Client> load_clients;
  std::vector<std::jthread> callers;
};

TEST_F(OperationsTest, RollingRestartUnderLoadHasNoUnknownOutcome) {
  start_load();
  for (int round = 0; round < 5; ++round) {
    EXPECT_TRUE(server->drain(kTestTimeout));
    create_server({.listen = server->get_local_address().to_string(), .thread_count = 2});
    server->start();
    wait_for_progress();
  }
  callers.clear();
  EXPECT_THAT(failures.take_current_values(),
              Each(::testing::Field(&CallResult::execution, Execution::kNotExecuted)));
  EXPECT_EQ(echo_count, success_count);
}

TEST_F(OperationsTest, DrainWaitsForDeferredCalls) {
  start_and_connect();
  submit_text(kDefer, "");
  ServerCall call = deferred_calls.take_value();
  EXPECT_FALSE(server->drain(20ms));
  EXPECT_EQ(session.call_blocking(kEcho, ByteView{}, {.timeout = 500ms}).execution, Execution::kNotExecuted);
  call.respond(as_bytes("finished"));
  EXPECT_TRUE(server->drain(Duration::max()));
  EXPECT_THAT(results.take_value(), HasResponse("finished"));
}

TEST_F(OperationsTest, DrainCompletesWithAnIdleClient) {
  start_and_connect();
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  EXPECT_TRUE(server->drain(20s));
}

TEST_F(OperationsTest, KeyRotationUnderLoadFailsNoCallAndRetiresTheOldKey) {
  start_load();
  client.emplace(ClientOptions{.credentials = key});
  session = client->open_session(server->get_local_address(), kUnnamedSession);
  ASSERT_TRUE(call_text(kPingMethod, "").is_ok());

  const ClusterKey new_key = ClusterKey::generate();
  for (const Credentials& credentials :
       {Credentials({key, new_key}), Credentials({new_key, key}), Credentials(new_key)}) {
    server->set_credentials(credentials);
    wait_for_progress();
    for (Client& load_client : load_clients) load_client.set_credentials(credentials);
    wait_for_progress();
  }
  EXPECT_TRUE(wait_until([&] { return !session.call_blocking(kPingMethod, ByteView{}).is_ok(); }));
  wait_for_progress();
  callers.clear();
  EXPECT_THAT(failures.take_current_values(), ::testing::IsEmpty());

  EXPECT_FALSE(session.call_blocking(kEcho, ByteView{}, {.timeout = 200ms}).is_ok());
  client.emplace(ClientOptions{.credentials = key});
  session = client->open_session(server->get_local_address(), kUnnamedSession);
  EXPECT_THAT(session.call_blocking(kEcho, ByteView{}), IsRefusal(Status::kAuthenticationFailed));
  EXPECT_EQ(echo_count, success_count);
}

}  // namespace
}  // namespace crpc::test
