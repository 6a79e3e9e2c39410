#include <deque>

#include "crpc/builtin_methods.h"
#include "runtime/loopback_fixture.h"
#include "transport/udp_transport.h"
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
    Session result =
        clients.emplace_back(ClientOptions{.credentials = key}).open_session(server->get_local_address());
    EXPECT_TRUE(result.call_blocking(kEcho, ByteView(), kCallOptions).is_ok());
    return result;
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
  std::vector<Session> sessions(8);
  for (Session& entry : sessions) entry = connect_client();
  server->post_task(0, [this](Endpoint& /*endpoint*/) { blocker.block_thread(); });
  blocker.wait_until_blocked();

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
  session = client.emplace(ClientOptions{.credentials = key}).open_session(relay.get_local_address());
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
