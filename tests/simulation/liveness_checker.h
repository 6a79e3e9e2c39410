#pragma once

#include "simulation/workload.h"

namespace crpc::simulation {

/// Checks that a cluster whose faults have ended recovers completely.
class LivenessChecker {
 public:
  LivenessChecker(Cluster& cluster, CallHistory& history, Workload& workload);

  /// Every drain finishes. The drained servers are then restarted.
  void check_drains_finish();
  /// Every call, even one without a timeout, completes and is resolved. Slots and credits return.
  void check_calls_finish();
  /// Every open session, and a new one from every machine to every server, can make calls.
  void check_new_calls_succeed();
  /// Once the sessions are released, every gauge returns to zero and the network becomes silent.
  void check_resources_return();

 private:
  using Gauge = std::pair<std::string_view, Counter Statistics::*>;

  void wait_for_zero(std::initializer_list<Gauge> gauges, Duration timeout);
  void wait_for_free_server_memory();
  void check_call_succeeded(const CallRecord& call);

  Cluster& cluster_;
  CallHistory& history_;
  Workload& workload_;
  Duration longest_idle_timeout_{};
};

}  // namespace crpc::simulation
