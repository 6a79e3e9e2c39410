# `notify_on_capacity` reported capacity while the ring was full

**Found by** a model tester, by reading the code.

**Symptom.** While a submitter was [preempted before its commit](preempted-submitter.md) and the ring had filled behind it, 100 of 100 notifications were followed
by `queue_full`. A caller that waits for capacity thus spun, and competed with that submitter for a core.

**Cause.** The notification assumed that the ring has room once the earlier calls have left it. The cells after a skipped record are not free until its commit.

**Fix.** A waiter stays in a list of the thread while a skipped record keeps the ring full, unless its session is closed or the client stops.

**Cost.** One test of an empty list per poll.

**Test.** `PreemptedSubmitterTest.CapacityIsReportedOnlyAfterTheCommitOrAClose`.
