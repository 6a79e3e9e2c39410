# A backup's backlog of slow commands blocks cheap calls

**Found** by a model tester, with the script `one-lagging-backup-blocks-cheap-calls`. It was a regression of [the throttle for slow backups](slow-backups-prolong-takeover.md).

**Symptom.** A backup paused for 4 s during a batch of 10 ms commands. After the batch, the idle primary answered at most 90 of 2,500 cheap calls/s until that backup had caught up.

**Cause.** The windows counted calls, so each applied command of 10 ms admitted 7/8 of a cheap one. The slower backup also kept its window as long as the age of its backlog did not grow, which describes the load of the past.
So a backup with a quarter of the speed held the shard at its own rate when the load rose.

**Fix.** The windows count the time that admission expects for each entry. The slower backup gets one only while the shard is saturated, so that the load cannot rise much, and only as long as it applies at least 7/8 of that rate.

**Limit.** Queries still waited with the commands while a window was full, until [a later fix](throttle-delays-queries.md).

**Tests.** `BacklogOfSlowCommandsTest` and `ReplicaLagTest.SlowBackupThatIsCatchingUpDoesNotLimitARisingLoad`.
