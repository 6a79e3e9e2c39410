# One client's backlog filled the worker queue for all others

**Found by** a model tester (`one-client-fills-the-worker-queue`).

**Symptom.** Beside a backlog at `max_queued_worker_calls`, 84 of another client's 100 single calls were refused.

**Cause.** Connections took turns within the queue, but a full queue refused whichever call arrived.

**Fix.** An arriving call displaces a recent call of the longest backlog, if that is over twice as long as its own connection's. The longest is tracked at each insertion, so a full queue needs no search.
A reserve of one ninth, as for `max_deferred_calls`, would have lowered the limit for a single client.

**Cost.** Up to two further hash lookups per batch of calls.

**Test.** `WorkerQueueTest.FullQueueRefusesCallsOfTheLongestBacklog`.
