// Open bugs that keep a healthy shard far below its capacity.

#include <gtest/gtest-spi.h>

#include "known_issues/shard_load_fixture.h"

namespace crpc::replication::test {
namespace {

using KnownIssueShardRateTest = ShardLoadFixture;

// See journal/bugs/jitter-slows-rebuild.md.
TEST_F(KnownIssueShardRateTest, JitterSlowsARebuildLittleMoreThanAConstantDelay) {
  constexpr std::size_t kItemCount = 64;
  configure_replica = {};
  start_shard();
  for (std::size_t index = 0; index < kItemCount; ++index) append_item(std::string(256 << 10, 'x'));
  const auto measure_rebuild_ms = [this](const FaultOptions& faults) {
    simulation.set_default_link({.faults = faults});
    const TimePoint start_time = simulation.get_time();
    get_node(2).restart();
    EXPECT_TRUE(simulation.run_until([this] { return get_state(2).items.size() == kItemCount; }, 60s));
    const Duration duration = simulation.get_time() - start_time;
    wait_until_healthy();
    return duration / 1ms;
  };
  const auto delayed_ms = measure_rebuild_ms({.delay = 1ms});
  ASSERT_LT(delayed_ms, 250);
  const auto jittered_ms = measure_rebuild_ms({.jitter = 1ms});
  ASSERT_EQ(simulation.get_statistics().link_drops, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(jittered_ms, 3 * delayed_ms), "jittered_ms");
}

}  // namespace
}  // namespace crpc::replication::test
