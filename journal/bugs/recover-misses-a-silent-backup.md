# Open: `recover` misses a backup that has not timed out yet

**Found by** `crpc-simulate-consensus`, with seed 730198916 (`recovery`).

**How it showed.** The store was restored to a record from before a move, and the primary lost its disk. A backup at a new address had 22 entries. The tool proposed a former member's copy with 8, and named no replica that might have a better one.
It did print that recovery loses the updates which that copy lacks, and that the shard may have moved.

**Cause.** The tool asks the addresses in the record, and those that their replicas know. A backup at any other address [makes itself known by its vote requests](recover-misses-a-replica-that-only-answers.md), which start only after its election timeout.
Stalls raise that to 500 ms. In this seed, the dead primary's delayed heartbeats had reached the backup 180 ms before the tool ran.

**What is lost.** Nothing, until the operator repeats the command with the printed `--accept-loss-after`. That run asks the replicas again, and refuses if it finds a better copy. If it misses the backup too, every confirmed update after the printed entry is lost, although the backup had it.

**No fix was tried.** The tool could wait for the longest election timeout before it proposes a loss.

**Test.** `KnownIssueOperatorRecoveryTest.RecoverFindsABackupBeforeItsElectionTimeout`. One second later, the tool proposes the backup's copy.
