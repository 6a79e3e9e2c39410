# `Server::stop` dropped calls on their way to the worker pool

**Found by** a model tester, by reading; a test reproduced it.

**Symptom.** A worker-pool call that arrived during `stop`, behind several hundred posted tasks, was never refused. Its outcome was
unknown, although no handler had run.

**Cause.** An endpoint thread collects such calls, and a posted task hands them to the pool. `stop` discards posted tasks.

**Fix.** A timer that is due at once hands them over. It does not wait behind the backlog, and it also runs when the endpoint is destroyed.

**Cost.** One timer instead of one posted task per poll that has worker-pool calls.

**Test.** `StuckThreadTest.StopRefusesWorkerCallsThatArriveBehindABacklogOfTasks`.
