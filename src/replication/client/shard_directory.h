#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "crpc/replication/sharded_session.h"
#include "replication/client/cluster_view.h"

namespace crpc::replication::detail {

/// What a ShardedSession knows when it is opened. Constant, so its threads share it.
struct ShardDirectory {
  std::string make_service_name(std::uint32_t shard_index) const {
    return make_shard_service_name(service, shard_index, shard_count);
  }

  std::string service;
  ServerName seeds;
  std::uint32_t shard_count = 0;
  std::shared_ptr<ClusterView> cluster{};
  /// The locators with a connecting listener. See ShardLocator::add_connecting_listeners.
  std::unique_ptr<std::atomic<int>> connecting_count = std::make_unique<std::atomic<int>>(0);
};

}  // namespace crpc::replication::detail
