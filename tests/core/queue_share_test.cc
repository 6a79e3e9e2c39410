#include <gtest/gtest-spi.h>

#include "core/simulation_fixture.h"

namespace crpc::test {
namespace {

class QueueShareTest : public SimulationTest {
 public:
  /// Fills the endpoint's queue with calls to a dead server, and then sends a burst to a healthy one.
  void expect_healthy_server_to_be_served(const Limits& limits, const std::string& limit_name) {
    const std::string request = make_payload(100);
    start_nodes({}, {.limits = limits});
    server->crash();
    const Session healthy_session = client->open_session(add_server());
    while (submit_call(kEcho, request).completions.empty()) ASSERT_LT(calls.size(), 1000U);
    EXPECT_THAT(calls.back().completions, ElementsAre(match_refusal(Status::kQueueFull, limit_name)));
    EXPECT_GT(calls.size(), 800U);

    session = healthy_session;
    std::vector<const TrackedCall*> burst(64);
    for (const TrackedCall*& call : burst) call = &submit_call(kEcho, request);
    for (const TrackedCall* call : burst) EXPECT_THAT(wait_for_completion(*call), HasResponse(request));
  }
};

TEST_F(QueueShareTest, DeadServerLeavesBytesToOtherServers) {
  expect_healthy_server_to_be_served({.max_queued_bytes = 99'000}, "max_queued_bytes is 99000");
}

TEST_F(QueueShareTest, DeadServerLeavesCallsToOtherServers) {
  expect_healthy_server_to_be_served({.max_queued_calls = 990}, "max_queued_calls is 990");
}

using KnownIssueQueueShareTest = SimulationTest;

TEST_F(KnownIssueQueueShareTest, SessionOpenedBehindAFullQueueIsServed) {
  start_nodes({}, {.limits = {.max_queued_calls = 990}});
  server->crash();
  while (submit_call(kEcho, "a").completions.empty()) ASSERT_LT(calls.size(), 1000U);
  session = client->open_session(add_server());
  const auto& completion = wait_for_completion(submit_call(kEcho, "a"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(completion, HasResponse("a")), "queue is full");
}

}  // namespace
}  // namespace crpc::test
