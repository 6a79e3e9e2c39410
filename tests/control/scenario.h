#pragma once

#include <string>

#include "crpc/testing.h"

namespace crpc::testing {

enum class Traffic : std::uint8_t {
  kSmallCalls,  ///< Clients send small requests to one server.
  kPushes,      ///< Clients send large requests to one server.
  kPulls,       ///< Servers send large responses to one client.
};

/// Senders that share the ingress link of one receiver.
struct Scenario {
  std::uint64_t seed = 1;
  Traffic traffic = Traffic::kSmallCalls;
  int sender_count = 1;
  double link_bits_per_second = 1e9;
  std::size_t queue_bytes = std::size_t{64} << 10;
  /// The senders' base round-trip times are spread evenly from `rtt` to `rtt` * `rtt_ratio`.
  Duration rtt = std::chrono::microseconds(20);
  double rtt_ratio = 1;
  /// The senders start at equal intervals over this fraction of the measurement's duration.
  double start_spread = 0;
  /// Of each direction of each path. `latency` is ignored.
  LinkOptions link;
  int tcp_flow_count = 0;
  /// The fraction of the link's rate that the receiver's processor can handle, or zero for no limit.
  double processor_limit = 0;
  /// Poisson arrivals at this multiple of the senders' feasible rate. Zero keeps them backlogged.
  double offered_load = 0;
  /// Scales the warm-up and the measurement.
  double duration_scale = 1;
};

/// The same `seed` gives the same scenario.
Scenario draw_scenario(std::uint64_t seed);
std::string describe_scenario(const Scenario& scenario);

struct ScenarioResult {
  /// Of the feasible rate: the least of the offered load, the processor's limit, and the link's rate or,
  /// beside TCP flows, an equal share of it per flow.
  double goodput_fraction = 0;
  /// Of the senders' datagrams that reached the queue.
  double drop_fraction = 0;
  double jain_index = 0;
  /// Of one further, light client whose calls cross the same queue.
  Duration small_call_p99{};
  /// Of the senders' completed calls.
  double unknown_fraction = 0;
  double failure_fraction = 0;
  /// The mean rate of a sender over that of a TCP flow, or zero without those.
  double tcp_rate_ratio = 0;
};

/// Runs `scenario` to its steady state and measures that. The durations grow with the bandwidth-delay
/// product and the number of senders.
ScenarioResult run_scenario(const Scenario& scenario);

}  // namespace crpc::testing
