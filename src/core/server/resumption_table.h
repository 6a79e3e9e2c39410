#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "core/connection/resumption.h"

namespace crpc::detail {

/// The resumption secrets of a server's open connections. Any socket can resume from the connection of
/// another. Thread-safe.
class ResumptionTable {
 public:
  /// A node takes about 100 bytes. The trees of a stripe have at most kNodesPerTree each, and
  /// kSharedNodeCount more together. Beyond that a tree loses secrets, whose connections need a key exchange.
  static constexpr std::size_t kNodesPerTree = 8;
  static constexpr std::size_t kSharedNodeCount = 8192;
  /// Resumptions are outside the time share of the key exchanges, so their derivation steps have a budget per
  /// tree. It starts at kMaxStepBudget, and each request adds kStepsPerRequest. Requests in order take one
  /// step on average. One that exceeds the budget derives nothing, and its connection needs a key exchange.
  static constexpr std::size_t kStepsPerRequest = 8;
  static constexpr std::size_t kMaxStepBudget = 128;

  void add_connection(std::uint64_t connection_id, const ResumptionSecret& root);
  void remove_connection(std::uint64_t connection_id);
  /// Returns nothing unless `request` proves a secret that is still unused, which this call erases. `hello`
  /// has a key of `key_ring`.
  std::optional<Resumption> accept_request(const KeyExchangeMessage& request, const Hello& hello,
                                           const KeyRing& key_ring);
  std::size_t count_nodes();

 private:
  struct Entry {
    SecretTree tree;
    std::size_t step_budget = kMaxStepBudget;
  };
  struct Stripe {
    std::mutex mutex;
    std::unordered_map<std::uint64_t, Entry> trees;
    std::size_t node_count = 0;
  };

  Stripe& get_stripe(std::uint64_t connection_id) { return stripes_[connection_id % stripes_.size()]; }

  std::array<Stripe, 17> stripes_;
};

}  // namespace crpc::detail
