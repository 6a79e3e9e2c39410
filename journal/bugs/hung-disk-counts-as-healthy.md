# A backup whose disk hangs is ready (open)

**Found** by a model tester, with the script `hung-disk-counts-as-healthy`.

**Symptom.** At 20 calls/s, 20 s after a backup's file system was frozen, all three replicas were ready and `crpc cluster status` reported `healthy`. A crash of the primary then stopped the shard until the disk returned.

**Cause.** `LogReceiver::is_current`, which decides a backup's readiness, counts received entries, not durable ones. It turns false only when the primary's window of 1,024 messages is full.
The primary [tolerates a lag of 4 MiB for any time](stuck-backup-counts-as-healthy.md), and only a primary measures the progress of its own disk.

**No fix was tried yet.** Each replica could report itself unready once its oldest storage operation is too old.

**Test.** `BackupWhoseDiskHangsIsNotReady`, an expected failure.
