#include "replication/consensus/member_set.h"

#include <optional>

namespace crpc::replication::detail::agreement {
namespace {

std::size_t count_members(const ShardRecord& record) {
  return std::ranges::count_if(record.members, [](const Member& member) { return member.id != 0; });
}

/// A directory may have several copies, so only a process at the slot's address holds it.
std::optional<std::size_t> find_held_slot(const ShardRecord& record, const Member& process) {
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const Member& member = record.members[slot];
    if (member.directory_id != 0 && is_same_or_copy(member.directory_id, process.directory_id) &&
        (process.address == member.address || process.address == record.addresses[slot]))
      return slot;
  }
  return std::nullopt;
}

}  // namespace

std::vector<Address> list_addresses(const ShardRecord& record) {
  std::vector<Address> addresses(record.addresses.begin(), record.addresses.end());
  for (const Member& member : record.members)
    if (member.id != 0 && std::ranges::count(addresses, member.address) == 0)
      addresses.push_back(member.address);
  return addresses;
}

bool has_member_majority(const ShardRecord& record, std::span<const Member> processes) {
  const std::size_t present_count = std::ranges::count_if(
      record.members, [&](const Member& member) { return contains_member(processes, member.id); });
  // The only member of a recovered shard has committed nothing, because a commit needs two.
  return present_count >= (count_members(record) == 1 ? 1 : kMajority);
}

bool has_all_directories(const ShardRecord& record, std::span<const Member> processes) {
  std::array<bool, kReplicaCount> is_held{};
  std::size_t copy_count = 0;
  for (const Member& process : processes) {
    const std::optional<std::size_t> slot = find_held_slot(record, process);
    if (!slot) continue;
    is_held[*slot] = true;
    if (process.directory_id != record.members[*slot].directory_id) ++copy_count;
  }
  if (copy_count > 1 && !record.is_commit_final) return false;
  const std::size_t held_count = std::ranges::count(is_held, true);
  return held_count >= kMajority && held_count == count_members(record);
}

bool may_take_over(const ShardRecord& record, const Member& process) {
  return contains_member(record.members, process.id) || find_held_slot(record, process).has_value();
}

}  // namespace crpc::replication::detail::agreement
