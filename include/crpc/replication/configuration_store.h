#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/address.h"
#include "crpc/types.h"

namespace crpc::replication {

inline constexpr std::size_t kReplicaCount = 3;
/// Leaves room for the index in the service name of a shard.
inline constexpr std::size_t kMaxServiceBytes = 51;

/// Random ids. Zero means none.
using ClusterId = std::uint64_t;
using MemberId = std::uint64_t;
using DirectoryId = std::uint64_t;
using Epoch = std::uint64_t;
/// Changes when a store is restored from a backup.
using StoreId = std::uint64_t;

/// The addresses of one shard. The first is its first primary.
using ShardAddresses = std::array<Address, kReplicaCount>;

/// One of a shard's replicas.
struct Member {
  Address address;
  /// One life of one process. Zero means no member.
  MemberId id = 0;
  /// That process's data directory. Zero if it has none. A copy of a directory has only the same upper 32
  /// bits.
  DirectoryId directory_id = 0;

  friend bool operator==(const Member&, const Member&) = default;
};

/// What the replicas of one shard agree on. A new record has `addresses`, epoch 0, no primary and no members.
struct ShardRecord {
  ClusterId cluster_id = 0;
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 0;
  /// 1 for a new record. Every compare_and_swap that takes effect adds 1.
  std::uint64_t revision = 0;
  /// Where the replicas should run. The primary moves a member that runs elsewhere.
  ShardAddresses addresses{};
  Epoch epoch = 0;
  /// The process that leads `epoch`, which need not be one of `members`.
  Member primary;
  std::array<Member, kReplicaCount> members{};
  /// An entry that was committed before this record was written. Data directories that end earlier are
  /// outdated.
  Epoch commit_epoch = 0;
  std::uint64_t commit_index = 0;
  /// In epoch 0: see list_awaited_shards. Later only a replica of version 0.2.0 sets or reads it. A store
  /// must keep it, and a takeover clears it.
  bool is_commit_final = false;
  /// The StoreReply::store_id at the shard's creation or last recovery.
  StoreId store_id = 0;
  /// The members that will replace `members` while a replica moves to another address. Otherwise every id is
  /// zero.
  std::array<Member, kReplicaCount> next_members{};

  friend bool operator==(const ShardRecord&, const ShardRecord&) = default;
};

struct StoreReply {
  /// Why the store gave no answer. A write may then have taken effect, or may still do so.
  std::string error;
  /// If `error` is empty: the requested records that exist, by shard index, as of a moment between the
  /// request and this reply.
  std::vector<ShardRecord> records;
  /// The requested record has been restored from a backup if its `store_id` differs. From list_records: the
  /// value for a new record. A store that cannot detect a restore leaves it zero.
  StoreId store_id = 0;
  /// Why the store would reject a write although it has answered this read, if it knows.
  std::string write_error{};
};

/// A linearizable compare-and-swap register per shard. All functions are thread-safe and return at once.
///
/// Each callback runs once, within a few seconds, on a thread of the store and never inside the request. It
/// must not block or throw. Requests are not ordered. The destructor waits for a running callback, and drops
/// the others.
///
/// The reply to a write has no success flag, because a hedged or delayed copy of the request can land at any
/// time. It has the record after the write: only a higher revision than the expected one tells the outcome.
class ConfigurationStore {
 public:
  using ReplyCallback = std::function<void(StoreReply)>;

  virtual ~ConfigurationStore() = default;

  virtual void read_record(std::string_view service, std::uint32_t shard_index, ReplyCallback callback) = 0;
  virtual void list_records(std::string_view service, ReplyCallback callback) = 0;
  /// Stores `record` with revision 1, unless its shard has a record.
  virtual void create_record(std::string_view service, const ShardRecord& record, ReplyCallback callback) = 0;
  /// Stores `replacement` with the revision after that of `expected`, if the stored record equals `expected`.
  /// Comparing all of it also stops a late copy after the store was restored or the cluster was created anew.
  virtual void compare_and_swap(std::string_view service, const ShardRecord& expected,
                                const ShardRecord& replacement, ReplyCallback callback) = 0;
};

/// Opens "file:DIRECTORY", a store for the processes of one machine. For "etcd:...", see etcd_store.h. Throws
/// Error if `location` is malformed.
std::shared_ptr<ConfigurationStore> open_store(std::string_view location);

/// The blocking functions below throw this if the store fails.
class StoreError : public Error {
 public:
  using Error::Error;
};

/// The failed request was a write, which may have taken effect or may still do so.
class StoreWriteError : public StoreError {
 public:
  using StoreError::StoreError;
};

/// Returns the records of `service`. Blocks.
std::vector<ShardRecord> list_shards(ConfigurationStore& store, std::string_view service);

/// Returns the shards that keep a new service from its first start: their three replicas have not yet run
/// together without data, or `records` lacks them. Empty once any shard has been created or recovered.
std::vector<std::uint32_t> list_awaited_shards(const std::vector<ShardRecord>& records);
/// Returns why a shard does not start while `shard_indexes` are awaited.
std::string describe_awaited_shards(const std::vector<std::uint32_t>& shard_indexes);

/// Writes the records of a new service, or those that an interrupted call with the same `shards` left out,
/// and returns all of them. Blocks. Throws Error if the service exists, or its name or an address is invalid.
std::vector<ShardRecord> create_cluster(ConfigurationStore& store, std::string_view service,
                                        const std::vector<ShardAddresses>& shards);

/// Changes one of a shard's `addresses`, and returns its record. The primary then moves that replica.
/// Repeating the call has no further effect. Blocks. Throws Error if `old_address` is unknown or
/// `new_address` is in use.
ShardRecord replace_replica(ConfigurationStore& store, std::string_view service, const Address& old_address,
                            const Address& new_address);

}  // namespace crpc::replication
