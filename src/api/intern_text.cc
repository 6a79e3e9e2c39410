#include <string>

#include "crpc/statistics_table.h"

namespace crpc::detail {

// The list has no mutex, which another thread could hold during fork. Concurrent calls may store a text
// twice.
std::string_view intern_text(std::string_view text) {
  struct Node {
    const std::string text;
    Node* next;
  };
  static constinit std::atomic<Node*> head = nullptr;
  for (const Node* node = head; node != nullptr; node = node->next) {
    if (node->text == text) return node->text;
  }
  Node* const node = new Node{std::string(text), head};
  while (!head.compare_exchange_weak(node->next, node)) {
  }
  return node->text;
}

}  // namespace crpc::detail
