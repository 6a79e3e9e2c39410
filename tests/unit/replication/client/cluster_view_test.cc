// Sequences of shard maps that the simulated replicas cannot send, such as those of release 0.2.0.

#include "replication/client/cluster_view.h"

#include <gtest/gtest.h>

namespace crpc::replication::detail {
namespace {

TEST(ClusterViewTest, KnownReplicaWithoutAnIdentityReportsATakeoverDespiteADiscardedId) {
  constexpr std::uint64_t kClusterId = 5;
  constexpr std::uint64_t kDiscardedId = 7;
  const std::vector replicas{Address::resolve("127.0.0.1:1"), Address::resolve("127.0.0.1:2")};
  const auto make_map = [&](std::uint64_t cluster_id, std::uint64_t epoch) {
    return ShardMap{cluster_id, 1, {{0, epoch, 1, replicas[epoch % 2], replicas, cluster_id}}, {}};
  };
  ClusterView view(0, replicas);
  ShardMap map = make_map(kClusterId, 2);
  map.identity = ShardMapIdentity{.epoch = 2};
  ASSERT_TRUE(view.accept_map(map, replicas[0], replicas));
  ASSERT_TRUE(view.pin_shard(0, kClusterId));

  map = make_map(kDiscardedId, 3);
  EXPECT_FALSE(view.accept_map(map, Address::resolve("127.0.0.1:3"), replicas));
  EXPECT_TRUE(view.accept_map(map, replicas[1], replicas));
  EXPECT_EQ(map.shards.front().cluster_id, kClusterId);
  map = make_map(kDiscardedId, 2);
  EXPECT_TRUE(view.accept_map(map, replicas[0], replicas));
  EXPECT_EQ(view.find_location(0).value_or(ShardLocation()).primary, replicas[1]);

  map = make_map(kDiscardedId, 4);
  map.identity = ShardMapIdentity{.epoch = 4};
  EXPECT_FALSE(view.accept_map(map, replicas[1], replicas));
}

/// The parameter says whether the seeds' host names have addresses when the sessions are opened.
class InheritedViewTest : public ::testing::TestWithParam<bool> {};

TEST_P(InheritedViewTest, MovesOnlyToTheClusterOfASeed) {
  constexpr std::uint64_t kClusterId = 5;
  constexpr std::uint64_t kOtherId = 7;
  const std::vector replicas{Address::resolve("127.0.0.1:1"), Address::resolve("127.0.0.1:2")};
  const std::vector seeds{Address::resolve("127.0.0.1:3")};
  const auto make_map = [&](std::uint64_t cluster_id) {
    ShardMap map{cluster_id, 1, {{0, 2, 1, replicas[0], replicas, cluster_id}}, {}};
    map.identity = ShardMapIdentity{.epoch = 2};
    return map;
  };
  const std::vector first_seeds = GetParam() ? seeds : std::vector<Address>();
  const ShardMap own_map = make_map(kClusterId);
  const TimePoint start_time{std::chrono::hours(1)};
  const auto idle_view = ClusterView::find_or_create(&seeds, "bank", first_seeds, &own_map, start_time);
  const auto view =
      ClusterView::find_or_create(&seeds, "bank", first_seeds, nullptr, start_time + std::chrono::seconds(1));
  ASSERT_NE(view, idle_view);

  ShardMap other_map = make_map(kOtherId);
  EXPECT_FALSE(view->accept_map(other_map, seeds[0], seeds));
  EXPECT_FALSE(view->accept_map(other_map, replicas[1], seeds));
  EXPECT_EQ(view->get_expected_cluster_id(0), kClusterId);
  EXPECT_TRUE(view->accept_map(other_map, seeds[0], seeds));
  EXPECT_EQ(view->get_expected_cluster_id(0), kOtherId);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAddresses, InheritedViewTest, ::testing::Bool());

}  // namespace
}  // namespace crpc::replication::detail
