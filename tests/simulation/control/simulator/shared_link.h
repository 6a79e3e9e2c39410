#pragma once

#include "simulation/control/simulator/sampler.h"
#include "simulation/control/simulator/scenario.h"

namespace crpc::testing {

enum class Traffic : std::uint8_t {
  kSmallCalls,  ///< Clients send small requests to one server.
  kPushes,      ///< Clients send large requests to one server.
  kPulls,       ///< Servers send large responses to one client.
};

/// Senders that share the ingress link of one receiver, and a light bystander. Hosts have no CPU costs
/// but `processor_limit`, so this isolates the congestion controller.
struct SharedLink {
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
  LinkOptions link{};
  int tcp_flow_count = 0;
  /// The fraction of the link's rate that the receiver's processor can handle, or zero for no limit.
  double processor_limit = 0;
  /// Poisson arrivals at this multiple of the senders' feasible rate. Zero keeps them backlogged.
  double offered_load = 0;
  /// Scales the warm-up and the measurement.
  double duration_scale = 1;
};

SharedLink draw_shared_link(Sampler& sampler, bool has_tcp);
/// The durations grow with the bandwidth-delay product and the number of senders. The feasible goodput is the
/// least of the offered load, the processor's limit, and the link's rate or, beside TCP flows, an equal share
/// of it per flow.
Scenario make_shared_link_scenario(const SharedLink& shape);

}  // namespace crpc::testing
