// What the profiles of the other members allow a primary to log.

#include "replication/service/peer_releases.h"

#include <gtest/gtest.h>

namespace crpc::replication::detail {
namespace {

Member make_member(MemberId id, int port) {
  return {.address = Address::resolve("127.0.0.1:" + std::to_string(port)), .id = id};
}

TEST(PeerReleasesTest, AMovedPrimaryNeedsTheProfilesOfAllThreeMembersForEntryVersion2) {
  const MethodRegistry methods;
  PeerReleases releases(1, methods, 0);
  const std::vector members{make_member(2, 2), make_member(3, 3), make_member(4, 4)};
  releases.set_members(members);
  for (const Member& member : members) {
    EXPECT_EQ(releases.get_entry_version(), kFirstEntryVersion);
    releases.record_profile(member.address, ReleaseProfile{member.id, kMaxEntryVersion, {}, 0});
  }
  EXPECT_EQ(releases.get_entry_version(), kMaxEntryVersion);
}

TEST(PeerReleasesTest, ARestartedMemberLacksTheMethodsOfItsPreviousProcessUntilItReports) {
  MethodRegistry methods;
  methods.emplace(7, std::make_unique<ReplicatedMethod>(7, PrepareCallback(), RespondCallback()));
  PeerReleases releases(1, methods, 0);
  const Member member = make_member(2, 2);
  releases.set_members({member, make_member(3, 3)});
  releases.record_profile(member.address, ReleaseProfile{member.id, kMaxEntryVersion, {}, 0});
  releases.set_members({make_member(4, 2), make_member(3, 3)});
  EXPECT_TRUE(methods.at(7)->is_unknown_to_peer);
  releases.record_profile(member.address, std::nullopt);
  EXPECT_FALSE(methods.at(7)->is_unknown_to_peer);
}

TEST(PeerReleasesTest, AMovedMemberLacksTheMethodsOfItsPreviousAddressUntilItReports) {
  MethodRegistry methods;
  methods.emplace(7, std::make_unique<ReplicatedMethod>(7, PrepareCallback(), RespondCallback()));
  PeerReleases releases(1, methods, 0);
  const std::vector members{make_member(2, 2), make_member(3, 3)};
  releases.set_members(members);
  releases.record_profile(members[0].address, ReleaseProfile{2, kMaxEntryVersion, {7}, 0});
  releases.record_profile(members[1].address, ReleaseProfile{3, kMaxEntryVersion, {}, 0});
  const std::vector moved_members{make_member(4, 4), make_member(5, 5)};
  releases.set_members(moved_members);
  for (const Member& member : moved_members) {
    EXPECT_TRUE(methods.at(7)->is_unknown_to_peer);
    releases.record_profile(member.address, ReleaseProfile{member.id, kMaxEntryVersion, {7}, 0});
  }
  EXPECT_FALSE(methods.at(7)->is_unknown_to_peer);
}

}  // namespace
}  // namespace crpc::replication::detail
