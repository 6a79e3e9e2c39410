# A retrying session's allocation refusals stopped its thread

**Found by** a model tester, under `RLIMIT_AS`.

**Symptom.** A callback submitted the next 8 MB call after each refusal. No other call of that thread finished, although their timeout was 200 ms.

**Cause.** The refusal ran inside the submission, so the thread never polled, and the calls that held the memory never ended.

**Fix.** On an endpoint thread it is posted, as on other sessions. That costs one task per such refusal.

**Test.** `AllocationFailureTest.LoopRunsBetweenTheRefusalsOfARetryingSession`.
