# Payments: a standby took the journal of any old primary

**Found by** a model tester.

**How it showed.** After failovers from A to B to C, B restarted empty with `--standby-of C`. A still had `--replicate-to B`, filled it, and confirmed
an overdraft. A deposed A instead blocked the shard with its `DEPOSITION`.

**Cause.** The standby never checked who wrote the stream.

**Fix.** Each process has a random id, and the stream states it. The standby asks the address of `--standby-of` for its id, and accepts only that
writer. Comparing addresses would fail for a wildcard or a second interface. The id also names the stream, so a rejected writer ends no other's.
A standby whose journal ends in a `DEPOSITION` is not promoted: its epoch would equal that of the real primary.

**Cost.** One call for each opened stream. The standby must be able to reach its primary.

**Tests.** `PaymentsRoleTest.StandbyTakesOnlyTheJournalOfItsOwnPrimary` and `StandbyOfADeposedPrimaryIsNotPromoted`.
