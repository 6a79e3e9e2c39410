#include "shard_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "crpc/replication/administration.h"
#include "crpc/replication/sharded_session.h"

namespace crpc_tool {
namespace {

using crpc::replication::BackupStatus;
using crpc::replication::ReplicaRole;
using crpc::replication::ReplicaStatus;

/// Returns what the primary knows of `replica`: no lag for itself, and nothing if there is no primary.
std::optional<BackupStatus> find_progress(const ShardReport& report, const ReplicaReport& replica) {
  const ReplicaReport* primary = report.find_primary();
  if (primary == &replica) return BackupStatus{};
  if (primary == nullptr || !primary->status) return std::nullopt;
  const std::vector<BackupStatus>& backups = primary->status->backups;
  const auto backup = std::ranges::find(backups, replica.address, &BackupStatus::address);
  return backup != backups.end() ? std::optional(*backup) : std::nullopt;
}

std::string_view get_role_name(const ReplicaReport& replica) {
  return replica.status ? to_string(replica.status->role) : "unreachable";
}

/// Returns ReplicaStatus::reason. A replica that is cut off takes the others for dead, and its advice to
/// recover the shard is wrong while a primary serves.
std::string explain_refusal(const ShardReport& report, const ReplicaReport& replica) {
  const ReplicaStatus& status = *replica.status;
  const ReplicaReport* primary = report.find_primary();
  const std::optional<BackupStatus> progress = find_progress(report, replica);
  if (primary == nullptr || primary == &replica || (progress && progress->is_responding) ||
      status.role == ReplicaRole::kFailed || status.reason == status.store_error ||
      status.reason.find("crpc shard recover") == std::string::npos)
    return status.reason;
  return fmt::format("it has no contact with the primary {}, which serves{}", primary->address.to_string(),
                     primary->address.is_ipv4() == replica.address.is_ipv4()
                         ? ""
                         : "; their IP versions differ, so all replicas of the shard must listen on [::]");
}

Json describe_replica(const ShardReport& report, const ReplicaReport& replica) {
  Json description{{"address", replica.address.to_string()},
                   {"role", get_role_name(replica)},
                   {"is_ready", replica.status && replica.status->is_ready},
                   {"lag_entries", nullptr}};
  if (const std::optional<BackupStatus> progress = find_progress(report, replica))
    description.update({{"lag_entries", progress->lag_entries}, {"copied_bytes", progress->copied_bytes}});
  if (!replica.status) {
    description["error"] = replica.error;
    return description;
  }
  const ReplicaStatus& status = *replica.status;
  description.update({{"epoch", status.epoch},
                      {"last_epoch", status.last_epoch},
                      {"last_index", status.last_index},
                      {"commit_index", status.commit_index},
                      {"applied_index", status.applied_index},
                      {"election_timeout_ms", status.election_timeout_ms}});
  if (!status.reason.empty()) description["reason"] = explain_refusal(report, replica);
  if (!status.store_error.empty()) description["store_error"] = status.store_error;
  if (!status.reported_loss.empty()) description["reported_loss"] = status.reported_loss;
  return description;
}

void print_shard_problems(const ShardReport& report) {
  const std::uint32_t index = report.record.shard_index;
  if (const std::string reason = report.get_refusal_reason(); !reason.empty())
    print_line(fmt::format("shard {} refuses calls: {}", index, escape_line(reason)));
  for (const ReplicaReport& replica : report.replicas) {
    const auto print_problem = [&](std::string_view problem) {
      if (!problem.empty())
        print_line(fmt::format("shard {}, {}: {}", index, replica.address.to_string(), escape_line(problem)));
    };
    print_problem(replica.error);
    if (std::ranges::count(list_record_addresses(report.record), replica.address) == 0) {
      print_problem("is not in the store's record");
    } else if (std::ranges::count(report.record.addresses, replica.address) == 0) {
      print_problem("is being replaced");
    }
    if (const auto progress = find_progress(report, replica); progress && progress->copied_bytes > 0)
      print_problem(fmt::format("has received {} bytes of a snapshot", progress->copied_bytes));
    if (!replica.status) continue;
    // Without a primary, the shard's reason above stands for those of its replicas.
    if (replica.status->role == ReplicaRole::kFailed ||
        (report.find_primary() != nullptr && replica.status->reason != replica.status->store_error))
      print_problem(explain_refusal(report, replica));
    print_problem(replica.status->store_error);
    print_problem(replica.status->reported_loss);
  }
}

}  // namespace

ClusterConnection::ClusterConnection(const crpc::Credentials& credentials, std::string service,
                                     crpc::Duration timeout)
    : endpoint_({.credentials = credentials, .log = [](crpc::LogLevel, std::string_view) {}}),
      service_(std::move(service)),
      call_options_{.timeout = timeout, .wait_for_ready = true} {}

crpc::Session ClusterConnection::open_session(const crpc::replication::ShardRecord& record,
                                              const crpc::Address& address) {
  return endpoint_.open_session(address, {.service_name = crpc::replication::make_shard_service_name(
                                              service_, record.shard_index, record.shard_count)});
}

std::vector<ShardReport> ClusterConnection::fetch_reports(
    const std::vector<crpc::replication::ShardRecord>& records) {
  // More handshakes at once would use up the timeout on this thread.
  constexpr std::size_t kMaxPendingCount = 1200;
  std::vector<ShardReport> reports;
  reports.reserve(records.size());
  for (const crpc::replication::ShardRecord& record : records) reports.push_back({record});
  std::size_t pending_count = 0;
  bool has_status = false;
  std::string key_error;
  const auto store_result = [&](ReplicaReport* replica, const crpc::TypedResult<ReplicaStatus>& result) {
    if (result.is_ok()) {
      replica->status = result.get_response();
      has_status = true;
    } else {
      replica->error = fmt::format("{}: {}", to_string(result.status), result.error_message);
      replica->is_wrong_service = result.status == crpc::Status::kWrongService;
      if (result.status == crpc::Status::kPermissionDenied ||
          result.status == crpc::Status::kAuthenticationFailed)
        key_error = fmt::format("{}: {}", replica->address.to_string(), replica->error);
    }
    --pending_count;
  };
  for (bool has_new_replicas = true; std::exchange(has_new_replicas, false);) {
    for (ShardReport& report : reports) {
      const std::size_t known_count = report.replicas.size();
      report.add_missing_replicas();
      for (ReplicaReport& replica : std::span(report.replicas).subspan(known_count)) {
        while (pending_count == kMaxPendingCount) endpoint_.run_once();
        ++pending_count;
        has_new_replicas = true;
        crpc::replication::kGetStatus.call(
            open_session(report.record, replica.address), {}, call_options_,
            [&store_result, &replica](const crpc::TypedResult<ReplicaStatus>& result) {
              store_result(&replica, result);
            });
      }
    }
    while (pending_count > 0) endpoint_.run_once();
  }
  // The shards may be serving, so they must not be reported as down.
  if (!has_status && !key_error.empty())
    throw crpc::Error("no replica accepts the key of --key-file; " + key_error);
  return reports;
}

Json describe_shard(const ShardReport& report) {
  const ReplicaReport* primary = report.find_primary();
  Json description{{"index", report.record.shard_index},
                   {"epoch", report.get_epoch()},
                   {"primary", primary != nullptr ? Json(primary->address.to_string()) : Json()},
                   {"is_healthy", report.is_healthy()},
                   {"reason", primary == nullptr ? Json(report.get_refusal_reason()) : Json()}};
  for (const ReplicaReport& replica : report.replicas)
    description["replicas"].push_back(describe_replica(report, replica));
  return description;
}

void print_shard_table(const std::vector<ShardReport>& reports) {
  std::size_t address_width = 0;
  std::size_t epoch_width = std::string_view("EPOCH").size();
  for (const ShardReport& report : reports) {
    epoch_width = std::max(epoch_width, fmt::formatted_size("{}", report.get_epoch()));
    for (const ReplicaReport& replica : report.replicas)
      address_width = std::max(address_width, replica.address.to_string().size());
  }
  const auto print_row = [&](const auto& shard, const auto& epoch, std::string_view health,
                             std::string_view address, std::string_view role, std::string_view ready,
                             std::string_view index, std::string_view lag) {
    print_line(fmt::format("{:>5}  {:>{}}  {:<8}  {:<{}}  {:<11}  {:<5}  {:>12}  {:>8}", shard, epoch,
                           epoch_width, health, address, address_width, role, ready, index, lag));
  };
  print_row("SHARD", "EPOCH", "STATE", "ADDRESS", "ROLE", "READY", "LAST INDEX", "LAG");
  for (const ShardReport& report : reports) {
    std::string_view health = report.is_healthy() ? "healthy" : "degraded";
    if (report.find_primary() == nullptr) health = "down";
    for (const ReplicaReport& replica : report.replicas) {
      const std::optional<BackupStatus> progress = find_progress(report, replica);
      print_row(report.record.shard_index, report.get_epoch(), health, replica.address.to_string(),
                get_role_name(replica), replica.status && replica.status->is_ready ? "yes" : "no",
                replica.status ? std::to_string(replica.status->last_index) : "-",
                progress ? std::to_string(progress->lag_entries) : "-");
    }
  }
  for (const ShardReport& report : reports) print_shard_problems(report);
}

}  // namespace crpc_tool
