# Payments: a reinstalled standby revived a primary that was deposed two promotions earlier

**Found by** a model tester.

**How it showed.** A was paused, and the shard failed over to B and then to C. B was reinstalled with an empty journal and `--standby-of` A. When A
resumed, it answered a stale total, and confirmed an overdraft for a gateway with the old `--shards`, although C polled B with epoch 2.

**Cause.** Only a primary [compared a caller's epoch](bug-payments-polled-old-primary.md). A standby accepted the stream of its `--standby-of` at any epoch.

**Fix.** A standby keeps the highest epoch that it was shown. It ends and rejects the stream of a primary with a lower one, confirms no read of that
primary, and cannot be promoted while its own epoch is lower.

**Cost.** None on the data path.

**Still open.** The epoch is in memory, and an empty journal has none. Until C's first poll reaches B after B's start, A and B cannot be told from
a pair that never failed over: `KnownIssuePaymentsRoleTest.EmptyStandbyThatIsCutOffFromTheNewPrimaryRejectsTheOldOne`.

**Tests.** `PaymentsRoleTest.StandbyRejectsAPrimaryWithALowerEpochThanACaller` and `CallerWithAHigherEpochEndsAnOpenJournalStream`.
