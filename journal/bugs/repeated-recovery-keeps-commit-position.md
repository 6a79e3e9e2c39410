# A recovery never completed, because it kept the record's commit position

**Found by** `crpc-simulate-consensus`, with seed 740022610 (`liveness`). The store was restored to the record of an earlier recovery, whose only member was the source of the next one. That recovery discarded entries, so the log ended before the record's commit position, and every candidacy was abandoned.

**Cause.** A recovery resets that position, but a swap counted as one only if it changed the members.

**Fix.** A swap to a new recovery generation with a single member counts too.

**Test.** `ShardRecoveryTest.RecoveryOfTheOnlyMemberResetsTheCommitPosition`.
