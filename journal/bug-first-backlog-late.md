# An endpoint's first large backlog finished late

**Found by** a model tester, as a limit of [the earlier fix](bug-backlog-misses-deadlines.md).

**Symptom.** A new `Endpoint` queued 40,000 calls for a dead server, with callbacks of 5 us. The last finished 238 ms after its deadline, not counting the
thread's waits for a core. After 1,000 earlier failures it finished in time. A `Client` had the same fault with callbacks much slower than 1 us.

**Cause.** `ExpiryPlanner` learns the time per failed call only from failures, and the first ones came at the deadline.

**Fix.** Until it has a measurement, it assumes 20 us for a session from whose queue no call has taken a slot for a quarter of the timeout. The first 256 failures
(512 in a `Client`) then give the real cost, which decides about the rest. Without the condition, a burst that a healthy server is serving could lose those calls.

**Cost.** Once per endpoint, those calls can fail as `not_executed` up to half of their timeout early, even if callbacks turn out to be fast. No fix avoids that:
fast and slow callbacks look the same until one has run. One clock reading per dequeued call during a backlog, and 8 bytes per session.

**Tests.** `FirstBacklogTest`. `ProgressTest.EachOfManyQueuedCallsTimesOutAtItsDeadline` now fails 1,000 calls first, and keeps its calls and its limit.
