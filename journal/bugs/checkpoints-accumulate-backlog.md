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
