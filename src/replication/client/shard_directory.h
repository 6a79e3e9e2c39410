#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "crpc/replication/sharded_session.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

/// What a ShardedSession knows when it is opened. Constant, so its threads share it.
struct ShardDirectory {
  std::string make_service_name(std::uint32_t shard_index) const {
    return make_shard_service_name(service, shard_index, map.shard_count);
  }

  std::string service;
  ServerName seeds;
  /// It has no shards if the application has stated the count.
  ShardMap map;
  /// The locators for which ShardLocator::set_connecting is true.
  std::unique_ptr<std::atomic<int>> connecting_count = std::make_unique<std::atomic<int>>(0);
};

}  // namespace crpc::replication::detail
