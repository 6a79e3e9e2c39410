#include "replication/consensus/peer_replicator.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

constexpr int kMaxUnansweredHeartbeats = 8;
constexpr int kMaxBackoffExponent = 4;
constexpr int kBackoffTimeouts = 100;
/// An entry's epoch and size in a message.
constexpr std::uint64_t kEntryFramingBytes = 12;
/// With a smaller window, a long round trip would limit the shard's rate.
constexpr std::uint64_t kMinWindowBytes = 1 << 20;

}  // namespace

bool PeerReplicator::needs_snapshot() const {
  // A process without state first matches its log, so that the snapshot drops none of its entries.
  return peer_.id != 0 &&
         (!can_receive_entries() || (report_.is_matched && report_.state == StateCondition::kMissing));
}

bool PeerReplicator::is_current() const {
  const ReplicatedLog& log = process_->log;
  return is_responding() && report_.is_matched && can_receive_entries() &&
         report_.state == StateCondition::kPresent && report_.match_index >= log.get_base().index &&
         log.get_offset(report_.match_index) + process_->get_max_lag_bytes() >=
             log.get_offset(log.get_commit_index());
}

LogIndex PeerReplicator::get_retention_index() const {
  const ReplicatedLog& log = process_->log;
  if (peer_.id != 0 && !can_receive_entries()) return log.get_last_index();
  const LogIndex index = report_.is_matched ? report_.match_index : common_index_.value_or(0);
  return log.count_bytes_after(index) <= process_->options.max_log_bytes ? index : log.get_last_index();
}

std::uint64_t PeerReplicator::count_unsent_bytes() const {
  const ReplicatedLog& log = process_->log;
  const LogIndex index = std::max(sent_index_.value_or(0), log.get_base().index);
  return log.count_bytes_after(index) -
         (log.get_last_index() - index) * (kEntryHeaderBytes - kEntryFramingBytes);
}

bool PeerReplicator::handle_report(const Member& sender, BackupReport report) {
  const ReplicatedLog& log = process_->log;
  if (report.received_index > log.get_last_index() ||
      (report.is_matched && report.commit_index > report.received_index))
    return false;
  if (sender.id != peer_.id) {
    // A late report of an earlier life has an earlier round.
    if (peer_.id != 0 && report.round <= report_.round) return false;
    *this = PeerReplicator(*process_, peer_.address);
    peer_ = sender;
  } else if (report.sequence <= report_.sequence) {
    return false;
  }
  if (report.received_index > report_.received_index || report.is_matched != report_.is_matched)
    progress_time_ = process_->now;
  may_have_dropped_entries_ |= report.unapplied_bytes > 2 * process_->options.max_log_bytes;
  if (report.applied_index != report_.applied_index || report.applied_index == report.commit_index)
    apply_time_ = process_->now;
  report_ = std::move(report);
  response_time_ = process_->now;
  unanswered_heartbeat_count_ = 0;
  measure_lag();
  if (report_.is_matched) {
    common_index_ = report_.received_index;
  } else {
    common_index_ = find_common_index(log.get_summary(), report_.log);
    if (common_index_ < report_.commit_index) common_index_.reset();
  }
  for (; !sent_messages_.empty() && report_.is_matched &&
         sent_messages_.front().last_index <= report_.match_index;
       sent_messages_.pop_front())
    sent_bytes_ -= sent_messages_.front().bytes;
  if (sent_index_ && sent_index_ < common_index_) sent_index_ = common_index_;
  return true;
}

void PeerReplicator::offer_last_entry(const Buffer& message) {
  const LogIndex index = process_->log.get_last_index();
  // A new primary does not wait for the first report: most backups have the log that it has adopted.
  if (peer_.id == 0 ? sent_round_ != 0 : sent_index_ != index - 1 || !can_receive_entries() || !has_window())
    return;
  process_->host.send_request(peer_.address, Lane::kEntries, message);
  record_sent_message(index);
}

void PeerReplicator::send_entries(const PrimaryProgress& progress) {
  const ReplicatedLog& log = process_->log;
  if (!can_receive_entries()) return;
  // The first batch may be empty. It still tells the peer that its log matches.
  while (sent_index_ < log.get_last_index() && has_window()) {
    EntryBatch batch = log.read_batch(sent_index_.value_or(*common_index_), process_->get_batch_bytes());
    const LogIndex last_index = batch.previous.index + batch.entries.size();
    process_->send_request(peer_.address, Lane::kEntries, AppendRequest{progress, std::move(batch)});
    record_sent_message(last_index);
  }
}

void PeerReplicator::send_heartbeat(const HeartbeatRequest& heartbeat) {
  process_->send_request(peer_.address, Lane::kControl, heartbeat);
  sent_round_ = heartbeat.progress.round;
  postponed_round_ = 0;
  ++unanswered_heartbeat_count_;
  record_send_time();
}

bool PeerReplicator::try_postpone_heartbeat() {
  if (postponed_round_ != 0 || process_->now - send_time_ >= process_->get_tick_interval() / 2) return false;
  postponed_round_ = process_->round;
  return true;
}

bool PeerReplicator::needs_heartbeat(std::uint64_t round) const {
  if (postponed_round_ != 0 && sent_round_ >= postponed_round_) return true;
  return sent_round_ < round && unanswered_heartbeat_count_ < kMaxUnansweredHeartbeats &&
         can_receive_entries();
}

void PeerReplicator::handle_tick() {
  if (peer_.id != 0) measure_lag();
  const bool is_waiting = sent_index_ && (!report_.is_matched || report_.received_index < *sent_index_);
  if (!is_waiting) progress_time_ = process_->now;
  // On a slow path, a repetition would only queue behind the entries that it repeats.
  const Duration min_age = process_->options.election_timeout / 2;
  if (process_->now - progress_time_ > min_age &&
      process_->host.is_delivering_request(peer_.address, Lane::kEntries, min_age))
    progress_time_ = process_->now - min_age;
  // Progress alone does not reset the backoff: on a slow link, each message would cause the repetition of a
  // window.
  if (!is_waiting || process_->now - rewind_time_ > kBackoffTimeouts * process_->options.election_timeout)
    rewind_count_ = 0;
  // A peer that had no room would apply its backlog, and then idle until the end of the backoff.
  if (may_have_dropped_entries_ && report_.unapplied_bytes <= process_->options.max_log_bytes) {
    may_have_dropped_entries_ = false;
    rewind_count_ = 0;
  }
  // The transport repairs packet loss, so a stall means a reset connection, or a peer that drops entries.
  const Duration timeout =
      process_->options.election_timeout * (1 << std::min(rewind_count_, kMaxBackoffExponent));
  if (!is_responding() || process_->now - progress_time_ < timeout) return;
  ++process_->counters.entry_retransmissions;
  ++rewind_count_;
  rewind_time_ = process_->now;
  rewind_pipeline();
}

void PeerReplicator::measure_lag() {
  lag_.update({.commit_index = process_->log.get_commit_index(),
               .received_index = report_.received_index,
               .durable_index = report_.match_index,
               .applied_index = report_.applied_index,
               .is_snapshot_source = process_->copy_order.source_id == peer_.id,
               .latency = timer_.get_latest_sample()},
              process_->now);
}

bool PeerReplicator::has_window() const {
  // The peer's directory needs room for a whole window beside its unapplied entries.
  const std::uint64_t window_bytes =
      2 * std::clamp<std::uint64_t>(process_->options.max_log_bytes, kMinWindowBytes / 2,
                                    kMaxEntryBytesInFlight / 2);
  return sent_messages_.size() < kMaxEntryMessagesInFlight && sent_bytes_ < window_bytes;
}

void PeerReplicator::record_sent_message(LogIndex last_index) {
  const ReplicatedLog& log = process_->log;
  const std::uint64_t bytes =
      log.get_offset(last_index) - log.get_offset(sent_index_.value_or(common_index_.value_or(0)));
  sent_messages_.push_back({last_index, bytes});
  sent_bytes_ += bytes;
  sent_index_ = last_index;
  sent_round_ = process_->round;
  record_send_time();
}

void PeerReplicator::record_send_time() {
  send_time_ = process_->now;
  timer_.record_message(sent_index_.value_or(0), sent_round_, send_time_);
}

void PeerReplicator::rewind_pipeline() {
  for (; !sent_messages_.empty() &&
         (!report_.is_matched || sent_messages_.back().last_index > report_.received_index);
       sent_messages_.pop_back())
    sent_bytes_ -= sent_messages_.back().bytes;
  sent_index_.reset();
  progress_time_ = process_->now;
}

}  // namespace crpc::replication::detail::agreement
