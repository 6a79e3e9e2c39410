# Ledger, partly open: an overloaded primary made its backup refuse lookups

**Found by** a model tester, as a regression of [the lease](ledger-isolated-backup.md).

**How it showed.** With the primary at four times its capacity, the idle backup refused 2 to 12% of its lookups.

**Cause.** The primary sheds polls like any call, and one failed poll ended a lease that was still valid.

**Fix.** A failed poll leaves the lease in force. The script's 5,073 lookups now succeed. The test is `ReplicationLease.FailedPollsLeaveTheLeaseInForce`.

**Still open.** With handlers of 5 ms, no poll may succeed for longer than a lease, and 68% of the lookups are refused. The backup cannot tell that from a replaced primary, and the library has no way to exempt
a method from shedding. `KnownIssueLeaseUnderOverload.BackupOfAnOverloadedPrimaryAnswersEveryLookup` is an expected failure.
