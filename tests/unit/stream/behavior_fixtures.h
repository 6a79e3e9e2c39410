// Streams in virtual time, whose server appends each message to a log.

#pragma once

#include "unit/stream/stream_fixture.h"

namespace crpc::stream_test {

class StreamTest : public ::testing::Test {
 protected:
  /// Starts a server whose streams append to `log`, and continue at its end.
  testing::Node& add_server(const StreamLimits& limits = {}, ServerOptions options = {}) {
    options.service_name = ServiceName::make_unnamed();
    return simulation.add_service(
        [this, limits](Server& server, Client&) {
          latest_server = &server;
          register_stream(
              server, kStream, [this](ServerCall& call) { return accept_stream(call); }, {}, limits);
          return nullptr;
        },
        options);
  }

  StreamHandler accept_stream(ServerCall& call) {
    if (on_open) on_open(call);
    if (!call) return {};
    return {[this, token = handler_token](StreamMessage& message) { return apply_message(message); },
            log.size()};
  }

  Task<> apply_message(StreamMessage& message) {
    const std::string text(as_text(message.get_bytes()));
    if (on_message) on_message();
    if (handler_time > 0s) co_await sleep_for(handler_time);
    if (text == "reject") co_return message.reject("the disk is full", 28);
    EXPECT_EQ(message.get_position(), log.size());
    log.push_back(text);
    if (text == "throw") throw std::runtime_error("the index is corrupt");
  }

  StreamWriter open_writer(const testing::Node& server, const StreamOptions& options = {}) {
    return sync_wait(open_stream(client.open_session(server), kStream, options));
  }

  static void write_texts(const StreamWriter& writer, const std::vector<std::string>& texts) {
    for (const std::string& text : texts) ASSERT_TRUE(writer.try_write(as_bytes(text)));
  }

  /// Returns one letter for each written message: applied, unknown or not applied.
  static std::string format_outcomes(const StreamProgress& progress) {
    std::string letters;
    for (StreamPosition position = 0; position < progress.write_position; ++position) {
      const Execution execution = progress.get_execution(position);
      letters += execution == Execution::kExecuted ? 'A' : execution == Execution::kUnknown ? '?' : 'N';
    }
    return letters;
  }

  long count_handlers() const { return handler_token.use_count() - 1; }

  std::vector<std::string> log;
  Duration handler_time{};
  std::function<void(ServerCall&)> on_open;
  std::function<void()> on_message;
  std::shared_ptr<int> handler_token = std::make_shared<int>();
  Server* latest_server = nullptr;
  testing::Simulation simulation;
  testing::Node& client = simulation.add_client({.log = discard_log});
};

/// A stream whose session has no free slot, so that its next message waits in the queue.
class QueuedStreamTest : public StreamTest {
 protected:
  static constexpr std::size_t kRequestBytes = 60'000;

  void SetUp() override {
    server.pause();
    session.call(kStream + 1, ByteView{}, {}, [](const CallResult&) {});
    simulation.run_for(1ms);
  }
  void queue_call() {
    session.call(kStream + 1, as_bytes(request), {},
                 [status = call_status](const CallResult& result) { *status = result.status; });
    simulation.run_for(1ms);
  }
  void queue_message() {
    ASSERT_TRUE(writer.try_write(as_bytes(request)));
    simulation.run_for(1ms);
  }
  std::uint64_t get_queued_bytes() { return caller.get_endpoint().get_statistics().queued_bytes; }

  const std::string request = std::string(kRequestBytes, 'a');
  const std::shared_ptr<std::optional<Status>> call_status = std::make_shared<std::optional<Status>>();
  testing::Node& server = add_server();
  testing::Node& caller = simulation.add_client({.limits = {.max_queued_bytes = 100'000}});
  const Session session = caller.open_session(server, {.slot_count = 1});
  const StreamWriter writer = sync_wait(open_stream(session, kStream));
};

}  // namespace crpc::stream_test
