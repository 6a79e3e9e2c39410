#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "crypto/resumption_secret.h"

namespace crpc::detail {

/// Derives numbered single-use secrets from one root, in any order. Nothing that it keeps yields a secret
/// that it has erased, so its memory reveals no earlier connection.
///
/// It is the binary tree of Goldreich, Goldwasser and Micali. A node covers a range of indices, and is erased
/// when its two children are derived. Low indices are near the root, so the first secret costs one step.
class SecretTree {
 public:
  static constexpr std::uint64_t kEndIndex = std::uint64_t{1} << 32;

  explicit SecretTree(const ResumptionSecret& root) {
    nodes_.emplace(0, Node{kEndIndex, store_secret(root)});
  }

  bool empty() const { return nodes_.empty(); }
  /// Returns the lowest index that is not erased. The tree is not empty.
  std::uint32_t get_first_index() const { return nodes_.begin()->first; }
  /// Returns how many nodes derive_secret of `index` would split: at most 63.
  std::size_t count_steps(std::uint32_t index) const;
  /// Returns null if `index` is erased. The result is valid until that.
  const ResumptionSecret* derive_secret(std::uint32_t index);
  /// Follows derive_secret of `index`.
  void erase_secret(std::uint32_t index) { nodes_.erase(index); }

  /// It grows with the gaps between the erased indices.
  std::size_t get_node_count() const { return nodes_.size(); }
  /// Erases the secrets of the node with the lowest indices. The tree is not empty.
  void erase_first_node() { nodes_.erase(nodes_.begin()); }

 private:
  struct Node {
    std::uint64_t end_index;
    StoredSecret secret;
  };

  /// By first index.
  std::map<std::uint32_t, Node> nodes_;
};

}  // namespace crpc::detail
