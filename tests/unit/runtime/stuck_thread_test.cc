// Key changes and stop, while a thread of a Server is blocked.

#include <deque>

#include "crpc/sleep.h"
#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class StuckThreadTest : public LoopbackTest {
 protected:
  /// Polls for longer than any batch delay.
  static void transmit_calls(Endpoint& endpoint) {
    for (const TimePoint end = endpoint.get_time() + 50ms; endpoint.get_time() < end;) endpoint.run_once(1ms);
    while (endpoint.poll()) {
    }
  }
};

TEST_F(StuckThreadTest, DelaysNoRevocationAndDoesNotRestoreOlderKeys) {
  create_server({.thread_count = 2, .log = [](LogLevel, std::string_view) {}});
  server->start();
  server->post_task(0, [this](Endpoint&) { blocker.block_thread(); });
  blocker.wait_until_blocked();
  const ClusterKey second_key = ClusterKey::generate();
  const ClusterKey third_key = ClusterKey::generate();
  server->set_credentials(second_key);
  server->set_credentials(third_key);
  EXPECT_THAT([&] { server->set_credentials(Credentials::make_insecure()); }, ThrowsError("insecure"));

  // The handshakes of 16 endpoints reach the sockets of both threads.
  const auto count_successes = [&](const ClusterKey& client_key, Duration timeout) {
    std::deque<Endpoint> endpoints;
    int success_count = 0;
    for (int index = 0; index < 16; ++index) {
      const Session entry = endpoints.emplace_back(EndpointOptions{.credentials = client_key})
                                .open_session(server->get_local_address(), kUnnamedSession);
      if (entry.call_blocking(kEcho, ByteView{}, {.timeout = timeout}).is_ok()) ++success_count;
    }
    return success_count;
  };
  EXPECT_EQ(count_successes(key, 20ms), 0);
  EXPECT_EQ(count_successes(third_key, kTestTimeout), 16);
  blocker.release_thread();
  server->run_on_endpoints([](Endpoint&, std::size_t) {});
  EXPECT_EQ(count_successes(second_key, 20ms), 0);
  EXPECT_EQ(count_successes(third_key, kTestTimeout), 16);
}

/// Only the server names the keys, so the client cannot tell that they are different identities.
class ClientKeyChangeTest : public LoopbackTest {
 protected:
  void SetUp() override {
    create_server();
    server->set_credentials(Credentials({{key.bytes, "old"}, {new_key.bytes, "new"}}));
    server->register_method(kCustom, [](ServerCall call) { call.respond(as_bytes(call.get_identity())); });
    server->register_method(kCustom + 1, [](ServerCall call) -> Task<> {
      co_await sleep_for(300ms);
      call.respond(ByteView{});
    });
    start_and_connect();
    ASSERT_THAT(call_text(kCustom, ""), HasResponse("old"));
  }

  const ClusterKey new_key = ClusterKey::generate();
};

TEST_F(ClientKeyChangeTest, NextCallHasTheNewIdentity) {
  for (int round = 0; round < 10; ++round) {
    client->set_credentials(Credentials({new_key, key}));
    ASSERT_THAT(call_text(kCustom, ""), HasResponse("new"));
    client->set_credentials(Credentials({key, new_key}));
    ASSERT_THAT(call_text(kCustom, ""), HasResponse("old"));
  }
}

TEST_F(ClientKeyChangeTest, BlockedClientThreadAppliesTheKeysBeforeLaterCalls) {
  session.call(kEcho, ByteView{}, kCallOptions, [this](const CallResult&) { blocker.block_thread(); });
  blocker.wait_until_blocked();
  client->set_credentials(Credentials({new_key, key}));
  submit_text(kCustom, "");
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse("new"));
}

TEST_F(ClientKeyChangeTest, CallOfABlockedTaskUsesTheNewKey) {
  client->run_on_endpoints([this](Endpoint& endpoint, std::size_t) {
    endpoint.schedule_task(1ms, [this] {
      blocker.block_thread();
      submit_text(kCustom, "");
    });
  });
  blocker.wait_until_blocked();
  client->set_credentials(new_key);
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse("new"));
}

TEST_F(ClientKeyChangeTest, CallOfABlockedTimeoutCallbackUsesTheNewKey) {
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  const Session silent_session = client->open_session(silent_server.get_local_address(), kUnnamedSession);
  silent_session.call(kEcho, ByteView{}, {.timeout = 50ms}, [this](const CallResult&) {
    blocker.block_thread();
    submit_text(kCustom, "");
  });
  blocker.wait_until_blocked();
  client->set_credentials(new_key);
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse("new"));
}

TEST_F(ClientKeyChangeTest, CallAfterTheTimeoutOfATransmittedCallUsesTheNewKey) {
  session.call(kCustom + 1, ByteView{}, {.timeout = 100ms}, [this](const CallResult&) {
    blocker.block_thread();
    submit_text(kCustom, "");
  });
  blocker.wait_until_blocked();
  client->set_credentials(new_key);
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse("new"));
}

TEST_F(ClientKeyChangeTest, BlockedServerThreadAppliesARenameBeforeLaterCalls) {
  server->post_task(0, [this](Endpoint&) { blocker.block_thread(); });
  blocker.wait_until_blocked();
  submit_text(kCustom, "");
  server->set_credentials(ClusterKey{key.bytes, "renamed"});
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse("renamed"));
}

TEST_F(StuckThreadTest, OnlyThreadOfAServerGetsNoNewGracePeriodForARevokedKey) {
  create_server();
  server->start();
  Endpoint endpoint({.credentials = key});
  session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  server->post_task(0, [this](Endpoint&) { blocker.block_thread(); });
  blocker.wait_until_blocked();
  submit_text(kEcho, "");
  transmit_calls(endpoint);
  server->set_credentials(ClusterKey::generate());
  std::this_thread::sleep_for(600ms);  // Longer than the grace period of a removed key.
  blocker.release_thread();
  while (results.get_count() < 1) endpoint.run_once();
  EXPECT_THAT(results.take_value(), IsRefusal(Status::kAuthenticationFailed));
  session = {};
}

TEST_F(StuckThreadTest, SocketOfABlockedHandlerGetsNoNewGracePeriodForARevokedKey) {
  create_server({.thread_count = 2, .log = [](LogLevel, std::string_view) {}});
  server->register_method(kCustom, [this](ServerCall call) {
    blocker.block_thread();
    call.respond(ByteView{});
  });
  server->start();
  Endpoint endpoint({.credentials = key});
  session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  submit_text(kCustom, "");
  transmit_calls(endpoint);
  blocker.wait_until_blocked();
  submit_text(kEcho, "");
  transmit_calls(endpoint);
  server->set_credentials(ClusterKey::generate());
  std::this_thread::sleep_for(600ms);  // Longer than the grace period of a removed key.
  blocker.release_thread();
  while (results.get_count() < 2) endpoint.run_once();
  results.take_values(2);
  EXPECT_EQ(echo_count, 1U);
  session = {};
}

TEST_F(StuckThreadTest, StopRefusesWorkerCallsThatArriveBehindABacklogOfTasks) {
  create_server();
  server->register_method(
      kCustom, [](ServerCall) { ADD_FAILURE() << "a handler ran after stop"; }, Dispatch::kWorkerPool);
  server->start();
  Endpoint endpoint({.credentials = key});
  session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  server->post_task(0, [this](Endpoint& server_endpoint) {
    blocker.block_thread();
    for (int index = 0; index < 2000; ++index) server_endpoint.post_task([] {});
  });
  blocker.wait_until_blocked();
  submit_text(kCustom, "", {.timeout = kTestTimeout / 4});
  transmit_calls(endpoint);
  const std::jthread stopper([this] { server->stop(); });
  EXPECT_TRUE(wait_until([this] { return !server->post_task(0, [](Endpoint&) {}); }));
  blocker.release_thread();
  while (results.get_count() == 0) endpoint.run_once();
  EXPECT_THAT(results.take_value(), IsRefusal(Status::kServerDraining));
  session = {};
}

}  // namespace
}  // namespace crpc::test
