#include "crypto/secret_tree.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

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

TEST(SecretTreeTest, ForkedChildDerivesNoSecretOfAnInheritedTreeButThoseOfItsOwn) {
  const ResumptionSecret root{{std::byte{1}}};
  SecretTree reference_tree(root);
  const std::array expected_secrets{take_secret(reference_tree, 0), take_secret(reference_tree, 1)};
  SecretTree root_tree(root);
  SecretTree split_tree(root);
  split_tree.derive_secret(0);

  const pid_t child_pid = fork();
  ASSERT_GE(child_pid, 0);
  if (child_pid == 0) {
    SecretTree own_tree(root);
    int error_count = 0;
    for (const std::uint32_t index : {0U, 1U}) {
      for (SecretTree* const tree : {&root_tree, &split_tree, &own_tree})
        error_count +=
            (take_secret(*tree, index).bytes == expected_secrets[index].bytes) != (tree == &own_tree);
    }
    _exit(error_count);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child_pid, &status, 0), child_pid);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(take_secret(split_tree, 1).bytes, expected_secrets[1].bytes);
}

class ResumptionTableTest : public ::testing::Test {
 protected:
  ResumptionTableTest() { table.add_connection(7, {}); }

  bool resume_connection(std::uint32_t index) {
    SecretTree tree({});
    Resumption client(take_secret(tree, index), key_ring, hello.header.key_id, hello.handshake);
    return table.accept_request(client.write_request(7, index), hello, key_ring).has_value();
  }

  const KeyRing key_ring{ClusterKey::generate()};
  const Hello hello{.header = {DatagramType::kHello, key_ring.get_key_ids().front()}};
  ResumptionTable table;
};

TEST_F(ResumptionTableTest, ScatteredIndicesStayWithinTheStepBudget) {
  constexpr std::uint32_t kRequestCount = 200;
  std::size_t success_count = 0;
  for (std::uint32_t count = 1; count <= kRequestCount; ++count)
    success_count += resume_connection(count << 24);
  // A step adds a node, and a success erases one.
  EXPECT_LE(table.count_nodes() + success_count - 1,
            ResumptionTable::kMaxStepBudget + kRequestCount * ResumptionTable::kStepsPerRequest);
  for (std::uint32_t index = 0; index < 100; ++index) EXPECT_TRUE(resume_connection(index));
}

TEST_F(ResumptionTableTest, AllIndicesResumeIfSocketsHandleTheirSharesOneAfterAnother) {
  constexpr std::uint32_t kSocketCount = 32;
  for (std::uint32_t socket_index = 0; socket_index < kSocketCount; ++socket_index) {
    for (std::uint32_t index = socket_index; index < 2000; index += kSocketCount)
      ASSERT_TRUE(resume_connection(index)) << index;
  }
}

TEST_F(ResumptionTableTest, ScatteredIndicesStayWithinTheNodeLimit) {
  for (std::uint32_t count = 1; count <= 1000; ++count) {
    // Each refusal raises the step budget.
    for (int refusal_count = 0; !resume_connection(count << 20); ++refusal_count) ASSERT_LT(refusal_count, 8);
  }
  EXPECT_EQ(table.count_nodes(), ResumptionTable::kNodesPerTree + ResumptionTable::kSharedNodeCount);
  EXPECT_FALSE(resume_connection(1000 << 20));
  EXPECT_FALSE(resume_connection(0));
  table.remove_connection(7);
  EXPECT_EQ(table.count_nodes(), 0U);
  EXPECT_FALSE(resume_connection(kLastSecretIndex));
}

}  // namespace
}  // namespace crpc::detail
