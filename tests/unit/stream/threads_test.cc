// Streams on real sockets and threads.
#include <future>
#include <thread>

#include "unit/stream/stream_fixture.h"

namespace crpc::stream_test {
namespace {

class StreamThreadsTest : public ::testing::TestWithParam<Dispatch> {
 protected:
  void SetUp() override {
    // The log has no lock, so ThreadSanitizer checks that the handler's runs are ordered.
    const auto append_message = [this](StreamMessage& message) {
      EXPECT_EQ(message.get_position(), log.size());
      log.push_back(message.share_bytes());
    };
    register_stream(server, kStream, [append_message](ServerCall&) { return append_message; },
                    {.dispatch = GetParam()}, {.idle_timeout = 10min});
    server.start();
  }

  std::vector<Buffer> log;
  const ClusterKey key = ClusterKey::generate();
  Server server{{.listen = "127.0.0.1:0",
                 .thread_count = 3,
                 .credentials = key,
                 .faults = {.loss = 0.02},
                 .service_name = ServiceName::make_unnamed()}};
};

TEST(StreamIdleCheckTest, StuckThreadDoesNotKeepAnAbandonedStream) {
  std::promise<void> handler_destroyed;
  const ClusterKey key = ClusterKey::generate();
  Server server({.listen = "127.0.0.1:0",
                 .thread_count = 2,
                 .credentials = key,
                 .log = discard_log,
                 .service_name = ServiceName::make_unnamed()});
  const auto accept_stream = [&handler_destroyed](ServerCall&) {
    const std::shared_ptr<std::promise<void>> token(&handler_destroyed,
                                                    [](auto* promise) { promise->set_value(); });
    return [token](StreamMessage&) {};
  };
  register_stream(server, kStream, accept_stream, {}, {.idle_timeout = 20ms});
  server.start();
  std::promise<void> blocked;
  std::promise<void> released;
  server.post_task(0, [&blocked, future = released.get_future().share()](Endpoint&) {
    blocked.set_value();
    future.wait();
  });
  blocked.get_future().wait();
  Client client({.credentials = key});
  EXPECT_TRUE(send_stream_call(client.open_session(server.get_local_address(), kUnnamedSession),
                               StreamCallKind::kOpen)
                  .is_ok());
  EXPECT_EQ(handler_destroyed.get_future().wait_for(30s), std::future_status::ready);
  released.set_value();
  server.stop();
}

TEST(StreamWorkerTest, StopDestroysTheHandlersOfStreamsThatWaitForAWorker) {
  const ClusterKey key = ClusterKey::generate();
  Server server({.listen = "127.0.0.1:0",
                 .credentials = key,
                 .worker_thread_count = 1,
                 .service_name = ServiceName::make_unnamed()});
  const auto applied_count = std::make_shared<std::atomic<std::size_t>>();
  const auto accept_stream = [&applied_count](ServerCall&) {
    return [applied_count](StreamMessage&) {
      std::this_thread::sleep_for(1ms);
      ++*applied_count;
    };
  };
  register_stream(server, kStream, accept_stream, {.dispatch = Dispatch::kWorkerPool});
  server.start();
  Client client({.credentials = key});
  std::vector<StreamWriter> writers(3);
  for (StreamWriter& writer : writers) {
    writer = sync_wait(open_stream(client.open_session(server.get_local_address(), kUnnamedSession), kStream,
                                   {.timeout = 60s}));
    ASSERT_TRUE(writer.is_open());
  }
  for (int index = 0; index < 900; ++index) ASSERT_TRUE(writers[index % 3].try_write(make_message(0, 1000)));
  while (*applied_count < 30) std::this_thread::sleep_for(1ms);
  server.stop();
  EXPECT_EQ(applied_count.use_count(), 1);
}

TEST_P(StreamThreadsTest, SeveralThreadsShareOneWriter) {
  Client client({.credentials = key, .faults = {.loss = 0.02}});
  const StreamWriter writer =
      sync_wait(open_stream(client.open_session(server.get_local_address(), kUnnamedSession), kStream,
                            {.window_bytes = 200'000, .timeout = 60s}));
  constexpr std::size_t kThreadCount = 3;
  constexpr std::size_t kMessagesPerThread = 500;
  std::vector<Buffer> expected_log(kThreadCount * kMessagesPerThread);
  const auto write_messages = [&](std::size_t first_tag) {
    for (std::size_t tag = first_tag; tag < first_tag + kMessagesPerThread; ++tag) {
      const Buffer message = make_message(tag, tag % 50 == 0 ? 100'000 : tag % 300);
      expected_log.at(sync_wait(writer.write(message)).value()) = message;
    }
  };
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < kThreadCount; ++index)
    threads.emplace_back(write_messages, index * kMessagesPerThread);
  threads.clear();
  const StreamProgress progress = sync_wait(writer.close());
  ASSERT_TRUE(progress.is_ok()) << progress.error_message;
  server.stop();
  ASSERT_EQ(log.size(), expected_log.size());
  for (std::size_t index = 0; index < log.size(); ++index)
    ASSERT_TRUE(is_same_message(log[index].get_view(), expected_log[index])) << index;
}

TEST_P(StreamThreadsTest, CallsOfOneStreamMayUseSeveralConnections) {
  constexpr std::size_t kConnectionCount = 4;
  constexpr std::size_t kMessageCount = 1000;
  Client client({.credentials = key});
  const Session session = client.open_session(server.get_local_address(), kUnnamedSession);
  ASSERT_TRUE(send_stream_call(session, StreamCallKind::kOpen, 0, {}).is_ok());
  const auto send_messages = [&](StreamPosition first_position) {
    Endpoint endpoint({.credentials = key});
    const Session own_session = endpoint.open_session(server.get_local_address(), kUnnamedSession);
    for (StreamPosition position = first_position; position < kMessageCount; position += kConnectionCount) {
      const Buffer message = make_message(position, 100);
      EXPECT_TRUE(send_stream_call(own_session, StreamCallKind::kMessage, position, message).is_ok());
    }
  };
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < kConnectionCount; ++index) threads.emplace_back(send_messages, index);
  threads.clear();

  const Buffer truncated_batch = Buffer::copy_from(as_bytes("\x09 a"));
  EXPECT_EQ(send_stream_call(session, StreamCallKind::kBatch, kMessageCount, truncated_batch).status,
            Status::kInvalidMessage);
  EXPECT_EQ(send_stream_call(session, StreamCallKind::kMessage, 5, {}).status, Status::kInvalidMessage);
  server.stop();
  ASSERT_EQ(log.size(), kMessageCount);
  for (std::size_t index = 0; index < log.size(); ++index)
    ASSERT_TRUE(is_same_message(log[index].get_view(), make_message(index, 100))) << index;
}

TEST_P(StreamThreadsTest, WriterOutlivesItsClient) {
  std::optional<Client> client(std::in_place, ClientOptions{.credentials = key});
  const StreamWriter writer = sync_wait(open_stream(
      client->open_session(server.get_local_address(), kUnnamedSession), kStream, {.timeout = 60s}));
  const std::jthread destroyer([&] {
    EXPECT_EQ(sync_wait(writer.wait_for_message(100)), Execution::kExecuted);
    client.reset();
  });
  while (sync_wait(writer.write(make_message(0, 30'000)))) std::this_thread::yield();
  const StreamProgress progress = sync_wait(writer.close());
  server.stop();
  EXPECT_EQ(progress.status, Status::kClosed);
  EXPECT_LE(progress.confirmed_position, log.size());
  EXPECT_GE(progress.unapplied_position, log.size());
}

TEST_P(StreamThreadsTest, EndpointsWriterIsDestroyedOnAnotherThread) {
  Endpoint endpoint({.credentials = key});
  const Session session = endpoint.open_session(server.get_local_address(), kUnnamedSession);
  StreamWriter writer = sync_wait(endpoint, open_stream(session, kStream, {.timeout = 60s}));
  ASSERT_TRUE(writer.try_write(as_bytes("a")));
  spawn_task([](Task<Execution> confirmation, Endpoint& owner) -> Task<> {
    const Execution execution = co_await confirmation;
    EXPECT_EQ(execution, Execution::kNotExecuted);  // The stream has ended.
    owner.stop();
  }(writer.wait_for_message(1), endpoint));
  endpoint.post_task([&writer] { std::jthread([&writer] { writer = {}; }).join(); });
  endpoint.run();
  server.stop();
  EXPECT_EQ(log.size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Dispatches, StreamThreadsTest,
                         ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool));

}  // namespace
}  // namespace crpc::stream_test
