# A primary changed its members on a restored record

**Found** by the consensus simulator, once it combined restores of the store with restarts, moves and repeated recoveries. Its check `minority` failed in 10 of the first 1,245 seeds.

**Cause.** A primary starts no change of members once it has seen the restore. But a swap that it had sent before, or sent before its next read, could land on the restored record, and it acted on the reply. A deposed primary that was paused could so rebuild the shard with an empty replica, and lose its successor's commits.

**Fix.** A restored record never replaces the known one of the same epoch. The change stays joint until the recovery.

**Also found,** in 2 of 200,000 seeds: the source of a recovery began to read a snapshot from a primary that the tool could not reach, before its own swap landed. The record's only member then had no state, and every replica reported a takeover in progress. They now say that the recovery must be repeated.

In 1 of 400,000 further seeds, a cold start never finished. The candidate had an outdated log, and fetched beyond the commit position before its source returned with an outdated disk. It still counted itself by its first seal, as a second outdated directory, while the others waited for it. It now counts its present log (`CandidateThatHasFetchedTheCommitPositionIsNoLongerOutdated`).

**Guards that remain.** The simulator still rolls back only one disk at a time, and rolls back the store's own disks only where a witness survives, because the other cases are a [known issue](../../docs/agreement.md#rollbacks-that-go-unnoticed).

**Tests.** `DeposedPrimaryAddsNoMemberOnARestoredRecord` and `RecoveryWhoseSourceHasLostItsStateAsksForAnother` in `consensus_test`.
