# The reconnections of a takeover keep slow replicas overloaded

Found on [separate machines](../where-the-time-goes.md), whose tunnel spends over 100 us of processor time on each exchange of datagrams.

| Machines, with about 600 connections per shard | What happened |
|---|---|
| One core, 770 calls/s per shard, any election timeout from 50 ms to 1 s | Most calls failed in every run. In one with the present client rules, a machine received 12,800 packets/s and sent 4,700. |
| Two cores, saturated, the default election timeout | Hosts that withheld half of the processor time caused the first takeovers, and each run had about 400. The worst shards changed their primary every second or two, and ran almost no call for the rest of the run. |

**Cause.** After a takeover every client sends HELLOs to the new primary, opens a connection, resolves its calls, and watches both backups. HELLOs and probes are outside the
congestion window, and back off only to 32 ms until the server has stated its load. 600 clients then send 19,000 a second. A machine that answers fewer builds a queue, in which the
answers become too late. Heartbeats wait there too, which causes the next takeover. With a longer election timeout, the clients' reports that the primary is silent cause a handover instead.

It is the replicated form of the [collapse after a pause](../handshake.md). In virtual time 100 clients suffice, if a replica answers 1,000 datagrams per second: the shard holds 250 calls/s
until one handover, and then runs 27, 20, 4 and no calls in the following seconds. At 1,250 datagrams per second it recovered within a second.

**Tried.** [Fewer watches and searches](watches-overload-slow-shards.md) made two-core machines work, and did not save one-core machines. Nor did starting the clients over 8 s, or spreading their seeds.

**Fix.** [Probes and HELLOs wait for late answers](../late-answers.md). With that and resumed connections, the test's shard caught up about 3 to 4 s after the handover on four seeds, which is near the test's limit.
That was before the watches became cheaper.

**Test.** `ShardCollapseTest.SlowReplicasRecoverFromAHandover`.
