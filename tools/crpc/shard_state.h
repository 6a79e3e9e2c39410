#pragma once

#include <optional>
#include <string>
#include <vector>

#include "crpc/replication/replica_status.h"

namespace crpc_tool {

struct ReplicaReport {
  crpc::Address address;
  std::optional<crpc::replication::ReplicaStatus> status;
  /// Why there is no status.
  std::string error;
  /// The process there serves another shard, shard count or service.
  bool is_wrong_service = false;
};

/// Returns the record's addresses, and then those of its members, next members and primary, once each.
std::vector<crpc::Address> list_record_addresses(const crpc::replication::ShardRecord& record);

/// A shard's record, and what each of its processes says.
struct ShardReport {
  crpc::replication::ShardRecord record;
  /// Those of list_record_addresses, and then those that only other replicas know of.
  std::vector<ReplicaReport> replicas;
  /// The other shards that a new service waits for. The replicas' own list can be older.
  std::vector<std::uint32_t> awaited_shards;
  /// Set by check_store. A replica notices that only at its next read of the store.
  bool is_store_outdated = false;

  /// Sets `is_store_outdated`. `stored` and `store_id` must have been read after the statuses.
  void check_store(const crpc::replication::ShardRecord& stored, crpc::replication::StoreId store_id);
  /// Adds the processes that the record or a status names, without a status. Call it until it adds none.
  void add_missing_replicas();
  /// Whether `replica` has the data of another cluster than a record that has committed entries.
  bool is_foreign(const ReplicaReport& replica) const;
  /// Returns the newest record that a replica knows, if the store has lost it, and otherwise null.
  const crpc::replication::ShardRecord* find_lost_record() const;
  /// Returns the highest epoch that the store or any process knows.
  crpc::replication::Epoch get_epoch() const;
  /// Returns the primary that serves in that epoch, or null.
  const ReplicaReport* find_primary() const;
  /// Returns the process with the most up-to-date log and a usable state, or null.
  const ReplicaReport* find_best_copy() const;
  /// Returns a process whose log is more up to date than that, but whose state is not usable, or null.
  const ReplicaReport* find_better_unusable_copy() const;
  bool is_healthy() const;
  /// Whether only `awaited_shards` keep it from being created.
  bool is_awaiting_shards() const;
  /// Sets `awaited_shards` from the result of list_awaited_shards.
  void set_awaited_shards(const std::vector<std::uint32_t>& shard_indexes);
  /// Returns why the shard refuses calls, or an empty string.
  std::string get_refusal_reason() const;
};

}  // namespace crpc_tool
