# A backup behind a slow path stayed behind, and two of them stopped their shard

**Found** on [500 machines](../where-the-time-goes.md), with an election timeout of 500 ms. Seconds after the load had ended, 7 to 14% of the shards still had a backup that lacked entries. A few shards committed
nothing after their second second, although all their heartbeats were answered. No update was lost.

**Cause.** A primary has up to 8 MB of entries in flight to a backup, as calls with a timeout of 1 s. A machine whose host withheld half of its time needed longer, so the later calls timed out. The primary repeats entries
after an election timeout without progress, and doubles that wait up to 16 times. Each repetition again delivered only one second's worth, so a backup advanced once in 8 s. A repetition joins entries into transfers of
256 KB, which yield to small calls. On a saturated machine apparently not even the first of them finished.

**Fix.** Entries have a timeout of 20 s. The primary repeats none while an answering connection still carries old ones, and a deposed primary cancels those.

In virtual time, 4 MB of commands cross links of 8 Mbit/s, which takes 4.4 s with their headers. Cells are seconds, for election timeouts of 50 and 500 ms.

| Version | One slow backup catches up | Two slow backups commit |
|---|---|---|
| Before | 13.0, 28.9 | 7.4, 20.9 |
| The longer timeout alone | 11.1, 5.6 | 12.0, 5.1 |
| And no repetition during a delivery | 6.2, 5.6 | 12.0, 5.1 |
| **And the cancellation, with both rules on every sending thread** | 5.6, 5.2 | 8.2, 5.1 |

**One case got worse,** from 7.4 to 8.2 s. The link's full queue delays heartbeats by 65 ms there, which causes a takeover, and the new primary sends the entries again. The test allows for that.

| 500 machines, 30.5M calls | Shards with a lagging backup at the end | Failed calls |
|---|---|---|
| Before | 22, 28, 14 | 129,567; 74,143; 117,453 |
| After | 0 in five runs | 84; 1,729; 11; 0; 866 |

The first two runs after the fix lacked its part for large commands, which this load does not use.

**Failed attempt.** Entries of large commands leave from the server's threads. Leaving those at 1 s, to touch less code, took 26.8 s in one of the cases.

**Test.** `SlowBackupTest` in `sharded_test`.
