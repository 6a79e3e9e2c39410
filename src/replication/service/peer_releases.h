#pragma once

#include <map>
#include <optional>
#include <vector>

#include "crpc/replication/configuration_store.h"
#include "replication/service/method_registry.h"

namespace crpc::replication::detail {

/// What the code of one process can apply.
struct ReleaseProfile {
  MemberId member_id = 0;
  std::uint64_t max_entry_version = kFirstEntryVersion;
  /// The replicated ones, in ascending order.
  std::vector<MethodId> methods;
  /// See compute_release_id.
  std::uint64_t release_id = 0;
};

/// Keeps from the log what another member could not apply, while an upgrade or a rollback is under way. A
/// member whose profile is unknown, as with release 0.2.0, applies entry version 1 and stops at no method.
class PeerReleases {
 public:
  /// `methods` outlives this object.
  PeerReleases(MemberId own_id, const MethodRegistry& methods, std::uint64_t release_id)
      : own_id_(own_id), release_id_(release_id), methods_(methods) {}

  ReleaseProfile make_own_profile() const;

  // Each of these three updates get_entry_version and ReplicatedMethod::is_unknown_to_peer.
  /// `members` are the other two, or all three once this replica has been moved.
  void set_members(std::vector<Member> members);
  void record_profile(const Address& address, std::optional<ReleaseProfile> profile);
  /// A profile is recent in the round in which it has arrived, and in the next.
  void start_round();

  const std::vector<Member>& get_members() const { return members_; }
  bool has_own_release(const Member& member) const;
  /// The highest version that all three members apply.
  std::uint64_t get_entry_version() const { return entry_version_; }

 private:
  struct Entry {
    ReleaseProfile profile;
    std::uint64_t round = 0;
  };

  const Entry* find_entry(const Member& member) const;
  void update_limits();

  const MemberId own_id_;
  const std::uint64_t release_id_;
  const MethodRegistry& methods_;
  std::vector<Member> members_;
  std::map<Address, Entry> entries_;
  std::uint64_t round_ = 0;
  std::uint64_t entry_version_ = kFirstEntryVersion;
};

}  // namespace crpc::replication::detail
