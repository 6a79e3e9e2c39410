#include "simulation/consensus/simulated_operator.h"

namespace crpc::replication::detail::simulation {
namespace {

/// Fills the fields on which the tool bases a recovery.
ReplicaStatus make_replica_status(const Consensus& consensus) {
  const ConsensusStatus source = consensus.get_status();
  ReplicaStatus status{
      .address = source.self.address,
      .role = source.role == ConsensusRole::kFailed ? ReplicaRole::kFailed : ReplicaRole::kBackup,
      .epoch = source.epoch,
      .primary = source.primary,
      .is_serving = consensus.is_serving(),
      .reason = source.refusal_reason,
      .store_error = source.store_error,
      .last_epoch = source.last_position.epoch,
      .last_index = source.last_position.index,
      .has_state = source.has_state,
      .cluster_id = source.cluster_id,
      .record = source.record,
      .recent_peers = source.recent_peers,
      .known_commit_index = source.known_commit_index,
      .member_id = source.self.id,
      .directory_id = source.self.directory_id};
  for (const PeerStatus& peer : source.peers) status.backups.push_back({peer.process.address});
  return status;
}

}  // namespace

crpc_tool::ShardReport SimulatedOperator::fetch_report() const {
  crpc_tool::ShardReport report{shard_.get_stored_record().value()};
  std::size_t index = 0;
  for (report.add_missing_replicas(); index < report.replicas.size(); report.add_missing_replicas()) {
    for (; index < report.replicas.size(); ++index) {
      crpc_tool::ReplicaReport& replica = report.replicas[index];
      const std::size_t node_index = get_node_index(replica.address);
      SimulatedProcess* process = shard_.get_process(node_index);
      if (process == nullptr || process->is_paused() || unreachable_nodes[node_index]) continue;
      replica.status.emplace(make_replica_status(process->get_consensus())).reported_loss = reported_loss;
    }
  }
  report.check_store(report.record, shard_.get_store().get_store_id());
  return report;
}

crpc_tool::ShardReport SimulatedOperator::fetch_delayed_report() const {
  shard_.get_events().run_for(crpc_tool::compute_discovery_delay(fetch_report()));
  return fetch_report();
}

crpc_tool::RecoveryProposal SimulatedOperator::choose_proposal(const crpc_tool::ShardReport& report,
                                                               bool discards_entries) {
  crpc_tool::RecoveryProposal proposal = crpc_tool::propose_recovery(report);
  const std::optional<crpc_tool::UndecidedEntries>& entries = proposal.undecided_entries;
  if (!entries) return proposal;
  return crpc_tool::propose_recovery(report,
                                     discards_entries ? entries->discard_value : entries->execute_value);
}

std::string SimulatedOperator::execute_proposal(const crpc_tool::RecoveryProposal& proposal,
                                                bool accepts_loss) {
  if (!proposal.refusal.empty()) return proposal.refusal;
  const RecoveryPlan& plan = proposal.plan;
  const std::size_t node_index = get_node_index(proposal.source);
  SimulatedProcess& process = *shard_.get_process(node_index);
  std::string error = process.get_consensus().request_recovery(
      {unix_seconds++, LogPosition{plan.last_epoch, plan.last_index}, plan});
  shard_.print_trace("{} is told to recover: {} {}", get_node_name(node_index), proposal.description, error);
  if (error.empty()) shard_.set_loss_accepted(process.get_id(), accepts_loss && !plan.is_lossless);
  return error;
}

void SimulatedOperator::check_kept_entries() const {
  SafetyChecker& checker = shard_.get_checker();
  std::vector<crpc_tool::ReplicaReport> copies;
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    SimulatedProcess* process = shard_.get_process(node_index);
    if (process != nullptr && checker.is_rejected(process->get_consensus().get_last_position()))
      copies.push_back({get_node_address(node_index), make_replica_status(process->get_consensus())});
  }
  const std::optional<ShardRecord> record = copies.empty() ? std::nullopt : shard_.get_stored_record();
  if (!record) return;
  for (std::size_t count = 0; count < copies.size(); ++count) {
    std::rotate(copies.begin(), copies.begin() + 1, copies.end());
    crpc_tool::ShardReport report{*record, copies};
    report.check_store(*record, shard_.get_store().get_store_id());
    const crpc_tool::RecoveryProposal proposal = choose_proposal(report);
    const RecoveryPlan& plan = proposal.plan;
    if (!proposal.refusal.empty() || plan.is_lossless ||
        !report.find_best_copy()->status.value().known_commit_index)
      continue;
    if (checker.is_rejected({plan.last_epoch, std::min(plan.last_index, plan.max_index)}))
      throw Violation("rejected-entry", "a later epoch has replaced a kept entry: " + proposal.description);
  }
}

void SimulatedOperator::check_proposal(const crpc_tool::RecoveryProposal& proposal) const {
  if (!proposal.refusal.empty() || proposal.plan.is_lossless || !proposal.possibly_better_copies.empty())
    return;
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    SimulatedProcess* process = shard_.get_process(node_index);
    if (process != nullptr && process->get_consensus().get_last_position() >
                                  LogPosition{proposal.plan.last_epoch, proposal.plan.last_index}) {
      throw Violation("recovery", fmt::format("{} has a better copy, but the tool says: {}",
                                              get_node_name(node_index), proposal.description));
    }
  }
}

}  // namespace crpc::replication::detail::simulation
