#include "simulation/replication/limit_seed.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <set>

#include "simulation/replication/bank_cluster.h"

namespace crpc::replication::test {
namespace {

using namespace std::chrono_literals;

/// An impairment lasts for this long before a replica may be killed, and for kKillPhaseDuration afterwards.
constexpr Duration kMinImpairmentDuration = 2s;
constexpr Duration kMaxImpairmentDuration = 5s;
/// A light load is cheap to simulate, so its impairment can outlast the timeout of a copy.
constexpr Duration kMaxLightLoadDuration = 60s;
constexpr Duration kKillPhaseDuration = 1500ms;
/// Without a confirmed command. It covers the longest election timeout, and the lag of a healthy backup.
constexpr Duration kMaxGap = 1s;
constexpr Duration kHealthTimeout = 20s;
constexpr Duration kStepDuration = 10ms;
constexpr std::size_t kLogThreadIndex = 1;
constexpr double kQueryShare = 0.3;
constexpr std::size_t kMaxLargeBytes = 100'000;
constexpr std::size_t kMaxBurstSize = 4;

enum class Impairment : std::uint8_t {
  kNone,
  kSlowReplica,
  kSlowBackups,
  kSlowLink,
  kJitter,
  kHungLogThread,  ///< This and the following ones restart a replica.
  kRebuild,
  kRestartLoop,
  kBrokenSnapshots,
  kRollingRestart,
  kHungDisk,
};
constexpr std::array<std::string_view, 11> kImpairmentNames{
    "none",    "slow replica", "slow backups",     "slow link",       "jitter",   "hung log thread",
    "rebuild", "restart loop", "broken snapshots", "rolling restart", "hung disk"};

class LimitScenario {
 public:
  LimitScenario(std::uint64_t seed, std::FILE* trace)
      : trace_(trace), generator_(seed), simulation_({.seed = seed, .isolated_endpoints = true}) {}

  simulation::SeedResult run_scenario() {
    const std::string_view name = kImpairmentNames[static_cast<std::size_t>(impairment_)];
    ++result_.counts[{"impairment", name}];
    write_trace(fmt::format(
        "impairment: {}; {} us per operation, load {}, {} Mbit/s, large {}, snapshot {}, log {}, disks {}",
        name, operation_time_ / 1us, load_, link_rate_ / 1e6, large_share_, snapshot_padding_bytes_,
        max_log_bytes_, has_disks_));
    simulation_.set_default_link(link_);
    for (std::size_t index = 0; index < kReplicaCount; ++index) configure_machine(get_machine(index));
    if (!run_until([&] { return machines_.is_healthy(); }, kHealthTimeout)) report("start: not healthy");
    BankWorkload workload(simulation_, machines_.get_seeds(), kBankService, 1, draw_workload_options());
    run_for(300ms);

    const TimePoint start_time = simulation_.get_time();
    start_impairment();
    const Duration max_duration = get_call_rate() <= 100
                                      ? draw_choice({kMaxImpairmentDuration, kMaxLightLoadDuration})
                                      : kMaxImpairmentDuration;
    run_for(kMinImpairmentDuration + draw_duration(max_duration - kMinImpairmentDuration));
    const TimePoint kill_time = simulation_.get_time();
    check_takeovers();
    testing::Machine* const killed_machine = kill_if_healthy();
    run_for(kKillPhaseDuration);
    const TimePoint end_time = simulation_.get_time();

    end_impairment();
    if (killed_machine != nullptr) killed_machine->get_node().start();
    // The source and the recipient of a copy can catch up only with spare capacity.
    if (load_ >= 1) workload.stop_submitting();
    // A replica that has just restarted or regained its link may have to apply every command, beside the new
    // ones.
    const bool has_backlog = killed_machine != nullptr || impairment_ == Impairment::kSlowLink ||
                             impairment_ >= Impairment::kHungLogThread;
    const auto replay_time = std::chrono::duration_cast<Duration>(
        operation_time_ * static_cast<double>(has_backlog ? cluster_.get_commands()[0].size() : 0) /
        (load_ >= 1 ? 1 : 1 - load_ * (1 - kQueryShare)));
    const bool is_healthy = run_until([&] { return machines_.is_healthy(); }, kHealthTimeout + replay_time);
    workload.stop_submitting();
    if (!is_healthy) report("recovery: not healthy" + cluster_.describe_replicas());
    if (!run_until([&] { return workload.is_settled(); }, 10s)) report("recovery: a call is not resolved");
    for (crpc::testing::Node* client : workload.get_clients()) client->stop();
    run_until([&] { return cluster_.check_replicas(true).empty(); }, 5s);

    trace_calls(workload.get_calls());
    // A wrong answer outranks every limit.
    std::vector<std::string> violations = cluster_.check_replicas(is_healthy);
    std::ranges::copy(check_history(workload.get_calls(), cluster_.get_commands()),
                      std::back_inserter(violations));
    if (!violations.empty()) result_.violation.clear();
    for (const std::string& violation : violations) report("history: " + violation);
    check_gap("gap", workload.get_calls(), start_time, kill_time);
    check_gap(killed_machine != nullptr ? "gap after a kill" : "gap", workload.get_calls(), kill_time,
              end_time);
    check_outcomes(workload.get_calls(), start_time, kill_time);
    if (!result_.violation.empty()) result_.violation = fmt::format("{}: {}", name, result_.violation);
    return result_;
  }

 private:
  template <class Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[generator_() % values.size()];
  }
  Duration draw_duration(Duration max_duration) { return max_duration * (generator_() % 1000) / 1000; }

  void write_trace(std::string_view text) const {
    if (trace_ != nullptr)
      fmt::print(trace_, "{:>10} us {}\n", simulation_.get_time().time_since_epoch() / 1us, text);
  }
  void trace_calls(const std::vector<CallRecord>& calls) const {
    if (trace_ == nullptr) return;
    for (const CallRecord& call : calls) {
      for (const ObservedOutcome& outcome : call.completions) {
        fmt::print(trace_, "{} of client {} from {} to {} us: {}/{} {}\n",
                   call.operation.amount == 0 ? "query" : "command", call.client_index,
                   call.submit_time.time_since_epoch() / 1us, outcome.time.time_since_epoch() / 1us,
                   to_string(outcome.status), to_string(outcome.execution), outcome.error_message);
      }
    }
  }
  void report(const std::string& violation) {
    write_trace("violation: " + violation);
    if (result_.violation.empty()) result_.violation = violation;
  }

  testing::Machine& get_machine(std::size_t index) { return machines_.get_machine(0, index % kReplicaCount); }
  double get_call_rate() const { return load_ * (1.0s / operation_time_); }
  /// The bytes per second that the calls add to the log, at most.
  double get_log_rate() const { return get_call_rate() * (400 + large_share_ * kMaxLargeBytes / 2); }

  testing::ClusterOptions make_cluster_options() {
    testing::ClusterOptions options{.seed = generator_()};
    options.replica.server.thread_count = kLogThreadIndex + 1;
    options.replica.server.log = [this](LogLevel /*level*/, std::string_view text) { write_trace(text); };
    options.replica.max_log_bytes = max_log_bytes_;
    options.replica.data_directory = has_disks_ ? "data" : "";
    options.replica.on_status_change = [this](const ReplicaStatus& status) {
      write_trace(fmt::format("{}: {} epoch {} ready {} healthy {} last {} commit {} applied {} {}",
                              status.address.to_string(), to_string(status.role), status.epoch,
                              status.is_ready, status.is_healthy, status.last_index, status.commit_index,
                              status.applied_index, status.reason));
    };
    options.hardware = {.ingress_bits_per_second = link_rate_, .ingress_queue_bytes = 256 << 10};
    return options;
  }

  WorkloadOptions draw_workload_options() {
    const std::size_t client_count = draw_choice({1U, 3U, 8U});
    const double burst_rate =
        get_call_rate() / static_cast<double>(client_count) / ((1 + kMaxBurstSize) / 2.0);
    return {.seed = generator_(),
            .client_count = client_count,
            .sessions_per_client = 1,
            .mean_burst_interval = std::chrono::duration_cast<Duration>(1.0s / burst_rate),
            .max_burst_size = kMaxBurstSize,
            .query_share = kQueryShare,
            .large_share = large_share_,
            .max_large_bytes = kMaxLargeBytes};
  }

  /// The disk has the documented size for `max_log_bytes_`, plus the log of two seconds: beside so small a
  /// log, the entries that arrive during a checkpoint or a copy are not negligible.
  void configure_machine(testing::Machine& machine) {
    cluster_.get_resource_model(machine) = {&machine.get_node(), kLogThreadIndex, operation_time_,
                                            snapshot_padding_bytes_};
    const auto log_bytes = static_cast<std::uint64_t>(2 * get_log_rate());
    constexpr std::uint64_t kMaxStateBytes = 512 << 10;
    machine.set_disk_capacity(4 * (snapshot_padding_bytes_ + kMaxStateBytes) + 3 * max_log_bytes_ +
                              log_bytes);
  }

  void start_impairment() {
    testing::Machine* const primary = machines_.find_primary();
    if (primary == nullptr) return report("start: no primary");
    start_epoch_ = primary->find_replica()->get_status().epoch;
    std::size_t primary_index = 0;
    while (&get_machine(primary_index) != primary) ++primary_index;
    const std::size_t backup_offset = 1 + generator_() % 2;
    testing::Machine& backup = get_machine(primary_index + backup_offset);
    testing::Machine& other_backup = get_machine(primary_index + 2 * backup_offset);
    victim_ = &backup;
    switch (impairment_) {
      case Impairment::kNone:
      case Impairment::kRollingRestart:
        break;
      case Impairment::kSlowReplica:
        victim_ = &get_machine(generator_());
        cluster_.get_resource_model(*victim_).operation_time *= draw_choice({2, 5});
        break;
      case Impairment::kSlowBackups:
        cluster_.get_resource_model(backup).operation_time *= draw_choice({2, 4});
        cluster_.get_resource_model(other_backup).operation_time *= draw_choice({2, 4});
        break;
      case Impairment::kSlowLink:
        backup.get_node().set_ingress_rate(std::max(8 * get_log_rate() * draw_choice({0.05, 0.15}), 1e6));
        break;
      case Impairment::kJitter:
        set_link(backup, {.latency = link_.latency, .faults = {.reorder = 0.5, .reorder_delay = 1ms}});
        backup.erase_disk();
        backup.get_node().start();
        break;
      case Impairment::kHungLogThread:
        backup.get_node().consume_cpu_time(1h, kLogThreadIndex);
        break;
      case Impairment::kBrokenSnapshots:
        cluster_.get_resource_model(other_backup).is_snapshot_broken = true;
        cluster_.get_resource_model(*primary).is_snapshot_broken = generator_() % 2 == 0;
        // A replica that writes no checkpoint cannot limit its directory.
        other_backup.set_disk_capacity(UINT64_MAX);
        primary->set_disk_capacity(UINT64_MAX);
        [[fallthrough]];
      case Impairment::kRebuild:
      case Impairment::kRestartLoop:
        backup.erase_disk();
        backup.get_node().start();
        break;
      case Impairment::kHungDisk:
        victim_ = &get_machine(generator_());
        victim_->set_disk_delay(1h);
        break;
    }
    is_impaired_ = true;
  }

  void set_link(testing::Machine& machine, const crpc::testing::LinkOptions& link) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (&get_machine(index) != &machine)
        simulation_.set_link(get_machine(index).get_node(), machine.get_node(), link);
    }
  }

  /// The impairments that consist of repeated steps.
  void continue_impairment() {
    if (impairment_ == Impairment::kRestartLoop && simulation_.get_time() >= next_restart_time_) {
      // A replica that has become a member may lose its copy only while the other two have theirs.
      victim_->erase_disk();
      victim_->get_node().start();
      next_restart_time_ = simulation_.get_time() + 20ms + draw_duration(300ms);
    }
    if (impairment_ != Impairment::kRollingRestart) return;
    if (draining_machine_ == nullptr && machines_.is_healthy()) {
      draining_machine_ = &get_machine(drain_count_++);
      write_trace("drain " + draining_machine_->get_node().get_address().to_string());
      draining_machine_->find_replica()->start_drain();
    } else if (draining_machine_ != nullptr && draining_machine_->find_replica()->can_be_spared()) {
      ++result_.counts[{"fault", "restart after a drain"}];
      std::exchange(draining_machine_, nullptr)->get_node().restart();
    }
  }

  void end_impairment() {
    write_trace("the impairment ends");
    is_impaired_ = false;
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      ResourceModel& model = cluster_.get_resource_model(get_machine(index));
      model.operation_time = operation_time_;
      model.is_snapshot_broken = false;
    }
    if (victim_ == nullptr) return;
    victim_->get_node().set_ingress_rate(link_rate_);
    victim_->set_disk_delay(500us);
    set_link(*victim_, link_);
    if (draining_machine_ != nullptr) {
      if (!run_until([&] { return draining_machine_->find_replica()->can_be_spared(); }, kHealthTimeout))
        report("drain: does not end" + cluster_.describe_replicas());
      draining_machine_->get_node().restart();
    }
    const bool is_hung = impairment_ == Impairment::kHungLogThread || impairment_ == Impairment::kHungDisk;
    if (is_hung && victim_->get_node().is_running()) victim_->get_node().restart();
  }

  /// Returns the machine, or null.
  testing::Machine* kill_if_healthy() {
    // An operator does not know of the next restart either, but it would be a second failure.
    if (impairment_ == Impairment::kRestartLoop || draining_machine_ != nullptr) return nullptr;
    testing::Machine* machine = machines_.find_primary();
    if (machine == nullptr || !machine->find_replica()->get_status().is_healthy) return nullptr;
    is_impaired_ = false;
    if (generator_() % 2 == 0) machine = &get_machine(generator_());
    ++result_.counts[{"fault", "kill while healthy"}];
    write_trace("kill " + machine->get_node().get_address().to_string() + cluster_.describe_replicas());
    machine->get_node().crash();
    return machine;
  }

  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    const TimePoint end_time = simulation_.get_time() + timeout;
    while (!condition() && simulation_.get_time() < end_time) {
      simulation_.run_for(kStepDuration);
      if (is_impaired_) continue_impairment();
      check_resources();
    }
    return condition();
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  void check_resources() {
    for (std::size_t index = 0; index < kReplicaCount && result_.violation.empty(); ++index) {
      const Replica* const replica = get_machine(index).find_replica();
      if (replica == nullptr) continue;
      if (const ReplicaStatus status = replica->get_status(); status.role == ReplicaRole::kFailed)
        report(fmt::format("failure: {}: {}", status.address.to_string(), status.reason));
      // Clients acknowledge a result with their next call, and a call lasts for at most its timeout.
      const std::uint64_t record_bytes = replica->get_statistics().completion_record_bytes;
      if (static_cast<double>(record_bytes) > 4 * get_log_rate() + (1 << 20))
        report(fmt::format("records: replica {} has {} bytes", index, record_bytes));
    }
  }

  /// Slow is not failed.
  void check_takeovers() {
    testing::Machine* const primary = machines_.find_primary();
    const bool may_change = impairment_ == Impairment::kRollingRestart ||
                            (victim_ != nullptr && victim_->find_replica()->get_statistics().takeovers > 0);
    if (may_change || primary == nullptr) return;
    if (const Epoch epoch = primary->find_replica()->get_status().epoch; epoch != start_epoch_)
      report(fmt::format("takeover: epoch {} after {}, although the primary is intact", epoch, start_epoch_));
  }

  /// A gap lasts from the submission of a command to the next success of any command.
  void check_gap(std::string_view name, const std::vector<CallRecord>& calls, TimePoint begin,
                 TimePoint end) {
    std::set<TimePoint> success_times{end};
    for (const CallRecord& call : calls) {
      if (call.operation.amount != 0 && !call.completions.empty() &&
          call.completions.front().status == Status::kOk)
        success_times.insert(call.completions.front().time);
    }
    for (const CallRecord& call : calls) {
      if (call.operation.amount == 0 || call.submit_time < begin || call.submit_time >= end) continue;
      if (const Duration gap = *success_times.upper_bound(call.submit_time) - call.submit_time; gap > kMaxGap)
        return report(
            fmt::format("{}: {} ms from {} us", name, gap / 1ms, call.submit_time.time_since_epoch() / 1us));
    }
  }

  /// Below the capacity of the faster two replicas no call fails. Above it, most of that capacity is goodput,
  /// and calls are refused rather than left unknown.
  void check_outcomes(const std::vector<CallRecord>& calls, TimePoint begin, TimePoint end) {
    // The first two count by the time of the event, and the others only calls whose timeout is in the
    // interval.
    double offered_count = 0;
    double ok_count = 0;
    double call_count = 0;
    double failure_count = 0;
    double unknown_count = 0;
    for (const CallRecord& call : calls) {
      if (call.completions.empty()) continue;
      const ObservedOutcome& outcome = call.completions.front();
      offered_count += call.submit_time >= begin && call.submit_time < end;
      ok_count += outcome.status == Status::kOk && outcome.time >= begin && outcome.time < end;
      if (call.submit_time < begin || call.deadline > end) continue;
      ++call_count;
      failure_count += outcome.status != Status::kOk;
      unknown_count += outcome.execution == Execution::kUnknown;
    }
    const bool is_slowed = impairment_ == Impairment::kSlowReplica || impairment_ == Impairment::kSlowBackups;
    const double load = load_ * (is_slowed ? 5 : 1);
    const double min_ok_share = std::min(1.0, 1 / load) * 0.6;
    if (load <= 0.5 ? failure_count > 0.01 * call_count : ok_count < min_ok_share * offered_count)
      report(fmt::format("goodput: {} of {} calls at a load of {}", ok_count, offered_count, load_));
    if (unknown_count > 0.1 * call_count)
      report(fmt::format("unknown: {} of {} calls at a load of {}", unknown_count, call_count, load_));
  }

  std::FILE* const trace_;
  std::mt19937_64 generator_;
  simulation::SeedResult result_;

  const bool has_disks_ = draw_choice({false, true});
  const Impairment impairment_ =
      static_cast<Impairment>(generator_() % (kImpairmentNames.size() - (has_disks_ ? 0 : 1)));
  const Duration operation_time_ = draw_choice({1ms, 2ms, 5ms});
  /// The calls' share of the primary's log thread.
  const double load_ = draw_choice({0.1, 0.4, 0.8, 1.5});
  const double large_share_ = draw_choice({0.0, 0.0, 0.0, 0.1, 0.1, 0.8});
  /// In bits per second. An intact link is at most a quarter full.
  const double link_rate_ = std::max(draw_choice({2e8, 1e9, 1e10}), 4 * 8 * get_log_rate());
  const std::uint64_t snapshot_padding_bytes_ = draw_choice<std::uint64_t>({0, 300'000, 3'000'000});
  const std::uint64_t max_log_bytes_ = draw_choice<std::uint64_t>({256 << 10, 2 << 20, 512 << 20});
  const crpc::testing::LinkOptions link_{.latency = draw_choice({20us, 500us}),
                                         .faults = {.loss = draw_choice({0.0, 0.01})}};

  crpc::testing::Simulation simulation_;
  BankCluster cluster_{simulation_, make_cluster_options()};
  testing::SimulatedCluster& machines_ = cluster_.get_machines();
  bool is_impaired_ = false;
  testing::Machine* victim_ = nullptr;
  testing::Machine* draining_machine_ = nullptr;
  std::size_t drain_count_ = 0;
  TimePoint next_restart_time_;
  Epoch start_epoch_ = 0;
};

}  // namespace
}  // namespace crpc::replication::test

crpc::simulation::SeedResult crpc::simulation::run_limit_seed(std::uint64_t seed, std::FILE* trace) {
  return replication::test::LimitScenario(seed, trace).run_scenario();
}
