# After one spike, no deferred call succeeded again

Since fixed by [counting late outcomes](../late-outcomes.md): `CallsSucceedAgainAfterASpike` passes. The rest of this entry is from when it was open.

**Found by** a model tester. 40 clients made 3,000 worker-pool calls/s with 500-byte responses, 60% of a 20 Mbit/s link whose queue was longer than
the timeout. After the load had doubled for 1 s, no call succeeded in the remaining 12 s.

**Cause.** `ResponseSizePredictor` counted each 2-byte PENDING as an answer, and never saw an OUTCOMES frame. Requests and CANCELs of deferred calls were
therefore charged their own size, and the smallest window drew dozens of responses. In virtual time the server sent 2,623 outcomes per second unasked,
2,739 copies for CANCELs, 613 for POLLs after a gap and 7 for timer POLLs. The copies kept the queue full, so the next calls timed out too.

**Fix.** The predictor counts outcomes in place of PENDING.

**Test.** `DeferredCongestion.CallsSucceedAgainAfterASpike`.

**Cost** and what stays open: see [the related bug](deferred-responses-overflow-queue.md). After a spike of five times the load, goodput is still
about 85% from 0.5 to 1.5 s later; it was zero.

## Undone

The fix above [took random loss for congestion](scattered-outcomes-inflate-loss.md), and lossy links are the ordinary case. Its predictor half alone passed none of the tests.
They are expected failures again, and `SlowHandlersDoNotMakeTheRateOscillate`, which tested the damping, is removed. Counting received outcomes as deliveries was not tried.
