# A session per call opened a connection for most calls

**Found by** a model tester, with the script `session-per-request-reconnects`.

**Symptom.** A client opened a `ShardedSession` with a `shard_count`, made one call and destroyed the session, every 3 to 20 ms. 400 commands took up to 1,106 log entries and left up to 232 connections open.

**Cause.** A regression of [the inherited view](new-session-inherits-former-cluster.md). Only a shard map and the resolver's tick recorded a contact with the cluster. An inherited view fetches no map, and the tick came after the session's end, so the next session found the view outdated.

**Fix.** The resolver also records the contact when a connection opens, and in a step without sessions. The data path is unchanged.

**Test.** `ClusterIdentityTest.SessionPerCallSharesOneConnectionAfterAnIdlePeriod`.
