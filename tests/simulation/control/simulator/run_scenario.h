#pragma once

#include <functional>

#include "simulation/control/simulator/scenario.h"

namespace crpc::testing {

struct CallRecord {
  Duration arrival_time;
  Duration finish_time;
  /// Counts from CallGroup::first_peer.
  std::uint16_t peer_index;
  Status status;
  Execution execution;
};

struct ScenarioRecord {
  /// The completed calls of each group, in order of completion.
  std::vector<std::vector<CallRecord>> calls;
  /// These cover the measured interval. The datagrams are those at the hub's limited port.
  std::uint64_t dropped_datagram_count = 0;
  std::uint64_t passed_datagram_count = 0;
  std::uint64_t tcp_bytes = 0;
};

/// Runs at a fixed interval. `client` is the endpoint that makes the first calls of the first group.
struct Tracer {
  Duration interval{};
  std::function<void(Duration time, const ScenarioRecord& record, const NetworkStatistics& network,
                     const Endpoint& client)>
      callback;
};

ScenarioRecord run_scenario(const Scenario& scenario, const Tracer& tracer = {});

}  // namespace crpc::testing
