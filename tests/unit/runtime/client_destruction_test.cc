// What a Client's thread still has to do when its destructor starts.

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class ClientDestructionTest : public LoopbackTest {
 protected:
  void block_client_thread() {
    session.get_backend().post_continuation([this] { blocker.block_thread(); });
    blocker.wait_until_blocked();
  }

  /// Returns once ~Client has asked its thread to stop.
  [[nodiscard]] std::jthread start_destruction() {
    std::jthread thread([this] { client.reset(); });
    EXPECT_TRUE(wait_until([this] { return !session.get_backend().post_continuation([] {}); }));
    return thread;
  }
};

TEST_F(ClientDestructionTest, CancellationOfACallInBackoffWaitsBehindAFullRing) {
  constexpr std::size_t kCallCount = 5000;
  start_and_connect();
  session = make_retrying_session(session, {.initial_backoff = 1h, .max_backoff = 1h});
  Collector<CallResult> cancelled_results;
  const CallId id = session.call(kDefer, ByteView{}, {.timeout = 10h}, cancelled_results.make_callback());
  deferred_calls.take_value().refuse("busy");
  ASSERT_TRUE(wait_until([this] { return client->get_statistics().calls_failed == 1; }));
  ASSERT_THAT(call_text(kEcho, "a"), HasResponse("a"));  // The backoff has started by now.

  block_client_thread();
  std::atomic<std::size_t> completion_count = 0;
  for (std::size_t count = 0; count < kCallCount; ++count)
    session.call(kEcho, ByteView{}, kCallOptions, [&](const CallResult&) { ++completion_count; });
  session.cancel(id);
  std::jthread destroying_thread = start_destruction();
  blocker.release_thread();
  destroying_thread.join();
  EXPECT_THAT(cancelled_results.take_value(), IsRefusal(Status::kCancelled));
  EXPECT_EQ(completion_count, kCallCount);
}

TEST_F(ClientDestructionTest, FullQueueRefusesCallsAndMessagesAsClosed) {
  create_server();
  register_stream(*server, kCustom, [](ServerCall&) {
    return [](StreamMessage&) -> Task<> { [[maybe_unused]] const bool has_slept = co_await sleep_for(1h); };
  });
  start_and_connect();
  session = client->open_session(
      server->get_local_address(),
      {.slot_count = 2, .max_queued_calls = 4, .service_name = ServiceName::make_unnamed()});
  const StreamWriter writer = sync_wait(open_stream(session, kCustom, {.timeout = kTestTimeout}));
  ASSERT_TRUE(writer.try_write(as_bytes("first")));
  ASSERT_TRUE(wait_until([this] { return server->get_statistics().deferred_calls == 1; }));
  // Only a refusal by the submitting thread runs its callback there.
  std::atomic<bool> is_queue_full = false;
  ASSERT_TRUE(wait_until([&] {
    session.call(kDefer, ByteView{}, kCallOptions, [&](const CallResult&) {
      if (Endpoint::get_current() == nullptr) is_queue_full = true;
    });
    return is_queue_full.load();
  }));

  block_client_thread();
  std::jthread destroying_thread = start_destruction();
  submit_text(kEcho, "");
  EXPECT_THAT(results.take_current_values(), ElementsAre(IsRefusal(Status::kClosed)));
  EXPECT_TRUE(writer.try_write(as_bytes("second")));
  blocker.release_thread();
  destroying_thread.join();
  const StreamProgress progress = sync_wait(writer.wait_for_end());
  EXPECT_EQ(progress.status, Status::kClosed);
  EXPECT_EQ(progress.get_execution(1), Execution::kNotExecuted);
}

}  // namespace
}  // namespace crpc::test
