#pragma once

#include <map>

#include "replication/consensus/consensus.h"
#include "replication/service/checksum_history.h"
#include "replication/service/peer_releases.h"
#include "replication/service/peer_sessions.h"
#include "replication/service/serving_state.h"

namespace crpc::replication::detail {

struct PeerReport {
  /// Zero if the replica is no current member. Only `profile` is valid then.
  Epoch epoch = 0;
  /// The clients that are asking this replica for a new primary, because the present one is silent to them.
  std::uint64_t cut_off_client_count = 0;
  std::vector<ChecksumMark> marks;
  TailField<ReleaseProfile> profile{};
  /// The members that have not answered its latest requests for a report.
  TailField<std::vector<MemberId>> silent_member_ids{};
};

/// Finds the faults that a replica cannot see alone. Once a second, each member fetches a report from the
/// other two, and also when the members change or it first becomes ready.
///
/// A replica has diverged if its checksum differs from both of theirs; a primary only if those two agree. So
/// has a backup that differs from the primary, whose results the clients have, while the third is silent. A
/// primary hands over to a backup that twice in a row has more cut-off clients than the primary has active
/// ones.
class PeerMonitor {
 public:
  /// The arguments outlive this object.
  PeerMonitor(const Address& address, Consensus& consensus, const ChecksumHistory& history,
              ServingState& serving, PeerSessions& peers, PeerReleases& releases,
              std::function<void(const std::string&)> log_warning)
      : address_(address),
        consensus_(consensus),
        history_(history),
        serving_(serving),
        peers_(peers),
        releases_(releases),
        log_warning_(std::move(log_warning)) {}

  /// The handler of kGetPeerReportMethod.
  void answer_request(ServerCall& call, std::uint64_t cut_off_client_count) const;
  /// Call it on each turn. Throws Error if this replica has diverged.
  void poll(TimePoint now);
  /// True on a primary whose backups report each other as silent, so that neither could take over.
  bool are_backups_partitioned() const { return are_backups_partitioned_; }

 private:
  void request_reports();
  /// Returns true if the members of the record have changed.
  bool update_members();
  void compare_checksums() const;
  /// At the end of a round.
  void compare_with_primary();
  void compare_client_counts();
  void check_backup_link();

  const Address address_;
  Consensus& consensus_;
  const ChecksumHistory& history_;
  ServingState& serving_;
  PeerSessions& peers_;
  PeerReleases& releases_;
  const std::function<void(const std::string&)> log_warning_;
  TimePoint next_round_time_;
  /// The responses in this round.
  std::map<Address, PeerReport> reports_;
  bool has_new_report_ = false;
  bool was_ever_ready_ = false;
  decltype(ShardRecord::members) members_{};
  /// Consecutive rounds in which this backup has differed from the primary, and no third replica has decided.
  int undecided_round_count_ = 0;
  /// The backup that had more clients in the previous round.
  std::optional<Address> better_primary_;
  struct Link {
    int unanswered_count = 0;
    /// Of its latest report.
    std::vector<MemberId> silent_member_ids;
  };
  /// To the other members.
  std::map<MemberId, Link> links_;
  bool are_backups_partitioned_ = false;
};

}  // namespace crpc::replication::detail
