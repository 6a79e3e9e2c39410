#pragma once

#include <map>

#include "replication/consensus/consensus.h"
#include "replication/service/checksum_history.h"
#include "replication/service/peer_sessions.h"

namespace crpc::replication::detail {

/// Detects a state machine that is not deterministic, or a damaged state. Once a second, each member fetches
/// the checksums of the other two. It has diverged if it differs from both; a primary only if those two
/// agree.
class ChecksumMonitor {
 public:
  /// The arguments outlive this object.
  ChecksumMonitor(const Address& address, const Consensus& consensus, const ChecksumHistory& history,
                  PeerSessions& peers)
      : address_(address), consensus_(consensus), history_(history), peers_(peers) {}

  /// The handler of kGetChecksumsMethod.
  void answer_request(ServerCall& call) const;
  /// Returns how this replica has diverged, or an empty string. Call it on each turn.
  std::string poll(TimePoint now);

 private:
  struct Report {
    Epoch epoch = 0;
    std::vector<ChecksumMark> marks;
  };

  void request_reports();
  std::string compare_reports() const;

  const Address address_;
  const Consensus& consensus_;
  const ChecksumHistory& history_;
  PeerSessions& peers_;
  TimePoint next_round_time_;
  /// The responses since the last round.
  std::map<Address, Report> reports_;
};

}  // namespace crpc::replication::detail
