#pragma once

#include <optional>
#include <string>

#include "replication/consensus/membership.h"

namespace crpc::replication::detail::agreement {

/// The primary's planned handovers, and its permissions for other processes to stop.
class Departures {
 public:
  Departures(ProcessState& process, const PeerTable& peers, const Membership& membership)
      : process_(process),
        peers_(peers),
        membership_(membership),
        prompt_time_(process.now),
        disk_progress_time_(process.now) {}

  /// Zero if there is none.
  MemberId get_successor_id() const { return successor_id_; }
  /// Whether entries have been slow to reach a majority for long, or slowness is why it hands over.
  bool is_slow() const;
  bool has_slow_predecessor() const;
  bool may_leave(const PeerReplicator& peer) const;
  bool can_take_over(const Address& address) const;

  /// See Consensus::request_handover.
  std::string request_handover(const std::optional<Address>& target, bool is_slow = false);
  void handle_tick();

 private:
  /// Returns why `peer` cannot take over, or null.
  const char* find_handover_obstacle(const PeerReplicator& peer) const;
  /// Whether another primary may do better, because this one's disk or its way to the backups stays slow.
  bool detect_slowness();
  void choose_leaver();

  ProcessState& process_;
  const PeerTable& peers_;
  const Membership& membership_;
  MemberId successor_id_ = 0;
  RunTime handover_deadline_{};
  /// The last successor that has not taken over by the deadline. It may be the only one without the store.
  MemberId expired_successor_id_ = 0;
  bool is_handover_for_slowness_ = false;
  /// The one member that may stop. It counts as gone until it is replaced.
  MemberId leaver_id_ = 0;
  /// It becomes that one when the members have answered that round and stored that index.
  MemberId next_leaver_id_ = 0;
  std::uint64_t confirmation_round_ = 0;
  LogIndex confirmation_index_ = 0;
  /// The entry whose way to a majority is being timed.
  LogIndex probe_index_ = 0;
  RunTime probe_time_{};
  /// When one last took less than an election timeout.
  RunTime prompt_time_;
  /// What a majority had received at the last tick.
  LogIndex received_index_ = 0;
  const RunTime start_time_ = process_.now;
  /// When the disk last stored an entry or lacked no committed one, and its last entry.
  RunTime disk_progress_time_;
  LogIndex durable_index_ = 0;
};

}  // namespace crpc::replication::detail::agreement
