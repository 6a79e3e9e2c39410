#include "simulation/replication/zone_failure.h"

#include <algorithm>
#include <map>
#include <set>

#include "simulation/replication/bank_cluster.h"
#include "wire/handshake_parameters.h"

namespace crpc::replication::test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kObservationInterval = 1ms;
/// For the cost of a resumption. crypto_benchmark measures 17 to 21.
constexpr int kResumptionsPerKeyExchange = 18;

class ZoneFailure {
 public:
  explicit ZoneFailure(const ZoneOptions& options)
      : options_(options), simulation_({.seed = options.seed, .isolated_endpoints = true}) {
    simulation_.set_default_link({.latency = options.latency, .faults = {.loss = options.loss}});
    if (options.cpu_per_key_exchange > Duration::zero()) charge_key_exchanges();
  }

  ZoneReport run_scenario() {
    if (wait_until_healthy() == Duration::max()) return {.violations = {"the shards did not start"}};
    const std::chrono::duration<double> call_interval(
        static_cast<double>(options_.client_count) /
        (options_.calls_per_second_per_shard * options_.shard_count));
    BankWorkload workload(simulation_, machines_.get_seeds(), kBankService, options_.shard_count,
                          {.seed = options_.seed,
                           .client_count = options_.client_count,
                           .sessions_per_client = 1,
                           .mean_burst_interval = std::chrono::duration_cast<Duration>(call_interval),
                           .max_burst_size = 1,
                           .timeout = options_.store_outage + 1s});
    simulation_.run_for(options_.warm_up);
    const std::vector<ShardRecord> initial_records = machines_.get_records();
    const TimePoint fault_time = simulation_.get_time();
    crash_zone(initial_records);
    for (std::uint32_t index = 0; index < options_.shard_count; ++index) get_zone_node(index).start();
    report_.rebuild_time = wait_until_healthy();
    workload.stop_submitting();
    if (!simulation_.run_until([&] { return workload.is_settled(); }))
      report_.violations.emplace_back("calls or resolutions are outstanding after 10 s");
    simulation_.run_for(100ms);

    for (const ShardRecord& record : machines_.get_records())
      report_.needless_takeover_count += record.epoch - initial_records[record.shard_index].epoch;
    report_.needless_takeover_count -= report_.takeovers.size();
    evaluate_calls(workload.get_calls(), fault_time);
    for (const auto& violations :
         {check_history(workload.get_calls(), cluster_.get_commands()), cluster_.check_replicas(true)})
      report_.violations.insert(report_.violations.end(), violations.begin(), violations.end());
    return report_;
  }

 private:
  void charge_key_exchanges() {
    std::map<Address, crpc::testing::Node*> nodes;
    for (std::size_t index = 0; index < options_.shard_count * kReplicaCount; ++index) {
      crpc::testing::Node& node =
          machines_.get_machine(index / kReplicaCount, index % kReplicaCount).get_node();
      nodes[node.get_address()] = &node;
    }
    simulation_.set_send_filter([this, nodes](const crpc::testing::Datagram& datagram) {
      const auto* welcome = crpc::detail::read_layout<crpc::detail::Welcome>(datagram.bytes);
      // A repeated WELCOME needs no further exchange.
      if (welcome != nullptr && welcome->header.type == crpc::detail::DatagramType::kWelcome &&
          nodes.contains(datagram.source) && connection_ids_.insert(welcome->connection_id).second) {
        const bool is_resumption =
            crpc::detail::read_handshake_parameters<crpc::detail::Welcome>(datagram.bytes)->is_resumption;
        nodes.at(datagram.source)
            ->consume_cpu_time(
                options_.cpu_per_key_exchange / (is_resumption ? kResumptionsPerKeyExchange : 1), 0);
      }
      return crpc::testing::Verdict::kForward;
    });
  }

  crpc::testing::Node& get_zone_node(std::uint32_t shard_index) {
    return machines_.get_machine(shard_index, shard_index % kReplicaCount).get_node();
  }

  Duration wait_until_healthy() {
    for (Duration time{}; time < 10s; time += 10ms, simulation_.run_for(10ms)) {
      if (machines_.is_healthy()) return time;
    }
    return Duration::max();
  }

  /// Returns at the end of the outage.
  void crash_zone(const std::vector<ShardRecord>& initial_records) {
    for (const ShardRecord& record : initial_records) {
      crpc::testing::Node& node = get_zone_node(record.shard_index);
      if (record.primary.address == node.get_address()) report_.takeovers.push_back({record.shard_index});
      node.crash();
    }
    machines_.set_store_available(false);
    simulation_.schedule_task(options_.store_outage, [this] { machines_.set_store_available(true); });
    for (Duration time = kObservationInterval; time <= options_.zone_outage; time += kObservationInterval) {
      simulation_.run_for(kObservationInterval);
      const std::vector<ShardRecord> records = machines_.get_records();
      for (TakeoverTimes& takeover : report_.takeovers) {
        const std::uint32_t index = takeover.shard_index;
        if (records[index].epoch > initial_records[index].epoch)
          takeover.swap = std::min(takeover.swap, time);
        if (takeover.swap <= time && takeover.serving > time && machines_.find_primary(index) != nullptr)
          takeover.serving = time;
      }
    }
  }

  void evaluate_calls(const std::vector<CallRecord>& calls, TimePoint fault_time) {
    std::vector<std::vector<CallRecord>> calls_by_shard(options_.shard_count);
    for (const CallRecord& call : calls) {
      if (call.completions.empty() || call.completions.front().time < fault_time) continue;
      ++report_.call_count;
      report_.failed_call_count += call.completions.front().status != Status::kOk ? 1 : 0;
      calls_by_shard[call.shard_index].push_back(call);
    }
    for (std::uint32_t index = 0; index < options_.shard_count; ++index) {
      const auto takeover = std::ranges::find(report_.takeovers, index, &TakeoverTimes::shard_index);
      Duration& gap = takeover != report_.takeovers.end() ? report_.longest_gap : report_.longest_other_gap;
      gap = std::max(gap, find_longest_gap(calls_by_shard[index], index));
      if (takeover != report_.takeovers.end()) find_successes(calls_by_shard[index], fault_time, *takeover);
    }
  }

  static void find_successes(const std::vector<CallRecord>& calls, TimePoint fault_time,
                             TakeoverTimes& takeover) {
    std::map<std::size_t, Duration> success_times_by_client;
    for (const CallRecord& call : calls) {
      const Duration time = call.completions.front().time - fault_time;
      if (call.completions.front().status != Status::kOk || time < takeover.swap ||
          call.submit_time - fault_time > takeover.serving)
        continue;
      Duration& success_time = success_times_by_client.try_emplace(call.client_index, time).first->second;
      success_time = std::min(success_time, time);
    }
    for (const auto& [client_index, time] : success_times_by_client) {
      takeover.first_success = std::min(takeover.first_success, time);
      takeover.last_client_success = std::max(takeover.last_client_success, time);
    }
  }

  const ZoneOptions options_;
  std::set<std::uint64_t> connection_ids_;
  crpc::testing::Simulation simulation_;
  BankCluster cluster_{simulation_,
                       {.shard_count = options_.shard_count,
                        .seed = options_.seed,
                        .hardware = {.cpu_per_datagram = options_.cpu_per_datagram,
                                     .cpu_per_sent_datagram = options_.cpu_per_datagram}}};
  testing::SimulatedCluster& machines_ = cluster_.get_machines();
  ZoneReport report_;
};

}  // namespace

ZoneReport simulate_zone_failure(const ZoneOptions& options) { return ZoneFailure(options).run_scenario(); }

}  // namespace crpc::replication::test
