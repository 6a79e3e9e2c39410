#include <deque>

#include "crpc/builtin_methods.h"
#include "transport/udp_transport.h"
#include "unit/runtime/loopback_fixture.h"
#include "wire/datagram.h"

namespace crpc::test {
namespace {

/// The parameter is Tuning::busy_poll.
class ThreadPoolTest : public LoopbackTest, public ::testing::WithParamInterface<bool> {
 protected:
  void create_pool(std::size_t thread_count) {
    create_server({.thread_count = thread_count,
                   .tuning = {.busy_poll = GetParam()},
                   .log = [this](LogLevel /*level*/, std::string_view message) {
                     log_messages.add_value(std::string(message));
                   }});
  }

  /// Returns a connected session of a new client.
  Session connect_client() {
    Session result = clients.emplace_back(ClientOptions{.credentials = key})
                         .open_session(server->get_local_address(), kUnnamedSession);
    EXPECT_TRUE(result.call_blocking(kEcho, ByteView(), kCallOptions).is_ok());
    return result;
  }

  /// Returns one session for each socket of two threads.
  std::vector<Session> connect_all_sockets() {
    std::vector<Session> sessions(8);
    for (Session& entry : sessions) entry = connect_client();
    return sessions;
  }

  void block_first_thread() {
    server->post_task(0, [this](Endpoint& /*endpoint*/) { blocker.block_thread(); });
    blocker.wait_until_blocked();
  }

  bool wait_for_log_message(std::string_view text) {
    return wait_until([&] {
      const std::vector<std::string> messages = log_messages.take_current_values();
      return std::any_of(messages.begin(), messages.end(),
                         [&](const std::string& message) { return message.find(text) != std::string::npos; });
    });
  }

  void TearDown() override {
    LoopbackTest::TearDown();
    clients.clear();
    server.reset();
  }

  Collector<std::string> log_messages;
  std::deque<Client> clients;
};

INSTANTIATE_TEST_SUITE_P(Waiting, ThreadPoolTest, ::testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "BusyPoll" : "Blocking"; });

TEST_P(ThreadPoolTest, ThreadThatIsStuckInATaskFailsTheHealthCheckAndStrandsNoClient) {
  create_pool(2);
  start_and_connect();
  const std::vector<Session> sessions = connect_all_sockets();
  block_first_thread();

  for (const Session& entry : sessions) {
    EXPECT_THAT(entry.call_blocking(kEcho, as_bytes("a"), kCallOptions), HasResponse("a"));
    entry.call(kDefer, ByteView(), kCallOptions, results.make_callback());
    deferred_calls.take_value().respond(as_bytes("b"));
    EXPECT_THAT(results.take_value(), HasResponse("b"));
  }
  ASSERT_TRUE(wait_for_log_message("server thread 0 is stuck"));
  EXPECT_GE(server->get_statistics().stuck_threads, 1U);
  EXPECT_THAT(call_text(kPingMethod, "a"),
              AllOf(IsRefusal(Status::kUnavailable), HasErrorText("thread 0 is stuck")));

  blocker.release_thread();
  ASSERT_TRUE(wait_for_log_message("server thread 0 is no longer stuck"));
  EXPECT_TRUE(wait_until([&] { return call_text(kPingMethod, "a").is_ok(); }));
}

TEST_P(ThreadPoolTest, StuckThreadIsFoundWithoutAnyTraffic) {
  create_pool(2);
  server->start();
  std::this_thread::sleep_for(10ms);  // The other thread blocks in the kernel meanwhile.
  block_first_thread();
  EXPECT_TRUE(wait_for_log_message("server thread 0 is stuck"));
}

TEST_P(ThreadPoolTest, ConnectionDumpDoesNotWaitForAStuckThread) {
  create_pool(2);
  start_and_connect();
  block_first_thread();
  ASSERT_TRUE(wait_for_log_message("server thread 0 is stuck"));
  const CallResult result =
      session.call_blocking(kConnectionsMethod, ByteView(), {.timeout = kTestTimeout / 4});
  EXPECT_THAT(std::string(as_text(result.response())), HasSubstr("# thread 0 is stuck"));
}

// The response wakes the thread, so the callback runs before the thread has looked at any of its sockets.
TEST_P(ThreadPoolTest, ThreadThatIsStuckInACallbackStrandsNoClient) {
  Server backend({.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  backend.register_method(kDefer, deferred_calls.make_callback());
  backend.start();
  create_pool(2);
  server->start();
  const std::vector<Session> sessions = connect_all_sockets();
  server->post_task(0, [&](Endpoint& endpoint) {
    session = endpoint.open_session(backend.get_local_address(), kUnnamedSession);
    session.call(kDefer, ByteView(), kCallOptions, [this](const CallResult&) { blocker.block_thread(); });
  });
  ServerCall call = deferred_calls.take_value();
  std::this_thread::sleep_for(20ms);
  call.respond(ByteView());
  blocker.wait_until_blocked();

  for (const Session& entry : sessions)
    ASSERT_THAT(entry.call_blocking(kEcho, as_bytes("a"), {.timeout = kTestTimeout / 4}), HasResponse("a"));
  EXPECT_TRUE(wait_for_log_message("server thread 0 is stuck"));
}

// A thread that did not wait for the sockets of the stuck one would find each call at its periodic wake-up,
// 48 ms later. A loaded machine only adds attempts.
TEST_P(ThreadPoolTest, CallToASocketOfAStuckThreadWakesAnother) {
  create_pool(2);
  server->start();
  const std::vector<Session> sessions = connect_all_sockets();
  block_first_thread();
  const auto is_answered_promptly = [](const Session& entry) {
    std::this_thread::sleep_for(2ms);
    const TimePoint start_time = std::chrono::steady_clock::now();
    return entry.call_blocking(kEcho, ByteView(), kCallOptions).is_ok() &&
           std::chrono::steady_clock::now() - start_time < 20ms;
  };
  for (const Session& entry : sessions)
    ASSERT_TRUE(wait_until([&] { return is_answered_promptly(entry) && is_answered_promptly(entry); }));
}

TEST_P(ThreadPoolTest, ClientOfAHungHandlerMovesToAnotherSocket) {
  create_pool(2);
  server->register_method(kCustom, [this](ServerCall call) {
    blocker.block_thread();
    call.respond(as_bytes("late"));
  });
  start_and_connect();
  submit_text(kCustom, "");
  blocker.wait_until_blocked();
  std::size_t attempt_count = 0;
  EXPECT_TRUE(wait_until([&] {
    ++attempt_count;
    return session.call_blocking(kEcho, ByteView(), {.timeout = 100ms}).is_ok();
  }));
  EXPECT_EQ(results.get_count(), 0U);
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse("late"));
  EXPECT_LE(echo_count, attempt_count);
}

TEST_P(ThreadPoolTest, DrainReachesTheSocketsOfAStuckThreadAndKeepsItsTimeout) {
  create_pool(2);
  server->start();
  const std::vector<Session> sessions = connect_all_sockets();
  block_first_thread();
  EXPECT_FALSE(server->drain(10ms));
  const std::uint64_t previous_echo_count = echo_count;
  for (const Session& entry : sessions)
    EXPECT_THAT(entry.call_blocking(kEcho, ByteView(), kCallOptions), IsRefusal(Status::kServerDraining));
  EXPECT_EQ(echo_count, previous_echo_count);
  blocker.release_thread();
  EXPECT_TRUE(server->drain(kTestTimeout));
}

// Each thread answers calls of the same socket in its last callbacks, while the others may hold that socket.
TEST_P(ThreadPoolTest, AnswersOfTheLastCallbacksLeaveWhenAllThreadsStopAtOnce) {
  constexpr std::size_t kThreadCount = 4;
  Server backend({.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  Collector<ServerCall> backend_calls;
  backend.register_method(kDefer, backend_calls.make_callback());
  backend.start();
  for (int round = 0; round < 40; ++round) {
    create_pool(kThreadCount);
    start_and_connect();
    std::atomic<std::size_t> stopping_count{0};
    std::array<Session, kThreadCount> backend_sessions;
    for (std::size_t index = 0; index < kThreadCount; ++index) {
      submit_text(kDefer, "");
      const auto call = std::make_shared<ServerCall>(deferred_calls.take_value());
      server->post_task(index, [&, call, index](Endpoint& endpoint) {
        const auto answer_call = [&, call, index](const CallResult&) {
          for (++stopping_count; stopping_count < kThreadCount;) std::this_thread::yield();
          const TimePoint answer_time = std::chrono::steady_clock::now() + 2us * index * (round % 8);
          while (std::chrono::steady_clock::now() < answer_time) continue;
          call->respond(as_bytes("stopped"));
        };
        backend_sessions[index] = endpoint.open_session(backend.get_local_address(), kUnnamedSession);
        backend_sessions[index].call(kDefer, ByteView(), kCallOptions, answer_call);
      });
    }
    const std::vector<ServerCall> forwarded_calls = backend_calls.take_values(kThreadCount);
    server->stop();
    ASSERT_THAT(results.take_values(kThreadCount), Each(HasResponse("stopped")));
  }
}

TEST_P(ThreadPoolTest, StreamCannotBeRegisteredForOneThread) {
  create_pool(2);
  server->run_on_endpoints([](Endpoint& endpoint, std::size_t /*index*/) {
    EXPECT_THAT([&] { register_stream(endpoint, kCustom, [](ServerCall&) { return StreamHandler(); }); },
                ThrowsError("pass the Server"));
  });
}

TEST_P(ThreadPoolTest, BlockedHandlerStrandsOnlyItsOwnSocket) {
  create_pool(2);
  server->register_method(kCustom, [this](ServerCall call) {
    blocker.block_thread();
    call.respond(ByteView());
  });
  start_and_connect();
  ASSERT_TRUE(call_text(kEcho, "").is_ok());
  std::vector<Session> sessions(3);
  for (Session& entry : sessions) entry = connect_client();
  submit_text(kCustom, "");
  blocker.wait_until_blocked();
  for (const Session& entry : sessions)
    EXPECT_THAT(entry.call_blocking(kEcho, as_bytes("a"), kCallOptions), HasResponse("a"));
  blocker.release_thread();
  EXPECT_TRUE(results.take_value().is_ok());
}

// GRO merges the datagrams of one source port, and the kernel steers the batch by its first. The relay does
// the same, with a first datagram for another socket.
TEST_P(ThreadPoolTest, DatagramBehindOneForAnotherSocketReachesItsOwn) {
  create_pool(2);
  server->start();
  const Address server_address = server->get_local_address();
  Statistics statistics;
  detail::UdpTransport relay({.listen = "127.0.0.1:0", .log = [](LogLevel, std::string_view) {}}, statistics);
  const std::jthread relay_thread([&](const std::stop_token& stop_token) {
    for (Address client_address; !stop_token.stop_requested(); std::this_thread::sleep_for(50us)) {
      for (const detail::ReceivedBatch& batch : relay.receive_batches(std::chrono::steady_clock::now())) {
        const bool is_answer = batch.source == server_address;
        if (!is_answer) client_address = batch.source;
        std::vector<std::byte> bytes(batch.bytes.begin(), batch.bytes.end());
        if (static_cast<detail::DatagramType>(bytes.front()) == detail::DatagramType::kClientData) {
          bytes.insert(bytes.begin(), batch.bytes.begin(), batch.bytes.first(batch.segment_size).end());
          bytes[detail::kThreadIndexOffset] ^= std::byte{1};
          std::fill_n(&bytes[detail::kThreadIndexOffset + 2], sizeof(std::uint64_t), std::byte{0});
        }
        const detail::OutgoingBatch copy{is_answer ? client_address : server_address, bytes,
                                         batch.segment_size};
        relay.send_batches({&copy, 1});
      }
    }
  });
  session = client.emplace(ClientOptions{.credentials = key})
                .open_session(relay.get_local_address(), kUnnamedSession);
  for (const std::size_t size : {1, 1000, 5000})
    EXPECT_THAT(call_text(kEcho, std::string(size, 'a')), HasResponse(std::string(size, 'a')));
  EXPECT_EQ(echo_count, 3U);
}

// ThreadSanitizer checks that the state of each thread needs no lock.
TEST_P(ThreadPoolTest, HandlersKeepTheirThreadsWhileSocketsMove) {
  constexpr std::size_t kThreadCount = 3;
  constexpr std::size_t kCallsPerClient = 200;
  struct ThreadState {
    std::thread::id id;
    std::size_t call_count = 0;
  };
  std::array<ThreadState, kThreadCount> threads;
  create_pool(kThreadCount);
  server->run_on_endpoints([&](Endpoint& endpoint, std::size_t index) {
    endpoint.post_task([&state = threads[index]] { state.id = std::this_thread::get_id(); });
    endpoint.register_method(kCustom, [&state = threads[index], &endpoint](ServerCall call) {
      EXPECT_EQ(Endpoint::get_current(), &endpoint);
      EXPECT_EQ(std::this_thread::get_id(), state.id);
      if (++state.call_count % 40 == 0) {
        EXPECT_LE(endpoint.list_connections().size(), 12U);
        std::this_thread::sleep_for(2ms);
      }
      if (state.call_count % 3 != 0 || !call.try_withhold_response(1, call.request()))
        return call.respond(call.request());
      endpoint.schedule_task(100us, [&endpoint] { endpoint.send_withheld_responses(1); });
    });
  });
  start_and_connect();
  server->run_on_endpoints([](Endpoint& /*endpoint*/, std::size_t /*index*/) {});
  std::vector<Session> sessions(12);
  for (Session& entry : sessions) entry = connect_client();

  std::size_t call_count = 0;
  while (call_count == 0 || server->get_statistics().socket_steals < 20) {
    std::vector<std::jthread> callers;
    callers.reserve(sessions.size());
    for (const Session& entry : sessions) {
      callers.emplace_back([&entry] {
        for (std::size_t index = 0; index < kCallsPerClient; ++index) {
          const std::string request = std::to_string(index);
          EXPECT_THAT(entry.call_blocking(kCustom, as_bytes(request), kCallOptions), HasResponse(request));
        }
      });
    }
    server->set_credentials(key);
    call_count += sessions.size() * kCallsPerClient;
    ASSERT_LT(call_count, 100'000U) << "too few sockets were stolen";
  }
  server->stop();
  EXPECT_EQ(threads[0].call_count + threads[1].call_count + threads[2].call_count, call_count);
  EXPECT_EQ(server->get_statistics().handlers_run, call_count + sessions.size());
}

}  // namespace
}  // namespace crpc::test
