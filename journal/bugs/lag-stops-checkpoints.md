# Lagging backups stop checkpoints (open)

**Found** by a model tester, with the scripts `lagging-backup-stops-checkpoints` and `slow-link-backup-gets-no-checkpoint`.

**Symptom.** With a state of 8 bytes, data directories passed 2 GiB and kept growing, beyond the documented four snapshots plus 1.5 GiB.
If both backups applied more slowly than the load, no replica wrote a checkpoint. If one backup's link carried only nine tenths of the log, that backup wrote none.

**Cause.** `CopyScheduler::choose_job` orders no checkpoint while the best backup has over 4 MiB of unapplied entries, and none for a backup that lacks over 4 MiB. Nothing slows the primary until such a lag has shrunk.

**No fix was tried yet.** A checkpoint could be ordered at its source's applied index, whatever the lag. The primary must still order them, or both backups could stop applying at once.

**Tests.** `CheckpointsContinueWhileBothBackupsApplySlowly` and `BackupBehindASlowLinkWritesCheckpoints`, expected failures.
