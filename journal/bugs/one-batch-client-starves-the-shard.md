# One session with a long timeout makes a shard refuse all other calls

**Found by** a model tester on real processes, with the script `one-batch-client-starves-the-shard`. One session kept 2,000 commands of 500 us outstanding with a timeout of 10 s. All 1,582 calls of another client with
the default timeout failed as `server_overloaded`. With 32 outstanding commands, which also saturate the shard, they succeeded.

**Cause.** A call that has waited 50 ms for the log thread is deferred, and each deferred call adds a slot to its session. So the backlog grew to 1,024 calls, here 0.5 s. A call was refused if
that shared backlog exceeded a quarter of its remaining time, so only the calls with the long timeout were admitted.

**Fix.** [Fair admission](../fair-admission.md). The backlog now waits before the log, where other connections overtake it. Both clients of the script have no failure.

**That left the other session with 32 slots.** With `batch-client-caps-other-sessions`, a model tester made 20,000 trivial calls/s on it, and 75% failed. Each waits about 6 ms for the work in the log, and a session
[adds no slots](../commit-slots.md) for a wait that the backlog explains. The backlog that a connection is told is now at most its own outstanding work times the number of waiting connections.
Equal connections see the same backlog as before. A batch client whose calls all fit into the window makes no connection wait, and still holds others to 32 calls per window.

**Tests.** `BusyLogThreadTest.ClientWithALongTimeoutDoesNotStarveAnother` and `SessionWithCheapCallsAddsSlotsBesideABatchClient`.
