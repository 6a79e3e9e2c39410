#pragma once

#include "replication/consensus/consensus.h"
#include "replication/service/peer_sessions.h"

namespace crpc::replication::detail {

/// Keeps a log thread that only runs a long operation, or waits for a CPU, from counting as failed. A client
/// would repeat a long query on each new primary, and a long command occupies both backups at once. So before
/// its election timeout, a replica asks the endpoint threads of its silent peers, whose answer counts as a
/// heartbeat.
class BusyPrimaryProbe {
 public:
  /// The references outlive this object.
  BusyPrimaryProbe(Consensus& consensus, PeerSessions& peers, Duration min_election_timeout)
      : consensus_(consensus), peers_(peers), interval_(min_election_timeout / 5) {}

  /// Call it on each turn before Consensus::poll, which may otherwise start a takeover.
  void excuse_busy_peers() {
    for (const auto& [peer, epoch] : std::exchange(busy_peers_, {})) consensus_.excuse_silence(peer, epoch);
  }

  /// Call it on each turn after Consensus::poll. A probe that leaves a tick later lets an operation count as
  /// a stall.
  void send_probes(TimePoint now) {
    if (now < next_time_) return;
    // Only a primary answers the empty request, and only a backup the other.
    const bool is_primary = consensus_.get_role() == ConsensusRole::kPrimary;
    for (const Address& peer : consensus_.list_silent_peers()) {
      next_time_ = now + interval_;
      peers_.send_request(peer, Lane::kControl, kIsPrimaryBusyMethod,
                          Buffer::copy_from(as_bytes(is_primary ? "1" : "")),
                          [this, peer, epoch = consensus_.get_epoch()](const CallResult&) {
                            busy_peers_.emplace_back(peer, epoch);
                          });
    }
  }

 private:
  Consensus& consensus_;
  PeerSessions& peers_;
  const Duration interval_;
  TimePoint next_time_;
  /// The responses that consensus has not seen.
  std::vector<std::pair<Address, Epoch>> busy_peers_;
};

}  // namespace crpc::replication::detail
