#include "crypto/secret_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "core/server/resumption_table.h"

namespace crpc::detail {
namespace {

constexpr std::uint32_t kLastSecretIndex = SecretTree::kEndIndex - 1;

ResumptionSecret take_secret(SecretTree& tree, std::uint32_t index) {
  const ResumptionSecret secret = *tree.derive_secret(index);
  tree.erase_secret(index);
  return secret;
}

TEST(SecretTreeTest, SecretsAreDistinctIndependentOfTheOrderAndDerivedOnce) {
  std::vector<std::uint32_t> indices(1000);
  std::iota(indices.begin(), indices.end(), 0U);
  indices.insert(indices.end(), {1U << 31, kLastSecretIndex - 1, kLastSecretIndex});
  SecretTree ordered_tree({});
  std::map<std::uint32_t, std::array<std::byte, 32>> expected_secrets;
  for (const std::uint32_t index : indices) expected_secrets[index] = take_secret(ordered_tree, index).bytes;

  std::ranges::shuffle(indices, std::minstd_rand(1));
  SecretTree tree({});
  std::set<std::array<std::byte, 32>> secrets;
  for (const std::uint32_t index : indices) {
    EXPECT_EQ(take_secret(tree, index).bytes, expected_secrets[index]);
    EXPECT_TRUE(secrets.insert(expected_secrets[index]).second);
  }
  for (const std::uint32_t index : indices) EXPECT_EQ(tree.derive_secret(index), nullptr);
}

TEST(SecretTreeTest, UseInOrderKeepsALogarithmicNumberOfNodes) {
  SecretTree tree({});
  for (std::uint32_t index = 0; index < 10'000; ++index) {
    ASSERT_EQ(tree.get_first_index(), index);
    take_secret(tree, index);
    ASSERT_LE(tree.get_node_count(), std::size_t{1} + std::bit_width(index));
  }
}

TEST(ResumptionTableTest, ScatteredIndicesStayWithinTheNodeLimit) {
  const KeyRing key_ring(ClusterKey::generate());
  const Hello hello{.header = {DatagramType::kHello, key_ring.get_key_ids().front()}};
  ResumptionTable table;
  table.add_connection(7, {});
  const auto resume_connection = [&](std::uint32_t index) {
    SecretTree tree({});
    Resumption client(take_secret(tree, index), key_ring, hello.header.key_id, hello.handshake);
    return table.accept_request(client.write_request(7, index), hello, key_ring).has_value();
  };
  for (std::uint32_t count = 1; count <= 1000; ++count) ASSERT_TRUE(resume_connection(count << 20));
  EXPECT_EQ(table.count_nodes(), ResumptionTable::kNodesPerTree + ResumptionTable::kSharedNodeCount);
  EXPECT_FALSE(resume_connection(1000 << 20));
  EXPECT_FALSE(resume_connection(0));
  table.remove_connection(7);
  EXPECT_EQ(table.count_nodes(), 0U);
  EXPECT_FALSE(resume_connection(kLastSecretIndex));
}

}  // namespace
}  // namespace crpc::detail
