// Open bugs of the expiry of queued calls.

#include <gtest/gtest-spi.h>

#include "unit/core/backlog_fixtures.h"

namespace crpc::test {
namespace {

using KnownIssueBacklogTest = BacklogExpiryTest;

TEST_F(KnownIssueBacklogTest, FirstBurstWithVerySlowCallbacksFinishesByItsDeadline) {
  simulation.run_for(2s);
  refusal_cost = timeout_cost = 50us;
  submit_to_dead_server(5000, 1s);
  wait_for_dead_calls();
  EXPECT_LT(max_lateness, 150ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_lateness, 5ms), "max_lateness");
}

using KnownIssueQueuedTimeoutTest = QueuedTimeoutTest;

TEST_F(KnownIssueQueuedTimeoutTest, EachOfManyQueuedCallsTimesOutAtItsDeadline) {
  const Duration max_error = measure_max_timeout_error();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_error, 1us), "max_error");
}

using KnownIssueBalancedBacklogTest = SimulationTest;

// Virtual time does not include the library's own work, so this counts the calls that one poll moves.
TEST_F(KnownIssueBalancedBacklogTest, BacklogMovesToAnotherServerInShortPolls) {
  constexpr std::uint32_t kCallCount = 40'000;
  const std::vector<testing::Node*> servers{&add_server(), &add_server()};
  client = &add_client();
  session =
      client->get_endpoint().open_session(ServerName({servers[0]->get_address(), servers[1]->get_address()}),
                                          {.max_queued_calls = kCallCount,
                                           .service_name = ServiceName::make_unnamed(),
                                           .balancing_policy = BalancingPolicy::kFewestOutstanding});
  for (int count = 0; count < 100; ++count) submit_call(kEcho, "a");
  simulation.run_for(10ms);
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_moved_count, 2048U), "max_moved_count");
}

}  // namespace
}  // namespace crpc::test
