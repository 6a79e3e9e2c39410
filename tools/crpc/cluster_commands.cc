#include "cluster_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <future>
#include <sstream>
#include <thread>

#include "crpc/replication/administration.h"
#include "recovery_proposal.h"
#include "shard_report.h"

namespace crpc_tool {
namespace {

namespace replication = crpc::replication;

/// Includes a replica's reconnection to a store that has just restarted.
constexpr std::chrono::seconds kMaxStoreReadTime(5);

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
    if (record == records.end() && cluster.shard_index < records.front().shard_count) {
      throw replication::StoreError(
          fmt::format("the record of shard {} is missing or damaged", cluster.shard_index));
    }
    if (record == records.end()) {
      throw crpc::Error(fmt::format("the store has no shard {}; the service has a shard count of {}",
                                    cluster.shard_index, records.front().shard_count));
    }
    report_ = connection_.fetch_reports({*record}).front();
    report_.set_awaited_shards(replication::list_awaited_shards(records));
  }

  /// Returns the state before the operation.
  const ShardReport& get_report() const { return report_; }

  /// Reads the record again, to tell a store that has lost it from a replica that has just written one.
  void check_store(const ClusterArguments& cluster) {
    std::promise<replication::StoreReply> promise;
    std::future<replication::StoreReply> future = promise.get_future();
    const auto store = replication::open_store(cluster.store, cluster.etcd);
    store->read_record(arguments_.service_name, cluster.shard_index,
                       [&](replication::StoreReply reply) { promise.set_value(std::move(reply)); });
    const replication::StoreReply reply = future.get();
    if (!reply.error.empty()) throw replication::StoreError(reply.error);
    if (reply.records.empty())
      throw replication::StoreError(fmt::format("the record of shard {} was removed", cluster.shard_index));
    report_.check_store(reply.records.front(), reply.store_id);
  }

  ExitCode transfer_primary(const crpc::Address& primary, const crpc::Address& target) {
    const auto result = call_replica(replication::kTransferPrimary, {target}, primary);
    if (is_refusal(result)) return report_refusal(primary, result);
    return wait_for_primary(report_.record, report_.get_epoch() + 1, target);
  }

  ExitCode recover_shard(const RecoveryProposal& proposal) {
    const replication::RecoveryPlan& plan = proposal.plan;
    replication::Epoch min_epoch = (replication::get_recovery_generation(plan.known_epoch) + 1)
                                   << replication::kRecoveryGenerationShift;
    // The replica refuses until it has read the outdated record too, which each request makes it do.
    const auto deadline = std::chrono::steady_clock::now() + std::min(wait_time_, kMaxStoreReadTime);
    EmptyResult result;
    while (true) {
      result = call_replica(replication::kExecuteRecoveryPlan, plan, proposal.source);
      if (result.status == crpc::Status::kUnknownMethod) {  // A replica of an earlier release.
        min_epoch = plan.known_epoch + 1;
        result =
            call_replica(replication::kRecoverShard, {plan.last_epoch, plan.last_index}, proposal.source);
      }
      if (!is_refusal(result) || !report_.is_store_outdated || !plan.is_lossless ||
          std::chrono::steady_clock::now() > deadline)
        break;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    if (is_refusal(result)) return report_refusal(proposal.source, result);
    replication::ShardRecord record = report_.record;
    record.addresses = plan.addresses;
    record.members = record.next_members = {};
    return wait_for_primary(record, min_epoch, {});
  }

 private:
  using EmptyResult = crpc::TypedResult<replication::EmptyMessage>;

  template <class Request>
  EmptyResult call_replica(const crpc::Method<Request, replication::EmptyMessage>& method,
                           const Request& request, const crpc::Address& address) {
    return method.call_blocking(connection_.open_session(report_.record, address), request,
                                connection_.get_call_options());
  }

  static bool is_refusal(const EmptyResult& result) {
    return !result.is_ok() && result.execution != crpc::Execution::kUnknown;
  }

  ExitCode report_refusal(const crpc::Address& address, const EmptyResult& result) const {
    return report_failure(arguments_,
                          fmt::format("{} refused: {}", address.to_string(), result.error_message));
  }

  /// Waits until a primary serves in `min_epoch` or later. That should be `expected_primary`, unless its port
  /// is 0.
  ExitCode wait_for_primary(const replication::ShardRecord& record, replication::Epoch min_epoch,
                            const crpc::Address& expected_primary) {
    const auto deadline = std::chrono::steady_clock::now() + wait_time_;
    while (true) {
      const ShardReport report = connection_.fetch_reports({record}).front();
      const ReplicaReport* primary = report.find_primary();
      if (primary != nullptr && report.get_epoch() >= min_epoch) {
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

  const Arguments& arguments_;
  std::chrono::seconds wait_time_;
  ClusterConnection connection_;
  ShardReport report_;
};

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
      fmt::format("created the service {} with a shard count of {}; it starts once all of its replicas run",
                  arguments.service_name, shards.size()),
      {{"shard_count", shards.size()}});
  return kSuccess;
}

ExitCode run_cluster_status(const Arguments& arguments, const ClusterArguments& cluster) {
  ClusterConnection connection = connect_cluster(arguments);
  const std::vector<replication::ShardRecord> records = load_records(arguments, cluster);
  std::vector<ShardReport> reports = connection.fetch_reports(records);
  const std::vector<std::uint32_t> awaited_shards = replication::list_awaited_shards(records);
  for (ShardReport& report : reports) report.set_awaited_shards(awaited_shards);
  Json description;
  for (const ShardReport& report : reports) description["shards"].push_back(describe_shard(report));
  if (!arguments.prints_json) print_shard_table(reports);
  if (records.size() != records.front().shard_count) {
    return report_failure(
        arguments,
        fmt::format("the store has only {} of {} records; the others are missing or damaged", records.size(),
                    records.front().shard_count),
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
  if (primary->address != target) return operation.transfer_primary(primary->address, target);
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
  std::this_thread::sleep_for(compute_discovery_delay(ShardOperation(arguments, cluster).get_report()));
  ShardOperation operation(arguments, cluster);
  operation.check_store(cluster);
  const ShardReport& report = operation.get_report();
  Json details = describe_shard(report);
  if (!arguments.prints_json) print_shard_table({report});
  const RecoveryProposal proposal = propose_recovery(report, cluster.accepted_position);
  if (!proposal.refusal.empty()) return report_failure(arguments, proposal.refusal, kCallFailed, details);
  if (!arguments.prints_json) print_line(escape_line(proposal.description));
  if (const auto& entries = proposal.undecided_entries; entries && proposal.confirmation.empty()) {
    details.update({{"possible_loss", proposal.description},
                    {"discard_value", entries->discard_value},
                    {"execute_value", entries->execute_value}});
    return report_failure(arguments,
                          fmt::format("nothing was changed; to recover, add either --accept-loss-after {} to "
                                      "discard those entries, or --accept-loss-after {} to execute them",
                                      entries->discard_value, entries->execute_value),
                          kCallFailed, details);
  }
  if (cluster.accepted_position != proposal.confirmation) {
    details.update({{"possible_loss", proposal.description}, {"accept_loss_after", proposal.confirmation}});
    return report_failure(arguments,
                          "nothing was changed; to recover, add --accept-loss-after " + proposal.confirmation,
                          kCallFailed, details);
  }
  std::fflush(stdout);
  return operation.recover_shard(proposal);
}

}  // namespace crpc_tool
