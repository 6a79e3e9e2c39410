# Calls that wait outside the log end as `unknown` after both backups die

**Found by** a model tester, who counted 251 such calls, against 25 before a primary kept its connections through [a lapse of the quorum](../adaptive-election-timeout.md#a-lapse-of-the-quorum).

**How it shows.** A primary that hears no majority holds new calls outside the log, for up to 500 ms. They never run. If their connection also has a command in the log that is not committed, they end as `unknown` instead of `not_executed`, until a primary resolves them.

**Cause.** The undecided command closed its connection before the waiting calls were refused. Those were deferred by then, so even a refusal in the same poll left after the CLOSE.

**Fix.** A socket aborts undecided commands only in a later poll, once the log thread has returned every batch.

**Cost.** The CLOSE leaves one poll later. A refusal that the network loses still leaves its call `unknown` until it is resolved.

**Test.** `ShardedTest.CallsThatWaitOutsideTheLogAreNotExecutedAfterBothBackupsDie`.
