# `recover` missed a backup that had not timed out yet

**Found by** `crpc-simulate-consensus`, with seed 730198916 (`recovery`).

**How it showed.** The store was restored to a record from before a move, and the primary lost its disk. A backup at a new address had 22 entries. The tool proposed a former member's copy with 8, and named no replica that might have a better one.
It did print that recovery loses the updates which that copy lacks, and that the shard may have moved.

**Cause.** The tool asks the addresses in the record, and those that their replicas know. A backup at any other address [makes itself known by its vote requests](recover-misses-a-replica-that-only-answers.md), which start only after its election timeout.
Stalls raise that to 500 ms. In this seed, the dead primary's delayed heartbeats had reached the backup 180 ms before the tool ran.

**What was lost.** Nothing, until the operator repeats the command with the printed `--accept-loss-after`. That run asks the replicas again, and refuses if it finds a better copy. If it misses the backup too, every confirmed update after the printed entry is lost, although the backup had it.

**Fix.** Unless a primary serves, the tool waits for twice the longest election timeout that a replica reports, and at least 1 s. It then reads the store and asks the replicas again. The simulated operator does the same.

**Cost.** Each run takes that much longer, plus a second timeout if a replica is silent.

**Open.** A hidden backup whose own `election_timeout` is over 1 s and twice that of the others is still missed, as is one that reaches no listed replica. The expected failure is `RecoverFindsABackupWithALongerElectionTimeout`.

**Test.** `OperatorRecoveryTest.RecoverFindsABackupBeforeItsElectionTimeout`.
