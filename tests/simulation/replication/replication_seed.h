#pragma once

#include "simulation/run_seed.h"

namespace crpc::simulation {

/// As run_seed, for replicated shards and their sharded sessions. The trace has the faults and the replicas'
/// changes of status.
SeedResult run_replication_seed(std::uint64_t seed, std::FILE* trace = nullptr);
/// The same without SimulationOptions::isolated_endpoints, which must make no difference but in speed.
SeedResult run_replication_seed_without_isolation(std::uint64_t seed);
/// The same faults under a load of large commands, whose entries the server's threads send.
SeedResult run_replication_seed_with_large_commands(std::uint64_t seed);

}  // namespace crpc::simulation
