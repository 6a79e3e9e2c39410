# A session that was opened after its seeds had changed wrote to two clusters

**Found by** a model tester, with the script `reopened-session-calls-former-cluster`.

**Symptom.** The seeds' name was pointed at a second cluster, and a new sharded session was opened beside the old one. The shards that the old session had used stayed in the former cluster.

**Cause.** Sessions shared a peer if the text of their seeds was equal, and the peer kept the first session's locator.

**Fix.** Sessions share peers only if they share a [`ClusterView`](session-switches-to-other-cluster.md). A session that fetches the map joins a view with the same ids. One with a stated `shard_count` has no id yet, so
the id in the peer's name would not have covered it. It joins a view if their seeds have an address in common, and no other cluster has answered at the address of one of its replicas.

**Cost.** A lookup under a process-wide mutex for each opened session.

**Tests.** `ClusterIdentitySessionTest.SessionThatIsOpenedAfterTheSeedsHaveChangedUsesOnlyTheNewCluster` and `ClusterThatIsCreatedAnewAtTheSameAddressesServesOnlyNewSessions`.
