#pragma once

#include <cstdint>
#include <string>

#include "simulation/consensus/simulated_shard.h"

namespace crpc::replication::detail::simulation {

struct SeedResult {
  /// "CHECK: details", or empty.
  std::string violation;
  ShardCounters counters;
  /// The faults had destroyed the shard or its record, and an operator's recovery has restored it.
  bool was_recovered = false;
};

/// Runs one shard under random faults, and then without any until it is healthy. It depends only on `seed`,
/// and on whether it also has ResourceFaults.
SeedResult run_consensus_seed(std::uint64_t seed, int trace_level = 0, bool has_resource_faults = false);

}  // namespace crpc::replication::detail::simulation
