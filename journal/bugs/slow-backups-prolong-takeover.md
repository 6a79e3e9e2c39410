# A backup's unapplied commands prolong a takeover (open)

**Found** by a model tester, with the scripts `slow-backups-prolong-takeover` and `rolling-restart-at-high-load-fails-calls`.

**Symptom.** Both cases have a load of 80% of the primary's log thread, and the shard is `healthy` in both.

- The backups need 1.5 times as long per command as the primary. When it was killed after 30 s, no call succeeded for 8 to 10 s.
- Three equal replicas with 1 GiB of state get a rolling restart. The handover stopped the shard for about 2 s, and thousands of calls failed. None failed at 30% load.

**Cause.** A backup acknowledges an entry before it applies it, and a new primary serves only after it has applied its whole log. Neither `Primary::can_append` nor `PeerReplicator::is_current` considers the time that a backup needs for that.
A handover does wait for it, but `PeerReplicator::measure_backlog` stops waiting once a round takes over 3/4 of the previous one. That ratio is the load, so above 75% the backlog that a copy leaves on its source and its recipient counts as applied.

**No fix was tried yet.** Admission, health and the choice of a successor could use the age of a backup's oldest unapplied entry. Rejecting slow successors without throttling appends could block a drain for ever.

**Tests.** `TakeoverByASlowerBackupIsShort` and `HandoverAfterARebuildAtHighLoadIsShort`, expected failures.
