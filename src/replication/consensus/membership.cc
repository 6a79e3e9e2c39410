#include "replication/consensus/membership.h"

#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

/// The late swap of a takeover can raise the epoch of a rolled-back record by one.
constexpr Epoch kMoveEpochGap = 2;
/// A move is cancelled if a next member responds for this many election timeouts without becoming current.
constexpr int kMaxMoveTimeouts = 40;

}  // namespace

bool Membership::is_member_current(const Member& member) const {
  const PeerReplicator* peer = peers_.find_by_id(member.id);
  return member.id == process_.self.id ||
         (peer != nullptr && peer->is_current() && peer->get_report().leave_state != LeaveState::kPermitted);
}

void Membership::update_record(const ShardRecord& record) {
  if (record.members != record_.members) ++process_.counters.member_changes;
  // A swap that has lost can still land after a rollback of the store, so a move gets no second outcome.
  const bool repeats_swap = phase_ == Phase::kSwapSent && is_moving(record);
  if (!repeats_swap) phase_ = Phase::kStable;
  record_ = record;
  record_time_ = process_.now;
}

void Membership::handle_tick() {
  const Duration timeout = process_.get_election_timeout();
  const auto get_required_index = [&] { return std::max(process_.log.get_commit_index(), joint_index_); };
  const auto is_caught_up = [&] { return get_new_members_index() >= get_required_index(); };
  // Commits wait for the new set until it has caught up.
  if (phase_ == Phase::kJoint && process_.now - joint_time_ >= (is_caught_up() ? 2 * timeout : timeout / 2)) {
    phase_ = Phase::kStable;
    abandoned_index_ = get_required_index();
  }
  const bool is_settled = phase_ == Phase::kStable && !choose_change();
  if (is_settled || records_.get_error().empty() || records_.is_store_outdated()) {
    store_wait_start_time_.reset();
  } else if (!store_wait_start_time_) {
    store_wait_start_time_ = process_.now;
  }
  if (is_settled) return refresh_commit_position();
  if (phase_ == Phase::kStable) {
    // A swap that cannot land would leave the shard dependent on both sets.
    if (records_.get_current_record() == nullptr || !records_.get_error().empty()) return;
    if (get_new_members_index() < abandoned_index_) return;
    phase_ = Phase::kJoint;
    joint_time_ = process_.now;
    joint_round_ = process_.round;
    if (std::exchange(joint_members_, new_members_) != new_members_)
      joint_index_ = process_.log.get_last_index();
  }
  // The next epoch must seal both sets, and a member that has just crashed still looks current.
  const bool is_confirmed = !starts_move(new_members_) || process_.confirmed_round >= joint_round_;
  if (is_confirmed && is_caught_up()) phase_ = Phase::kSwapSent;
  if (phase_ == Phase::kSwapSent) send_swap();
}

void Membership::send_swap() {
  ShardRecord replacement = record_;
  if (starts_move(new_members_)) {
    replacement.epoch += kMoveEpochGap;
    replacement.next_members = new_members_;
  } else {
    replacement.members = new_members_;
    replacement.next_members = {};
  }
  records_.request_swap(record_, replacement);
}

bool Membership::choose_change() {
  new_members_ = choose_members(/*allows_move=*/true);
  if (should_wait_for_next_member()) return false;
  if (starts_move(new_members_) &&
      !(has_current_majority(record_.members) && has_current_majority(new_members_)))
    new_members_ = choose_members(/*allows_move=*/false);
  return (new_members_ != record_.members || is_moving(record_)) && has_current_majority(new_members_);
}

bool Membership::starts_move(const MemberSet& members) const {
  const auto may_still_run = [&](const Member& member) {
    return member.id != 0 && std::ranges::none_of(members, [&](const Member& process) {
             return process.id != 0 && is_successor(member, process);
           });
  };
  return members != record_.next_members && std::ranges::any_of(record_.members, may_still_run);
}

bool Membership::should_wait_for_next_member() const {
  return std::ranges::any_of(record_.next_members, [&](const Member& member) {
    if (member.id == 0 || is_member(member.id) || contains_member(new_members_, member.id)) return false;
    const PeerReplicator* peer = peers_.find_by_id(member.id);
    const int timeout_count = peer != nullptr && peer->is_responding() ? kMaxMoveTimeouts : 1;
    return process_.now - start_time_ <
           std::max(timeout_count * process_.options.election_timeout, process_.get_election_timeout());
  });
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

MemberSet Membership::choose_members(bool allows_move) const {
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
    const Member* joiner = find_joiner(record_.addresses[slot]);
    if (members[slot].id != 0 &&
        (joiner == nullptr || !(allows_move || is_successor(members[slot], *joiner))))
      joiner = find_joiner(members[slot].address);
    if (joiner != nullptr) members[slot] = *joiner;
  }
  return members;
}

bool Membership::has_current_majority(const MemberSet& members) const {
  return get_majority_value(members, [&](const Member& member) { return is_member_current(member); });
}

}  // namespace crpc::replication::detail::agreement
