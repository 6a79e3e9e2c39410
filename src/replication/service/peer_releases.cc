#include "replication/service/peer_releases.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail {

ReleaseProfile PeerReleases::make_own_profile() const {
  ReleaseProfile profile{own_id_, kMaxEntryVersion, {}, release_id_};
  for (const auto& entry : methods_) profile.methods.push_back(entry.first);
  return profile;
}

void PeerReleases::set_members(std::vector<Member> members) {
  const std::vector<Member> previous_members = std::exchange(members_, std::move(members));
  // A move usually keeps the release, so a new address lacks what a removed one has lacked, until it reports.
  std::optional<Entry> inherited;
  for (const Member& member : previous_members) {
    if (std::ranges::count(members_, member.address, &Member::address) > 0) continue;
    const auto removed = entries_.extract(member.address);
    if (!removed) continue;
    const Entry& entry = removed.mapped();
    if (!inherited) inherited = {{.methods = entry.profile.methods}, entry.round};
    std::erase_if(inherited->profile.methods, [&](MethodId method) {
      return !std::ranges::binary_search(entry.profile.methods, method);
    });
  }
  for (const Member& member : members_) {
    if (inherited && std::ranges::count(previous_members, member.address, &Member::address) == 0)
      entries_[member.address] = *inherited;
  }
  update_limits();
}

void PeerReleases::record_profile(const Address& address, std::optional<ReleaseProfile> profile) {
  // A late answer may come from the address of a former member.
  if (profile && std::ranges::count(members_, address, &Member::address) > 0) {
    entries_[address] = {std::move(*profile), round_};
  } else {
    entries_.erase(address);
  }
  update_limits();
}

void PeerReleases::start_round() {
  ++round_;
  update_limits();
}

const PeerReleases::Entry* PeerReleases::find_entry(const Member& member) const {
  const auto entry = entries_.find(member.address);
  return entry != entries_.end() && entry->second.profile.member_id == member.id ? &entry->second : nullptr;
}

bool PeerReleases::has_own_release(const Member& member) const {
  const Entry* entry = find_entry(member);
  return entry != nullptr && entry->profile.release_id == release_id_;
}

void PeerReleases::update_limits() {
  std::vector<const Entry*> entries;
  for (const Member& member : members_) {
    if (const Entry* entry = find_entry(member)) entries.push_back(entry);
  }
  const bool has_all_profiles = entries.size() >= std::max<std::size_t>(members_.size(), kReplicaCount - 1);
  entry_version_ = has_all_profiles ? kMaxEntryVersion : kFirstEntryVersion;
  for (const Entry* entry : entries)
    entry_version_ = std::min(entry_version_, entry->profile.max_entry_version);
  for (const auto& [id, method] : methods_) {
    std::size_t lacking_count = 0;
    bool is_recent = false;
    // The methods of a restarted member are those of its previous process, until it reports its own.
    for (const auto& [address, entry] : entries_) {
      if (std::ranges::binary_search(entry.profile.methods, id)) continue;
      ++lacking_count;
      is_recent |= entry.round + 1 >= round_;
    }
    // One silent member may have stopped at an earlier command of this method, and then blocks nothing.
    const bool is_unknown = is_recent || lacking_count > (method->was_applied ? 1U : 0U);
    if (method->is_unknown_to_peer != is_unknown) method->is_unknown_to_peer = is_unknown;
  }
}

}  // namespace crpc::replication::detail
