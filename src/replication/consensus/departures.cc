#include "replication/consensus/departures.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {

namespace {

constexpr int kMaxSlowTimeouts = 40;

}  // namespace

bool Departures::is_slow() const {
  return (successor_id_ != 0 && is_handover_for_slowness_) ||
         process_.now - prompt_time_ > kMaxSlowTimeouts * process_.options.election_timeout;
}

bool Departures::has_slow_predecessor() const {
  const Duration interval = kSlowHandoverTimeouts * process_.options.election_timeout;
  const bool has_regained_role = process_.own_slow_epoch && *process_.own_slow_epoch < process_.get_epoch() &&
                                 process_.now - process_.own_slow_time < interval;
  return has_regained_role ||
         (process_.slow_epoch == process_.get_epoch() - 1 && process_.now - start_time_ < interval);
}

bool Departures::can_take_over(const Address& address) const {
  const PeerReplicator* peer = peers_.find_by_address(address);
  return peer != nullptr && find_handover_obstacle(*peer) == nullptr;
}

bool Departures::may_leave(const PeerReplicator& peer) const {
  const MemberId id = peer.get_process().id;
  return peer.get_report().leave_state != LeaveState::kStaying &&
         (id == leaver_id_ || !membership_.is_possible_member(id));
}

std::string Departures::request_handover(const std::optional<Address>& target, bool is_slow) {
  if (target == process_.self.address) return fmt::format("{} is the primary already", target->to_string());
  const PeerReplicator* successor = nullptr;
  if (target) {
    successor = peers_.find_by_address(*target);
    const char* obstacle =
        successor != nullptr ? find_handover_obstacle(*successor) : "is no replica of this shard";
    if (obstacle != nullptr) return fmt::format("{} {}", target->to_string(), obstacle);
  } else {
    const auto get_rank = [this](const PeerReplicator& peer) {
      return std::pair(peer.get_process().id != expired_successor_id_, peer.get_report().applied_index);
    };
    for (const PeerReplicator& peer : peers_) {
      if (find_handover_obstacle(peer) != nullptr) continue;
      if (successor == nullptr || get_rank(peer) > get_rank(*successor)) successor = &peer;
    }
    if (successor == nullptr) return "no other member is current and staying";
  }
  successor_id_ = successor->get_process().id;
  is_handover_for_slowness_ = is_slow;
  handover_deadline_ = process_.now + 10 * process_.get_election_timeout();
  if (this->is_slow()) {
    process_.own_slow_epoch = process_.get_epoch();
    process_.own_slow_time = process_.now;
  }
  return {};
}

void Departures::handle_tick() {
  const PeerReplicator* successor = peers_.find_by_id(successor_id_);
  if (successor == nullptr || !successor->is_responding()) {
    successor_id_ = 0;
  } else if (process_.now >= handover_deadline_) {
    expired_successor_id_ = std::exchange(successor_id_, 0);
  }
  const bool is_removed = !membership_.is_member(process_.self.id) &&
                          std::ranges::count(membership_.get_record().addresses, process_.self.address) == 0;
  // A successor sends no swap while it lacks the store too, so an outage of the whole store costs nothing.
  const bool lacks_store =
      membership_.get_store_wait_time() > kMaxSlowTimeouts * process_.options.election_timeout;
  const bool should_hand_over =
      detect_slowness() || lacks_store || is_removed || process_.leave_state != LeaveState::kStaying;
  if (should_hand_over && successor_id_ == 0) request_handover({});
  if (!membership_.is_member(leaver_id_)) choose_leaver();
}

const char* Departures::find_handover_obstacle(const PeerReplicator& peer) const {
  const BackupReport& report = peer.get_report();
  if (!peer.is_responding()) return "does not respond";
  if (!membership_.is_member(peer.get_process().id)) return "is not a member yet";
  // A permitted process must leave before any other member, so its successor may be one that waits to stop.
  const LeaveState max_state =
      process_.leave_state == LeaveState::kPermitted ? LeaveState::kRequested : LeaveState::kStaying;
  if (report.leave_state > max_state) return "is stopping";
  if (std::ranges::count(membership_.get_record().addresses, peer.get_process().address) == 0)
    return "is being replaced";
  // It could serve only once write_snapshot has returned.
  if (peer.get_process().id == process_.copy_order.source_id) return "is writing a snapshot";
  if (!peer.is_current() || peer.get_lag().is_storage_lagging() || !peer.get_lag().has_applied_backlog())
    return "has not caught up";
  if (process_.host.has_silent_main_port(peer.get_process().id))
    return "does not answer on the port of its clients";
  return nullptr;
}

bool Departures::detect_slowness() {
  const ReplicatedLog& log = process_.log;
  const Duration timeout = process_.options.election_timeout;
  const LogIndex received_index = membership_.get_quorum_value(
      log.get_last_index(), [](const PeerReplicator& peer) { return peer.get_report().received_index; });
  // Without a backup to take over, slowness says nothing about this process.
  const bool has_backup = std::ranges::any_of(peers_, [&](const PeerReplicator& peer) {
    return peer.is_responding() && membership_.is_member(peer.get_process().id);
  });
  if (!has_backup) prompt_time_ = process_.now;
  // If a handover has not helped, the cause is the load, and each further one would only add a gap.
  const bool has_progress = received_index > std::exchange(received_index_, received_index);
  if (has_progress && has_slow_predecessor()) prompt_time_ = process_.now;
  if (received_index >= probe_index_) {
    if (process_.now - probe_time_ <= timeout) prompt_time_ = process_.now;
    probe_index_ = log.get_last_index();
    probe_time_ = process_.now;
  }
  const LogIndex previous_index = std::exchange(durable_index_, log.get_durable_index());
  if (durable_index_ != previous_index || durable_index_ >= log.get_commit_index())
    disk_progress_time_ = process_.now;
  return is_slow() || process_.now - disk_progress_time_ > kMaxSlowTimeouts * timeout ||
         log.get_offset(log.get_commit_index()) >
             log.get_offset(log.get_durable_index()) + process_.options.max_log_bytes / 2;
}

void Departures::choose_leaver() {
  leaver_id_ = 0;
  const MemberId previous_id = std::exchange(next_leaver_id_, 0);
  // The previous primary may have let this process go while its takeover was under way.
  if (membership_.has_pending_members() || process_.leave_state == LeaveState::kPermitted) return;
  const MemberSet& members = membership_.get_record().members;
  for (const Member& candidate : members) {
    const PeerReplicator* peer = peers_.find_by_id(candidate.id);
    if (peer == nullptr || peer->get_report().leave_state == LeaveState::kStaying) continue;
    const bool can_spare = std::ranges::all_of(members, [&](const Member& other) {
      return other.id == candidate.id || membership_.is_member_current(other);
    });
    if (!can_spare) continue;
    // A member that has just crashed, or whose disk hangs, still looks current. So each must answer one more
    // heartbeat, and store what is committed now.
    next_leaver_id_ = candidate.id;
    if (previous_id != candidate.id) {
      confirmation_round_ = process_.round;
      confirmation_index_ = process_.log.get_commit_index();
    }
    const bool is_confirmed = std::ranges::all_of(members, [&](const Member& other) {
      const PeerReplicator* other_peer = peers_.find_by_id(other.id);
      if (other_peer == nullptr) return process_.log.get_durable_index() >= confirmation_index_;
      const BackupReport& report = other_peer->get_report();
      // A member acknowledges nothing during a long command. The source of a snapshot runs none.
      const bool is_prompt =
          other_peer->get_lag().has_applied_backlog() || other.id == process_.copy_order.source_id;
      return other_peer == peer ||
             (is_prompt && report.round >= confirmation_round_ && report.match_index >= confirmation_index_);
    });
    if (is_confirmed) leaver_id_ = candidate.id;
    return;
  }
}

}  // namespace crpc::replication::detail::agreement
