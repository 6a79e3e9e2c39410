# One session with a long timeout makes a shard refuse all other calls

**Found by** a model tester on real processes, with the script `one-batch-client-starves-the-shard`. One session kept 2,000 commands of 500 us outstanding with a timeout of 10 s. All 1,582 calls of another client with
the default timeout failed as `server_overloaded`. With 32 outstanding commands, which also saturate the shard, they succeeded.

**Cause.** A call that has waited 50 ms for the log thread is deferred, and each deferred call adds a slot to its session. So the backlog grew to 1,024 calls, here 0.5 s. A call was refused if
that shared backlog exceeded a quarter of its remaining time, so only the calls with the long timeout were admitted.

**Fix.** [Fair admission](../fair-admission.md). The backlog now waits before the log, where other connections overtake it. Both clients of the script have no failure.

**Test.** `BusyLogThreadTest.ClientWithALongTimeoutDoesNotStarveAnother`.
