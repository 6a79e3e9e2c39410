#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "crpc/replication/configuration_store.h"

namespace crpc::replication::detail::agreement {

/// After an operator's recovery, a slot has the id zero until a process has joined there.
using MemberSet = std::array<Member, kReplicaCount>;

inline constexpr std::size_t kMajority = kReplicaCount / 2 + 1;

/// Returns Member::directory_id. `stored_id` is odd and the same in a copy, or both are zero.
inline DirectoryId make_directory_id(DirectoryId stored_id, std::uint32_t instance_id) {
  return stored_id << 32 | instance_id;
}
inline bool is_same_or_copy(DirectoryId first, DirectoryId second) { return first >> 32 == second >> 32; }

inline bool contains_member(std::span<const Member> members, MemberId id) {
  return id != 0 && std::ranges::any_of(members, [&](const Member& member) { return member.id == id; });
}

/// Whether the record has `next_members`. A takeover then needs a quorum of both sets, because a store that
/// was rolled back may have lost the swap to the second (journal/restored-backups.md).
inline bool is_moving(const ShardRecord& record) { return record.next_members != MemberSet{}; }

/// Returns the greatest value that a majority of `members` has reached.
template <class GetValue>
auto get_majority_value(const MemberSet& members, const GetValue& get_value) {
  static_assert(kReplicaCount == 3);
  const auto first = get_value(members[0]);
  const auto second = get_value(members[1]);
  return std::max(std::min(first, second), std::min(std::max(first, second), get_value(members[2])));
}

/// Returns each address at which a replica runs or should run, once.
std::vector<Address> list_addresses(const ShardRecord& record);

/// Whether `processes`, which have distinct addresses, include a majority of the members.
bool has_member_majority(const ShardRecord& record, std::span<const Member> processes);
/// Whether the best log among `processes` has every committed entry, and no earlier epoch commits without
/// them. `short_logs` are the processes whose logs end before the record's commit position.
bool is_takeover_quorum(const ShardRecord& record, std::span<const Member> processes,
                        std::span<const Member> short_logs);
/// Whether `process` is a member or a next member, or holds the data directory of one or a copy of it.
bool may_take_over(const ShardRecord& record, const Member& process);
/// Whether `process` shows that `member` has stopped: it has its address or its data directory.
bool is_successor(const Member& member, const Member& process);

}  // namespace crpc::replication::detail::agreement
