#include "replication/service/status_publisher.h"

#include <fmt/format.h>

#include "crpc/replication/recovery.h"

namespace crpc::replication::detail {
namespace {

constexpr Duration kPublishInterval = std::chrono::milliseconds(10);

ReplicaRole convert_role(const ConsensusStatus& source) {
  switch (source.role) {
    case ConsensusRole::kBackup:
      return source.is_member ? ReplicaRole::kBackup : ReplicaRole::kJoiner;
    case ConsensusRole::kCandidate:
      return ReplicaRole::kCandidate;
    case ConsensusRole::kPrimary:
      return ReplicaRole::kPrimary;
    case ConsensusRole::kFailed:
      break;
  }
  return ReplicaRole::kFailed;
}

std::vector<BackupStatus> list_backups(const ConsensusStatus& source) {
  std::vector<BackupStatus> backups;
  for (const PeerStatus& peer : source.peers) {
    const bool is_recipient = source.copy && source.copy->recipient == peer.process.address;
    backups.push_back({.address = peer.process.address,
                       .is_member = peer.is_member,
                       .is_responding = peer.is_responding,
                       .lag_entries = source.commit_index - std::min(source.commit_index, peer.match_index),
                       .copied_bytes = is_recipient ? source.copy->copied_bytes : 0});
  }
  return backups;
}

std::string describe_refusal(const ReplicaStatus& status) {
  if (!status.reason.empty()) return status.reason;
  if (status.primary && *status.primary != status.address)
    return fmt::format("the primary of epoch {} is {}", status.epoch, status.primary->to_string());
  return fmt::format("the replica at {} does not serve in epoch {}", status.address.to_string(),
                     status.epoch);
}

}  // namespace

StatusPublisher::StatusPublisher(const Address& address, std::uint32_t shard_index,
                                 const Consensus& consensus, const PeerMonitor& monitor,
                                 ServingState& serving, ReplicaStatistics& statistics,
                                 Duration election_timeout, std::function<TimePoint()> get_time)
    : consensus_(consensus),
      monitor_(monitor),
      serving_(serving),
      statistics_(statistics),
      max_status_age_(WorkMonitor::kMaxBusyTimeouts * election_timeout),
      get_time_(std::move(get_time)) {
  status_.address = address;
  status_.shard_index = shard_index;
  status_.reason = serving.get_refusal_reason();
}

bool StatusPublisher::publish_status(const ReplicatedState* state, const std::string& failure,
                                     TimePoint now) {
  summary_ = make_summary();
  next_time_ = now + kPublishInterval;
  const ConsensusStatus source = consensus_.get_status();
  const bool has_failed = !failure.empty();
  ReplicaStatus status{
      .address = status_.address,
      .shard_index = status_.shard_index,
      .role = has_failed ? ReplicaRole::kFailed : convert_role(source),
      .epoch = source.epoch,
      .primary = has_failed ? std::nullopt : source.primary,
      .is_ready = source.is_ready && !has_failed,
      // Between two turns, the period can be that of an earlier epoch.
      .is_serving = serving_.get_period() != kNotServing && consensus_.is_serving(),
      .is_healthy = source.is_healthy && !has_failed && !monitor_.are_backups_partitioned() &&
                    !monitor_.has_unreachable_backup(),
      .reason = has_failed ? failure : source.refusal_reason,
      .store_error = source.store_error,
      .last_epoch = source.last_position.epoch,
      .last_index = source.last_position.index,
      .commit_index = source.commit_index,
      .applied_index = source.applied_index,
      .has_state = source.has_state,
      .result_checksum = state != nullptr ? state->get_checksum() : status_.result_checksum,
      .backups = has_failed ? std::vector<BackupStatus>() : list_backups(source),
      .cluster_id = source.cluster_id,
      .record = source.record,
      .recent_peers = source.recent_peers,
      .known_commit_index = source.known_commit_index,
      .member_id = source.self.id,
      .directory_id = source.self.directory_id,
      .election_timeout_ms =
          static_cast<std::uint32_t>(source.election_timeout / std::chrono::milliseconds(1))};
  if (source.epoch > 0) serving_.set_history({consensus_.get_cluster_id(), source.epoch});
  if (state != nullptr) reported_loss_ = state->get_reported_loss();
  if (get_recovery_generation(reported_loss_.epoch) >= get_recovery_generation(source.epoch))
    status.reported_loss = reported_loss_.description;
  serving_.set_reasons(status.reason, describe_refusal(status));
  // Clients are not told of the lag, because it does not affect their calls.
  if (status.reason.empty()) status.reason = source.lag_reason;
  is_current_member_.store(!has_failed && consensus_.is_ready(), std::memory_order_relaxed);
  publish_gauges(status, source);
  if (state != nullptr) {
    statistics_.connections.set_value(state->count_connections());
    statistics_.completion_record_bytes.set_value(state->get_record_bytes());
  }
  const auto get_essentials = [](const ReplicaStatus& other) {
    return std::tuple(other.role, other.epoch, other.is_ready, other.is_serving, other.reported_loss.empty());
  };
  const bool has_changed = get_essentials(status) != get_essentials(status_);
  const std::scoped_lock lock(mutex_);
  status_ = std::move(status);
  expiry_time_.store(has_failed ? TimePoint::max() : get_time_() + max_status_age_,
                     std::memory_order_relaxed);
  return has_changed;
}

ReplicaStatus StatusPublisher::get_status() const {
  const std::scoped_lock lock(mutex_);
  ReplicaStatus status = status_;
  if (!is_log_thread_stuck()) return status;
  status.is_ready = status.is_serving = status.is_healthy = false;
  status.primary.reset();
  status.backups.clear();
  status.reason = fmt::format(
      "its log thread is stuck: a command, query, task or callback has not returned for over {} ms",
      max_status_age_ / std::chrono::milliseconds(1));
  return status;
}

ReplicaStatistics StatusPublisher::copy_statistics() const {
  ReplicaStatistics statistics = statistics_;
  if (!is_log_thread_stuck()) return statistics;
  for (Counter* gauge :
       {&statistics.is_primary, &statistics.is_ready, &statistics.is_healthy, &statistics.lag_entries})
    gauge->set_value(0);
  statistics.is_log_thread_stuck.set_value(1);
  return statistics;
}

void StatusPublisher::publish_gauges(const ReplicaStatus& status, const ConsensusStatus& source) {
  std::uint64_t lag_entries = 0;
  for (const BackupStatus& backup : status.backups) lag_entries = std::max(lag_entries, backup.lag_entries);
  statistics_.epoch.set_value(status.epoch);
  statistics_.is_primary.set_value(status.is_serving);
  statistics_.is_ready.set_value(status.is_ready);
  statistics_.is_healthy.set_value(status.is_healthy);
  statistics_.has_store_error.set_value(!status.store_error.empty());
  statistics_.has_reported_loss.set_value(!status.reported_loss.empty());
  statistics_.election_timeout_nanoseconds.set_value(source.election_timeout.count());
  statistics_.commit_index.set_value(status.commit_index);
  statistics_.applied_index.set_value(status.applied_index);
  statistics_.lag_entries.set_value(lag_entries);
  statistics_.log_bytes.set_value(source.retained_log_bytes);
  statistics_.takeovers.set_value(source.counters.takeovers);
  statistics_.member_changes.set_value(source.counters.member_changes);
  statistics_.entry_retransmissions.set_value(source.counters.entry_retransmissions);
  statistics_.checkpoints_written.set_value(source.counters.checkpoints_written);
  statistics_.copies_abandoned.set_value(source.counters.copies_abandoned);
  statistics_.store_errors.set_value(source.counters.store_errors);
}

}  // namespace crpc::replication::detail
