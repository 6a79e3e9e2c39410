# A preempted submitter held other threads' calls past their deadlines

**Found by** a model tester.

**Symptom.** With 32 submitting threads on one core, another thread's calls with a timeout of 20 ms ended after up to 128 ms, against a
healthy server.

**Cause.** The scheduler can preempt a producer between its reservation in the submission ring and its commit. The endpoint thread stopped
at that record, so it neither sent nor expired later ones. Meanwhile it called `sched_yield` in a loop, which under `SCHED_FIFO` never gives
the core to that producer. Two more places depended on one submitter: only the first producer woke a blocked endpoint, and the endpoint
thread counted expiries under a mutex that it shared with submitters.

**Fix.**

- At most every 50 us, the consumer looks past an uncommitted record. Its length is unknown, but only the first cell of a committed record
  has a count, so a scan finds the next one. Skipped ranges are checked first in each batch, after a read of the write position, which keeps
  each thread's calls in order. The deadline index and the ordered tasks look past such records too.
- With only skipped records left, the endpoint thread sleeps for 200 us at a time.
- Each producer wakes a blocked endpoint until one wake is complete, without a mutex.
- The endpoint thread has its own refusal counters.

**Cost.** One read of the producers' cache line per 50 us, and one more store per batch. Concurrent producers may each make the system call
of one wake. The cells after a skipped record are reused only after its commit, so a long preemption at a high rate fills the ring, and calls
are then refused at once with `queue_full`.

**Tests.** `PreemptedSubmitterTest`, `RecordRingTest.SkippedRecordsDelayNoOthersAndKeepTheirCells`, `ConcurrentRecordRingTest` and
`RingDeadlineIndexTest.ReportsRecordsAroundAnUncommittedOne`.
