# A busy server announced a dropped key too late

**Found by** a model tester, in [the fix for stalling notices](retirement-notices-stall.md).

**Symptom.** A server with a backlog of 16 ms dropped the key of 2,000 idle connections. 0.7 s later, hundreds of first calls failed as `authentication_failed`.

**Cause.** Each step of 16 notices waited for the whole backlog, while the grace period ran by the clock.

**Fix.** Within the grace period the steps follow the clock, and a late poll makes up for those that it missed. The script failed 3 of 3 trials, and now none.

**Cost.** Up to 16,000 notices per socket leave regardless of its backlog. Connections beyond those are still notified late, which is a known issue.

**Tests.** `SuccessionTest.BusyServerAnnouncesADroppedKeyWithinTheGracePeriod` and `KnownIssueSuccessionTest.DroppedKeyOfVeryManyConnectionsIsAnnouncedInTime`.
