# A stream on a retrying session ended late

**Found by** a model tester. With a blocked handler and a `resolution_timeout` of 10 s, a stream ended after 12.2 s instead of at most 2.25 s.

**Cause.** The application's retrying session awaited the resolution of the stream's close call.

**Fix.** The writer cancels that call at its timeout, which ends the wait. It costs one timer per stream.

**Test.** `StreamTest.ResolutionTimeoutOfTheSessionDoesNotDelayTheEnd`.
