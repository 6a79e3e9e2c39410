# A session rejected its own replicas of version 0.2.0 after a takeover

**Found by** a model tester, with the script `session-rejects-recovered-release-replicas`. It was a regression of [the fix that binds a session to its cluster](session-switches-to-other-cluster.md).

**Symptom.** A shard of version 0.2.0 had been recovered from a lost store. One replica was upgraded, served a client, and crashed. The client's calls then failed as `wrong_service`, although a backup had taken over.

**Cause.** Such a backup [states a discarded cluster id](shard-map-frozen-after-store-loss.md). `ClusterView` never trusted that id, but used it to reject the backup's map once the upgraded replica had stated the true one.

**Fix.** A map of version 0.2.0 from a known replica's address is accepted, under the ids that the session expects. So only a higher epoch or revision changes a location. Such a map from any other address is still rejected.

**Cost.** A session can follow a cluster of version 0.2.0 that is created anew at its replicas' addresses. Those replicas already did not check the id when they opened a connection.

**Test.** `ClusterViewTest.KnownReplicaWithoutAnIdentityReportsATakeoverDespiteADiscardedId`.
