# After a short pause, watches saturate a client thread with many shard connections

**Found by** a model tester, with the script `known-h5-watches-saturate-a-client-thread`.

**Symptom.** Each client thread has 4,000 shard connections, and the primaries pause once for 100 ms. The rate stays under half for 3 to 8 s, and 42,000 to 107,000 calls fail. With a tenth of the connections none does.
In virtual time, a slow thread with 400 connections finishes 3 of 300 calls in the next 1.5 s, and submits ten requests of the library for each of the application.

**Cause.** Each stalled connection ticked, watched the replicas and searched the seeds by itself. Nothing bounded the sum of that work, which delayed the handshakes that would end the stalls.
It is the client's side of [the overload of slow replicas](reconnections-collapse-a-shard.md).

**Fix.** An endpoint has one `ShardLocator` per shard, and [one `ControlBudget`](../client-control-traffic.md) that stretches the intervals of all watches, searches and ticks. In three runs on a contended host, the script then failed 0, 0 and 12,987 of 270,283 calls, with its client 25 to 32% busy. The cause in the last was not traced.

**Tests.** `ThreadWithManyConnectionsRecoversFromAPauseOfThePrimary`, `ConnectionsToOneShardShareAWatch` and `StalledShardsShareOneRateOfRequests`.
