#pragma once

#include <random>
#include <vector>

#include "replication/consensus/member_set.h"
#include "replication/consensus/process_state.h"
#include "replication/consensus/record_client.h"
#include "replication/consensus/recovery.h"

namespace crpc::replication::detail::agreement {

/// Decides when a process names itself as the primary of a new epoch: to create the shard, after a pre-vote,
/// or at the primary's request. No decision here affects safety.
class Election {
 public:
  Election(ProcessState& process, RecordClient& records, const Recovery& recovery)
      : process_(process),
        records_(records),
        recovery_(recovery),
        random_(static_cast<std::uint32_t>(process.self.id)) {}

  /// `is_backup`: it is neither a candidate nor the primary. `is_applying`: it writes no snapshot.
  VoteResponse create_vote(const VoteRequest& request, bool is_backup, bool is_applying);
  /// Whether a creation that has used its vote can still land. A process that is stopping revokes the vote.
  bool may_become_first_member() const;
  /// Returns the processes that have recently answered a pre-vote, this one included.
  std::vector<Member> list_responders() const;

  /// Returns the last position of the most up-to-date log among them.
  LogPosition find_best_position() const;
  /// Returns the voters whose logs end before the commit position of `record`.
  std::vector<Member> list_short_logs(const ShardRecord& record) const;

  void start_epoch();
  /// For a backup.
  void handle_tick();
  void handle_vote(const MessageHeader& header, VoteResponse response, bool is_applying);
  /// The primary has asked this process to take over.
  void handle_handover();

 private:
  struct Vote {
    Member voter;
    /// A process without an epoch follows a record that was created anew, whose revisions start again.
    ClusterId cluster_id = 0;
    /// The newest that the voter knew. A vote for the creation is valid only for that record.
    RecordVersion version;
    VoteResponse response;
  };
  struct CreationVote {
    ClusterId cluster_id = 0;
    std::uint64_t revision = 0;
    RunTime time{};
  };
  struct PendingHandover {
    Epoch epoch = 0;
    RunTime first_request_time{};
    RunTime last_request_time{};
  };

  Duration get_silence() const { return process_.now - process_.primary_heard_time; }
  bool is_standby(bool is_applying) const;
  bool is_recent(const Vote& vote) const;
  /// Returns the current record if this process may lead its next epoch, and otherwise null.
  const ShardRecord* find_eligible_record() const;
  void continue_handover();
  void try_creation(const ShardRecord& record);
  void try_takeover(const ShardRecord& record, bool is_applying);
  void claim_next_epoch(const ShardRecord& record, const MemberSet& members);

  ProcessState& process_;
  RecordClient& records_;
  const Recovery& recovery_;
  std::minstd_rand random_;
  /// The latest of each address.
  std::vector<Vote> votes_;
  RunTime next_request_time_{};
  /// When a quorum first agreed, if that was after the primary was last heard.
  RunTime quorum_time_{};
  /// The primary's request to take over, until the store has answered.
  std::optional<PendingHandover> handover_;
  RunTime next_read_time_{};
  /// The last record whose creation this process has agreed to.
  CreationVote creation_vote_;
};

}  // namespace crpc::replication::detail::agreement
