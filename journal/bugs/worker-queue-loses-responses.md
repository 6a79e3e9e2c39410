# Workers ran queued calls whose responses could not be kept

**Found by** a model tester, as [discarded responses](discarded-response.md) of deferred calls. A model developer reproduced this case with two processes.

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

## Workers refused calls whose responses fit

**Found by** a model tester, in the fix above.

| Symptom | Cause | Test |
|---|---|---|
| An idle server with 32 MiB refused every call of 15 MiB each way after the first. | The call's own request counted, although its response replaces it. | `RequestDoesNotCountAgainstItsOwnResponse` |
| With 64 MiB free, 73 of 112 queued calls with responses of 3,000 bytes were refused. | The margin was an eighth of all used memory, not of what the call's connection holds. | `ResponseThatFitsBesideOtherCallsIsNotRefused` |
| 2% of sequential calls whose response takes half of the limit were refused. | The worker checked before the poll had published the release of the previous response. | `WorkerDoesNotCountAResponseReleasedInTheSamePoll` |

**Fix.** The worker evaluates the same condition as the check that stores the response. Each connection that has deferred a call publishes what it holds, a response counts only
by what it adds to its request, and a large call publishes the memory use when it is deferred. The tester's three cases now refuse no call.

**Cost.** 8 bytes per connection and per deferred call, and 48 more per connection that has deferred a call. Those 48 are reused, and freed only with the server.
The bursts of the first table completed 109, 107 and 243 calls, and discarded no response. Throughput was not measured.
