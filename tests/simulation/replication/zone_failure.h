#pragma once

#include <string>
#include <vector>

#include "crpc/types.h"

namespace crpc::replication::test {

struct ZoneOptions {
  std::uint64_t seed = 1;
  std::uint32_t shard_count = 400;
  /// Each calls all shards.
  std::size_t client_count = 20;
  /// From all clients together.
  double calls_per_second_per_shard = 1000;
  double loss = 0.01;
  /// Between any two machines, one way.
  Duration latency = std::chrono::microseconds(500);
  /// The CPU time of a replica, which has one server thread. Clients take no time.
  Duration cpu_per_datagram{};
  Duration cpu_per_key_exchange{};
  /// The load before the fault. Clients connect to the backups within 0.8 s of their first call.
  Duration warm_up = std::chrono::milliseconds(1500);
  /// From the fault until the store answers again, as while etcd elects a leader.
  Duration store_outage = std::chrono::milliseconds(160);
  Duration zone_outage = std::chrono::seconds(1);
};

/// The times from the fault until each step of a takeover.
struct TakeoverTimes {
  std::uint32_t shard_index = 0;
  Duration swap = Duration::max();
  Duration serving = Duration::max();
  Duration first_success = Duration::max();
  /// Of the clients that submitted a call before the shard served.
  Duration last_client_success{};
};

struct ZoneReport {
  /// Of the shards whose primary was in the zone.
  std::vector<TakeoverTimes> takeovers;
  Duration longest_gap{};
  /// Among the other shards.
  Duration longest_other_gap{};
  /// Those beyond one for each dead primary.
  std::uint64_t needless_takeover_count = 0;
  /// From the return of the zone until all shards are healthy, or Duration::max().
  Duration rebuild_time = Duration::max();
  std::size_t call_count = 0;
  std::size_t failed_call_count = 0;
  /// Of the promises, and of the agreement between replicas.
  std::vector<std::string> violations;
};

/// Crashes one replica of every shard at once, a third of them primaries, and later restarts them empty.
ZoneReport simulate_zone_failure(const ZoneOptions& options);

}  // namespace crpc::replication::test
