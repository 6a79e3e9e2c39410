#pragma once

#include <deque>
#include <optional>

#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// A commit or a barrier needs one backup, so under a light load the primary defers its messages to the
/// other. They leave together with its next heartbeat, once they fill a datagram, or as a hedge when the
/// selected backup is late (journal/datagrams-per-call.md). It decides only when messages leave, and never
/// what counts as a quorum.
class BackupSelector {
 public:
  BackupSelector(const ProcessState& process, const PeerTable& peers) : process_(process), peers_(peers) {}

  bool is_deferred(const PeerReplicator& peer) const { return peer.get_process().id == deferred_id_; }
  /// Returns when poll has work without a further input.
  RunTime get_hedge_time() const { return requests_.empty() ? RunTime::max() : requests_.front().hedge_time; }

  /// For the log's last entry or the latest barrier. Requires two peers, either of which makes a quorum.
  void select_backup();
  void end_deferral();
  /// Follows each change of the commit index or the confirmed round.
  void poll();

 private:
  /// An entry or a barrier.
  struct Request {
    LogIndex index = 0;
    std::uint64_t round = 0;
    RunTime hedge_time{};
  };

  const ProcessState& process_;
  const PeerTable& peers_;
  /// Of the latest request, and the mean interval between them.
  RunTime request_time_{};
  Duration mean_interval_{};
  std::optional<MemberId> deferred_id_;
  /// Those that one backup was not sent, and that no quorum has confirmed.
  std::deque<Request> requests_;
};

}  // namespace crpc::replication::detail::agreement
