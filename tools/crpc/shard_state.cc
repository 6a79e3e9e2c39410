#include "shard_state.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace crpc_tool {
namespace {

/// Only a record of the same cluster can be compared with `stored`.
bool is_lost_record(const crpc::replication::ShardRecord& known,
                    const crpc::replication::ShardRecord& stored) {
  return known.cluster_id != stored.cluster_id
             ? known.epoch > 0
             : std::pair(known.epoch, known.revision) > std::pair(stored.epoch, stored.revision);
}

/// Returns where `status` says that other processes of the shard run.
std::vector<crpc::Address> list_reported_addresses(const crpc::replication::ReplicaStatus& status,
                                                   const crpc::replication::ShardRecord& stored) {
  std::vector<crpc::Address> addresses;
  if (status.record && is_lost_record(*status.record, stored))
    addresses = list_record_addresses(*status.record);
  if (status.primary && status.epoch >= stored.epoch) addresses.push_back(*status.primary);
  for (const crpc::replication::BackupStatus& backup : status.backups)
    if (status.epoch >= stored.epoch) addresses.push_back(backup.address);
  return addresses;
}

}  // namespace

std::vector<crpc::Address> list_record_addresses(const crpc::replication::ShardRecord& record) {
  std::vector<crpc::Address> addresses(record.addresses.begin(), record.addresses.end());
  const auto add_address = [&](const crpc::replication::Member& member) {
    if (member.id != 0 && std::ranges::count(addresses, member.address) == 0)
      addresses.push_back(member.address);
  };
  std::ranges::for_each(record.members, add_address);
  std::ranges::for_each(record.next_members, add_address);
  add_address(record.primary);
  return addresses;
}

void ShardReport::add_missing_replicas() {
  std::vector<crpc::Address> addresses = list_record_addresses(record);
  const ReplicaReport* primary = find_primary();
  const bool is_record_current = primary != nullptr && primary->status &&
                                 primary->status->store_error.empty() && get_epoch() == record.epoch;
  for (const ReplicaReport& replica : replicas) {
    if (is_record_current || !replica.status || is_foreign(replica)) continue;
    std::ranges::copy(list_reported_addresses(*replica.status, record), std::back_inserter(addresses));
    // These include former members, which matter only if no primary serves.
    if (primary == nullptr) std::ranges::copy(replica.status->recent_peers, std::back_inserter(addresses));
  }
  for (const crpc::Address& address : addresses) {
    // A reported address lacks the scope id.
    const auto is_listed = [&](const ReplicaReport& replica) {
      return replica.address.ip == address.ip && replica.address.port == address.port;
    };
    if (std::ranges::none_of(replicas, is_listed)) replicas.push_back({address});
  }
}

bool ShardReport::is_foreign(const ReplicaReport& replica) const {
  const bool has_commits = std::ranges::count(record.members, 0, &crpc::replication::Member::id) < 2;
  return has_commits && replica.status && replica.status->epoch > 0 && replica.status->cluster_id != 0 &&
         replica.status->cluster_id != record.cluster_id;
}

const crpc::replication::ShardRecord* ShardReport::find_lost_record() const {
  const crpc::replication::ShardRecord* newest = nullptr;
  for (const ReplicaReport& replica : replicas) {
    if (!replica.status || !replica.status->record || is_foreign(replica)) continue;
    const crpc::replication::ShardRecord& known = *replica.status->record;
    if (is_lost_record(known, record) && (newest == nullptr || is_lost_record(known, *newest)))
      newest = &known;
  }
  return newest;
}

crpc::replication::Epoch ShardReport::get_epoch() const {
  crpc::replication::Epoch epoch = record.epoch;
  for (const ReplicaReport& replica : replicas) {
    if (replica.status && !is_foreign(replica)) epoch = std::max(epoch, replica.status->epoch);
  }
  return epoch;
}

const ReplicaReport* ShardReport::find_primary() const {
  for (const ReplicaReport& replica : replicas) {
    if (replica.status && replica.status->is_serving && !is_foreign(replica) &&
        replica.status->epoch == get_epoch())
      return &replica;
  }
  return nullptr;
}

const ReplicaReport* ShardReport::find_best_copy() const {
  if (const ReplicaReport* primary = find_primary()) return primary;
  const ReplicaReport* best_copy = nullptr;
  std::tuple<crpc::replication::Epoch, std::uint64_t, bool> best_position;
  for (const ReplicaReport& replica : replicas) {
    if (!replica.status || replica.status->role == crpc::replication::ReplicaRole::kFailed ||
        !replica.status->has_state || is_foreign(replica))
      continue;
    // Only a copy that knows its commits lets the operator discard the undecided entries.
    const std::tuple position(replica.status->last_epoch, replica.status->last_index,
                              replica.status->known_commit_index.has_value());
    if (best_copy != nullptr && position <= best_position) continue;
    best_copy = &replica;
    best_position = position;
  }
  return best_copy;
}

const ReplicaReport* ShardReport::find_better_unusable_copy() const {
  const ReplicaReport* best_copy = find_best_copy();
  if (best_copy == nullptr || !best_copy->status || best_copy == find_primary()) return nullptr;
  for (const ReplicaReport& replica : replicas) {
    if (replica.status && !is_foreign(replica) &&
        std::tie(replica.status->last_epoch, replica.status->last_index) >
            std::tie(best_copy->status->last_epoch, best_copy->status->last_index))
      return &replica;
  }
  return nullptr;
}

void ShardReport::check_store(const crpc::replication::ShardRecord& stored,
                              crpc::replication::StoreId store_id) {
  const ReplicaReport* best_copy = find_best_copy();
  if (best_copy == nullptr || !best_copy->status) return;
  const crpc::replication::ReplicaStatus& status = *best_copy->status;
  is_store_outdated = stored.store_id != store_id || status.epoch > stored.epoch ||
                      (status.record && is_lost_record(*status.record, stored));
}

bool ShardReport::is_healthy() const {
  const ReplicaReport* primary = find_primary();
  return primary != nullptr && primary->status && primary->status->is_healthy &&
         std::ranges::all_of(replicas, [](const ReplicaReport& replica) {
           return replica.status && replica.status->is_ready;
         });
}

void ShardReport::set_awaited_shards(const std::vector<std::uint32_t>& shard_indexes) {
  awaited_shards = shard_indexes;
  std::erase(awaited_shards, record.shard_index);
}

bool ShardReport::is_awaiting_shards() const {
  return !awaited_shards.empty() && std::ranges::all_of(replicas, [](const ReplicaReport& replica) {
    return replica.status && replica.status->epoch == 0 && replica.status->store_error.empty() &&
           replica.status->role != crpc::replication::ReplicaRole::kFailed;
  });
}

std::string ShardReport::get_refusal_reason() const {
  if (find_primary() != nullptr) return {};
  if (is_awaiting_shards()) return crpc::replication::describe_awaited_shards(awaited_shards);
  const auto has_reason = [](const ReplicaReport* replica) {
    return replica != nullptr && replica->status && !replica->status->reason.empty();
  };
  const ReplicaReport* source = find_best_copy();
  for (const ReplicaReport& replica : replicas) {
    if (!has_reason(source)) source = &replica;
  }
  if (has_reason(source) && source->status) return source->status->reason;
  return find_best_copy() != nullptr ? "no primary answers" : "no replica answers";
}

}  // namespace crpc_tool
