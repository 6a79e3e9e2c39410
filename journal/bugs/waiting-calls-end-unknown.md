# Open: calls that wait outside the log end as `unknown` after both backups die

**Found by** a model tester, who counted 251 such calls, against 25 before a primary kept its connections through [a lapse of the quorum](../adaptive-election-timeout.md#a-lapse-of-the-quorum).

**How it shows.** A primary that hears no majority holds new calls outside the log, for up to 500 ms. They never run. If their connection also has a command in the log that is not committed, they end as `unknown` instead of `not_executed`, until a primary resolves them.

**Cause.** The undecided command closes its connection before the waiting calls are refused.

**No fix was tried.** The endpoint threads would have to delay that CLOSE until the log thread has returned every batch.

**Test.** `KnownIssueShardedTest.CallsThatWaitOutsideTheLogAreNotExecutedAfterBothBackupsDie`. A call on another connection, at the same time, ends as `not_executed`.
