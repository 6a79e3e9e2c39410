#include "cluster/cluster_command.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <csignal>
#include <deque>
#include <filesystem>
#include <random>

#include "cluster/child_process.h"
#include "cluster/cluster_report.h"
#include "common/clock.h"
#include "common/console.h"
#include "crpc/endpoint.h"
#include "workload/latency_summary.h"
#include "workload/process.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;
using Processes = std::deque<ChildProcess>;

// Default loads, chosen to leave headroom on a machine that also does other work.
constexpr double kRatePerCpu = 20'000;
constexpr double kMaxRatePerServer = 200'000;
constexpr double kChunkRatePerCpu = 12.5e6;
constexpr double kMaxChunkRatePerServer = 50e6;

void select_defaults(ClusterCommand& command) {
  const auto cpu_count = static_cast<std::uint32_t>(command.cpus.size());
  const std::uint32_t threads_per_shard = command.server_thread_count;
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

Reports read_reports(Processes& processes) {
  Reports reports;
  for (ChildProcess& process : processes) reports.push_back(process.read_json());
  return reports;
}

void signal_processes(const Processes& processes, int signal_number) {
  for (const ChildProcess& process : processes) process.send_signal(signal_number);
}

Reports collect_final_reports(Processes& processes) {
  Reports reports = read_reports(processes);
  for (ChildProcess& process : processes) process.wait_for_exit();
  return reports;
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
    credential_argument_ = command.is_insecure ? "--insecure" : format_flag("key-file", key_path);
    common_arguments_.push_back(credential_argument_);
  }

  void start_servers() {
    // Backups and chunk senders need the address of a server before it starts, so its port is reserved.
    std::deque<crpc::Endpoint> reservations;
    for (std::uint32_t index = 0; index < command_.server_count; ++index) {
      reservations.emplace_back(crpc::EndpointOptions{.listen = "127.0.0.1:0",
                                                      .credentials = crpc::Credentials::make_insecure(),
                                                      .log = [](auto, auto) {},
                                                      .service_name = crpc::ServiceName::make_unnamed()});
      addresses_.push_back(reservations.back().get_local_address().to_string());
      service_names_.push_back(fmt::format("ledger/{}", index));
    }
    for (std::uint32_t index = 0; index < command_.server_count; ++index) {
      const std::string service_argument = format_flag("service", service_names_[index]);
      Arguments arguments{"serve", service_argument, format_flag("listen", addresses_[index]),
                          format_flag("chunk-peers", addresses_[(index + 1) % addresses_.size()]),
                          format_flag("chunk-rate", command_.chunk_rate)};
      reservations.pop_front();
      start_server(servers_, arguments);
    }
  }

  void start_clients() {
    for (std::uint32_t index = 0; index < command_.client_count; ++index) {
      const std::uint32_t endpoint_count = (command_.endpoint_count + index) / command_.client_count;
      start_process(
          clients_,
          {"load", format_flag("servers", fmt::to_string(fmt::join(addresses_, ","))),
           format_flag("services", fmt::to_string(fmt::join(service_names_, ","))),
           format_flag("client-id", index + 1),
           format_flag("rate", command_.rate * command_.server_count / command_.client_count),
           format_flag("endpoints", endpoint_count), format_flag("sessions", command_.session_count),
           format_flag("seconds", command_.seconds),
           format_flag("warmup-seconds", std::min(command_.seconds / 4, 1.0)), "--resolve",
           "--resolve-timeout-ms=10000", "--quiet", "--json"});
    }
  }

  /// Prints progress until every client has finished. A termination signal makes them finish early.
  void supervise_clients() {
    const crpc::TimePoint start_time = read_clock();
    double previous_seconds = 0;
    double previous_run_count = 0;
    while (!std::all_of(clients_.begin(), clients_.end(), std::mem_fn(&ChildProcess::has_output))) {
      if (is_termination_signal(wait_for_signal(50ms))) signal_processes(clients_, SIGTERM);
      const double seconds = to_seconds(read_clock() - start_time);
      if (seconds < previous_seconds + 1) continue;
      signal_processes(servers_, SIGUSR1);
      const Reports reports = read_reports(servers_);
      const auto run_count = sum_reports<double>(reports, "/handler_runs");
      log_message(fmt::format("{:5.1f} s {:10.0f} calls/s, {} MB of chunks", seconds,
                              (run_count - previous_run_count) / (seconds - previous_seconds),
                              sum_reports(reports, "/chunk_bytes_received") / 1'000'000));
      previous_seconds = seconds;
      previous_run_count = run_count;
    }
  }

  /// Stops each group after the one that calls it, and returns the summary.
  nlohmann::json stop_processes() {
    const Reports clients = collect_final_reports(clients_);
    signal_processes(servers_, SIGTERM);
    const Reports servers = collect_final_reports(servers_);
    return summarize_cluster(clients, servers, {});
  }

 private:
  /// Returns the address on which the new process listens.
  std::string start_server(Processes& group, const Arguments& arguments) {
    return start_process(group, join_arguments(arguments, {"--workers=1", "--drain-timeout-ms=200"}),
                         command_.server_thread_count)
        .read_listen_address();
  }

  ChildProcess& start_process(Processes& group, Arguments arguments, std::uint32_t thread_count = 1) {
    const std::size_t index = servers_.size() + clients_.size();
    arguments.push_back(format_flag("seed", command_.seed + index));
    arguments.push_back(format_flag("threads", thread_count));
    if (command_.busy_poll) {
      const auto cpus = std::span(command_.cpus).subspan(used_cpu_count_, thread_count);
      used_cpu_count_ += thread_count;
      arguments.push_back(format_flag("cpus", fmt::to_string(fmt::join(cpus, ","))));
    }
    return group.emplace_back(executable_, join_arguments(std::move(arguments), common_arguments_));
  }

  const ClusterCommand& command_;
  std::string executable_ = std::filesystem::read_symlink("/proc/self/exe");
  std::optional<Descriptor> key_file_;
  std::string credential_argument_;
  Arguments common_arguments_;
  std::vector<std::string> addresses_;
  std::vector<std::string> service_names_;
  std::size_t used_cpu_count_ = 0;
  Processes servers_;
  Processes clients_;
};

}  // namespace

int run_cluster(ClusterCommand command) {
  raise_file_limit();
  set_thread_affinity(command.cpus);
  command.cpus = list_allowed_cpus();
  select_defaults(command);
  Cluster cluster(command);
  log_message(fmt::format(
      "{} servers and {} clients on {} CPUs; per server {:.0f} calls/s, {} sessions and {:.0f} MB/s of "
      "chunks; faults: {}",
      command.server_count, command.client_count, command.cpus.size(), command.rate,
      std::uint64_t{command.endpoint_count} * command.session_count, command.chunk_rate / 1e6,
      command.faults));
  cluster.start_servers();
  cluster.start_clients();
  cluster.supervise_clients();
  const nlohmann::json summary = cluster.stop_processes();
  print_line(command.print_json ? summary.dump() : format_cluster_summary(summary));
  return summary["audit_clean"] ? 0 : 1;
}

}  // namespace ledger
