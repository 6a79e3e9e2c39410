#pragma once

#include <optional>
#include <string>

#include "replication/consensus/membership.h"

namespace crpc::replication::detail::agreement {

/// The primary's planned handovers, and its permissions for other processes to stop.
class Departures {
 public:
  Departures(ProcessState& process, const PeerTable& peers, const Membership& membership)
      : process_(process), peers_(peers), membership_(membership) {}

  /// Zero if there is none.
  MemberId get_successor_id() const { return successor_id_; }
  bool may_leave(const PeerReplicator& peer) const;

  /// See Consensus::request_handover.
  std::string request_handover(const std::optional<Address>& target);
  void handle_tick();

 private:
  /// Returns why `peer` cannot take over, or null.
  const char* find_handover_obstacle(const PeerReplicator& peer) const;
  void choose_leaver();

  ProcessState& process_;
  const PeerTable& peers_;
  const Membership& membership_;
  MemberId successor_id_ = 0;
  RunTime handover_deadline_{};
  /// The one member that may stop. It counts as gone until it is replaced.
  MemberId leaver_id_ = 0;
};

}  // namespace crpc::replication::detail::agreement
