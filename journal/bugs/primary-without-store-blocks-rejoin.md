# A primary that alone cannot reach the store lets no backup rejoin

**Found by** a model tester on real processes, with the script `primary-without-store-blocks-rejoin`. A restarted backup stayed a joiner, and after the primary's crash the shard needed a recovery.

**Cause.** Only the primary changes the members, and it starts no change during an error of the store. That was no reason for a handover.

**Fix.** A primary hands over once a change has waited for the store for 40 election timeouts, unless the store is outdated. It serves until its successor's swap lands, so an outage of the whole store delays no commit.

**Cost.** When such an outage ends while a change waits, the shard may hand over once without need.

**Tests.** `PrimaryThatAloneLacksTheStoreHandsOverForAChangeOfMembers` and `ChangeOfMembersThatWaitsForTheWholeStoreDelaysNoCommit`.
