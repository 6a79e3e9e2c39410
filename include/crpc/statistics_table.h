#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

namespace crpc {
namespace detail {

/// Returns a copy of `text` that is valid until the process exits. Equal texts share one copy.
std::string_view intern_text(std::string_view text);

}  // namespace detail

/// Numbers by method or by key, in order of first use. Any thread can add and read rows. A row
/// keeps its address until the table is assigned to or destroyed.
template <class Values>
class StatisticsTable {
 public:
  struct Row : Values {
    std::uint64_t id = 0;
    std::string_view name;  ///< Valid until the process exits.
  };

  StatisticsTable() = default;
  StatisticsTable(const StatisticsTable& other) { *this += other; }
  StatisticsTable& operator=(StatisticsTable other) {
    other.head_ = head_.exchange(other.head_);
    return *this;
  }
  ~StatisticsTable() {
    for (Node* node = head_; node != nullptr;) delete std::exchange(node, node->next.load());
  }

  template <class Visitor>
  void visit_rows(Visitor visitor) const {
    for (const Node* node = head_; node != nullptr; node = node->next) visitor(node->row);
  }
  /// Returns the first row with `id`, or null.
  const Row* find_row(std::uint64_t id) const {
    for (const Node* node = head_; node != nullptr; node = node->next) {
      if (node->row.id == id) return &node->row;
    }
    return nullptr;
  }
  /// `name` must stay valid until the process exits.
  Row& find_or_add_row(std::uint64_t id, std::string_view name = {}) {
    std::unique_ptr<Node> new_node;
    for (std::atomic<Node*>* link = &head_;; link = &link->load()->next) {
      Node* node = *link;
      if (node == nullptr) {
        if (!new_node) new_node = std::make_unique<Node>();
        new_node->row.id = id;
        new_node->row.name = name;
        if (link->compare_exchange_strong(node, new_node.get())) return new_node.release()->row;
      }
      if (node->row.id == id && node->row.name == name) return node->row;
    }
  }

  StatisticsTable& operator+=(const StatisticsTable& other) {
    other.visit_rows([this](const Row& row) { find_or_add_row(row.id, row.name) += row; });
    return *this;
  }

 private:
  struct Node {
    std::atomic<Node*> next{nullptr};
    Row row;
  };

  std::atomic<Node*> head_{nullptr};
};

}  // namespace crpc
