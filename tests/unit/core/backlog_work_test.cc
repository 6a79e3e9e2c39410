// A poll does a bounded part of the work on a backlog.

#include <map>
#include <set>

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class BacklogWorkTest : public SimulationTest {
 protected:
  static constexpr std::uint32_t kCallCount = 40'000;
  /// The last 2,048 calls of a backlog may fail together.
  static constexpr std::size_t kMaxCompletionsPerPoll = 2600;

  CallId submit_counted_call(const CallOptions& options) {
    return session.call(kEcho, request, options, [this](const CallResult& result) {
      ++status_counts[result.status];
      ++completion_count;
      max_completions_per_poll = std::max(max_completions_per_poll,
                                          ++poll_completion_counts_[simulation.get_statistics().poll_count]);
    });
  }
  std::vector<testing::Node*> open_balanced_session() {
    std::vector<testing::Node*> servers{&add_server(), &add_server()};
    client = &add_client();
    session = client->get_endpoint().open_session(
        ServerName({servers[0]->get_address(), servers[1]->get_address()}),
        {.max_queued_calls = kCallCount,
         .service_name = ServiceName::make_unnamed(),
         .balancing_policy = BalancingPolicy::kFewestOutstanding});
    for (int count = 0; count < 100; ++count) submit_call(kEcho, "a");
    simulation.run_for(10ms);
    execution_count = 0;
    return servers;
  }
  void wait_for_counted_calls() {
    wait_until([this] { return completion_count == kCallCount; });
  }

  Buffer request;
  std::map<Status, std::size_t> status_counts;
  std::size_t completion_count = 0;
  std::size_t max_completions_per_poll = 0;

 private:
  std::map<std::uint64_t, std::size_t> poll_completion_counts_;
};

// Virtual time does not include the library's own work, so this counts the calls that one poll moves.
TEST_F(BacklogWorkTest, BacklogMovesToAnotherServerInShortPolls) {
  const std::vector<testing::Node*> servers = open_balanced_session();
  for (testing::Node* node : servers) node->pause();
  for (std::uint32_t count = 0; count < kCallCount; ++count)
    session.call(kEcho, ByteView(), {.timeout = 10s, .wait_for_ready = true}, [](const CallResult&) {});
  const auto count_queued_calls = [&] {
    std::size_t count = 0;
    for (const ConnectionInfo& connection : client->get_endpoint().list_connections())
      if (connection.peer == servers[0]->get_address()) count = connection.queued_calls;
    return count;
  };
  simulation.run_for(1ms);
  std::size_t queued_count = count_queued_calls();
  ASSERT_GT(queued_count, kCallCount / 4);

  servers[1]->resume();
  std::size_t max_moved_count = 0;
  wait_until([&] {
    const std::size_t previous_count = std::exchange(queued_count, count_queued_calls());
    max_moved_count = std::max(max_moved_count, previous_count - std::min(previous_count, queued_count));
    return queued_count == 0;
  });
  EXPECT_LE(max_moved_count, 2048U);
}

TEST_F(BacklogWorkTest, BacklogOfADrainingServerMovesInsteadOfFailing) {
  const std::vector<testing::Node*> servers = open_balanced_session();
  for (std::uint32_t count = 0; count < kCallCount; ++count) submit_counted_call({.timeout = 10s});
  servers[0]->get_endpoint().start_drain();
  wait_for_counted_calls();
  // The server refuses the calls that had slots.
  EXPECT_EQ(status_counts[Status::kServerDraining], detail::kDefaultSlotCount);
  EXPECT_EQ(status_counts[Status::kOk], kCallCount - detail::kDefaultSlotCount);
}

TEST_F(BacklogWorkTest, BacklogOfADownServerFailsInShortPolls) {
  start_nodes({}, {}, {.max_queued_calls = kCallCount});
  server->pause();
  for (std::uint32_t count = 0; count < kCallCount; ++count)
    submit_counted_call({.timeout = 60s, .wait_for_ready = count % 4 == 0});
  wait_until([this] { return completion_count >= kCallCount / 4 * 3; });
  EXPECT_EQ(status_counts[Status::kUnavailable], kCallCount / 4 * 3);
  server->resume();
  wait_for_counted_calls();
  EXPECT_EQ(status_counts[Status::kOk], kCallCount / 4);
  EXPECT_LE(max_completions_per_poll, kMaxCompletionsPerPoll);
}

TEST_F(BacklogWorkTest, CallsThatAreTooLargeForTheServerFailInShortPolls) {
  start_nodes({.limits = {.max_message_bytes = 2048}}, {}, {.max_queued_calls = kCallCount});
  request = Buffer(2049);
  for (std::uint32_t count = 0; count < kCallCount / 4; ++count) submit_counted_call({.timeout = 60s});
  wait_until([this] { return completion_count == kCallCount / 4; });
  EXPECT_EQ(status_counts[Status::kRequestTooLarge], kCallCount / 4);
  EXPECT_LE(max_completions_per_poll, kMaxCompletionsPerPoll);
}

TEST_F(BacklogWorkTest, RefusedHandshakeFailsABacklogInShortPolls) {
  start_nodes({}, {}, {.max_queued_calls = kCallCount, .service_name = "other"});
  for (std::uint32_t count = 0; count < kCallCount; ++count) submit_counted_call({.timeout = 60s});
  wait_for_counted_calls();
  EXPECT_EQ(status_counts[Status::kWrongService], kCallCount);
  EXPECT_LE(max_completions_per_poll, kMaxCompletionsPerPoll);
}

TEST_F(BacklogWorkTest, ClosedSessionFailsItsBacklogInShortPollsAndSendsNoneOfIt) {
  open_balanced_session();
  for (std::uint32_t count = 0; count < kCallCount; ++count) submit_counted_call({.timeout = 10s});
  session.close();
  wait_for_counted_calls();
  simulation.run_for(10ms);
  EXPECT_EQ(status_counts[Status::kClosed], kCallCount);
  EXPECT_EQ(execution_count, 0);
  EXPECT_LE(max_completions_per_poll, kMaxCompletionsPerPoll);
}

// The callbacks need 400 ms in all, and the call with the short timeout is the last of the queue.
TEST_F(BacklogWorkTest, CallExpiresOnTimeWhileItsSessionCloses) {
  start_nodes({}, {}, {.max_queued_calls = kCallCount + 1});
  for (std::uint32_t count = 0; count < kCallCount; ++count) {
    session.call(kEcho, ByteView(), {.timeout = 60s},
                 [this](const CallResult& /*result*/) { client->consume_cpu_time(10us, 0); });
  }
  const TimePoint deadline = client->get_endpoint().get_time() + 20ms;
  std::optional<TimePoint> end_time;
  session.call(kEcho, ByteView(), {.deadline = deadline}, [&](const CallResult& result) {
    EXPECT_EQ(result.status, Status::kClosed);
    end_time = client->get_endpoint().get_time();
  });
  session.close();
  wait_until([&] { return end_time.has_value(); });
  EXPECT_LT(*end_time - deadline, 6ms);
}

// The callbacks need 400 ms in all, so many calls must fail ahead of their turn to meet their deadlines.
TEST_F(BacklogWorkTest, EveryCallOfAClosedBacklogEndsAsClosed) {
  start_nodes({}, {}, {.max_queued_calls = kCallCount});
  CallId last_id = 0;
  for (std::uint32_t index = 0; index < kCallCount; ++index) {
    last_id = session.call(kEcho, ByteView(), {.timeout = index < kCallCount / 2 ? 60s : 300ms},
                           [this](const CallResult& result) {
                             ++status_counts[result.status];
                             ++completion_count;
                             client->consume_cpu_time(10us, 0);
                           });
  }
  session.close();
  wait_until([this] { return completion_count > 0; });
  session.cancel(last_id);
  wait_for_counted_calls();
  EXPECT_THAT(status_counts, ::testing::ElementsAre(::testing::Pair(Status::kClosed, kCallCount)));
}

TEST_F(BacklogWorkTest, SecondServerTakesItsShareFromTheLatestOfUnorderedDeadlines) {
  start_nodes({}, {.limits = {.max_queued_calls = kCallCount}}, {.max_queued_calls = kCallCount});
  server->pause();
  std::map<Status, std::set<Duration>> timeouts;
  for (std::uint32_t index = 0; index < kCallCount; ++index) {
    const Duration timeout = 1s + index * 7919 % kCallCount * 20us;
    session.call(kEcho, ByteView(), {.timeout = timeout, .wait_for_ready = true},
                 [&, timeout](const CallResult& result) { timeouts[result.status].insert(timeout); });
  }
  session = client->open_session(add_server());
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  server->resume();
  wait_until(
      [&] { return timeouts[Status::kOk].size() + timeouts[Status::kQueueFull].size() == kCallCount; });
  ASSERT_GT(timeouts[Status::kQueueFull].size(), kCallCount / 10);
  EXPECT_LT(*timeouts[Status::kOk].rbegin(), *timeouts[Status::kQueueFull].begin());
}

TEST_F(BacklogWorkTest, DestructionEndsTheRestOfAClosedBacklog) {
  start_nodes({}, {}, {.max_queued_calls = kCallCount});
  for (std::uint32_t count = 0; count < kCallCount; ++count) submit_counted_call({.timeout = 10s});
  session.close();
  wait_until([this] { return completion_count > 0; });
  client->stop();
  EXPECT_EQ(status_counts[Status::kClosed], kCallCount);
}

TEST_F(BacklogWorkTest, CancellationFindsCallsThatHaveMovedAndNoCallOfAnotherSession) {
  const std::vector<testing::Node*> servers = open_balanced_session();
  const Session other_session = client->open_session(*servers[1]);
  servers[0]->pause();
  simulation.set_link(*client, *servers[1], {.latency = 2ms});
  std::vector<CallId> ids;
  for (std::uint32_t count = 0; count < kCallCount; ++count)
    ids.push_back(submit_counted_call({.timeout = 60s, .wait_for_ready = true}));
  simulation.run_for(200ms);
  ASSERT_LT(completion_count, kCallCount / 8);
  // The first calls of both servers may have completed.
  for (std::size_t index = kCallCount / 2; index < kCallCount; ++index)
    (index % 2 == 0 ? session : other_session).cancel(ids[index]);
  servers[0]->resume();
  wait_for_counted_calls();
  EXPECT_EQ(status_counts[Status::kCancelled], kCallCount / 4);
  EXPECT_EQ(status_counts[Status::kOk], kCallCount / 4 * 3);
}

}  // namespace
}  // namespace crpc::test
