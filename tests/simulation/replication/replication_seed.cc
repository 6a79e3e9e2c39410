#include "simulation/replication/replication_seed.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulation/replication/fault_schedule.h"

namespace crpc::replication::test {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kFaultPhaseDuration = seconds(2);
/// From the end of the last fault. A cold start and a change of members each wait for polls of the store.
constexpr Duration kRecoveryTimeout = seconds(10);
/// From then on, every call must succeed. A client may have to search for replicas that have moved.
constexpr Duration kClientRecoveryTime = milliseconds(100);

/// About 7 MB/s of requests, which sessions with four slots could not carry on a lossy path.
void use_large_commands(WorkloadOptions& options) {
  options.client_count = 1;
  options.mean_burst_interval = milliseconds(10);
  options.max_burst_size = 16;
  options.large_share = 0.8;
  options.max_large_bytes = 30'000;
  options.session.slot_count = 0;
}

class ReplicationScenario {
 public:
  ReplicationScenario(std::uint64_t seed, std::FILE* trace, bool isolated_endpoints)
      : trace_(trace),
        generator_(seed),
        simulation_({.seed = seed, .isolated_endpoints = isolated_endpoints}) {}

  simulation::SeedResult run_scenario(bool has_large_commands = false) {
    const crpc::testing::LinkOptions link = draw_link();
    simulation_.set_default_link(link);
    const testing::ClusterOptions cluster_options = draw_cluster_options();
    BankCluster cluster(simulation_, cluster_options);
    WorkloadOptions workload_options = draw_workload_options();
    if (has_large_commands) use_large_commands(workload_options);
    BankWorkload workload(simulation_, cluster.get_machines().get_seeds(), kBankService,
                          cluster.get_shard_count(), workload_options);
    FaultSchedule faults(
        simulation_, cluster, workload.get_clients(),
        {.seed = generator_(),
         .mean_interval = draw_choice({milliseconds(30), milliseconds(100), milliseconds(400)}),
         .has_disks = !cluster_options.replica.data_directory.empty(),
         .exceeds_tolerance = generator_() % 10 == 0,
         .link = link,
         .keys = keys_},
        [this](const std::string& text) { write_trace(text); });
    simulation_.set_send_filter([&](const crpc::testing::Datagram& datagram) {
      result_.digest =
          (result_.digest ^ static_cast<std::uint64_t>(datagram.departure_time.time_since_epoch().count()) ^
           datagram.bytes.size()) *
          1099511628211;
      return faults.is_blocked(datagram) ? crpc::testing::Verdict::kDrop : crpc::testing::Verdict::kForward;
    });

    simulation_.run_for(kFaultPhaseDuration);
    faults.stop_faults();
    run_phase([&] { return !faults.has_active_fault(); }, seconds(30));
    const bool is_healthy = run_phase([&] { return cluster.get_machines().is_healthy(); }, kRecoveryTimeout);
    write_trace(is_healthy ? "the cluster is healthy" : "the cluster is not healthy");
    const TimePoint recovery_time = simulation_.get_time() + kClientRecoveryTime;
    simulation_.run_for(3 * kClientRecoveryTime);
    workload.stop_submitting();
    if (is_healthy) run_phase([&] { return workload.is_settled(); }, seconds(5));
    const bool is_settled = workload.is_settled();
    for (crpc::testing::Node* client : workload.get_clients()) client->stop();
    simulation_.run_for(milliseconds(300));

    std::vector<std::string> violations = cluster.check_replicas(is_healthy);
    std::ranges::copy(
        check_history(workload.get_calls(), cluster.get_commands(),
                      {.max_lateness = milliseconds(5) + 3 * faults.get_longest_client_pause()}),
        std::back_inserter(violations));
    if (!is_healthy && !faults.has_exceeded_tolerance())
      violations.push_back("the cluster did not recover" + cluster.describe_replicas());
    if (is_healthy && !is_settled) violations.emplace_back("a call was not resolved by a healthy cluster");
    for (const CallRecord& call : workload.get_calls()) {
      if (call.completions.empty()) continue;
      const ObservedOutcome& completion = call.completions.front();
      ++result_.counts[{"completion", to_string(completion.status)}];
      if (!call.resolutions.empty())
        ++result_.counts[{"resolution", to_string(call.resolutions[0].execution)}];
      // The backlog of an outage can keep a small max_deferred_calls full for longer.
      const bool is_over_limit = completion.error_message.find("max_deferred_calls") != std::string::npos;
      if (is_healthy && call.submit_time >= recovery_time && completion.status != Status::kOk &&
          !is_over_limit && completion.status != Status::kCancelled &&
          call.deadline - call.submit_time == workload_options.timeout) {
        violations.push_back(fmt::format("call {} of client {} to shard {} failed after the recovery: {}",
                                         call.operation.call_id, call.client_index, call.shard_index,
                                         completion.error_message));
      }
    }
    for (const std::string& violation : violations) write_trace("violation: " + violation);
    if (!violations.empty()) result_.violation = violations.front();
    result_.counts.insert(faults.get_counts().begin(), faults.get_counts().end());
    ++result_.counts[{"end", is_healthy ? "healthy" : "refusing"}];
    simulation_.set_send_filter({});
    return result_;
  }

 private:
  template <class Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[generator_() % values.size()];
  }

  void write_trace(std::string_view text) const {
    if (trace_ != nullptr)
      fmt::print(trace_, "{:>10} us {}\n", simulation_.get_time().time_since_epoch() / microseconds(1), text);
  }

  LogCallback make_log() const {
    return [this](LogLevel /*level*/, std::string_view text) { write_trace(text); };
  }

  /// Checks `condition` every few milliseconds, because it is too slow for every step.
  bool run_phase(const std::function<bool()>& condition, Duration timeout) {
    const TimePoint end_time = simulation_.get_time() + timeout;
    while (!condition() && simulation_.get_time() < end_time) simulation_.run_for(milliseconds(5));
    return condition();
  }

  crpc::testing::LinkOptions draw_link() {
    crpc::testing::LinkOptions link{
        .latency = draw_choice({microseconds(10), microseconds(100), microseconds(1000)})};
    link.faults = {.loss = draw_choice({0.0, 0.01, 0.03}),
                   .duplicate = draw_choice({0.0, 0.01}),
                   .reorder = draw_choice({0.0, 0.02}),
                   .reorder_delay = milliseconds(1)};
    return link;
  }

  testing::ClusterOptions draw_cluster_options() {
    testing::ClusterOptions options{.shard_count = draw_choice({1U, 1U, 1U, 2U}), .seed = generator_()};
    options.replica.server.thread_count = draw_choice({2U, 2U, 4U});
    options.replica.server.credentials = Credentials(keys_);
    options.replica.server.tuning.idle_timeout = draw_choice({milliseconds(500), milliseconds(60'000)});
    if (generator_() % 4 == 0) options.replica.server.limits.max_deferred_calls = 32;
    if (generator_() % 2 == 0) options.replica.max_log_bytes = std::uint64_t{256} << 10;
    options.replica.server.log = make_log();
    options.replica.data_directory = draw_choice({"", "data"});
    options.replica.election_timeout = draw_choice({milliseconds(20), milliseconds(50)});
    options.replica.on_status_change = [this](const ReplicaStatus& status) {
      if (status.is_serving) ++result_.counts[{"status", "serving"}];
      write_trace(fmt::format("{}: {} epoch {} ready {} serving {} last {} commit {} {}",
                              status.address.to_string(), to_string(status.role), status.epoch,
                              status.is_ready, status.is_serving, status.last_index, status.commit_index,
                              status.reason));
    };
    return options;
  }

  WorkloadOptions draw_workload_options() {
    WorkloadOptions options{
        .seed = generator_(),
        .client_count = draw_choice({1U, 3U}),
        .mean_burst_interval = draw_choice({milliseconds(3), milliseconds(10), milliseconds(100)}),
        .short_timeout_share = draw_choice({0.0, 0.2}),
        .cancelled_share = draw_choice({0.0, 0.1}),
        .resolution_share = draw_choice({1.0, 0.5}),
        .large_share = draw_choice({0.0, 0.0, 0.05}),
        .max_large_bytes = 80'000};
    options.session.slot_count = draw_choice({0U, 4U});
    options.node.tuning.give_up_timeout = draw_choice({milliseconds(300), milliseconds(30'000)});
    options.node.credentials = keys_.back();
    options.node.log = make_log();
    return options;
  }

  const std::vector<ClusterKey> keys_{ClusterKey::parse_hex(std::string(64, '1')),
                                      ClusterKey::parse_hex(std::string(64, '2'))};
  std::FILE* const trace_;
  std::mt19937_64 generator_;
  simulation::SeedResult result_;
  crpc::testing::Simulation simulation_;
};

}  // namespace
}  // namespace crpc::replication::test

crpc::simulation::SeedResult crpc::simulation::run_replication_seed(std::uint64_t seed, std::FILE* trace) {
  return replication::test::ReplicationScenario(seed, trace, /*isolated_endpoints=*/true).run_scenario();
}

crpc::simulation::SeedResult crpc::simulation::run_replication_seed_without_isolation(std::uint64_t seed) {
  return replication::test::ReplicationScenario(seed, nullptr, /*isolated_endpoints=*/false).run_scenario();
}

crpc::simulation::SeedResult crpc::simulation::run_replication_seed_with_large_commands(std::uint64_t seed) {
  return replication::test::ReplicationScenario(seed, nullptr, /*isolated_endpoints=*/true)
      .run_scenario(/*has_large_commands=*/true);
}
