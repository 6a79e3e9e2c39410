# A shard is healthy although its backups cannot reach each other

**Found by** a model tester on real processes, with the script `backups-cut-apart-reported-healthy`. The status showed `healthy`, but the primary's crash stopped the shard, because neither backup got the other's vote.

**Cause.** Health was the primary's view of its own two links.

**Fix.** A new tail of `PeerReport` lists the members that have answered none of the last three requests for a report. If both backups list each other, the primary logs that and clears `is_healthy`.
One backup's claim is not enough: it lasts for up to 2 s after the other has returned from a pause.

**Limits.** The detection takes about 5 s, and needs this release on all three replicas. `crpc cluster status` shows `degraded`, but only the primary's log names the link. A drain does not consider it.

**Tests.** `BackupLinkTest`.
