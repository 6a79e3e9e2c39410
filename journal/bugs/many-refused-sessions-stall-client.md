# Ending the refusals of many sessions took quadratic time

**Found by** a model tester, as a regression of [the fix for idle sessions](idle-session-stays-queue-full.md).

**Symptom.** With 100,000 sessions to a dead server and a full queue, the `Client`'s thread stalled for 2.5 s.

**Cause.** Each poll read every session whose calls the submitting threads refuse, and each removal searched that list.

**Fix.** A session stores its index in that list, and a poll checks 1,024 sessions at a time, round-robin. The tester's script now has a worst lateness of 55 ms.

**Failed attempt.** Limiting the list to 1,024 sessions left the others without the expiry limit. Another model tester saw their calls finish 2.4 s late.

**Cost.** 8 bytes per session. With many waiting sessions, an idle one resumes after several polls.

**Test.** `ClientOverloadTest.SubmitterRefusesTheCallsOfEveryFullSession` fails with that attempt. `OnePollChecksABoundedNumberOfRefusedSessions` counts
the sessions that two polls check: all 10,000 without the bound. Only the tester's script shows the search at each removal.
