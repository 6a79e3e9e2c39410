#include "cluster/cluster_command.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <csignal>
#include <deque>
#include <filesystem>
#include <random>
#include <thread>

#include "cluster/cluster_report.h"
#include "cluster/serve_process.h"
#include "common/clock.h"
#include "common/console.h"
#include "crpc/options.h"
#include "crpc/replication/configuration_store.h"
#include "workload/latency_summary.h"
#include "workload/process.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;
using crpc::replication::kReplicaCount;

constexpr const char* kService = "ledger";
constexpr crpc::Duration kRecoveryTimeout = 60s;

// Default loads, chosen to leave headroom on a machine that also does other work.
constexpr double kRatePerCpu = 20'000;
constexpr double kMaxRatePerServer = 200'000;
constexpr double kChunkRatePerCpu = 12.5e6;
constexpr double kMaxChunkRatePerServer = 50e6;

std::uint32_t count_replicas(const ClusterCommand& command) {
  return command.is_replicated ? kReplicaCount : 1;
}

void select_defaults(ClusterCommand& command) {
  const auto cpu_count = static_cast<std::uint32_t>(command.cpus.size());
  // A replica also has a log thread.
  if (command.is_replicated) command.server_thread_count = std::max(command.server_thread_count, 2U);
  const std::uint32_t threads_per_shard = command.server_thread_count * count_replicas(command);
  if (command.server_count == 0)
    command.server_count = std::clamp(cpu_count / (4 * threads_per_shard), 2U, 4U);
  const std::uint32_t serving_count = command.server_count * threads_per_shard;
  if (command.client_count == 0) {
    command.client_count =
        std::clamp(cpu_count - std::min(cpu_count, serving_count), 1U, 4 * command.server_count);
  }
  command.endpoint_count = std::max(command.endpoint_count, command.client_count);
  const double cpus_per_server = compute_ratio(cpu_count, serving_count);
  if (command.rate == 0) command.rate = std::min(kRatePerCpu * cpus_per_server, kMaxRatePerServer);
  if (command.chunk_rate < 0)
    command.chunk_rate = std::min(kChunkRatePerCpu * cpus_per_server, kMaxChunkRatePerServer);
  if (command.server_count == 1) command.chunk_rate = 0;
  if (command.busy_poll && serving_count + command.client_count > cpu_count) {
    throw crpc::Error(fmt::format("--busy-poll needs a CPU for each of {} threads; {} are available",
                                  serving_count + command.client_count, cpu_count));
  }
}

/// Returns an inheritable descriptor of a new, already unlinked key file, so that no key stays on disk.
int create_key_file() {
  const std::string path = std::filesystem::temp_directory_path() /
                           fmt::format("crpc-ledger-{}-{:x}.key", getpid(), std::random_device()());
  crpc::ClusterKey::generate().save_file(path);
  const int descriptor = open(path.c_str(), O_RDONLY);
  std::filesystem::remove(path);
  return descriptor;
}

template <class Value>
std::string format_flag(std::string_view name, const Value& value) {
  return fmt::format("--{}={}", name, value);
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(std::filesystem::temp_directory_path() / "crpc-ledger-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) throw fmt::system_error(errno, "cannot create '{}'", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

nlohmann::json collect_final_report(ChildProcess& process) {
  nlohmann::json report = process.read_json();
  process.wait_for_exit();
  return report;
}

class Cluster {
 public:
  explicit Cluster(const ClusterCommand& command) : command_(command) {
    common_arguments_ = {format_flag("accounts", command.account_count)};
    if (crpc::FaultOptions::parse(command.faults).is_enabled())
      common_arguments_.push_back(format_flag("faults", command.faults));
    if (command.busy_poll) common_arguments_.emplace_back("--busy-poll");
    if (command.disable_offload) common_arguments_.emplace_back("--no-offload");
    std::string key_path = command.key_file;
    if (key_path.empty() && !command.is_insecure) {
      key_file_.emplace(create_key_file(), "cannot open the temporary key file");
      key_path = fmt::format("/proc/self/fd/{}", key_file_->get_number());
    }
    common_arguments_.push_back(command.is_insecure ? "--insecure" : format_flag("key-file", key_path));
    addresses_.resize(std::size_t{command.server_count} * replica_count_);
    std::ranges::generate(addresses_, make_listen_address);
  }

  void start_servers() {
    const Arguments store_arguments = command_.is_replicated ? create_store() : Arguments();
    for (std::size_t index = 0; index < addresses_.size(); ++index) {
      const Arguments arguments{
          format_flag("service", command_.is_replicated ? kService : make_server_name(index)),
          format_flag("chunk-peers", addresses_[(index + replica_count_) % addresses_.size()]),
          format_flag("chunk-rate", command_.chunk_rate / replica_count_), "--workers=1",
          "--drain-timeout-ms=200"};
      servers_.emplace_back(
          executable_,
          add_process_arguments(join_arguments(arguments, store_arguments), command_.server_thread_count),
          addresses_[index]);
    }
    if (command_.is_replicated) wait_for_equal_replicas();
  }

  void start_clients() {
    const Arguments server_arguments = make_server_arguments();
    for (std::uint32_t index = 0; index < command_.client_count; ++index) {
      const std::uint32_t endpoint_count = (command_.endpoint_count + index) / command_.client_count;
      const Arguments arguments{
          "load",
          format_flag("client-id", index + 1),
          format_flag("rate", command_.rate * command_.server_count / command_.client_count),
          format_flag("endpoints", endpoint_count),
          format_flag("sessions", command_.session_count),
          format_flag("seconds", command_.seconds),
          format_flag("warmup-seconds", std::min(command_.seconds / 4, 1.0)),
          "--resolve",
          "--resolve-timeout-ms=10000",
          "--quiet",
          "--json"};
      clients_.emplace_back(executable_,
                            add_process_arguments(join_arguments(arguments, server_arguments), 1));
    }
  }

  /// Prints progress until every client has finished. A termination signal makes them finish early.
  void supervise_clients() {
    const crpc::TimePoint start_time = read_clock();
    double previous_seconds = 0;
    double previous_call_count = 0;
    bool must_kill_primary = command_.kills_primary;
    while (!std::all_of(clients_.begin(), clients_.end(), std::mem_fn(&ChildProcess::has_output))) {
      if (is_termination_signal(wait_for_signal(50ms))) {
        for (const ChildProcess& client : clients_) client.send_signal(SIGTERM);
      }
      const double seconds = to_seconds(read_clock() - start_time);
      if (seconds < previous_seconds + std::min(command_.seconds / 4, 1.0)) continue;
      const Reports reports = query_servers();
      // Every replica applies a command, so the largest count of a shard is that of its calls.
      double call_count = 0;
      for (std::size_t index = 0; index < reports.size(); index += replica_count_)
        call_count += count_shard_calls(std::span(reports).subspan(index, replica_count_));
      log_message(fmt::format("{:5.1f} s {:10.0f} {}/s, {} MB of chunks", seconds,
                              (call_count - previous_call_count) / (seconds - previous_seconds),
                              command_.is_replicated ? "updates" : "calls",
                              sum_reports(reports, "/chunk_bytes_received") / 1'000'000));
      previous_seconds = seconds;
      previous_call_count = call_count;
      // Two thirds of the calls are updates, so this is after the warm-up and before the middle of the run.
      if (must_kill_primary && call_count > command_.rate * command_.server_count * command_.seconds / 4)
        must_kill_primary = !restart_primary(reports);
    }
    if (must_kill_primary) throw crpc::Error("--kill-primary: the load ended before a primary was killed");
  }

  /// Returns the summary.
  nlohmann::json stop_processes() {
    Reports clients;
    for (ChildProcess& client : clients_) clients.push_back(collect_final_report(client));
    // A backup learns of the last commit after the clients have.
    if (command_.is_replicated) return summarize_cluster(clients, wait_for_equal_replicas(), replica_count_);
    Reports servers;
    for (ServeProcess& server : servers_) server.get_process().send_signal(SIGTERM);
    for (ServeProcess& server : servers_) servers.push_back(collect_final_report(server.get_process()));
    return summarize_cluster(clients, servers, replica_count_);
  }

 private:
  static std::string make_server_name(std::size_t index) { return fmt::format("{}/{}", kService, index); }

  static double count_shard_calls(std::span<const nlohmann::json> replicas) {
    double count = 0;
    for (const nlohmann::json& replica : replicas)
      count = std::max(count, replica.value("applied_commands", replica["handler_runs"].get<double>()));
    return count;
  }

  /// Returns the flags that make a server a replica.
  Arguments create_store() {
    const std::string location = "file:" + store_directory_.emplace().get_path();
    std::vector<crpc::replication::ShardAddresses> shards(command_.server_count);
    for (std::size_t index = 0; index < addresses_.size(); ++index)
      shards[index / kReplicaCount][index % kReplicaCount] = crpc::Address::resolve(addresses_[index]);
    crpc::replication::create_cluster(*crpc::replication::open_store(location), kService, shards);
    return {format_flag("store", location)};
  }

  /// Returns the flags with which a client finds the servers.
  Arguments make_server_arguments() const {
    if (command_.is_replicated) {
      return {
          format_flag("cluster", fmt::to_string(fmt::join(std::span(addresses_).first(kReplicaCount), ","))),
          format_flag("service", kService)};
    }
    std::vector<std::string> names;
    for (std::size_t index = 0; index < addresses_.size(); ++index) names.push_back(make_server_name(index));
    return {format_flag("servers", fmt::to_string(fmt::join(addresses_, ","))),
            format_flag("services", fmt::to_string(fmt::join(names, ",")))};
  }

  Arguments add_process_arguments(Arguments arguments, std::uint32_t thread_count) {
    arguments.push_back(format_flag("seed", command_.seed + servers_.size() + clients_.size()));
    arguments.push_back(format_flag("threads", thread_count));
    if (command_.busy_poll) {
      const auto cpus = std::span(command_.cpus).subspan(used_cpu_count_, thread_count);
      used_cpu_count_ += thread_count;
      arguments.push_back(format_flag("cpus", fmt::to_string(fmt::join(cpus, ","))));
    }
    return join_arguments(std::move(arguments), common_arguments_);
  }

  Reports query_servers() {
    Reports reports;
    for (ServeProcess& server : servers_) reports.push_back(server.query_statistics());
    return reports;
  }

  /// Returns the reports once all replicas are members, and have applied what the others of their shard have.
  Reports wait_for_equal_replicas() {
    for (const crpc::TimePoint deadline = read_clock() + kRecoveryTimeout;;
         std::this_thread::sleep_for(10ms)) {
      Reports reports = query_servers();
      std::size_t index = 0;
      while (index < reports.size() && reports[index]["ready"] &&
             reports[index]["applied_commands"] == reports[index - index % kReplicaCount]["applied_commands"])
        ++index;
      if (index == reports.size()) return reports;
      if (read_clock() > deadline) {
        throw crpc::Error(fmt::format("replica {} has not caught up within {} s: {}", addresses_[index],
                                      kRecoveryTimeout / 1s, reports[index]["reason"].dump()));
      }
    }
  }

  /// Returns false if the first shard has no primary.
  bool restart_primary(const Reports& reports) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (reports[index]["role"] != "primary") continue;
      log_message(
          fmt::format("killing {}, the primary of shard 0, and restarting it empty", addresses_[index]));
      servers_[index].kill_process();
      // The backups must notice the failure by themselves.
      std::this_thread::sleep_for(300ms);
      servers_[index].start_process();
      return true;
    }
    return false;
  }

  const ClusterCommand& command_;
  const std::uint32_t replica_count_ = count_replicas(command_);
  std::string executable_ = std::filesystem::read_symlink("/proc/self/exe");
  std::optional<Descriptor> key_file_;
  std::optional<TemporaryDirectory> store_directory_;
  Arguments common_arguments_;
  /// These two are ordered by shard.
  std::vector<std::string> addresses_;
  std::deque<ServeProcess> servers_;
  std::size_t used_cpu_count_ = 0;
  std::deque<ChildProcess> clients_;
};

}  // namespace

int run_cluster(ClusterCommand command) {
  raise_file_limit();
  set_thread_affinity(command.cpus);
  command.cpus = list_allowed_cpus();
  select_defaults(command);
  Cluster cluster(command);
  log_message(fmt::format(
      "{} {}shards and {} clients on {} CPUs; per shard {:.0f} calls/s, {} sessions and {:.0f} MB/s of "
      "chunks; faults: {}",
      command.server_count, command.is_replicated ? "replicated " : "", command.client_count,
      command.cpus.size(), command.rate, std::uint64_t{command.endpoint_count} * command.session_count,
      command.chunk_rate / 1e6, command.faults));
  cluster.start_servers();
  cluster.start_clients();
  cluster.supervise_clients();
  const nlohmann::json summary = cluster.stop_processes();
  print_line(command.print_json ? summary.dump() : format_cluster_summary(summary));
  return summary["audit_clean"] ? 0 : 1;
}

}  // namespace ledger
