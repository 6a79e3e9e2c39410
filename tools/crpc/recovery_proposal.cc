#include "recovery_proposal.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

namespace crpc_tool {
namespace {

/// Returns why the replicas cannot all be of the record's shard, or an empty string.
std::string explain_mixed_replicas(const ShardReport& report) {
  std::map<crpc::replication::ClusterId, std::vector<std::string>> clusters;
  bool has_foreign_replica = false;
  for (const ReplicaReport& replica : report.replicas) {
    if (replica.is_wrong_service && report.record.epoch == 0) {
      return fmt::format(
          "{} is not a replica of shard {} of {}, so check the --shard options of 'crpc cluster create': {}",
          replica.address.to_string(), report.record.shard_index, report.record.shard_count, replica.error);
    }
    has_foreign_replica |= report.is_foreign(replica);
    if (replica.status && replica.status->epoch > 0 && replica.status->cluster_id != 0)
      clusters[replica.status->cluster_id].push_back(replica.address.to_string());
  }
  if (clusters.size() <= 1 && !has_foreign_replica) return {};
  std::vector<std::string> parts;
  if (has_foreign_replica) parts.push_back(fmt::format("{:016x} in the store", report.record.cluster_id));
  for (const auto& [cluster_id, addresses] : clusters)
    parts.push_back(fmt::format("{:016x} at {}", cluster_id, fmt::join(addresses, " and ")));
  return fmt::format("the data is of different clusters: {}. Check the store and each data directory's path",
                     fmt::join(parts, ", "));
}

/// Chooses among the stored addresses and those of a record that the store has lost.
crpc::replication::ShardAddresses choose_addresses(const ShardReport& report) {
  const crpc::replication::ShardRecord& stored = report.record;
  const crpc::replication::ShardRecord* lost = report.find_lost_record();
  if (lost == nullptr) return stored.addresses;
  const auto get_rank = [&](const crpc::Address& address) {
    const auto replica = std::ranges::find(report.replicas, address, &ReplicaReport::address);
    const bool is_stored = std::ranges::count(stored.addresses, address) > 0;
    const bool is_in_lost_record = std::ranges::count(lost->addresses, address) > 0;
    // No primary has acted on such an address, so the operator has probably written it after the loss.
    const bool is_requested =
        is_stored && (stored.cluster_id != lost->cluster_id ||
                      (stored.epoch > 0 && std::ranges::count(stored.members, address,
                                                              &crpc::replication::Member::address) == 0));
    const bool is_running = replica != report.replicas.end() && replica->status;
    return std::tuple(is_stored && is_in_lost_record, is_running, is_requested, is_in_lost_record);
  };
  std::vector<crpc::Address> candidates(stored.addresses.begin(), stored.addresses.end());
  for (const crpc::Address& address : lost->addresses)
    if (std::ranges::count(candidates, address) == 0) candidates.push_back(address);
  std::ranges::sort(candidates, std::greater(),
                    [&](const crpc::Address& address) { return std::pair(get_rank(address), address); });
  candidates.resize(stored.addresses.size());

  crpc::replication::ShardAddresses addresses = stored.addresses;
  for (crpc::Address& address : addresses) {
    if (std::ranges::count(candidates, address) > 0) continue;
    address = *std::ranges::find_if(candidates, [&](const crpc::Address& candidate) {
      return std::ranges::count(addresses, candidate) == 0;
    });
  }
  return addresses;
}

std::string describe_log_end(const crpc::replication::ReplicaStatus& status) {
  return fmt::format("ends at entry {} of epoch {}", status.last_index, status.last_epoch);
}

/// Only clocks order two recoveries that know nothing of each other, so a lower epoch can be the later one.
bool may_continue_later_recovery(const ShardReport& report, const crpc::replication::ReplicaStatus& copy,
                                 const crpc::replication::ReplicaStatus& best_copy) {
  const std::uint64_t generation = crpc::replication::get_recovery_generation(copy.last_epoch);
  return generation > 0 && copy.last_epoch != best_copy.last_epoch &&
         (generation != crpc::replication::get_recovery_generation(best_copy.last_epoch) ||
          best_copy.last_epoch > report.record.epoch);
}

void describe_possible_loss(const ShardReport& report, const crpc::replication::ReplicaStatus& best_copy,
                            RecoveryProposal& proposal) {
  std::string& text = proposal.description;
  text = fmt::format(
      "The best copy is that of {}, whose log {}. Recovery loses every confirmed update that it lacks.",
      proposal.source.to_string(),
      best_copy.last_index == 0 ? "is empty, so all data is lost" : describe_log_end(best_copy));
  if (best_copy.last_epoch < report.get_epoch()) {
    text +=
        fmt::format(" It has no entry of the epochs {} to {}.", best_copy.last_epoch + 1, report.get_epoch());
  }
  if (best_copy.last_index > 0 && crpc::replication::get_recovery_generation(best_copy.last_epoch) <
                                      crpc::replication::get_recovery_generation(report.get_epoch())) {
    text +=
        " It precedes an earlier recovery, and may have updates which that one has discarded. A client or "
        "replica of version 0.2.0 can have reported those as not executed.";
  }
  for (const ReplicaReport& replica : report.replicas) {
    if (!replica.status || replica.status->role == crpc::replication::ReplicaRole::kFailed ||
        !replica.status->has_state) {
      text +=
          fmt::format(" {} may have a better copy, which would be discarded.", replica.address.to_string());
    } else if (may_continue_later_recovery(report, *replica.status, best_copy)) {
      text += fmt::format(
          " {} may have a better copy, which {} and would be discarded. If the shard has served from that "
          "one "
          "since {} last did, stop the latter and repeat this command.",
          replica.address.to_string(), describe_log_end(*replica.status), proposal.source.to_string());
    } else {
      continue;
    }
    proposal.possibly_better_copies.push_back(replica.address);
  }
  if (!best_copy.store_error.empty() || report.is_store_outdated)
    text +=
        " If the shard has moved since the store's record, first start the replicas at its new "
        "addresses, after 'crpc shard replace' for each.";
}

/// Whether the store proves that no primary has followed that of the last entry of `best_copy`.
bool is_last_epoch(const ShardReport& report, const crpc::replication::ReplicaStatus& best_copy) {
  return report.get_epoch() == best_copy.last_epoch && report.record.epoch == best_copy.last_epoch &&
         best_copy.store_error.empty() && !report.is_store_outdated;
}

/// Returns the last index of `best_copy` that no later primary can have rejected. The number of copies proves
/// nothing: a directory, even a member's, can have received its entries as a joiner's.
std::uint64_t find_last_safe_index(const ShardReport& report,
                                   const crpc::replication::ReplicaStatus& best_copy) {
  using crpc::replication::get_recovery_generation;
  std::uint64_t index = best_copy.known_commit_index.value_or(best_copy.commit_index);
  for (const ReplicaReport& replica : report.replicas) {
    if (!replica.status || &*replica.status == &best_copy || report.is_foreign(replica)) continue;
    const crpc::replication::ReplicaStatus& copy = *replica.status;
    // A recovery may have discarded what an earlier generation has committed.
    if (get_recovery_generation(copy.last_epoch) == get_recovery_generation(best_copy.last_epoch))
      index = std::max(index, copy.known_commit_index.value_or(0));
  }
  return index;
}

/// The entries after the last safe index may have been confirmed, or a later primary may have reported their
/// calls as not executed. Either outcome can break a promise, so only the operator chooses.
void choose_log_end(const ShardReport& report, const crpc::replication::ReplicaStatus& best_copy,
                    std::string_view choice, RecoveryProposal& proposal) {
  proposal.confirmation = fmt::format("{}:{}", best_copy.last_epoch, best_copy.last_index);
  const std::uint64_t safe_index = find_last_safe_index(report, best_copy);
  if (safe_index >= best_copy.last_index || is_last_epoch(report, best_copy)) return;
  proposal.description += fmt::format(
      " Its entries after {} are not known to be committed: their calls may have been confirmed to clients, "
      "or a later primary may have reported them as not executed.",
      safe_index);
  if (!best_copy.known_commit_index) {
    proposal.description += " They are executed, because the replica does not know which were confirmed.";
    return;
  }
  const UndecidedEntries entries{fmt::format("{}:{}", best_copy.last_epoch, safe_index),
                                 proposal.confirmation};
  proposal.undecided_entries = entries;
  if (choice == entries.execute_value) {
    proposal.description += " They are executed.";
  } else if (choice == entries.discard_value) {
    proposal.confirmation = entries.discard_value;
    proposal.plan.max_index = safe_index;
    proposal.description += " They are discarded.";
  } else {
    proposal.confirmation.clear();
    proposal.description +=
        " Discarding them may lose confirmed updates. Executing them is right only if no other primary has "
        "served since.";
  }
}

const ReplicaReport* find_loss_reporter(const ShardReport& report) {
  const auto reporter = std::ranges::find_if(report.replicas, [](const ReplicaReport& replica) {
    return replica.status && !replica.status->reported_loss.empty();
  });
  return reporter != report.replicas.end() ? &*reporter : nullptr;
}

}  // namespace

crpc::Duration compute_discovery_delay(const ShardReport& report) {
  if (report.find_primary() != nullptr) return {};
  // Stalls raise an election timeout to at most this.
  std::chrono::milliseconds election_timeout(500);
  for (const ReplicaReport& replica : report.replicas) {
    if (replica.status)
      election_timeout =
          std::max(election_timeout, std::chrono::milliseconds(replica.status->election_timeout_ms));
  }
  return 2 * election_timeout;
}

RecoveryProposal propose_recovery(const ShardReport& report, std::string_view choice) {
  if (std::string refusal = explain_mixed_replicas(report); !refusal.empty()) return {std::move(refusal)};
  const ReplicaReport* best_copy = report.find_best_copy();
  if (best_copy == nullptr || !best_copy->status) return {"no replica with a usable copy answers"};
  if (const ReplicaReport* other = report.find_better_unusable_copy(); other != nullptr && other->status) {
    const bool has_failed = other->status->role == crpc::replication::ReplicaRole::kFailed;
    return {
        fmt::format("{} has the best log, which {}, but {}. To discard that copy instead, stop that replica",
                    other->address.to_string(), describe_log_end(*other->status),
                    has_failed ? "it has failed: remove the cause, and restart it"
                               : "not its state: wait until it has loaded its checkpoint, or restart it if "
                                 "it was receiving a snapshot")};
  }
  const crpc::replication::ReplicaStatus& status = *best_copy->status;
  if (status.epoch == 0 && !report.awaited_shards.empty())
    return {crpc::replication::describe_awaited_shards(report.awaited_shards)};
  const bool is_serving = best_copy == report.find_primary();
  const ReplicaReport* reporter = find_loss_reporter(report);
  if (is_serving && status.store_error.empty() && !report.is_store_outdated && reporter == nullptr)
    return {"the shard serves calls, and needs no recovery"};

  RecoveryProposal proposal{.source = best_copy->address,
                            .plan = {.cluster_id = status.cluster_id,
                                     .last_epoch = status.last_epoch,
                                     .last_index = status.last_index,
                                     .known_epoch = report.get_epoch(),
                                     .is_lossless = is_serving,
                                     .accepts_reported_loss = is_serving && reporter != nullptr,
                                     .stored_addresses = report.record.addresses,
                                     .addresses = choose_addresses(report)}};
  if (is_serving) {
    // The log of a serving primary grows, so no position can confirm it.
    proposal.confirmation = reporter != nullptr ? "reported" : "none";
    proposal.description = "The primary serves, so recovery only rewrites the store's record.";
  } else {
    describe_possible_loss(report, status, proposal);
    choose_log_end(report, status, choice, proposal);
  }
  if (reporter != nullptr && reporter->status) {
    proposal.description += fmt::format(" It accepts the loss that {} reports: {}.",
                                        reporter->address.to_string(), reporter->status->reported_loss);
  }
  for (std::size_t slot = 0; slot < crpc::replication::kReplicaCount; ++slot) {
    if (proposal.plan.addresses[slot] == report.record.addresses[slot]) continue;
    proposal.description +=
        fmt::format(" The shard has moved, so {} replaces {} in the record.",
                    proposal.plan.addresses[slot].to_string(), report.record.addresses[slot].to_string());
  }
  return proposal;
}

}  // namespace crpc_tool
