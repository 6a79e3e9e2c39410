#include "core/server/resumption_table.h"

#include <algorithm>

namespace crpc::detail {

void ResumptionTable::add_connection(std::uint64_t connection_id, const ResumptionSecret& root) {
  Stripe& stripe = get_stripe(connection_id);
  const std::scoped_lock lock(stripe.mutex);
  if (stripe.trees.emplace(connection_id, Entry{SecretTree(root)}).second) ++stripe.node_count;
}

void ResumptionTable::remove_connection(std::uint64_t connection_id) {
  Stripe& stripe = get_stripe(connection_id);
  const std::scoped_lock lock(stripe.mutex);
  if (const auto entry = stripe.trees.extract(connection_id))
    stripe.node_count -= entry.mapped().tree.get_node_count();
}

std::optional<Resumption> ResumptionTable::accept_request(const KeyExchangeMessage& request,
                                                          const Hello& hello, const KeyRing& key_ring) {
  const auto [connection_id, secret_index] = *read_layout<ResumptionRequest>(request);
  Stripe& stripe = get_stripe(connection_id);
  const std::scoped_lock lock(stripe.mutex);
  const auto entry = stripe.trees.find(connection_id);
  if (entry == stripe.trees.end()) return std::nullopt;
  auto& [tree, step_budget] = entry->second;
  step_budget = std::min(step_budget + kStepsPerRequest, kMaxStepBudget);
  const std::size_t step_count = tree.count_steps(secret_index);
  if (step_count > step_budget) return std::nullopt;
  step_budget -= step_count;
  const std::size_t other_node_count = stripe.node_count - tree.get_node_count();
  std::optional<Resumption> resumption;
  if (const ResumptionSecret* const secret = tree.derive_secret(secret_index)) {
    if (resumption.emplace(*secret, key_ring, hello.header.key_id, hello.handshake).verify_request(request)) {
      tree.erase_secret(secret_index);
    } else {
      resumption.reset();
    }
  }
  while (tree.get_node_count() > 1 &&
         other_node_count + tree.get_node_count() > kNodesPerTree * stripe.trees.size() + kSharedNodeCount)
    tree.erase_first_node();
  stripe.node_count = other_node_count + tree.get_node_count();
  return resumption;
}

std::size_t ResumptionTable::count_nodes() {
  std::size_t node_count = 0;
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock(stripe.mutex);
    node_count += stripe.node_count;
  }
  return node_count;
}

}  // namespace crpc::detail
