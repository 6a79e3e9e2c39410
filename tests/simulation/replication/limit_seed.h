#pragma once

#include "simulation/run_seed.h"

namespace crpc::simulation {

/// As run_replication_seed, for one shard whose operations take time and whose links have a rate, under a
/// load of up to 1.5 times its capacity and one impairment that lasts for seconds. If the shard then reports
/// that it is healthy, a replica is killed. The gaps, the goodput, the disks and the memory have limits.
SeedResult run_limit_seed(std::uint64_t seed, std::FILE* trace = nullptr);

}  // namespace crpc::simulation
