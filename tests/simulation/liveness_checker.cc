#include "simulation/liveness_checker.h"

#include <algorithm>

namespace crpc::simulation {
namespace {

/// Covers the slowest handlers, queued behind each other, and the backoff of every timer.
constexpr Duration kRecoveryTimeout = 20s;

bool is_usable(const SessionRecord& session) {
  return session.handle && !session.is_closed && session.client.is_alive();
}

}  // namespace

LivenessChecker::LivenessChecker(Cluster& cluster, CallHistory& history, Workload& workload)
    : cluster_(cluster), history_(history), workload_(workload) {
  for (const Machine& machine : cluster.machines) {
    longest_idle_timeout_ = std::max(longest_idle_timeout_, machine.options.tuning.idle_timeout);
  }
}

void LivenessChecker::wait_for_zero(std::initializer_list<Gauge> gauges, Duration timeout) {
  for (const Process& process : workload_.get_processes()) {
    if (!process.is_alive()) continue;
    for (const auto& [name, member] : gauges) {
      const Counter& gauge = process.endpoint->get_statistics().*member;
      cluster_.run_until([&] { return gauge == 0; }, timeout);
      cluster_.require(gauge == 0, "leak", "{} of m{} stays at {}", name, process.machine->index,
                       gauge.get_value());
    }
  }
}

void LivenessChecker::check_drains_finish() {
  for (Machine& machine : cluster_.machines) {
    if (!machine.is_draining) continue;
    const bool is_drained = cluster_.run_until([&] { return machine.is_drained(); },
                                               2 * longest_idle_timeout_ + kRecoveryTimeout);
    cluster_.require(is_drained, "liveness", "the drain of m{} does not finish", machine.index);
    cluster_.terminate_process(machine, false);
    machine.node->start();
    cluster_.run_for(cluster_.latency);  // The last refusals of the drained process are still on their way.
  }
}

void LivenessChecker::check_calls_finish() {
  if (!cluster_.run_until([&] { return history_.find_unfinished_call() == nullptr; }, kRecoveryTimeout)) {
    const CallRecord& call = *history_.find_unfinished_call();
    cluster_.require(false, "liveness", "call {} has no {} {} s after the last fault", call.index,
                     call.completion ? "resolution" : "completion", kRecoveryTimeout / 1s);
  }
  wait_for_zero({{"queued_calls", &Statistics::queued_calls},
                 {"queued_bytes", &Statistics::queued_bytes},
                 {"slots_in_use", &Statistics::slots_in_use},
                 {"shared_credits_in_use", &Statistics::shared_credits_in_use},
                 {"response_memory_bytes", &Statistics::response_memory_bytes},
                 {"deferred_calls", &Statistics::deferred_calls}},
                kRecoveryTimeout);
  cluster_.require(cluster_.run_until([&] { return workload_.get_capacity_waiter_count() == 0; }, 1s),
                   "capacity", "a notify_on_capacity callback did not run although the queues are empty");
  wait_for_free_server_memory();
}

void LivenessChecker::wait_for_free_server_memory() {
  // The responses of a lost connection are freed when it expires; any other is acknowledged before that.
  const bool may_need_expiry = cluster_.may_lose_connections || !cluster_.hung_pairs.empty() ||
                               std::any_of(cluster_.machines.begin(), cluster_.machines.end(),
                                           [](const Machine& machine) { return machine.generation > 0; });
  wait_for_zero({{"server_memory_bytes", &Statistics::server_memory_bytes}},
                may_need_expiry ? 2 * longest_idle_timeout_ + kRecoveryTimeout : 2s);
}

void LivenessChecker::check_new_calls_succeed() {
  if (cluster_.has_overload) cluster_.run_for(1s);  // Admission control outlasts its cause by this long.

  for (const Process& process : workload_.get_processes()) {
    if (process.is_alive()) workload_.open_session(process, cluster_.draw_server());
  }
  // The first call may be what discovers that its connection was lost during the faults.
  const std::array<CallPlan, 3> plans{{{.expects_resolution = true},
                                       {.request_bytes = 32, .response_bytes = 32},
                                       {.request_bytes = 10'000, .response_bytes = 10'000}}};
  for (SessionRecord& session : workload_.get_sessions()) {
    if (!is_usable(session)) continue;
    for (const CallPlan& plan : plans) {
      // A small budget has no room beside the unacknowledged responses of the preceding calls.
      if (session.server->has_small_memory()) wait_for_free_server_memory();
      // A delayed datagram of a client that has ended can start a handler even now.
      wait_for_zero({{"deferred_calls", &Statistics::deferred_calls}}, kRecoveryTimeout);
      const CallRecord& call = workload_.submit_call(session, plan, {.timeout = kRecoveryTimeout});
      cluster_.run_until([&] { return call.completion.has_value(); }, 2 * kRecoveryTimeout);
      if (&plan != plans.data()) check_call_succeeded(call);
    }
  }
  check_calls_finish();
}

void LivenessChecker::check_call_succeeded(const CallRecord& call) {
  const Status status = call.completion ? call.completion->status : Status::kTimeout;
  const SessionRecord& session = *call.session;
  const bool has_small_table = session.server->options.limits.max_connections < Limits{}.max_connections;

  // CallHistory has checked that a restart or a message limit explains these statuses.
  const bool is_expected = status == Status::kOk || status == Status::kRequestTooLarge ||
                           (status == Status::kServerRestarted && session.options.pin_incarnation) ||
                           (status == Status::kServerOverloaded && has_small_table);
  cluster_.require(is_expected, "liveness", "call {} failed with {} after the last fault", call.index,
                   to_string(status));
}

void LivenessChecker::check_resources_return() {
  cluster_.write_trace("all sessions are released");
  for (SessionRecord& session : workload_.get_sessions()) session.handle = {};
  wait_for_zero({{"client_sessions", &Statistics::client_sessions},
                 {"client_connections", &Statistics::client_connections},
                 {"server_connections", &Statistics::server_connections},
                 {"server_memory_bytes", &Statistics::server_memory_bytes}},
                2 * longest_idle_timeout_ + kRecoveryTimeout);
  cluster_.run_for(10s);
  const std::uint64_t poll_count = cluster_.simulation.get_statistics().poll_count;
  cluster_.run_for(100s);
  cluster_.require(
      cluster_.simulation.get_statistics().poll_count <= poll_count + 10 * workload_.get_processes().size(),
      "leak", "an endpoint without connections keeps a periodic timer");
}

}  // namespace crpc::simulation
