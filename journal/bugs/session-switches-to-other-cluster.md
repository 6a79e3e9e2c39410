# A sharded session moved to another cluster

**Found by** a model tester, with the script `session-switches-to-other-cluster`.

**Symptom.** A second cluster with the same service name and keys had a replica at a former seed address. After 0.4 s of silence from its own replicas, an open session moved there for good. In the payments example it
debited in one cluster and credited in the other.

**Cause.** Each shard's locator took any other cluster id for a newer one, and nothing checked which cluster a primary belonged to.

**Fix.** `ClusterView` holds one identity for all shards of a session. Shard maps state the id of each shard, and the requests that open, resolve and release a connection state the expected one, so another cluster's primary
refuses them before its log.

| Option | Outcome |
|---|---|
| Accept another id from the shard's known replicas | Rejected: that is exactly a cluster that was created anew, without the data. |
| One id for the session | Rejected: after a lost store, a recovered shard keeps its id, and one that starts empty gets the new one. |
| Pin every shard to the first map | Rejected: a seed's copy of another shard's record can be outdated, and a session with a stated count gets one shard at a time. |
| Trust the first answer's ids and those that such replicas state; pin a shard at its first connection | Chosen. |

Ids of epoch 0 pin nothing, because a recovery discards the id of `cluster create`. Neither do those of release 0.2.0, which [can state the discarded one](shard-map-frozen-after-store-loss.md) until it restarts.

The first version made a new cluster hand over again and again: the refused client reported its primary as silent. A watch now states the expected id too.

**Cost.** 8 bytes per shard in a map, and up to 8 in four other messages. A session no longer follows a cluster that was created anew; the application opens a new one. Replicas of release 0.2.0 state no id when they
open a connection, so they cannot be checked there.

**Tests.** `ClusterIdentitySessionTest.*`, and `ShardedResolutionTest.ClusterThatWasCreatedAnewNeitherResolvesNorRunsACall`, which replaces a test that expected the session to follow.
