# After a short pause, watches saturate a client thread with many shard connections

**Found by** a model tester, with the script `known-h5-watches-saturate-a-client-thread`.

**Symptom.** Each client thread has 4,000 shard connections, and the primaries pause once for 100 ms. The rate stays under half for 3 to 8 s, and 42,000 to 107,000 calls fail. With a tenth of the connections none does.
In virtual time, a slow thread with 400 connections finishes 3 of 300 calls in the next 1.5 s, and submits ten requests of the library for each of the application.

**Cause.** Each stalled connection ticked, watched the replicas and searched the seeds by itself. Nothing bounded the sum of that work, which delayed the handshakes that would end the stalls.
It is the client's side of [the overload of slow replicas](reconnections-collapse-a-shard.md).

**Fix.** An endpoint has one `ShardLocator` per shard, and [one `ControlBudget`](../client-control-traffic.md) that stretches the intervals of all watches, searches and ticks. In three runs on a contended host, the script then failed 0, 0 and 12,987 of 270,283 calls, with its client 25 to 32% busy.

**The remaining failures come with a shortage of CPU time.** At a load average of 110 to 190 on 32 vCPUs, three more runs and three of the control failed no call. A fourth failed 7,154, with its rate reduced before the pause.
With a pause of 200 ms nearly all shards take over, and the client makes 12,000 handshakes. Four such runs failed 39, 1,079, 13,239 and 25,147 calls, mostly as `timeout`, and alternating runs of f9c9dc78 failed 72,549 to 171,033.
In the second after the pause, `schedstat` showed the client's three threads runnable nearly all the time, but running for only 0.7 to 1.0 s in total. The rate was under half for one second in each run, against 5 to 11 before.
Another run with that pause, and two busy loops on each of the replicas' CPUs, failed 96,806 calls in 12 s. No run was on an idle host.

**Tests.** `ThreadWithManyConnectionsRecoversFromAPauseOfThePrimary`, `ConnectionsToOneShardShareAWatch` and `StalledShardsShareOneRateOfRequests`.
