#include "replication/consensus/membership.h"

namespace crpc::replication::detail::agreement {

bool Membership::is_member_current(const Member& member) const {
  const PeerReplicator* peer = peers_.find_by_id(member.id);
  return member.id == process_.self.id ||
         (peer != nullptr && peer->is_current() && peer->get_report().leave_state != LeaveState::kPermitted);
}

void Membership::update_record(const ShardRecord& record) {
  if (record.members != record_.members) ++process_.counters.member_changes;
  record_ = record;
  record_time_ = process_.now;
  phase_ = Phase::kStable;
}

void Membership::handle_tick() {
  // The adopted log may have committed entries that this primary does not know as such.
  const LogIndex required_index = std::max(process_.log.get_commit_index(), adopted_index_);
  // Commits wait for the new set meanwhile.
  if (phase_ == Phase::kJoint && process_.now >= joint_deadline_) {
    phase_ = Phase::kStable;
    abandoned_index_ = required_index;
  }
  if (phase_ == Phase::kStable) {
    new_members_ = choose_members();
    if (new_members_ == record_.members || !has_current_majority(new_members_))
      return refresh_commit_position();
    // A swap that cannot land would leave the shard dependent on both sets.
    if (records_.get_current_record() == nullptr || !records_.get_error().empty()) return;
    if (get_new_members_index() < abandoned_index_) return;
    phase_ = Phase::kJoint;
    joint_deadline_ = process_.now + process_.options.election_timeout / 2;
  }
  if (get_new_members_index() >= required_index) phase_ = Phase::kSwapSent;
  if (phase_ != Phase::kSwapSent) return;
  ShardRecord replacement = record_;
  replacement.members = new_members_;
  replacement.is_commit_final = false;
  records_.request_swap(record_, replacement);
}

void Membership::refresh_commit_position() {
  // All shards of a service together write at most 100 times per second.
  const Duration interval = std::max<Duration>(process_.options.commit_record_interval,
                                               record_.shard_count * std::chrono::milliseconds(10));
  if (process_.storage != nullptr && process_.now - record_time_ >= interval &&
      process_.log.get_commit_index() > record_.commit_index && records_.get_error().empty())
    records_.request_swap(record_, record_);
}

const Member* Membership::find_joiner(const Address& address) const {
  if (address == process_.self.address) return &process_.self;
  const PeerReplicator* peer = peers_.find_by_address(address);
  const bool can_join =
      peer != nullptr && peer->is_current() && peer->get_report().leave_state == LeaveState::kStaying;
  return can_join ? &peer->get_process() : nullptr;
}

MemberSet Membership::choose_members() const {
  MemberSet members;
  std::vector<Member> displaced;
  for (const Member& member : record_.members) {
    if (member.id == 0) continue;
    const auto address = std::ranges::find(record_.addresses, member.address);
    if (address != record_.addresses.end()) {
      members[address - record_.addresses.begin()] = member;
    } else {
      displaced.insert(displaced.begin(), member);
    }
  }
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    // A member at an earlier address stays until a process can join at the new one.
    if (members[slot].id == 0 && !displaced.empty()) {
      members[slot] = displaced.back();
      displaced.pop_back();
    }
    if (const Member* joiner = find_joiner(record_.addresses[slot])) members[slot] = *joiner;
  }
  return members;
}

bool Membership::has_current_majority(const MemberSet& members) const {
  return get_majority_value(members, [&](const Member& member) { return is_member_current(member); });
}

}  // namespace crpc::replication::detail::agreement
