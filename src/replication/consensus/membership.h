#pragma once

#include <algorithm>

#include "replication/consensus/member_set.h"
#include "replication/consensus/peer_table.h"
#include "replication/consensus/record_client.h"

namespace crpc::replication::detail::agreement {

/// The primary's quorums, and the changes that make the members the processes at the record's addresses.
///
/// A change that removes a member which may still run is a move. It takes two swaps: the first names the next
/// members and raises the epoch, and that epoch's primary sends the second. So a majority of the old members
/// has stored an epoch that exposes a rollback of the store to any earlier record.
class Membership {
 public:
  enum class Phase {
    kStable,
    kJoint,     ///< Both sets are needed. The change can be abandoned.
    kSwapSent,  ///< Both sets are needed until a newer record tells the outcome.
  };

  Membership(ProcessState& process, RecordClient& records, const PeerTable& peers, const ShardRecord& record)
      : process_(process), records_(records), peers_(peers), record_(record) {}

  const ShardRecord& get_record() const { return record_; }
  bool is_changing() const { return phase_ != Phase::kStable; }
  /// Whether a takeover may need other processes than a majority of the members.
  bool has_pending_members() const { return is_changing() || is_moving(record_); }
  /// How long a change has waited for a store that does not answer this process.
  Duration get_store_wait_time() const {
    return process_.now - store_wait_start_time_.value_or(process_.now);
  }
  bool is_member(MemberId id) const { return contains_member(record_.members, id); }
  /// Whether it is a member now, or may already be one in the store.
  bool is_possible_member(MemberId id) const {
    return is_member(id) || contains_member(record_.next_members, id) ||
           (is_changing() && contains_member(new_members_, id));
  }
  /// Whether the member is this process, or a current backup that has no permission to leave.
  bool is_member_current(const Member& member) const;

  /// Returns the greatest value that a majority of each needed set has reached. `own_value` is that of the
  /// primary, and `get_value` returns that of a PeerReplicator.
  template <class Value, class GetValue>
  Value get_quorum_value(Value own_value, const GetValue& get_value) const {
    const Value value = get_set_value(record_.members, own_value, get_value);
    return is_changing() ? std::min(value, get_set_value(new_members_, own_value, get_value)) : value;
  }
  /// Returns the last index that a majority of each needed set has stored.
  LogIndex get_quorum_index() const {
    return get_quorum_value(process_.get_countable_index(), get_match_index);
  }

  /// For a newer record of the same epoch.
  void update_record(const ShardRecord& record);
  void handle_tick();

 private:
  static LogIndex get_match_index(const PeerReplicator& peer) { return peer.get_report().match_index; }

  template <class Value, class GetValue>
  Value get_set_value(const MemberSet& members, Value own_value, const GetValue& get_value) const {
    return get_majority_value(members, [&](const Member& counted) -> Value {
      if (counted.id == process_.self.id) return own_value;
      const PeerReplicator* peer = peers_.find_by_id(counted.id);
      return peer != nullptr ? get_value(*peer) : Value{};
    });
  }
  LogIndex get_new_members_index() const {
    return get_set_value(new_members_, process_.get_countable_index(), get_match_index);
  }
  /// Returns the process at `address` if it can become a member now, and otherwise null.
  const Member* find_joiner(const Address& address) const;
  /// Without `allows_move`, only its successor replaces a member.
  MemberSet choose_members(bool allows_move) const;
  /// Whether the change to `members` is a move that needs a new epoch first.
  bool starts_move(const MemberSet& members) const;
  /// Sets `new_members_`, and returns whether a change should start.
  bool choose_change();
  /// Whether a next member that `new_members_` lacks needs more time to become current in this epoch.
  bool should_wait_for_next_member() const;
  void send_swap();
  void refresh_commit_position();
  bool has_current_majority(const MemberSet& members) const;

  ProcessState& process_;
  RecordClient& records_;
  const PeerTable& peers_;
  ShardRecord record_;
  Phase phase_ = Phase::kStable;
  MemberSet new_members_;
  /// When Phase::kJoint began.
  RunTime joint_time_{};
  std::uint64_t joint_round_ = 0;
  /// The last `new_members_` of Phase::kJoint, and the last index at their first attempt. They need that
  /// entry: an earlier primary may have committed it, and a recovery from a replaced member would execute it.
  MemberSet joint_members_;
  LogIndex joint_index_ = 0;
  const RunTime start_time_ = process_.now;
  /// When `record_` was last replaced.
  RunTime record_time_ = process_.now;
  std::optional<RunTime> store_wait_start_time_;
  /// What the last abandoned change has waited for. The next starts only once the new set has that.
  LogIndex abandoned_index_ = 0;
};

}  // namespace crpc::replication::detail::agreement
