// Open bugs of the rule by which a primary hands over to a backup that more clients reach.

#include <gtest/gtest-spi.h>

#include "known_issues/shard_load_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssuePrimaryChoiceTest : public ShardLoadFixture {
 protected:
  /// Sets both directions between replica 0 and each of `nodes`.
  void set_primary_loss(const std::vector<crpc::testing::Node*>& nodes, double loss) {
    const crpc::testing::LinkOptions link{.latency = kLatency, .faults = {.loss = loss}};
    for (const crpc::testing::Node* node : nodes) {
      simulation.set_link(*node, get_node(0), link);
      simulation.set_link(get_node(0), *node, link);
    }
  }

  /// Returns once the shard has served `calls_per_second` from two clients without a failure.
  std::vector<crpc::testing::Node*> start_clients(double calls_per_second) {
    simulation.set_default_link({.latency = kLatency});
    start_shard();
    std::vector<crpc::testing::Node*> nodes{client, &simulation.add_client()};
    for (crpc::testing::Node* node : nodes) start_commands(*node, calls_per_second / 2);
    simulation.run_for(100ms);
    EXPECT_GT(measure_goodput(500ms), 0.9 * calls_per_second);
    EXPECT_EQ(wait_for_primary(), 0U);
    return nodes;
  }

  static constexpr Duration kLatency = 500us;
};

// See journal/bugs/lossy-primary-never-hands-over.md.
TEST_F(KnownIssuePrimaryChoiceTest, PrimaryWhoseLinkLosesAThirdHandsOver) {
  std::vector<crpc::testing::Node*> nodes = start_clients(10'000);
  nodes.insert(nodes.end(), {&get_node(1), &get_node(2)});
  set_primary_loss(nodes, 0.33);
  simulation.run_for(5s);
  const double goodput = measure_goodput(1s);
  ASSERT_GT(goodput, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput, 9000), "goodput");

  set_primary_loss({&get_node(1), &get_node(2)}, 0);
  transfer_primary(1);
  simulation.run_for(1500ms);
  EXPECT_GT(measure_goodput(500ms), 9000);
}

TEST_F(KnownIssuePrimaryChoiceTest, PrimaryThatNoClientReachesHandsOverWithinTheDefaultTimeout) {
  set_primary_loss(start_clients(1000), 1);
  measure_goodput(4s);
  ASSERT_NE(wait_for_primary(), 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_failures(), 0U), "count_failures");
}

}  // namespace
}  // namespace crpc::replication::test
