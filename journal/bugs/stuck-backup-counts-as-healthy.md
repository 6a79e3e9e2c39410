# A backup that gets no entries counts as healthy

**Found** while tracing [backups behind a slow path](entries-time-out-on-a-slow-path.md).

**Cause.** The primary took a backup that answered heartbeats as current until it lacked 4 MiB of committed entries, however long it had lacked them. So the metric `is_healthy` stayed 1 under a light load.

**Fix.** `is_healthy` also limits [the age of the oldest missing entry](slow-backups-prolong-takeover.md). The limit in bytes still decides on joins and on the sources of snapshots, which must not wait for a slow peer.

**Test.** `MemberLagTest.ShardWhoseBackupGetsNoEntriesIsNotHealthy`.
