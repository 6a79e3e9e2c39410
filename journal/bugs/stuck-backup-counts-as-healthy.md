# A backup that gets no entries counts as healthy (open)

**Found** while tracing [backups behind a slow path](entries-time-out-on-a-slow-path.md).

**Cause.** The primary takes a backup that answers heartbeats as current until it lacks 4 MiB of committed entries, however long it has lacked them. So the metric `is_healthy` stays 1 under a light load.
The backup itself reports that it is not ready, and `crpc cluster status`, which asks all three, reports `degraded`.

**Not tried.** A limit on the age of the oldest missing entry. The same test decides on handovers and changes of members, so the metric needs its own.

**Test.** `ShardWhoseBackupGetsNoEntriesIsNotHealthy`, an expected failure.
