#include "replication/consensus/member_set.h"

#include <optional>

namespace crpc::replication::detail::agreement {
namespace {

std::size_t count_members(const MemberSet& members) {
  return std::ranges::count_if(members, [](const Member& member) { return member.id != 0; });
}

/// A directory may have several copies, so only a process at the slot's address holds it.
std::optional<std::size_t> find_held_slot(const ShardRecord& record, const MemberSet& members,
                                          const Member& process) {
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const Member& member = members[slot];
    if (member.directory_id != 0 && is_same_or_copy(member.directory_id, process.directory_id) &&
        (process.address == member.address || process.address == record.addresses[slot]))
      return slot;
  }
  return std::nullopt;
}

bool has_majority(const MemberSet& members, std::span<const Member> processes) {
  const std::size_t present_count = std::ranges::count_if(
      members, [&](const Member& member) { return contains_member(processes, member.id); });
  // The only member of a recovered shard has committed nothing, because a commit needs two.
  return present_count >= (count_members(members) == 1 ? 1 : kMajority);
}

/// That tolerates one outdated directory, so at most one may be a copy or in `short_logs`. A majority had the
/// entry at the commit position, and a log that ends before it may have been rolled back, unless its member
/// still runs.
bool has_all_directories(const ShardRecord& record, const MemberSet& members,
                         std::span<const Member> processes, std::span<const Member> short_logs) {
  std::array<bool, kReplicaCount> is_held{};
  std::size_t unverified_count = 0;
  for (const Member& process : processes) {
    const std::optional<std::size_t> slot = find_held_slot(record, members, process);
    if (!slot) continue;
    is_held[*slot] = true;
    const bool is_copy = process.directory_id != members[*slot].directory_id;
    const bool is_short = process.id != members[*slot].id && contains_member(short_logs, process.id);
    if (is_copy || is_short) ++unverified_count;
  }
  if (unverified_count > 1) return false;
  const std::size_t held_count = std::ranges::count(is_held, true);
  return held_count >= kMajority && held_count == count_members(members);
}

}  // namespace

std::vector<Address> list_addresses(const ShardRecord& record) {
  std::vector<Address> addresses(record.addresses.begin(), record.addresses.end());
  for (const MemberSet* members : {&record.members, &record.next_members}) {
    for (const Member& member : *members)
      if (member.id != 0 && std::ranges::count(addresses, member.address) == 0)
        addresses.push_back(member.address);
  }
  return addresses;
}

bool has_member_majority(const ShardRecord& record, std::span<const Member> processes) {
  return has_majority(record.members, processes);
}

bool is_takeover_quorum(const ShardRecord& record, std::span<const Member> processes,
                        std::span<const Member> short_logs) {
  const auto has_quorum = [&](const MemberSet& members, std::span<const Member> unverified_logs) {
    return has_majority(members, processes) ||
           has_all_directories(record, members, processes, unverified_logs);
  };
  // A commit does not always wait for the next members, so a short log says nothing about them.
  return has_quorum(record.members, short_logs) &&
         (!is_moving(record) || has_quorum(record.next_members, {}));
}

bool may_take_over(const ShardRecord& record, const Member& process) {
  const auto is_among = [&](const MemberSet& members) {
    return contains_member(members, process.id) || find_held_slot(record, members, process).has_value();
  };
  return is_among(record.members) || is_among(record.next_members);
}

bool is_successor(const Member& member, const Member& process) {
  // A copy does not count, because its original may be in use.
  return process.address == member.address ||
         (member.directory_id != 0 && process.directory_id == member.directory_id);
}

}  // namespace crpc::replication::detail::agreement
