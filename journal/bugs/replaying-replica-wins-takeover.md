# A replica that cannot serve yet wins a takeover or a handover

**Found** by a model tester, with the scripts `restarted-primary-wins-takeover`, `lagging-backup-wins-takeover` and `handover-to-snapshot-source`.

| Symptom | Cause | Fix |
|---|---|---|
| A primary with a data directory crashed and restarted at once. It took over again beside two current backups, and replayed its log for 7 s. | It knew of no committed entry, so it saw no backlog. | A replica counts as able to serve at once only if it has applied its whole log, or has [followed the commits](slow-backups-prolong-takeover.md). |
| A restarted backup took over during its replay, beside a current one. | It left the takeover to the other only for twice its own election timeout of silence. Stalls had raised the other's timeout beyond that. | The wait starts when a quorum first agrees, from which time the other can take over too. |
| A stopping primary handed over to the source of a copy, which served only when its `write_snapshot` returned, 4.5 s later. | Without commands, the source has no lag. | The source of a snapshot gets no handover. |

**Cost.** If the better replica cannot take over, such as without the store, the other starts two election timeouts later instead of one. A drain waits for the end of a copy if no other backup is current.

**Tests.** `ReplayingReplicaTest` and `ReplicaLagTest.SourceOfASnapshotGetsNoHandover`.
