#include "replication/consensus/primary.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {

Primary::Primary(ProcessState& process, RecordClient& records, const ShardRecord& record)
    : process_(process),
      first_index_(process.log.get_last_index() + 1),
      membership_(process, records, peers_, record),
      copies_(process, peers_),
      departures_(process, peers_, membership_),
      quorum_time_(process.now) {
  ++process_.counters.takeovers;
  ++process_.round;
  process_.primary_address = process_.self.address;
  peers_.set_addresses(process_, list_addresses(record));
  append_entry(Buffer(kEntryHeaderBytes), Duration::zero());
}

bool Primary::can_append() const {
  const ReplicatedLog& log = process_.log;
  const LogIndex settled_index = std::min(log.get_durable_index(), log.get_applied_index());
  return log.count_bytes_after(log.get_commit_index()) < process_.options.max_uncommitted_bytes &&
         log.count_bytes_after(settled_index) < process_.options.max_log_bytes && !is_snapshot_source() &&
         copies_.can_append() && throttle_.can_append();
}

LogIndex Primary::append_entry(Buffer buffer, Duration work) {
  ReplicatedLog& log = process_.log;
  LogEntry entry{process_.get_epoch(), {buffer, buffer.get_view().subspan(kEntryHeaderBytes)}};
  encode_in_place(process_.create_message(AppendRequest{get_progress(), {log.get_last_position(), {entry}}}),
                  buffer);
  log.append_entry(std::move(entry));
  throttle_.record_entry(work);
  select_backups();
  for (PeerReplicator& peer : peers_)
    if (!selector_.is_deferred(peer)) peer.offer_last_entry(buffer);
  return log.get_last_index();
}

BarrierId Primary::start_barrier() {
  barrier_round_ = ++process_.round;
  select_backups();
  return barrier_round_;
}

void Primary::update_record(const ShardRecord& record) {
  membership_.update_record(record);
  peers_.set_addresses(process_, list_addresses(record));
  is_steady_ = false;
}

void Primary::handle_report(const Member& sender, BackupReport report) {
  PeerReplicator* peer = peers_.find_by_address(sender.address);
  if (peer == nullptr || report.round > process_.round || !peer->handle_report(sender, std::move(report)))
    return;
  // A backup may have learned of commits from an earlier primary.
  if (peer->get_report().is_matched) process_.log.raise_commit_index(peer->get_report().commit_index);
  throttle_.update_windows();
}

void Primary::handle_tick(const BackupReport& own_report) {
  ++process_.round;
  advance_quorum();
  membership_.handle_tick();
  // A backup that has just caught up becomes the successor rather than the source of the next checkpoint.
  departures_.handle_tick();
  copies_.handle_tick(own_report, departures_.get_successor_id() != 0);
  if (copies_.take_handover_request()) departures_.request_handover({});
  throttle_.set_urgent(copies_.is_backlog_urgent());
  is_steady_ = is_steady();
  for (PeerReplicator& peer : peers_) {
    peer.handle_tick();
    if (is_steady_ && peer.try_postpone_heartbeat()) continue;
    if (selector_.is_deferred(peer)) selector_.end_deferral();
    send_heartbeat(peer);
  }
  throttle_.update_windows();
}

void Primary::announce_primary(const Address& address) {
  process_.send_request(address, Lane::kControl, HeartbeatRequest{get_progress()});
}

void Primary::poll() {
  advance_quorum();
  selector_.poll();
  LogIndex retention_index = copies_.get_retention_index();
  for (PeerReplicator& peer : peers_) {
    peer.measure_latency();
    retention_index = std::min(retention_index, peer.get_retention_index());
    if (selector_.is_deferred(peer)) continue;
    peer.send_entries(get_progress());
    if (peer.needs_heartbeat(barrier_round_) && membership_.is_possible_member(peer.get_process().id))
      send_heartbeat(peer);
  }
  process_.log.compact(retention_index);
}

PrimaryProgress Primary::get_progress() const {
  return {process_.round, process_.log.get_commit_index(), process_.get_quorum_age_us(quorum_time_)};
}

bool Primary::is_steady() const {
  const auto is_steady_backup = [&](const PeerReplicator& peer) {
    return membership_.is_member(peer.get_process().id) && peer.is_current() &&
           peer.get_report().leave_state == LeaveState::kStaying;
  };
  return std::ranges::distance(peers_) == kReplicaCount - 1 &&
         std::ranges::all_of(peers_, is_steady_backup) && membership_.is_member(process_.self.id) &&
         !membership_.has_pending_members() && process_.leave_state == LeaveState::kStaying &&
         process_.copy_order.source_id == 0 && departures_.get_successor_id() == 0;
}

// With data directories, a commit takes the faster two of three syncs, so both backups start theirs at once.
void Primary::select_backups() {
  is_steady_&& process_.storage == nullptr ? selector_.select_backup() : selector_.end_deferral();
}

void Primary::advance_quorum() {
  // An entry of an earlier epoch can be on a majority and still be replaced. It commits with one of this
  // epoch.
  const LogIndex quorum_index = membership_.get_quorum_index();
  if (quorum_index >= first_index_) process_.log.raise_commit_index(quorum_index);
  const std::uint64_t quorum_round = membership_.get_quorum_value(
      process_.round, [](const PeerReplicator& peer) { return peer.get_report().round; });
  process_.confirmed_round = std::max(process_.confirmed_round, quorum_round);
  const RunTime response_time = membership_.get_quorum_value(
      process_.now, [](const PeerReplicator& peer) { return peer.get_response_time(); });
  quorum_time_ = std::max(quorum_time_, response_time);
}

void Primary::send_heartbeat(PeerReplicator& peer) {
  peer.send_heartbeat({get_progress(), process_.log.get_base().index, process_.copy_order,
                       departures_.get_successor_id(),
                       departures_.may_leave(peer) ? peer.get_process().id : 0, departures_.is_slow()});
}

}  // namespace crpc::replication::detail::agreement
