#pragma once

#include <string>

#include "replication/consensus/append_throttle.h"
#include "replication/consensus/backup_selector.h"
#include "replication/consensus/copy_scheduler.h"
#include "replication/consensus/departures.h"
#include "replication/consensus/membership.h"
#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// One epoch of a process as the primary: it appends and commits entries, and confirms barriers.
class Primary {
 public:
  /// The process has sealed a quorum of `record`, and adopted its best log.
  Primary(ProcessState& process, RecordClient& records, const ShardRecord& record);
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;

  /// The time since a majority has responded.
  Duration get_silence() const { return process_.now - quorum_time_; }
  bool has_quorum() const { return get_silence() < process_.get_election_timeout(); }
  bool has_current_state() const {
    return process_.log.get_applied_index() >= first_index_ && !is_snapshot_source();
  }
  bool is_serving() const { return has_quorum() && has_current_state(); }
  /// It applies nothing meanwhile.
  bool is_snapshot_source() const {
    return process_.copy_order.source_id == process_.self.id || process_.host.is_snapshot_ending();
  }
  bool can_append() const;
  Duration get_free_work() const { return throttle_.get_free_work(); }
  const PeerTable& get_peers() const { return peers_; }
  const Membership& get_membership() const { return membership_; }
  const CopyScheduler& get_copy_scheduler() const { return copies_; }
  Departures& get_departures() { return departures_; }
  /// Returns when poll has work before the next tick, or RunTime::max().
  RunTime get_poll_time() const { return selector_.get_hedge_time(); }

  LogIndex append_entry(Buffer buffer, Duration work);
  BarrierId start_barrier();
  /// For a newer record of the same epoch.
  void update_record(const ShardRecord& record);
  void handle_report(const Member& sender, BackupReport report);
  void handle_copy_report(MemberId sender_id, const CopyReport& report) {
    copies_.handle_report(sender_id, report);
  }
  void excuse_silence() { quorum_time_ = process_.now; }
  void handle_tick(const BackupReport& own_report);
  /// Tells a process that is not a peer where the primary runs. Its report is ignored.
  void announce_primary(const Address& address);
  void poll();

 private:
  PrimaryProgress get_progress() const;
  /// Whether all three members are current, and no change, copy, handover or stop is under way.
  bool is_steady() const;
  /// Precedes the sending of an entry or a barrier.
  void select_backups();
  void advance_quorum();
  void send_heartbeat(PeerReplicator& peer);

  ProcessState& process_;
  /// Of the empty entry that starts the epoch.
  const LogIndex first_index_;
  PeerTable peers_;
  Membership membership_;
  CopyScheduler copies_;
  Departures departures_;
  BackupSelector selector_{process_, peers_};
  AppendThrottle throttle_{process_, peers_, membership_};
  /// When a majority had last responded.
  RunTime quorum_time_;
  std::uint64_t barrier_round_ = 0;
  /// As of the latest tick.
  bool is_steady_ = false;
};

}  // namespace crpc::replication::detail::agreement
