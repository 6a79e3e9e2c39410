# Clients that waited for a shard saturated its slow replicas

**Found** by a model on [500 machines](../fleet-with-default-options.md#500-machines), after the fixes that ended the collapse on 99. It caused most of the failed calls there.

**Symptom.** A shard whose replicas are on saturated or slow hosts changes its primary once, and then runs almost no call for 3 to 10 s. After a zone had failed, one successor stayed a candidate for 31 s.

| A shard that lacked a serving primary for | Requests that its replicas answered |
|---|---|
| 6 s under the fixed load | 15,500 to 20,300 watches each. The successor also refused 15,900 openings and resolutions. |
| 31 s under the light load | The backup had 106,000 watches, and sent 245,000 bare acks. The successor had 37,000, and refused 41,500 openings and resolutions. |

**Cause.** The budget bounds the sum of one client's requests over its shards, and probes back off behind late answers. But nothing reduces what 592 clients send to *one* shard that answers promptly and does not serve. Each renews a watch at both backups
every 200 ms, polls for its outcome, and repeats a refused opening or resolution every 50 ms. Such a machine answers about ten datagrams per second and client, so it stays saturated. That this is what delays the successor's fetch and first commit
is inferred from the counters, and was not traced.

In virtual time, 100 clients draw 1.4 datagrams per second each from a serving shard. They draw 24 from the two backups of one whose store is down, and 10 from a primary without a majority, which is all that it can send.

**A first attempt.** Watches of half the stall's age, up to 2 s, and attempts an eighth of that age apart, up to 500 ms.

| Datagrams per second that a client receives, 5 to 6 s into the stall | Before | With that backoff |
|---|---|---|
| The store is down | 24 | 13 |
| No majority | 10 | 8 |

That is too little, because polls and watermarks replace much of what it saves: a long watch is polled 4 times a second, and a rare attempt is followed by a watermark of its own. It also failed
`BacklogLeavesPromptlyAfterTheShardHasRefusedForLong` and `LossDuringAnOutageDoesNotSlowTheBacklog`, and its timer for a long watch woke the thread constantly. It was not kept.

**Fix.** Counting datagrams by destination showed a fourth source, the search for moved replicas: two fifths of what the live replicas received, because each search opens new connections. In a failed zone, the budget allowed each client 125 searches per second.

1. A watch lasts as long as the outage so far, up to 4 s, and is polled at a fifth of that. The outage outlives the calls that expire in it.
2. A primary that does not serve gets one request that it answers once it does. Until then the client repeats no opening, resolution or release. `ShardMap::is_serving` tells the client that a replica can do that.
3. A search skips the shard's own replicas. While one of those answers, it starts after 2 s instead of 0.4 s, and repeats at up to 4 s instead of 1 s.

| Datagrams per second that a client receives, 5 to 6 s into the stall | Before | 1 and 2 | All three |
|---|---|---|---|
| The store is down | 24 | 7.2 | 3.7 |
| No majority | 10 | 4.5 | 2.5 |

On [500 machines](../fleet-with-default-options.md#500-machines-after-the-backoff-of-waiting-clients), three runs of the fixed load then failed no call. A zone's failure costs as many calls as before.

**What failed.**

| Attempt | Result |
|---|---|
| The wait at every primary that refuses | Its one answer can be lost, and only a poll recovers that. With 40 clients at 3% loss, 24 of 45 outages ended over 80 ms late, against at most 6. So it applies only if an answer of the primary has waited 20 ms in a queue. |
| Lateness as the latency of a refusal | A partition counted as a queue. Requiring two late refusals in a row took too long on a saturated replica. |
| Lateness of the latest refusal only | The clients that came after the worst kept the primary just below that limit. Any late answer of the outage counts now. |
| Long watches at unreachable backups | Such a watch arrives late and cannot report a cut-off client, which delayed a handover by up to 4 s. |
| Rarer probes of a silent server with many clients | No datagram changed in this scenario. |

`LossDuringAnOutageDoesNotSlowTheBacklog` then took 37 to 40 ms against its limit of 35. It had taken 32 to 39 ms over twenty lengths of its partition, so it had passed by luck. The partition left the window at one datagram. A flow that falls idle with a loss rate
above a half now returns to its initial window.

**Cost.** If the answers of both backups, or that of a busy primary, are lost, the client learns of the end of an outage up to about a third of it later. A stale former replica delays the search by 1.6 s more.

**Tests.** `WaitingClientsTakeUnderHalfOfASlowReplica` and `WaitingClientsResumeOnceThePrimaryServes`.
