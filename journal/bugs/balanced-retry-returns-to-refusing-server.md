# A balanced session moved a retry back to the server that had refused it

**Found by** a model tester (`balanced-retry-returns-to-refusing-server`). The second fix of [balanced-session-waits-for-slowest-queue](balanced-session-waits-for-slowest-queue.md) caused it, and no release has it.

**Symptom.** One of two servers refused a method, and the slots of the other were full. Up to 138 of 600 calls used all their attempts on the first.

**Cause.** A queued call moved to any healthy server with a free slot, and a server that refuses at once always has one.

**Fix.** A free slot attracts queued calls only if its server has failed no call for 10 s. `failure_timeout` would be too short, because a retry can wait longer than that in its backoff and its queue.

**Cost.** Calls stay in a slow server's queue while the others fail a call now and then, as they did before that rule.

**Test.** `BalancingTest.QueuedRetryDoesNotReturnToTheRefusingServer`.
