// A thread that stops in the middle of submitting a call to a Client.

#include <fstream>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

/// Passes results to a Collector, and runs `on_move` whenever the submitting thread moves it.
struct MoveObservingCallback {
  MoveObservingCallback(Collector<CallResult>& collector, const std::function<void()>& function)
      : results(collector), on_move(function) {}
  MoveObservingCallback(MoveObservingCallback&& other) noexcept
      : results(other.results), on_move(other.on_move), submitter_id(other.submitter_id) {
    if (std::this_thread::get_id() == submitter_id) on_move();
  }
  void operator()(const CallResult& result) const { results.add_value(result); }

  Collector<CallResult>& results;
  const std::function<void()>& on_move;
  std::thread::id submitter_id = std::this_thread::get_id();
};

class PreemptedSubmitterTest : public LoopbackTest {
 protected:
  /// Stops a thread between its reservation in the submission ring and its commit, where the last move of the
  /// callback is.
  void SetUp() override {
    start_and_connect();
    client->run_on_endpoints([this](Endpoint&, std::size_t) { endpoint_thread_id = gettid(); });
    submitter_ = std::jthread([this] {
      int move_count = 0;
      session.call(kEcho, as_bytes("first"), kCallOptions,
                   MoveObservingCallback(results, [&] { ++move_count; }));
      EXPECT_THAT(results.take_value(), HasResponse("first"));
      session.call(kEcho, as_bytes("preempted"), kCallOptions, MoveObservingCallback(results, [&] {
                     if (--move_count == 0) blocker.block_thread();
                   }));
    });
    blocker.wait_until_blocked();
  }

  void TearDown() override {
    if (submitter_.joinable()) release_submitter();
    LoopbackTest::TearDown();
  }

  void release_submitter() {
    EXPECT_EQ(results.get_count(), 0U);
    blocker.release_thread();
    submitter_.join();
    EXPECT_THAT(results.take_value(), HasResponse("preempted"));
  }

  pid_t endpoint_thread_id = 0;

 private:
  std::jthread submitter_;
};

TEST_F(PreemptedSubmitterTest, DelaysNoCallOfAnotherThread) {
  for (int index = 0; index < 100; ++index) ASSERT_THAT(call_text(kEcho, "a"), HasResponse("a"));
  EXPECT_EQ(session.call_blocking(kDefer, ByteView{}, {.timeout = 20ms}).status, Status::kTimeout);
  std::atomic<bool> has_capacity{false};
  session.notify_on_capacity(1, [&] { has_capacity = true; });
  EXPECT_TRUE(wait_until([&] { return has_capacity.load(); }));
}

TEST_F(PreemptedSubmitterTest, CapacityIsReportedOnlyAfterTheCommitOrAClose) {
  const std::string request(1400, 'a');
  CallResult result = call_text(kEcho, request);
  while (result.is_ok()) result = call_text(kEcho, request);
  ASSERT_EQ(result.status, Status::kQueueFull);
  const auto notification_count = std::make_shared<std::atomic<int>>(0);
  const Session other_session =
      client->open_session(server->get_local_address().to_string(), kUnnamedSession);
  for (const Session& target : {session, other_session})
    target.notify_on_capacity(request.size(), [notification_count] { ++*notification_count; });
  for (int index = 0; index < 10; ++index) client->run_on_endpoints([](Endpoint&, std::size_t) {});
  EXPECT_EQ(*notification_count, 0);
  other_session.close();
  EXPECT_TRUE(wait_until([&] { return *notification_count == 1; }));
  release_submitter();
  EXPECT_TRUE(wait_until([&] { return *notification_count == 2; }));
  EXPECT_THAT(call_text(kEcho, request), HasResponse(request));
}

// A thread that only yields never gives its core to a submitter of lower real-time priority.
TEST_F(PreemptedSubmitterTest, EndpointThreadSleepsWhileItWaitsForTheCommit) {
  const auto count_sleeps = [this] {
    std::ifstream status(fmt::format("/proc/self/task/{}/status", endpoint_thread_id));
    std::uint64_t count = 0;
    for (std::string word; status >> word;) {
      if (word == "voluntary_ctxt_switches:") status >> count;
    }
    return count;
  };
  ASSERT_THAT(call_text(kEcho, "a"), HasResponse("a"));
  const std::uint64_t initial_count = count_sleeps();
  EXPECT_TRUE(wait_until([&] { return count_sleeps() > initial_count + 20; }));
}

}  // namespace
}  // namespace crpc::test
