#pragma once

#include "simulation/control/simulator/scenario.h"

/// Builds scenarios from a few parameters, and derives their durations, feasible goodput and targets. All
/// have the CPU costs of kernel UDP, 1% loss and default options.
namespace crpc::testing {

/// The payload's share of a full IP packet.
inline constexpr double kPayloadFraction = 0.93;

enum class Direction : std::uint8_t {
  kPush,    ///< Clients send requests through the ingress port of one server.
  kPull,    ///< Clients get responses through the egress port of one server.
  kFanOut,  ///< One client gets the responses of many servers through its ingress port.
};

/// Back-to-back transfers and the small calls of bystanders on one link.
struct IsolationShape {
  Direction direction = Direction::kPush;
  double bits_per_second = 1e9;
  std::size_t queue_bytes = 4'000'000;
  int thread_count = 1;
  int sender_count = 1;
  /// The first bystanders use the connections of the senders.
  bool shares_connection = false;
  int bystander_count = 1;
  /// The bystanders together take this fraction of the link.
  double bystander_fraction = 0.005952;
  /// Added to what the hub pays for a sent batch and for each of its datagrams. A virtual machine that arms a
  /// timer in each send has the first, and a host without GSO the second.
  Duration added_batch_cost{};
  Duration added_datagram_cost{};
  /// Small calls of 75 further peers take this fraction of the link.
  double background_fraction = 0;
};
/// Returns the fraction of the link that single small calls take if they use all of the hub's time.
double compute_saturating_fraction(const IsolationShape& shape);
Scenario make_isolation_scenario(const IsolationShape& shape);

/// Backlogged senders behind a queue of 64 KB.
struct IncastShape {
  Direction direction = Direction::kPush;
  double bits_per_second = 1e9;
  int thread_count = 12;
  int sender_count = 300;
  std::uint32_t message_bytes = 272;
};
Scenario make_incast_scenario(const IncastShape& shape);

/// Poisson arrivals of small calls, limited by the CPU of the hub.
struct CpuLoadShape {
  bool is_fan_out = false;
  int thread_count = 1;
  int peer_count = 100;
  /// Of the handler or, for a fan-out, of the callback.
  Duration call_time = std::chrono::microseconds(10);
  Duration timeout = std::chrono::milliseconds(100);
  /// A multiple of compute_capacity.
  double load_factor = 0.25;
};
/// Returns the calls per second that the hub can serve if its peers collect calls for a quarter of the
/// timeout, for at most 25 ms and 16 calls.
double compute_capacity(const CpuLoadShape& shape);
Scenario make_cpu_load_scenario(const CpuLoadShape& shape);

/// Returns the load of `shape` with an incident at 0.8 s, whose kind, duration and magnitude `incident`
/// gives. A load spike has `spike_factor` times the capacity.
Scenario make_recovery_scenario(const CpuLoadShape& shape, const Incident& incident, double spike_factor = 0);

/// Returns Poisson arrivals of transfers at `load_factor` times the link's rate, beside the small calls of
/// `shape`, with an incident at 0.8 s that is no load spike.
Scenario make_transfer_recovery_scenario(const IsolationShape& shape, double load_factor,
                                         const Incident& incident);

/// Poisson arrivals of calls that wait for a backend, the link of their responses, or that of their
/// transfers.
struct QueueLoadShape {
  int peer_count = 40;
  Duration timeout = std::chrono::milliseconds(100);
  /// A multiple of the capacity.
  double load_factor = 2;
};
Scenario make_backend_scenario(const QueueLoadShape& shape, const Backend& backend);
/// Deferred handlers answer with 500 bytes after `latency`, through a port of `bits_per_second`.
Scenario make_late_response_scenario(const QueueLoadShape& shape, Duration latency, double bits_per_second,
                                     std::size_t queue_bytes);
/// A bystander makes small calls through the same link.
Scenario make_transfer_load_scenario(const QueueLoadShape& shape, const IsolationShape& link,
                                     std::uint32_t message_bytes);

/// Returns a scenario with the common costs and loss, and without calls.
Scenario make_empty_scenario();

}  // namespace crpc::testing
