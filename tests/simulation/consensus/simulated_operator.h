#pragma once

#include <bitset>
#include <cstdint>
#include <string>

#include "recovery_proposal.h"
#include "simulation/consensus/simulated_shard.h"

namespace crpc::replication::detail::simulation {

/// Runs the logic of `crpc shard recover` on a SimulatedShard, and confirms whatever it proposes.
class SimulatedOperator {
 public:
  explicit SimulatedOperator(SimulatedShard& shard) : shard_(shard) {}

  /// The store must have a record. A paused process does not answer.
  crpc_tool::ShardReport fetch_report() const;
  /// As the tool, it first runs the shard for the discovery delay. It must not be called inside an event.
  crpc_tool::ShardReport fetch_delayed_report() const;
  /// Returns why the tool or the replica has refused, or an empty string. Without `accepts_loss`, the
  /// recovery must keep every committed entry.
  std::string execute_proposal(const crpc_tool::RecoveryProposal& proposal, bool accepts_loss = true);
  /// Chooses to discard or execute the entries that the tool leaves undecided.
  static crpc_tool::RecoveryProposal choose_proposal(const crpc_tool::ShardReport& report,
                                                     bool discards_entries = true);
  std::string recover_shard() { return execute_proposal(choose_proposal(fetch_report())); }
  /// Throws Violation if the tool would keep a rejected entry without asking, were all processes lost except
  /// those that have such an entry.
  void check_kept_entries() const;
  /// Throws Violation if a running process has a better copy than the source, and the proposal names none.
  void check_proposal(const crpc_tool::RecoveryProposal& proposal) const;

  /// The nodes that the tool cannot reach.
  std::bitset<kNodeCount> unreachable_nodes;
  /// Each replica reports it as ReplicaStatus::reported_loss.
  std::string reported_loss;
  /// The wall clock at the next recovery, which takes a second.
  std::uint64_t unix_seconds = 1'800'000'000;

 private:
  SimulatedShard& shard_;
};

}  // namespace crpc::replication::detail::simulation
