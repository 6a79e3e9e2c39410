#include "replication/consensus/log_receiver.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

std::uint64_t count_payload_bytes(const EntryBatch& batch) {
  std::uint64_t bytes = 0;
  for (const LogEntry& entry : batch.entries) bytes += entry.payload.bytes.size();
  return bytes;
}

}  // namespace

void LogReceiver::write_report(BackupReport& report) const {
  const ReplicatedLog& log = process_.log;
  report.round = round_;
  report.is_matched = is_matched();
  report.received_index = received_index_.value_or(0);
  report.match_index = std::min(report.received_index, process_.get_countable_index());
  report.commit_index = log.get_commit_index();
  report.applied_index = log.get_applied_index();
  report.unapplied_bytes = process_.count_unapplied_bytes();
  if (!is_matched()) report.log = log.get_summary();
}

void LogReceiver::start_epoch() {
  received_index_.reset();
  round_ = 0;
  primary_commit_index_ = primary_base_index_ = heartbeat_commit_index_ = lag_threshold_index_ = 0;
  early_batches_.clear();
  early_bytes_ = 0;
}

void LogReceiver::handle_heartbeat(const HeartbeatRequest& heartbeat) {
  handle_progress(heartbeat.progress);
  primary_base_index_ = std::max(primary_base_index_, heartbeat.base_index);
  lag_threshold_index_ = std::exchange(heartbeat_commit_index_, primary_commit_index_);
}

void LogReceiver::handle_append(const AppendRequest& append, std::uint64_t max_unapplied_bytes) {
  handle_progress(append.progress);
  // The commit of one large entry arrives with the next, before it can be applied.
  const ReplicatedLog& log = process_.log;
  const bool is_full = log.get_offset(log.get_commit_index()) >
                       log.get_offset(log.get_applied_index() + 1) + max_unapplied_bytes;
  // A process without state helps to commit nothing, so the other backup keeps both its state and every
  // committed entry.
  if (process_.state == StateCondition::kMissing || is_full) {
    merge_batch({append.batch.previous, {}});  // Its log can still match.
    return;
  }
  if (!merge_batch(append.batch)) {
    keep_early_batch(append.batch);
    return;
  }
  while (!early_batches_.empty() && received_index_ && early_batches_.begin()->first <= *received_index_) {
    const auto node = early_batches_.extract(early_batches_.begin());
    early_bytes_ -= count_payload_bytes(node.mapped());
    merge_batch(node.mapped());
  }
}

void LogReceiver::handle_progress(const PrimaryProgress& progress) {
  process_.hear_primary(progress.quorum_age_us);
  round_ = std::max(round_, progress.round);
  primary_commit_index_ = std::max(primary_commit_index_, progress.commit_index);
  if (received_index_) raise_received_index(*received_index_);
}

bool LogReceiver::merge_batch(const EntryBatch& batch) {
  if (!process_.log.merge_batch(batch)) return false;
  raise_received_index(batch.previous.index + batch.entries.size());
  return true;
}

void LogReceiver::keep_early_batch(const EntryBatch& batch) {
  const LogIndex previous_index = batch.previous.index;
  if (previous_index <= received_index_.value_or(0) || early_batches_.size() >= kMaxEntryMessagesInFlight ||
      early_bytes_ >= kMaxEntryBytesInFlight)
    return;
  const std::uint64_t bytes = count_payload_bytes(batch);
  if (early_batches_.try_emplace(previous_index, batch).second) early_bytes_ += bytes;
}

void LogReceiver::raise_received_index(LogIndex index) {
  // After an operator's recovery, a match below the commit index may be followed by a conflict.
  if (index < process_.log.get_commit_index()) return;
  received_index_ = std::max(received_index_.value_or(0), index);
  was_ever_matched_ = true;
  process_.log.raise_commit_index(std::min(primary_commit_index_, *received_index_));
}

}  // namespace crpc::replication::detail::agreement
