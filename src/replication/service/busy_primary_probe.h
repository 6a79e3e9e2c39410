#pragma once

#include "replication/consensus/consensus.h"
#include "replication/service/peer_sessions.h"

namespace crpc::replication::detail {

/// Keeps a backup from deposing a primary whose log thread is only running a long operation. The client would
/// repeat a long query on each new primary. So before its election timeout, the backup asks the primary's
/// endpoint threads, whose answer counts as a heartbeat.
class BusyPrimaryProbe {
 public:
  /// The references outlive this object.
  BusyPrimaryProbe(Consensus& consensus, PeerSessions& peers, Duration election_timeout)
      : consensus_(consensus), peers_(peers), election_timeout_(election_timeout) {}

  void record_peer_request() { silence_ = probe_silence_ = {}; }

  /// Call it on each turn.
  void poll(TimePoint now) {
    const Duration interval = election_timeout_ / 5;
    // As in consensus, a pause of this thread is not silence.
    silence_ += std::min(now - std::exchange(poll_time_, now), interval);
    if (confirmed_epoch_ != 0) {
      consensus_.excuse_silence(std::exchange(confirmed_epoch_, 0));
      record_peer_request();
    }
    if (silence_ < probe_silence_ + interval || silence_ > election_timeout_) return;
    probe_silence_ = silence_;
    const std::optional<Address> primary = consensus_.get_primary();
    if (!primary || consensus_.get_role() != ConsensusRole::kBackup) return;
    peers_.send_request(
        *primary, Lane::kControl, kIsPrimaryBusyMethod, {},
        [this, epoch = consensus_.get_epoch()](const CallResult&) { confirmed_epoch_ = epoch; });
  }

 private:
  Consensus& consensus_;
  PeerSessions& peers_;
  const Duration election_timeout_;
  TimePoint poll_time_;
  Duration silence_{};
  /// The value of `silence_` at the last probe.
  Duration probe_silence_{};
  /// Of a response that consensus has not seen, or zero.
  Epoch confirmed_epoch_ = 0;
};

}  // namespace crpc::replication::detail
