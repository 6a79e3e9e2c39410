# A client never found a moved shard through the backups that it knew

**Found by** a model tester, with the script `idle-client-never-asks-listed-backups`. Another read that a former replica could keep the search from starting, which a test confirmed.

**Symptom.** One shard moved while a client called only another, whose first primary, the only seed, then died. Calls to the moved shard timed out for ever.

**Cause.** The search asked only the seeds and the primaries of the first map. It also waited for 0.4 s without any answer from the shard's known replicas, and one that is cut off from the shard and the store answers for ever.

**Fix.** The shards of a session share their latest locations. A search asks the next shard's primary, and from its second round one of the backups. Only an answer without a reason for refusing calls postpones it.

Rotating through primary and backups alike was slower than before: a replica refreshes its records only after it was asked, so the second request to the same one is the one that succeeds.

**Cost.** One more request in each later search, and searches during a refusal of over 0.4 s.

**Tests.** `MovedReplicasTest.IdleClientFindsMovedShardThroughTheBackupsThatItsSeedListed`, `IdleClientFindsMovedShardThroughTheNewReplicasOfABusyOne` and `FormerReplicaThatStillAnswersDoesNotPreventTheSearch`.
