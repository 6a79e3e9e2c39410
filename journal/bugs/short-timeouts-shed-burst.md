# Calls with a short timeout get a feasible burst of their session refused

Since fixed: `LateCallsWithShortTimeoutsShedNoFeasibleBurstOfTheirSession` passes. The rest of this entry is from when it was open.

**Found by** a model tester. 5f3382d has it too.

**Symptom.** A session sent 700 calls to a handler of 1 ms every 3 s, and 50 calls/s with a timeout of 100 ms. 28% of each burst was refused after 500 ms, although all would have finished within 750 ms.

**Cause.** The short calls expire behind the burst, and confirm the session's overload for calls of any timeout.

**Not tried.** Requiring a late call with a similar timeout, as [for transfers](other-calls-shed-feasible-requests.md). It would change the shedding of all small calls.

**Test.** `KnownIssue.LateCallsWithShortTimeoutsShedNoFeasibleBurstOfTheirSession`, an expected failure.
