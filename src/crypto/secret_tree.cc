#include "crypto/secret_tree.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "crypto/openssl.h"

namespace crpc::detail {

ResumptionSecret::~ResumptionSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

const ResumptionSecret* SecretTree::derive_secret(std::uint32_t index) {
  auto node = nodes_.upper_bound(index);
  if (node == nodes_.begin() || (--node)->second.end_index <= index) return nullptr;
  while (node->second.end_index - node->first > 1) {
    const std::uint64_t first_index = node->first;
    const std::uint64_t end_index = node->second.end_index;
    const auto split_index =
        static_cast<std::uint32_t>(std::min(2 * first_index + 1, (first_index + end_index) / 2));
    // The context of an Hmac retains its key, so it must not outlive the node.
    Hmac hmac(node->second.secret.bytes);
    const Node lower_child{split_index, {hmac.compute_digest({as_bytes("crpc lower secrets")})}};
    const Node upper_child{end_index, {hmac.compute_digest({as_bytes("crpc upper secrets")})}};
    const auto upper_node = nodes_.emplace_hint(std::next(node), split_index, upper_child);
    node->second = lower_child;
    if (index >= split_index) node = upper_node;
  }
  return &node->second.secret;
}

}  // namespace crpc::detail
