# A moved primary wrote entry version 2 while a member ran version 0.2.0

**Found by** a model tester, with the script `moved-primary-writes-format-2`.

**Symptom.** Two replicas were upgraded, and `crpc shard replace` moved the primary. The third replica stopped at an entry of version 2, and the shard could no longer be rolled back.

**Cause.** A moved primary serves until its handover, but is no member, so it has three other members. `PeerReleases` required only two profiles.

**Fix.** It requires the profile of every other member, and at least two. It costs nothing.

**Test.** `PeerReleasesTest.AMovedPrimaryNeedsTheProfilesOfAllThreeMembersForEntryVersion2`.
