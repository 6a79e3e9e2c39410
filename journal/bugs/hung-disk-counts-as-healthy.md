# A backup whose disk hangs is ready

**Found** by a model tester, with the script `hung-disk-counts-as-healthy`.

**Symptom.** At 20 calls/s, 20 s after a backup's file system was frozen, all three replicas were ready and `crpc cluster status` reported `healthy`. A crash of the primary then stopped the shard until the disk returned.

**Cause.** A backup's readiness counted received entries, not durable ones, and turned false only when the primary's window of 1,024 messages was full.
The primary [tolerated a lag of 4 MiB for any time](stuck-backup-counts-as-healthy.md), and only a primary measured the progress of its own disk.

**Fix.** A backup that has not synced an entry 1 s after its commit is not ready, says so in its status, and gets no handover. The primary [measures the same](slow-backups-prolong-takeover.md) for `is_healthy`, also for its own disk.
A shorter limit would make the probes flap with ordinary slow syncs. The old test also flapped within milliseconds whenever a heartbeat passed a large entry; it no longer decides readiness.

**Limit.** A shard that commits nothing writes nothing, so a hung disk shows only after the next command or takeover.

**Tests.** `MemberLagTest.BackupWhoseDiskHangsIsNotReady` and the three after it.
