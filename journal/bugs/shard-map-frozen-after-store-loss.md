# Seeds kept an obsolete shard map after the recovery from a lost store

**Found by** a model tester, with the script `shard-map-frozen-after-store-loss`.

**Symptom.** After `cluster create`, a restart and `shard recover`, one shard moved. New clients of another shard's replicas kept calling its former addresses.

**Cause.** `ShardMapService` took the cluster id from the record on which the replica had started. The recovery wrote the former id back, so the replica ignored every later record, and stated the discarded id.

**Fix.** It takes the id of the replica's data. It also accepts a record with another id, of a shard that was created anew, if the store has this shard's own record.

**Cost.** None.

**Tests.** `ClusterIdentityTest.SessionsAndSeedsFollowTheRecoveryFromALostStore` and `ClusterIdentitySessionTest.ShardThatIsCreatedAnewBesideARecoveredOneServesOnlyNewSessions`.
