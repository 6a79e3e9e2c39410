#include "replication/client/rollback_witness.h"

#include <algorithm>

#include "crpc/replication/recovery.h"

namespace crpc::replication::detail {
namespace {

/// Covers the other fields of each request with claims, and of its response, without the service name.
constexpr std::size_t kRequestOverheadBytes = 128;

}  // namespace

std::shared_ptr<crpc::detail::SuccessTracker> RollbackWitness::add_connection(
    std::uint64_t connection_id, const ConnectionProof& proof, const OpenResponse& response,
    const ConnectionIds& checked_ids) {
  auto commands = std::make_shared<crpc::detail::SuccessTracker>(
      response.command_methods.value_or(std::vector<MethodId>()));
  // Release 0.2.0 states no cluster id, so such a claim could reach another cluster.
  if (response.cluster_id) claims_[connection_id] = {proof, response.epoch, commands};
  // Without room for any claim, a request has checked none.
  std::erase_if(claims_, [&](const auto& entry) {
    return entry.second.is_finished && (checked_ids.empty() || entry.first <= checked_ids.back());
  });
  return commands;
}

void RollbackWitness::record_success(std::uint64_t connection_id, const UnresolvedCall& call) {
  if (const auto claim = claims_.find(connection_id); claim != claims_.end())
    claim->second.commands->record_success(call.method, call.sequence);
}

void RollbackWitness::finish_connection(std::uint64_t connection_id) {
  if (const auto claim = claims_.find(connection_id); claim != claims_.end())
    claim->second.is_finished = true;
}

std::vector<CommitClaim> RollbackWitness::list_claims(std::size_t max_message_bytes,
                                                      ConnectionIds& connection_ids) const {
  const std::size_t max_count =
      std::min(kMaxClaimCount, (max_message_bytes - std::min(max_message_bytes, kRequestOverheadBytes)) /
                                   sizeof(CommitClaim));
  std::vector<CommitClaim> claims;
  connection_ids.clear();
  for (const auto& [id, claim] : claims_) {
    if (claims.size() == max_count) break;
    claims.push_back({claim.proof, claim.epoch, claim.commands->get_end_sequence()});
    connection_ids.push_back(id);
  }
  return claims;
}

void RollbackWitness::apply_verdicts(const ConnectionIds& connection_ids,
                                     const std::vector<ClaimFinding>& findings) {
  for (std::size_t index = 0; index < std::min(connection_ids.size(), findings.size()); ++index) {
    const auto claim = claims_.find(connection_ids[index]);
    if (claim != claims_.end() && findings[index].verdict != ClaimVerdict::kUnknown)
      claim->second.is_lost = findings[index].verdict == ClaimVerdict::kLost;
  }
}

bool RollbackWitness::take_unconfirmed_successes() {
  bool has_success = false;
  for (const auto& entry : claims_) has_success |= entry.second.commands->take_untracked_success();
  return has_success;
}

void RollbackWitness::apply_progress(const ConnectionIds& connection_ids,
                                     const std::vector<ClaimFinding>& findings) {
  for (std::size_t index = 0; index < std::min(connection_ids.size(), findings.size()); ++index) {
    if (const auto claim = claims_.find(connection_ids[index]); claim != claims_.end())
      claim->second.commands->raise_end_sequence(findings[index].end_sequence);
  }
}

void RollbackWitness::drop_recovered_claims(std::uint64_t epoch) {
  std::erase_if(claims_, [epoch](const auto& entry) {
    return get_recovery_generation(entry.second.epoch) < get_recovery_generation(epoch);
  });
}

std::uint64_t RollbackWitness::get_max_epoch() const {
  std::uint64_t epoch = 0;
  for (const auto& entry : claims_) epoch = std::max(epoch, entry.second.epoch);
  return epoch;
}

bool RollbackWitness::has_loss() const {
  return std::ranges::any_of(claims_, [](const auto& entry) { return entry.second.is_lost; });
}

}  // namespace crpc::replication::detail
