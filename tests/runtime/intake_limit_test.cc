#include "runtime/intake_limit.h"

#include <deque>

#include "runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

/// Returns the limits of a saturated thread after it has settled. The calls of a poll beyond `capacity` pass
/// through a queue 25 polls later.
std::vector<std::size_t> simulate_intake(std::size_t capacity) {
  detail::IntakeLimit limit;
  std::deque<std::size_t> queued_counts(25);
  std::vector<std::size_t> limits;
  for (int index = 0; index < 2000; ++index, queued_counts.pop_front()) {
    std::size_t call_count = 0;
    while (!limit.is_reached(call_count, 32 * call_count)) ++call_count;
    queued_counts.push_back(call_count - std::min(call_count, capacity));
    limit.record_poll(call_count, queued_counts.front());
    if (index >= 1000) limits.push_back(call_count);
  }
  return limits;
}

TEST(IntakeLimitTest, StaysNearCapacityOfConnections) {
  for (const std::size_t capacity : {350, 500, 800}) {
    EXPECT_THAT(simulate_intake(capacity),
                Each(AllOf(::testing::Gt(capacity / 2), ::testing::Lt(capacity * 6 / 5))));
  }
}

TEST(IntakeLimitTest, IsBoundedInBothDirections) {
  EXPECT_THAT(simulate_intake(0), Each(320U));
  EXPECT_THAT(simulate_intake(100'000), Each(1024U));
}

using RingBacklogTest = LoopbackTest;

TEST_F(RingBacklogTest, OnePollTakesBoundedRequestBytes) {
  constexpr std::size_t kCallCount = 1000;
  const std::string request(1024, 'x');
  start_and_connect({.thread_count = 1});
  Collector<std::uint64_t> submitted_counts;
  std::jthread thread([&] {
    client->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
      blocker.block_thread();
      endpoint.post_task([&] { submitted_counts.add_value(endpoint.get_statistics().calls_submitted); });
    });
  });
  blocker.wait_until_blocked();
  for (std::size_t index = 0; index < kCallCount; ++index) submit_text(kEcho, request);
  blocker.release_thread();
  EXPECT_EQ(submitted_counts.take_value(), detail::IntakeLimit::kMaxRequestBytes / request.size());
  EXPECT_THAT(results.take_values(kCallCount), Each(HasResponse(request)));
}

}  // namespace
}  // namespace crpc::test
