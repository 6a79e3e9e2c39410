#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "crpc/replication/configuration_store.h"

namespace crpc::replication::detail {

/// Remembers the records of a few other shards, and marks one as restored if the store has rolled it back.
/// That shard then needs an operator's recovery, even if its own replicas have forgotten the newer record
/// (docs/agreement.md).
class ShardWitness {
 public:
  struct Context {
    std::string service;
    ConfigurationStore& store;
    /// Runs a task on the thread of this object after a delay, unless this object is destroyed first.
    std::function<void(Duration, std::function<void()>)> schedule_task;
    /// The same without a delay. It is thread-safe, and may outlive this object.
    std::function<void(std::function<void()>)> post_task;
    std::function<void(const std::string&)> log_error;
  };

  /// `records` are those of any shards of the service.
  ShardWitness(Context context, const std::vector<ShardRecord>& records, const ShardRecord& own_record);

  void start_reading();

 private:
  void schedule_read(Duration delay);
  void handle_read(const StoreReply& reply);

  const Context context_;
  const Duration read_interval_;
  /// The newest record of each watched shard. It has epoch 0 until the shard is known to have started.
  std::vector<ShardRecord> known_records_;
  /// The one that is being read. There is one request at a time, so a reply is never older than the record
  /// here.
  std::size_t current_index_ = 0;
};

}  // namespace crpc::replication::detail
