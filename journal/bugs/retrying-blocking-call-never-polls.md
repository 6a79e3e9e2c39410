# A refused blocking call of a retrying session never ran the event loop

**Found by** a model tester. The release has it too.

**Symptom.** An `Endpoint` submitted 20,000 calls on a retrying session, and repeated `call_blocking` while that returned `queue_full`. After 5 s, 17,391 calls with a
timeout of 1 s were neither sent nor finished.

**Cause.** With its retry budget used up, the call was refused during its submission, so the wait for it made no poll. A plain session polls once in that case.

**Fix.** A retrying session does so too. The tester's script now succeeds after two refusals.

**Cost.** One poll per refused blocking call.

**Test.** `RefusedBlockingCallTest.RunsTheEventLoopOfARetryingSession`.
