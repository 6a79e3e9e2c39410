# Consecutive checkpoints added up the backups' backlog

**Found** by a model tester, with the scripts `checkpoints-evict-backups` and `checkpoints-block-graceful-stop`. Both were regressions of [the new schedule](lag-stops-checkpoints.md), and needed no fault.

**Symptom.**

- The log grew by 1.5 times `max_log_bytes` during one `write_snapshot`, at a load of 50%. The backups then took turns in needing a copy, and over a third of the calls failed.
- A checkpoint of 1 s was due every 4 s, at a load of 80%. Both backups stayed seconds behind, and the primary had not exited 45 s after SIGTERM.

**Cause.** Once a checkpoint had waited for a quarter of `max_log_bytes`, it started whatever its source's backlog was. With three checkpoints always due, each started at the end of the previous one.
A source ignores entries beyond twice `max_log_bytes` of unapplied ones, so it left the retained log. `AppendThrottle` rests during a snapshot, so it never ran either.

**Fix.** `CopyScheduler` has three more rules.

| Rule | Its bound |
|---|---|
| A source first applies the backlog of its previous job, even an abandoned one. Other tasks go ahead. | Four times that job's duration, so a backup that is too slow still gets checkpoints. |
| No checkpoint starts while every current backup has a backlog. The throttle then runs. After the log has grown by half of `max_log_bytes`, it admits half of what is applied instead of 7/8. | Twice `max_log_bytes`. That is reached only if a hung snapshot keeps the throttle at rest. |
| No job starts during a handover, and a tick chooses the successor before the source. | Ten election timeouts, because a handover without the store can last for hours. |

Keeping the throttle's windows during a snapshot was rejected: if the faster backup is the source, a far slower one would set the shard's rate.

**A checkpoint that needs over 10 s for its first chunk** was abandoned every time, because a success reset the doubled timeout. The next attempt also started at once on the other backup, so both lagged.
A success that has needed the longer timeout now keeps it. Each primary still abandons one such checkpoint per replica.

**Cost.** Checkpoints are rarer at a high load, so a directory is larger within its documented size. If even that does not leave the backups enough time, calls are refused.

**Results.** No call failed in the first script. In the second, the primary exited after 4 s.

**Tests.** `SlowCheckpointTest`.

## Open: the size of a directory

Calls do not wait for a `write_snapshot` that writes nothing, and a replica's checkpoint can wait for two others and their backlogs.
These are single runs of the consensus simulator at about a full load, with 200 KB/s and a `max_log_bytes` of 1 MiB. The documented size is 3 MiB.

| `write_snapshot` | Largest directory, before and after the fix | The same if one backup applies half as fast |
|---|---|---|
| 0.3 s | 2.6 and 1.2 MiB | 4.0 and 2.7 MiB |
| 1 s | 5.2 and 2.1 MiB | 6.2 and 3.3 MiB |
| 3 s | 5.6 and 5.8 MiB | 5.6 and 5.6 MiB |

The fix cost up to 11% of the commits there. With a further quarter of load, the last case rose from 5.4 to 9.2 MiB. Only in that case did a stop still not end within 60 s: in 2 of 36 runs, against 15 before.
Keeping the size would mean refusing calls during each such snapshot, or giving one snapshot to several recipients.

**Test.** `DirectoryKeepsItsSizeIfWriteSnapshotIsSlow`.
