# Ending the refusals of many sessions took quadratic time

**Found by** a model tester, as a regression of [the fix for idle sessions](bug-idle-session-stays-queue-full.md).

**Symptom.** With 100,000 sessions to a dead server and a full queue, the `Client`'s thread stalled for 2.5 s.

**Cause.** Each poll read every session whose calls the submitting threads refuse, and each removal searched that list.

**Fix.** The list holds at most 1,024 sessions. The calls of further ones are refused on the `Client`'s thread.

**Cost.** Those refusals pass the ring.

**Test.** `ClientOverloadTest.SubmitterRefusesTheCallsOfABoundedNumberOfSessions`.
