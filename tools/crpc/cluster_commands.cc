#include "cluster_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <sstream>
#include <thread>

#include "crpc/replication/administration.h"
#include "shard_report.h"

namespace crpc_tool {
namespace {

namespace replication = crpc::replication;

std::vector<replication::ShardRecord> load_records(const Arguments& arguments,
                                                   const ClusterArguments& cluster) {
  std::vector<replication::ShardRecord> records =
      replication::list_shards(*replication::open_store(cluster.store, cluster.etcd), arguments.service_name);
  if (records.empty()) {
    throw crpc::Error(fmt::format("the store {} has no service '{}'", cluster.store, arguments.service_name));
  }
  return records;
}

ClusterConnection connect_cluster(const Arguments& arguments) {
  return {load_credentials(arguments), arguments.service_name,
          std::chrono::milliseconds(arguments.timeout_ms)};
}

void print_outcome(const Arguments& arguments, std::string_view message, Json details = Json::object()) {
  details["status"] = "ok";
  arguments.prints_json ? print_json(details) : print_line(message);
}

ExitCode report_failure(const Arguments& arguments, const std::string& message,
                        ExitCode exit_code = kCallFailed, Json details = Json::object()) {
  details.update({{"status", exit_code == kOutcomeUnknown ? "unknown" : "failed"}, {"error", message}});
  if (arguments.prints_json) print_json(details);
  std::fflush(stdout);
  print_error(escape_line(message));
  return exit_code;
}

/// A command that moves a shard to a new epoch.
class ShardOperation {
 public:
  ShardOperation(const Arguments& arguments, const ClusterArguments& cluster)
      : arguments_(arguments), wait_time_(cluster.wait_seconds), connection_(connect_cluster(arguments)) {
    const std::vector<replication::ShardRecord> records = load_records(arguments, cluster);
    const auto record =
        std::ranges::find(records, cluster.shard_index, &replication::ShardRecord::shard_index);
    if (record == records.end()) {
      throw crpc::Error(fmt::format("the store has no shard {}; the service has a shard count of {}",
                                    cluster.shard_index, records.front().shard_count));
    }
    report_ = connection_.fetch_reports({*record}).front();
  }

  /// Returns the state before the operation.
  const ShardReport& get_report() const { return report_; }

  /// Sends `request` to `address`, and waits until a primary serves a later epoch. That should be
  /// `expected_primary`, unless its port is 0.
  template <class Request>
  ExitCode run_request(const crpc::Method<Request, replication::EmptyMessage>& method, const Request& request,
                       const crpc::Address& address, const crpc::Address& expected_primary) {
    const auto result = method.call_blocking(connection_.open_session(report_.record, address), request,
                                             connection_.get_call_options());
    if (!result.is_ok() && result.execution != crpc::Execution::kUnknown)
      return report_failure(arguments_,
                            fmt::format("{} refused: {}", address.to_string(), result.error_message));

    const auto deadline = std::chrono::steady_clock::now() + wait_time_;
    while (true) {
      const ShardReport report = connection_.fetch_reports({report_.record}).front();
      const ReplicaReport* primary = report.find_primary();
      if (primary != nullptr && report.get_epoch() > report_.get_epoch()) {
        const std::string outcome =
            fmt::format("{} is the primary of shard {} in epoch {}", primary->address.to_string(),
                        report.record.shard_index, report.get_epoch());
        if (expected_primary.port != 0 && primary->address != expected_primary)
          return report_failure(arguments_,
                                fmt::format("{}, instead of {}", outcome, expected_primary.to_string()));
        print_outcome(arguments_, outcome, describe_shard(report));
        return kSuccess;
      }
      if (std::chrono::steady_clock::now() > deadline) {
        return report_failure(
            arguments_,
            fmt::format("no new primary serves after {} s: {}", wait_time_.count(),
                        primary != nullptr ? "the old one continues" : report.get_refusal_reason()),
            kOutcomeUnknown, describe_shard(report));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }

 private:
  const Arguments& arguments_;
  std::chrono::seconds wait_time_;
  ClusterConnection connection_;
  ShardReport report_;
};

std::string describe_possible_loss(const ShardReport& report, const replication::ReplicaStatus& best_copy) {
  std::string text = fmt::format(
      "The best copy is that of {}, whose log {}. Recovery loses every confirmed update that it lacks.",
      best_copy.address.to_string(),
      best_copy.last_index == 0
          ? "is empty, so all data is lost"
          : fmt::format("ends at entry {} of epoch {}", best_copy.last_index, best_copy.last_epoch));
  if (best_copy.last_epoch < report.get_epoch()) {
    text +=
        fmt::format(" It has no entry of the epochs {} to {}.", best_copy.last_epoch + 1, report.get_epoch());
  }
  for (const ReplicaReport& replica : report.replicas) {
    if (!replica.status || replica.status->role == replication::ReplicaRole::kFailed ||
        !replica.status->has_state)
      text +=
          fmt::format(" {} may have a better copy, which would be discarded.", replica.address.to_string());
  }
  return text;
}

}  // namespace

ExitCode run_cluster_create(const Arguments& arguments, const ClusterArguments& cluster) {
  std::vector<replication::ShardAddresses> shards;
  for (const std::string& shard : cluster.shards) {
    replication::ShardAddresses& addresses = shards.emplace_back();
    const std::size_t address_count = std::ranges::count(shard, ',') + 1;
    if (address_count != addresses.size()) {
      throw crpc::Error(
          fmt::format("--shard needs {} addresses, but '{}' has {}", addresses.size(), shard, address_count));
    }
    std::istringstream list(shard);
    for (crpc::Address& address : addresses) {
      std::string text;
      std::getline(list >> std::ws, text, ',');
      address = crpc::Address::resolve(text);
    }
  }
  replication::create_cluster(*replication::open_store(cluster.store, cluster.etcd), arguments.service_name,
                              shards);
  print_outcome(
      arguments,
      fmt::format(
          "created the service {} with a shard count of {}; a shard starts once its three replicas run",
          arguments.service_name, shards.size()),
      {{"shard_count", shards.size()}});
  return kSuccess;
}

ExitCode run_cluster_status(const Arguments& arguments, const ClusterArguments& cluster) {
  ClusterConnection connection = connect_cluster(arguments);
  const std::vector<replication::ShardRecord> records = load_records(arguments, cluster);
  const std::vector<ShardReport> reports = connection.fetch_reports(records);
  Json description;
  for (const ShardReport& report : reports) description["shards"].push_back(describe_shard(report));
  if (!arguments.prints_json) print_shard_table(reports);
  if (records.size() != records.front().shard_count) {
    return report_failure(
        arguments,
        fmt::format("the store has only {} of {} records", records.size(), records.front().shard_count),
        kCallFailed, description);
  }
  if (arguments.prints_json) print_json(description);
  return kSuccess;
}

ExitCode run_shard_transfer(const Arguments& arguments, const ClusterArguments& cluster) {
  const crpc::Address target =
      cluster.new_address.empty() ? crpc::Address() : crpc::Address::resolve(cluster.new_address);
  ShardOperation operation(arguments, cluster);
  const ShardReport& report = operation.get_report();
  if (!cluster.new_address.empty() &&
      std::ranges::count(report.replicas, target, &ReplicaReport::address) == 0)
    throw crpc::Error(
        fmt::format("{} is not a replica of shard {}", target.to_string(), cluster.shard_index));
  const ReplicaReport* primary = report.find_primary();
  if (primary == nullptr)
    return report_failure(arguments, "the shard has no primary: " + report.get_refusal_reason());
  if (primary->address != target)
    return operation.run_request(replication::kTransferPrimary, {target}, primary->address, target);
  print_outcome(arguments, target.to_string() + " already is the primary", describe_shard(report));
  return kSuccess;
}

ExitCode run_shard_replace(const Arguments& arguments, const ClusterArguments& cluster) {
  const crpc::Address new_address = crpc::Address::resolve(cluster.new_address);
  const replication::ShardRecord record = replication::replace_replica(
      *replication::open_store(cluster.store, cluster.etcd), arguments.service_name,
      crpc::Address::resolve(cluster.old_address), new_address);
  print_outcome(
      arguments,
      fmt::format("start a replica at {} to join shard {}; stop the old one once the shard is healthy",
                  new_address.to_string(), record.shard_index),
      {{"index", record.shard_index}});
  return kSuccess;
}

ExitCode run_shard_recover(const Arguments& arguments, const ClusterArguments& cluster) {
  ShardOperation operation(arguments, cluster);
  const ShardReport& report = operation.get_report();
  Json details = describe_shard(report);
  if (!arguments.prints_json) print_shard_table({report});
  const ReplicaReport* best_copy = report.find_best_copy();
  if (best_copy == nullptr || !best_copy->status)
    return report_failure(arguments, "no replica with a usable copy answers", kCallFailed, details);
  const replication::ReplicaStatus& status = *best_copy->status;
  if (status.is_serving && status.store_error.empty())
    return report_failure(arguments, "the shard serves calls, and needs no recovery", kCallFailed, details);

  const std::string position = fmt::format("{}:{}", status.last_epoch, status.last_index);
  // The log of a serving primary grows, and has everything that was confirmed.
  const std::string confirmation = status.is_serving ? "none" : position;
  const std::string possible_loss = status.is_serving
                                        ? "The primary serves, so recovery only rewrites the store's record."
                                        : describe_possible_loss(report, status);
  if (!arguments.prints_json) print_line(possible_loss);
  if (cluster.accepted_position != confirmation) {
    details.update({{"possible_loss", possible_loss}, {"accept_loss_after", confirmation}});
    return report_failure(arguments,
                          "nothing was changed; to recover, add --accept-loss-after " + confirmation,
                          kCallFailed, details);
  }
  std::fflush(stdout);
  return operation.run_request(replication::kRecoverShard, {status.last_epoch, status.last_index},
                               best_copy->address, {});
}

}  // namespace crpc_tool
