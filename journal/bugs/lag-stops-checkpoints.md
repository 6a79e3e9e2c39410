# Lagging backups stopped checkpoints

**Found** by a model tester, with the scripts `lagging-backup-stops-checkpoints` and `slow-link-backup-gets-no-checkpoint`.

**Symptom.** With a state of 8 bytes, data directories passed 2 GiB and kept growing, beyond the documented four snapshots plus 1.5 GiB.
If both backups applied more slowly than the load, no replica wrote a checkpoint. If one backup's link carried only nine tenths of the log, that backup wrote none.

**Cause.** `CopyScheduler` ordered no checkpoint while the best backup had over 4 MiB of unapplied entries, and none for a backup that lacked over 4 MiB. Nothing made such a lag shrink.
The tester also saw 2,983 MiB in an overload with a state of 128 MiB. That had another cause: each of three consecutive checkpoints let the log grow by a whole `max_log_bytes`.

**Fix.** A checkpoint is written at its source's applied index, whatever the lag. The primary still orders them one at a time, or both backups could stop applying at once. Three rules replace the conditions on the lag:

| Rule | Without it |
|---|---|
| A backup with over 4 MiB unapplied gets its next checkpoint only after its log has grown by a whole interval. The primary decides that, so it also holds for backups of release 0.2.0. | A checkpoint drops no unapplied entry. That backup would need the next one at once, and never apply. |
| A checkpoint waits until the previous source has applied its backlog: for at most four times that job's duration, and a quarter of `max_log_bytes`. | Both backups would have a backlog, which a takeover must apply first. This rule alone [was too weak](checkpoints-accumulate-backlog.md). |
| What the log has grown by while a checkpoint waited for its turn, less half of the bytes that were copied meanwhile, is taken from its allowance. A quarter of the allowance always remains. | With a load of ten times the snapshot's rate, a simulated directory reached 116% of its documented size. With the rule it reached 78%. |

A state copy also kept its turn until the recipient had caught up with the log, which on a slow link can last for ever. `crpc-simulate --limits` filled a primary's disk that way. Other jobs now run during that phase.

**Cost.** The third rule slows a shard whose log outpaces half of the snapshots' rate sooner. In that simulated overload it committed 9,607 commands instead of 16,674.
A debt that is carried from job to job was rejected without a trial: it would grow for as long as some checkpoint is due, and delay calls although the directories are small.

**Tests.** `CheckpointsContinueWhileBothBackupsApplySlowly`, `BackupBehindASlowLinkWritesCheckpoints`, `CheckpointsContinueWhileARebuiltReplicaCatchesUp` and `DirectoriesKeepTheirDocumentedSizeIfTheLogOutpacesTheCheckpoints`.
