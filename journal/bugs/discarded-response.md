# The server ran calls whose responses it could not keep

**Found by** a model reviewer ([promise audit](../promise-audit.md#check-of-b2d8b1d-to-5b9bdea)). The other cases were found by reading during the fix.

**Symptom.** With `max_server_memory_bytes` exhausted, calls ended as `response_too_large` and `executed`, although their method was known to return large responses.

| Cause | Fix |
|---|---|
| The estimate of a method's response size expired after 1 s of refusals, and the next calls ran. | The expiry is deleted. Only a response lowers the estimate. |
| Room for one response admitted any number of deferred calls. | Once half of the memory is used, each deferred call of the method counts with the estimate. |
| A pushed request was checked only at its first fragment. | It is checked again before its handler runs. |
| The estimate fell with each sampled call that started, so deferred calls erased it before any had answered. | It falls when a sampled call is answered, and not below the responses since the previous sample. |

**Cost.** While another response of the estimated size would not fit, every call of that method is refused, also one whose response would be small. The server cannot
tell those apart before the handler runs. If crashed clients hold the memory for their resolutions, that lasts until their connections expire. Other methods are served.
`KnownIssueExhaustedMemory.SmallCallsSucceedWhileAPausedClientHoldsMemory` shows it: 64 s, where the release discarded a response and recovered within 3 s.

**Tests.** `ResponseAdmissionTest` in `tests/core/response_admission_test.cc`. Two tests of `ExhaustedMemory` asserted the expiry; they now assert that no response is
discarded, and that the refusals end when the memory returns.

Two further causes have their own entries: the [worker queue](worker-queue-loses-responses.md) and [leases](socket-leases-free-memory.md).

## What remained open

[The memory rule](../memory-rule.md) has since closed this.

A response is still discarded if the server could not foresee it: the first or an unusually large one of its method, or those of a burst of deferred calls that was admitted
while over half of the memory was free. `KnownIssueResponseAdmission.BurstOfDeferredCallsLosesNoResponse` shows it.

No complete fix exists within the limit. A response's size is unknown until its handler has run, so the server would have to reserve `max_message_bytes` for every call:
30 deferred calls per thread by default, instead of 65,536. Keeping every response would remove the bound. Reserving the estimate at all times would cover bursts of a known
size, but one response of 4 MB would then limit a connection to 64 deferred calls of that method on an idle server.

Both open cases are one conflict. With less than `max_message_bytes` free per running call, a call with a small response and one with a large response look the same until they have run.
Refusing both refuses the small one. Running both means that the large one is discarded, exceeds the limit, or evicts a response that a paused client can still read.

| Failed attempt | Result |
|---|---|
| Keep every response | The limit no longer bounds memory. Beside a paused client, another's goodput fell from over 500 to 20 calls/s (`DeferredResponsesOfPausedClientLeaveRoomForOthers`). |
| Run calls while any memory for large messages is free | The small calls succeed, but responses are discarded (`NoResponseIsDiscarded`), a paused client holds 53 of 64 MiB, and one overload of responses has no goodput. |
| Both | The small calls succeed, but a paused client holds 60 of 64 MiB, and another client gets no large response (`PausedClientHoldsHalfOfTheLimitAtMost`). |

Not tried: allowing one response beyond the limit, which one more paused client defeats; telling calls apart by their request size, which discards more responses; and a maximum response size
that each method declares, which would be a complete fix for those methods, and a new option.

**Closed** by [one estimate per session, and a memory rule without one](../response-size.md). Its tests are now regular ones.
