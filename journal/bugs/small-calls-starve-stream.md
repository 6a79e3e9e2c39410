# Smaller calls keep a stream out of the client's queue

**Found by** a model tester. One thread kept the endpoint's `max_queued_bytes` full with calls of 20 KB. Four streams of 4 MiB messages on that `Client`
broke with `timeout`. The previous release breaks them with `queue_full`. No outcome is false.

**Cause.** `ClientEngine::notify_capacity_waiters` reserves nothing, so smaller requests take each free byte before 4 MiB are free.

**Fix.** The chunk with a stream's oldest unconfirmed message does not count against `max_queued_bytes`. Refusing it saved no memory, because the stream's window
holds the buffer anyway. A refused later chunk is sent again once it is the oldest.

**Failed attempt.** With all chunks exempt, 12 streams on one session queued their whole windows, and the last ones timed out behind the first
(`FullClientQueueAppliesBackpressureInsteadOfBreakingTheStream`). Reserving a waiter's bytes was not built: a dead server's stream would refuse calls that fit today.

**Cost.** Behind a full queue a stream sends one chunk at a time. `queued_bytes` [can exceed its limit](uncounted-queued-calls.md) by one call per stream. In 15 alternating runs of `crpc-bench-stream`
on a busy machine, with the other client fixes of that day, the median went from 463 (370 to 509) to 447 (347 to 591) messages/s of 4 MiB. For 1,000 bytes at 1% loss it went
from 1.45M (1.09M to 1.66M) to 1.40M (1.08M to 1.77M). Two shorter series had medians 6 to 16% lower, so a small cost is not excluded.

**Test.** `StreamTest.SmallCallsLeaveQueueSpaceForAStream`.
