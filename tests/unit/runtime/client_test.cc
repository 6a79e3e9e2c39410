#include <fmt/format.h>

#include <random>
#include <set>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class ClientTest : public LoopbackTest {
 protected:
  /// Later calls stay in the ring until blocker.release_thread.
  void block_client_thread() {
    session.call(kEcho, ByteView{}, kCallOptions, [this](const CallResult&) { blocker.block_thread(); });
    blocker.wait_until_blocked();
  }
};

TEST_F(ClientTest, RejectsInvalidOptionsByName) {
  EXPECT_THROW(Client(ClientOptions{}), Error);
  EXPECT_THAT([&] { Client({.thread_count = 0, .credentials = key}); }, ThrowsError("thread_count is 0"));
  EXPECT_THAT([&] { Client({.credentials = key, .ring_bytes = 20000}); }, ThrowsError("power of two"));
  EXPECT_THAT([&] { Client({.credentials = key, .cpus = {-1}}); }, ThrowsError("cpus is -1"));
  EXPECT_THAT([&] { Client({.credentials = key, .cpus = {1023}}); }, ThrowsError("cpus contains 1023"));
  start_and_connect();
  EXPECT_THAT([&] { client->open_session("127.0.0.1:0", kUnnamedSession); }, ThrowsError("port"));
  EXPECT_THAT(
      [&] {
        client->open_session(server->get_local_address(),
                             {.slot_count = 4097, .service_name = ServiceName::make_unnamed()});
      },
      ThrowsError("slot_count"));
}

TEST_F(ClientTest, EchoesEverySizeAsViewAndAsBuffer) {
  start_and_connect();
  std::string random_bytes(16 << 20, 0);
  std::generate(random_bytes.begin(), random_bytes.end(), std::minstd_rand(1));
  std::vector<std::size_t> sizes{0, 1, 32, 512, 4096, 65536, 1 << 20, 16 << 20};
  for (std::size_t size = 1380; size <= 1560; ++size) sizes.push_back(size);
  for (const std::size_t size : sizes) {
    const auto request = std::string_view(random_bytes).substr(random_bytes.size() - size);
    const Buffer buffer = Buffer::copy_from(as_bytes(request));
    for (const CallResult& result :
         {call_text(kEcho, request), session.call_blocking(kEcho, buffer, kCallOptions)}) {
      ASSERT_TRUE(result.is_ok()) << size << ": " << result.get_error_message();
      ASSERT_TRUE(as_text(result.response()) == request) << size;
    }
  }
  EXPECT_THAT(call_text(kEcho, random_bytes + "x"),
              AllOf(IsRefusal(Status::kRequestTooLarge), HasErrorText("16777217"), HasErrorText("16777216")));
}

TEST_F(ClientTest, ReachesIpv6AddressesAndHostNames) {
  try {
    Endpoint({.listen = "[::1]:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  } catch (const Error& error) {
    GTEST_SKIP() << error.what();
  }
  Server ipv6_server({.listen = "[::1]:0",
                      .thread_count = 2,
                      .credentials = key,
                      .service_name = ServiceName::make_unnamed()});
  ipv6_server.start();
  create_server({.listen = "localhost:0", .thread_count = 2});
  server->start();
  // The second client is redirected to the second thread of each server.
  for (int index = 0; index < 2; ++index) {
    client.emplace(ClientOptions{.credentials = key});
    session =
        client->open_session(fmt::format("localhost:{}", server->get_local_address().port), kUnnamedSession);
    EXPECT_THAT(call_text(kEcho, "name"), HasResponse("name"));
    session = client->open_session(ipv6_server.get_local_address().to_string(), kUnnamedSession);
    EXPECT_THAT(call_text(kPingMethod, "IPv6"), HasResponse("IPv6"));
  }
}

TEST_F(ClientTest, ConcurrentCallersShareOneConnectionAndGetTheirOwnResponses) {
  const FaultOptions faults{.loss = 0.02, .duplicate = 0.02, .reorder = 0.02};
  create_server({.thread_count = 2, .faults = faults});
  start_and_connect({.thread_count = 3, .faults = faults});
  std::vector<std::jthread> callers;
  callers.reserve(4);
  for (int caller_index = 0; caller_index < 4; ++caller_index) {
    callers.emplace_back([&, caller_index] {
      const Session own_session = client->open_session(server->get_local_address(), kUnnamedSession);
      for (int index = 0; index < 250; ++index) {
        const std::string request = std::to_string(caller_index * 1000 + index);
        const Session& selected = index % 2 == 0 ? session : own_session;
        EXPECT_THAT(selected.call_blocking(kEcho, as_bytes(request), kCallOptions), HasResponse(request));
      }
    });
  }
  callers.clear();
  EXPECT_EQ(echo_count, 1000);
  EXPECT_EQ(client->list_connections().size(), 1);
  EXPECT_EQ(client->get_statistics().calls_succeeded, 1000U);
}

TEST_F(ClientTest, AssignsServersToThreadsEvenly) {
  start_and_connect({.thread_count = 2});
  Server second_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  second_server.start();
  const Session second_session = client->open_session(second_server.get_local_address(), kUnnamedSession);
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  ASSERT_TRUE(second_session.call_blocking(kPingMethod, ByteView{}, kCallOptions).is_ok());
  std::vector<std::size_t> connection_counts;
  client->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
    connection_counts.push_back(endpoint.list_connections().size());
  });
  EXPECT_THAT(connection_counts, ElementsAre(1, 1));
}

TEST_F(ClientTest, EachConnectionIndexHasItsOwnConnectionOnTheNextThread) {
  start_and_connect({.thread_count = 2});
  std::vector<Session> sessions;
  for (const std::uint32_t index : {0, 7, 8, 7, 9, 0}) {
    sessions.push_back(
        client->open_session(server->get_local_address(),
                             {.service_name = ServiceName::make_unnamed(), .connection_index = index}));
    EXPECT_THAT(sessions.back().call_blocking(kEcho, as_bytes("a"), kCallOptions), HasResponse("a"));
  }
  client->run_on_endpoints(
      [](Endpoint& endpoint, std::size_t) { EXPECT_EQ(endpoint.list_connections().size(), 2U); });
}

TEST_F(ClientTest, FullRingRefusesByNameAndStillAcceptsCancellationAndNotification) {
  start_and_connect({.ring_bytes = 16384});
  block_client_thread();
  const CallId first_id = submit_text(kDefer, "");
  std::set<CallId> ids{first_id};
  std::size_t call_count = 1;
  for (; results.get_count() == 0; ++call_count) ids.insert(submit_text(kEcho, "queued"));
  EXPECT_EQ(ids.size(), call_count);
  EXPECT_THAT(results.take_value(),
              AllOf(IsRefusal(Status::kQueueFull), HasErrorText("ring_bytes is 16384")));

  session.cancel(first_id);
  session.notify_on_capacity(6, [this] { submit_text(kEcho, "queued"); });
  blocker.release_thread();
  const std::vector<CallResult> completed = results.take_values(call_count);
  EXPECT_THAT(completed, ::testing::Contains(HasResponse("queued")).Times(call_count - 1));
  EXPECT_THAT(completed, ::testing::Contains(::testing::Field(&CallResult::status, Status::kCancelled)));
  EXPECT_EQ(client->get_statistics().calls_failed, 2U);
}

TEST_F(ClientTest, RingBoundsTheBytesOfLargeRequests) {
  start_and_connect({.limits = {.max_message_bytes = 100'000, .max_queued_bytes = 100'000}});
  block_client_thread();
  const std::string request(60'000, 'x');
  submit_text(kEcho, request);
  EXPECT_THAT(call_text(kEcho, request),
              AllOf(IsRefusal(Status::kQueueFull), HasErrorText("max_queued_bytes is 100000")));
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse(request));
  EXPECT_THAT(call_text(kEcho, request), HasResponse(request));
}

TEST_F(ClientTest, DeadServerLeavesRoomForTheFirstCallOfAnotherSession) {
  start_and_connect({.limits = {.max_queued_calls = 90}});
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  const Session silent_session = client->open_session(silent_server.get_local_address(), kUnnamedSession);
  client->run_on_endpoints([](Endpoint&, std::size_t) {});
  std::atomic<bool> is_full{false};
  for (int index = 0; index < 100; ++index) {
    silent_session.call(kEcho, ByteView(), kCallOptions, [&](const CallResult& result) {
      if (result.status == Status::kQueueFull) is_full = true;
    });
  }
  EXPECT_TRUE(wait_until([&] { return is_full.load(); }));
  EXPECT_THAT(call_text(kEcho, "a"), HasResponse("a"));
  client.reset();
}

TEST_F(ClientTest, TimeoutIncludesTheTimeInTheRing) {
  start_and_connect();
  block_client_thread();
  submit_text(kEcho, "expired", {.timeout = 100ms});
  std::this_thread::sleep_for(110ms);
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), IsRefusal(Status::kTimeout));
}

TEST_F(ClientTest, CallbacksBypassTheRingAndCannotBlock) {
  start_and_connect({.ring_bytes = 16384});
  session.call(kEcho, ByteView{}, kCallOptions, [this](const CallResult&) {
    EXPECT_THAT(call_text(kEcho, ""), IsRefusal(Status::kWouldDeadlock));
    EXPECT_THAT([&] { client->list_connections(); }, ThrowsError("Client::list_connections blocks"));
    const Session opened = client->open_session(server->get_local_address(), kUnnamedSession);
    for (int index = 0; index < 1000; ++index)
      opened.call(kEcho, as_bytes("nested"), kCallOptions, results.make_callback());
  });
  EXPECT_THAT(results.take_values(1000), Each(HasResponse("nested")));
}

TEST_F(ClientTest, ThrowingCallbackDoesNotStopTheThread) {
  start_and_connect({.log = [](LogLevel, std::string_view) {}});
  for (const Duration timeout : {Duration::zero(), kTestTimeout}) {
    session.call(kEcho, ByteView{}, {.timeout = timeout}, [this](const CallResult& result) {
      results.add_value(result);
      throw std::runtime_error("callback failure");
    });
  }
  EXPECT_EQ(results.take_values(2).size(), 2);
  EXPECT_THAT(call_text(kEcho, "next"), HasResponse("next"));
}

TEST_F(ClientTest, CallbackThatRetriesRefusalsDoesNotOverflowTheStack) {
  start_and_connect();
  EXPECT_THAT([&] { session.call(kEcho, ByteView{}, {}, CallCallback()); }, ThrowsError("callback is empty"));
  session.close();
  int attempt_count = 0;
  const std::function<void(CallResult)> retry_call = [&](const CallResult&) {
    EXPECT_EQ(call_text(kEcho, "").status, Status::kClosed);
    if (++attempt_count < 100'000) session.call(kEcho, ByteView{}, {}, std::cref(retry_call));
  };
  session.call(kEcho, ByteView{}, {}, retry_call);
  EXPECT_EQ(attempt_count, 100'000);
}

TEST_F(ClientTest, CancelledCallIsResolvedByTheLateResponse) {
  start_and_connect();
  const CallId id =
      submit_text(kDefer, "", {.timeout = kTestTimeout, .on_resolution = resolutions.make_callback()});
  ServerCall call = deferred_calls.take_value();
  session.cancel(id);
  EXPECT_THAT(results.take_value(), HasOutcome(Status::kCancelled, Execution::kUnknown));
  ASSERT_TRUE(wait_until([&] { return call.is_cancelled(); }));
  call.respond(as_bytes("late"));
  EXPECT_THAT(resolutions.take_value(), HasResponse("late"));
}

TEST_F(ClientTest, RecordsTimingThroughTheRing) {
  start_and_connect();
  submit_text(kDefer, "", {.timeout = kTestTimeout, .record_timing = true});
  ServerCall call = deferred_calls.take_value();
  std::this_thread::sleep_for(5ms);
  call.respond(ByteView{});
  EXPECT_GE(results.take_value().get_timing().handler, 4ms);
}

TEST_F(ClientTest, CloseCompletesCurrentAndLaterCalls) {
  start_and_connect();
  submit_text(kDefer, "");
  const ServerCall call = deferred_calls.take_value();
  session.close();
  EXPECT_THAT(call_text(kEcho, ""), IsRefusal(Status::kClosed));
  EXPECT_THAT(results.take_value(), HasOutcome(Status::kClosed, Execution::kUnknown));
}

TEST_F(ClientTest, CallsOutliveTheirSessionHandlesAndTheSessionsAreFreed) {
  start_and_connect();
  block_client_thread();
  for (int index = 0; index < 100; ++index) {
    session = client->open_session(server->get_local_address(), kUnnamedSession);
    submit_text(kEcho, "released");
  }
  session = {};
  blocker.release_thread();
  EXPECT_THAT(results.take_values(100), Each(HasResponse("released")));
  EXPECT_TRUE(wait_until([&] { return client->get_statistics().client_sessions == 0; }));
}

TEST_F(ClientTest, DestructionCompletesCallsAndSessionsRemainUsable) {
  start_and_connect();
  session.call(kDefer, ByteView{}, {.timeout = kTestTimeout, .on_resolution = resolutions.make_callback()},
               [this](const CallResult& result) {
                 results.add_value(result);
                 submit_text(kEcho, "during destruction");
               });
  const ServerCall call = deferred_calls.take_value();
  client.reset();
  EXPECT_THAT(results.take_current_values(),
              ElementsAre(HasOutcome(Status::kClosed, Execution::kUnknown), IsRefusal(Status::kClosed)));
  EXPECT_EQ(resolutions.take_current_values().size(), 1);

  EXPECT_THAT(call_text(kEcho, ""), AllOf(IsRefusal(Status::kClosed), HasErrorText("destroyed")));
  bool is_notified = false;
  session.notify_on_capacity(1, [&] { is_notified = true; });
  EXPECT_TRUE(is_notified);
  session.cancel(1);
  session.close();
}

TEST_F(ClientTest, CallbackMayDestroyItsClient) {
  start_and_connect({.thread_count = 2});
  submit_text(kDefer, "");
  const ServerCall call = deferred_calls.take_value();
  session.call(kEcho, ByteView{}, kCallOptions, [this](const CallResult&) { client.reset(); });
  EXPECT_THAT(results.take_value(), HasOutcome(Status::kClosed, Execution::kUnknown));
}

TEST_F(ClientTest, EveryCallCompletesOnceWhenDestructionRacesWithSubmission) {
  start_and_connect();
  constexpr int kCallsPerThread = 2000;
  for (int round = 0; round < 20; ++round) {
    client.emplace(ClientOptions{.credentials = key, .ring_bytes = 1 << 16});
    std::vector<std::atomic<int>> completion_counts(3 * kCallsPerThread);
    std::atomic<int> next_index{0};
    std::vector<std::jthread> callers(3);
    for (std::jthread& caller : callers) {
      caller =
          std::jthread([&, own_session = client->open_session(server->get_local_address(), kUnnamedSession)] {
            for (int index = 0; index < kCallsPerThread; ++index) {
              const CallId id = own_session.call(
                  kEcho, as_bytes("race"), kCallOptions,
                  [&count = completion_counts[next_index++]](const CallResult&) { ++count; });
              if (index % 50 == 0) own_session.cancel(id);
              if (index % 100 == 0) std::this_thread::sleep_for(50us);
            }
          });
    }
    ASSERT_TRUE(wait_until([&] { return next_index >= round * 250; }));
    client.reset();
    callers.clear();
    ASSERT_EQ(std::count(completion_counts.begin(), completion_counts.end(), 1), 3 * kCallsPerThread);
  }
}

}  // namespace
}  // namespace crpc::test
