# Clients that wait for a shard saturate its slow replicas (open)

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

**Tried.** Watches of half the stall's age, up to 2 s, and attempts an eighth of that age apart, up to 500 ms.

| Datagrams per second that a client receives, 5 to 6 s into the stall | Before | With that backoff |
|---|---|---|
| The store is down | 24 | 13 |
| No majority | 10 | 8 |

That is too little, because polls and watermarks replace much of what it saves: a long watch is polled 4 times a second, and a rare attempt is followed by a watermark of its own. It also failed
`BacklogLeavesPromptlyAfterTheShardHasRefusedForLong` and `LossDuringAnOutageDoesNotSlowTheBacklog`, and its timer for a long watch woke the thread constantly. It was not kept.

**Not tried.** The successor could hold an opening until it serves, instead of refusing it. A client would then need no repetition, and no watch while that primary answers. The polls and watermarks of these requests would have to back off too.

**Test.** `WaitingClientsTakeUnderHalfOfASlowReplica`, an expected failure.
