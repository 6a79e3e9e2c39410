# Workers ran queued calls whose responses could not be kept

**Found by** a model tester, as [discarded responses](bug-discarded-response.md) of deferred calls. A model developer reproduced this case with two processes.

**Symptom.** 400 calls at once to a worker-pool method that takes 1 ms and returns 4 MiB, with default limits, one run each:

| Server threads, clients | Before: ok, `response_too_large` | After: ok, `server_overloaded` |
|---|---|---|
| 1, 1 | 120, 280 | 111, 289 |
| 2, 1 | 115, 285 | 109, 291 |
| 2, 8 | 267, 133 | 219, 181 |

**Cause.** Memory was checked only when a call entered the queue. Workers went on starting handlers after the first responses had filled it.

**Fix.** A worker checks again, and refuses the call as `not_executed`. `PublishedMemory` gives it the endpoint's use and the responses still in the mailbox.
The workers keep their own size estimate, because they can answer a whole queue before the endpoint reads the first answer.

**Cost.** A refusal is faster than a handler, so a full server empties its queue at once, and fewer calls of the burst succeed, as above.

**Limit.** Running handlers count only once half of the memory is used. Otherwise one large response would get calls refused on an idle server with many workers.

**Test.** `WorkerResponseAdmissionTest.QueuedCallGetsItsResponseOrIsRefused`.
