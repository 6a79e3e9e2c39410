# A creation counted a vote for the former cluster

**Found by** `crpc-simulate-consensus`, with seed 730035036 (`two-primaries`). The store was emptied and the cluster created anew while a replica still had no epoch. That replica started the new cluster with a member that had never answered for it, and was the primary of the former one.

**Cause.** A vote for the creation was tied to the record's epoch and revision. Both start again in a new cluster, and the replica kept the votes of its last two election timeouts.

**Fix.** A vote is also tied to the cluster id.

**Test.** `MembershipTest.CreationUsesNoVoteForAFormerCluster`.
