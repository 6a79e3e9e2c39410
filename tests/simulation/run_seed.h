#pragma once

#include <cstdint>
#include <cstdio>
#include <map>
#include <string>
#include <string_view>

namespace crpc::simulation {

/// How often each event occurred, by category and name. The keys refer to string literals.
using EventCounts = std::map<std::pair<std::string_view, std::string_view>, std::uint64_t>;

struct SeedResult {
  /// The first violated invariant, as "<check>: <details>", or empty.
  std::string violation;
  /// A hash of every datagram and its time of departure.
  std::uint64_t digest = 0;
  EventCounts counts;
};

/// Runs the cluster, workload and faults that `seed` determines. Writes every event to `trace`, if set.
SeedResult run_seed(std::uint64_t seed, std::FILE* trace = nullptr);
/// As run_seed, with a second connection to each server, which resumes from the first.
SeedResult run_resumption_seed(std::uint64_t seed, std::FILE* trace = nullptr);
/// As run_seed, for shards that exchange addresses, have stale DNS records, and redirect to a new primary.
SeedResult run_routing_seed(std::uint64_t seed, std::FILE* trace = nullptr);

}  // namespace crpc::simulation
