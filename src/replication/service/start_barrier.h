#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "crpc/replication/configuration_store.h"

namespace crpc::replication::detail {

/// Reads the store until the other shards of a new service have shown that they have no data of another shard
/// count (journal/bugs/extra-shard-starts-empty.md). The first replica of shard 0 lists the records. Those of
/// the other shards read its record, so the store's load does not grow with the square of their number.
class StartBarrier {
 public:
  struct Context {
    std::string service;
    ConfigurationStore& store;
    /// These two are as in ShardWitness::Context.
    std::function<void(Duration, std::function<void()>)> schedule_task;
    std::function<void(std::function<void()>)> post_task;
    /// Gets the other shards that are awaited, and returns false if the replica needs no further update.
    std::function<bool(const std::vector<std::uint32_t>&)> report_shards;
  };

  /// `records` are all that the store had at the start of the replica at `address`.
  StartBarrier(Context context, const std::vector<ShardRecord>& records, const ShardRecord& own_record,
               const Address& address);

  /// Reports the awaited shards before it returns.
  void start_reading();

 private:
  void set_records(const std::vector<ShardRecord>& records);
  void read_store();
  void handle_reply(const StoreReply& reply, bool is_listing);

  const Context context_;
  const std::uint32_t shard_index_;
  const std::uint32_t shard_count_;
  const Address address_;
  const Duration read_interval_;
  /// Every replica lists the records once in this many intervals, in case shard 0 does not start.
  const std::uint64_t listing_period_;
  std::uint64_t interval_count_ = 0;
  /// It has the shard's first address, so it creates the shard.
  bool is_creator_ = false;
  std::vector<std::uint32_t> awaited_shards_;
};

}  // namespace crpc::replication::detail
