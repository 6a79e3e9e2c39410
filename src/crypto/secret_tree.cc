#include "crypto/secret_tree.h"

#include <algorithm>

#include "crypto/openssl.h"

namespace crpc::detail {
namespace {

/// Returns the end of `nodes` if `index` is erased.
auto find_tree_node(auto& nodes, std::uint32_t index) {
  auto node = nodes.upper_bound(index);
  return node == nodes.begin() || (--node)->second.end_index <= index ? nodes.end() : node;
}

std::uint32_t compute_split_index(std::uint64_t first_index, std::uint64_t end_index) {
  return static_cast<std::uint32_t>(std::min(2 * first_index + 1, (first_index + end_index) / 2));
}

}  // namespace

std::size_t SecretTree::count_steps(std::uint32_t index) const {
  const auto node = find_tree_node(nodes_, index);
  if (node == nodes_.end()) return 0;
  std::size_t step_count = 0;
  for (std::uint64_t first_index = node->first, end_index = node->second.end_index;
       end_index - first_index > 1; ++step_count) {
    const std::uint32_t split_index = compute_split_index(first_index, end_index);
    (index < split_index ? end_index : first_index) = split_index;
  }
  return step_count;
}

const ResumptionSecret* SecretTree::derive_secret(std::uint32_t index) {
  auto node = find_tree_node(nodes_, index);
  if (node == nodes_.end()) return nullptr;
  while (node->second.end_index - node->first > 1) {
    auto& [end_index, secret] = node->second;
    const std::uint32_t split_index = compute_split_index(node->first, end_index);
    // The context of an Hmac retains its key, so it must not outlive the node.
    Hmac hmac(secret->bytes);
    const ResumptionSecret lower_secret{hmac.compute_digest({as_bytes("crpc lower secrets")})};
    const ResumptionSecret upper_secret{hmac.compute_digest({as_bytes("crpc upper secrets")})};
    const auto upper_node =
        nodes_.emplace_hint(std::next(node), split_index, Node{end_index, store_secret(upper_secret)});
    end_index = split_index;
    *secret = lower_secret;
    if (index >= split_index) node = upper_node;
  }
  return node->second.secret.get();
}

}  // namespace crpc::detail
