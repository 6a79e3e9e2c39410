# A drain of many connections sent each only one notice

**Found by** a model tester, in [the fix for stalling notices](retirement-notices-stall.md).

**Symptom.** With 10,000 idle connections at 1% loss, `drain` returned true, and up to 106 next calls ended as `server_restarted` and `unknown`.

**Cause.** The 100 ms of silence counted from the start of the drain, and the first round of notices could take all of it.

**Fix.** Silence ends a drain only 25 ms after the fifth complete round. A repeated `drain` does not restart a round. The script failed 3 of 3 trials, and now none.

**Cost.** A drain with a crashed client lasts five rounds, however long they take.

**Tests.** `SuccessionTest.DrainNotifiesEveryIdleClientBeforeItEnds` now requires five notices for each connection. `RepeatedStartOfADrainDoesNotRestartItsNotices` guards the end of such a drain.
