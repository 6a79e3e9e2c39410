# What a sharded session sends besides its calls

**The problem.** A client's own requests grew with its connections, and were most numerous when a thread or a shard was already behind. On real machines a light load had 45 requests for the shard map per 100 calls, and connecting took
30 times its limit. A thread with 4,000 connections [did not recover from a pause](bugs/watches-saturate-a-client-thread.md). [Sharded sessions](../docs/sharded-sessions.md#how-it-follows-the-primary) lists today's requests.

All figures are in virtual time, with 1% loss. "Before" is f9c9dc78 unless a table says otherwise. The scenarios were a scratch program around `BankCluster`; each has a smaller form in `WatchTest`.

## One locator per shard, and one budget

An endpoint's connections to a shard share a `ShardLocator`. An idle one follows a new primary only at its next call, so that thousands of them do not delay the others. The watch states how many connections it stands for,
because the primary compares that number with its own active connections.

| Budget | Outcome |
|---|---|
| A token bucket with a queue | Not built. After the failure of a zone, a shard would wait for its turn without a watch, and so miss the election. |
| A limit on outstanding requests | Not built. Requests to dead replicas would hold it. |
| **Intervals that grow with the number of their users** | Chosen. A watch waits for 8 ms per watched shard, so one is always outstanding and the total rate is constant. Ticks and attempts are 20 us per active connection apart. |

The cost: with over 25 stalled shards, a backup's reason for a refusal arrives later. The first version also delayed [takeovers](bugs/restarted-backups-delay-takeover.md) and [the report of a cut-off client](bugs/watched-shards-delay-handover.md).

## No periodic map

The refresh every 2.5 to 5 s had three jobs.

| Job | Now |
|---|---|
| Learn of moved replicas | A member at a new address ends the connection, by a new epoch or [a retirement](bugs/client-misses-moved-directories.md), so the response to the opening states the replicas. After an opening without them, the client refreshes once. |
| Tell the [witness](client-witness.md) how far its commands are committed | A release of handle 0, which release 363c3cb2 already answers, in the datagram of a call. It is sent at most every 4 s, and only after a success that the client cannot tell from a query. |
| Keep connections to the backups | Every 40 s. They start after the first opening, at most 50 shards per second, and over 20 s on a saturated thread. |

With 1.3 calls/s per connection, the datagrams to the backups fell from 0.70 to 0.12 per call, and as many in the other direction. The witness's check costs a log record, so one query in 4 s waits for a commit.
A takeover within the first 20 s of a busy client, or after the restart of a backup that kept its membership, may need key exchanges.

The first pacing sampled the delay in the socket when a refresh was due. That was usually zero even on an overloaded thread, so the pace now follows the thread's busy time.

A failed refresh was repeated after 5 s, and its connection probed for `give_up_timeout`. In the minute after its death, a backup got 1,555 datagrams from each client and a primary 825. The connection now ends with the request: 52 and 35.

## A takeover

The resolution leaves with the opening, the release with the first calls, and the connection opens at once if calls are unresolved. A new primary that answers causes no second watch.
600 clients with 17 calls/s each; datagrams per client in the 400 ms after the crash, which include 6.7 calls; three seeds:

| Build | Sent | Received | Of the sent ones, POLLs |
|---|---|---|---|
| 997c699e, which already resumes without a key exchange | 60, 60, 62 | 37, 37, 38 | 19 |
| Shared watch, merged requests | 30, 30, 31 | 23, 23, 24 | 8 to 9 |
| And POLLs for a watch 40 ms apart | 20, 20, 20 | 15, 15, 15 | 0.2 |

Of the remaining 13 that carry no call, 5.6 go to the dead primary. A lost answer to a request for the map now costs 40 ms, unless the other backup's arrives.

**Tried first:** the resolution on the connection to the backup, in parallel with the handshake. It arrived before the new primary's first commit, and its refusal started another watch.
**Not possible:** calls behind the opening in one datagram. A resolution could not tell a connection whose opening never committed from one that has expired.

## A burst of connections

592 clients call 10 shards at once. A datagram costs a replica 60 us, the round trip is 2.3 ms, and `election_timeout` is 500 ms. Ten datagrams per connection would take 0.36 s.

| Rules | Last call, s | Handshakes per connection | Datagrams sent per connection |
|---|---|---|---|
| Before; three seeds | 5.8, 5.6, 5.1 | 5.4 | 156 to 166 |
| All of the above | 6.5 | 5.5 | 177 |
| A primary may be silent for twice the delay of its latest answer | 5.9 | 5.3 | 156 |
| A stall ends when the primary answers, and a slow primary causes no search | 1.4 | 2.7 | 27 |
| **Each step of an opening ends it at once, and a postponed HELLO gets 0.5 s;** three seeds | 1.1, 1.2, 1.3 | 1.2 | 12 |
| No watch at all, as a bound | 1.0 | 1.1 | 11 |

A watch without a standby connection needs two key exchanges. Those overloaded the backups, which slowed the commits, which prolonged the stalls, until the primary handed over.
The cost: a primary that dies just after a late answer is noticed up to 0.5 s later.

**No gain:** a wait of 60 to 150 ms instead of 30 for the first HELLO, and keeping the longest recent delay instead of the latest.

**What remains.** Six of the twelve datagrams are HELLOs. A session with a `shard_count` still looks up each shard at three seeds: 300 clients with 60 shards need 1.7 s, against 3.2 s before and 0.6 s without the count.

## POLLs during a lapse of the quorum

Once a primary held calls through a lapse of 400 ms, a lost outcome waited for a POLL that had backed off to half of that. A shard's connection now polls at most 50 ms, or an eighth of the wait, apart.
From seven different starts, `BacklogLeavesPromptlyAfterTheShardHasRefusedForLong` had 2 to 7 slow rounds before and 1 to 4 after.
