# A takeover with up to 100,000 connections

**The question.** The target is a gap of 100 ms, in which a client with waiting calls gets no success. At how many connections does it stop holding, and why?

`bench/run connections` kills the primary at 200,000 calls/s with a timeout of 1 s, at 1% loss. The replicas have 12 threads each and share 16 of 32 vCPUs. One load process has the other 16 and all
connections, on one socket per thread. Its connections to the backups are therefore shared, which is kinder than 100,000 machines would be; its threads are not, with 6,250 connections each.

## The earlier gaps were those of the fastest connection

`bench/run takeover` reports the longest time in which a generator *thread* had no success. A thread has about 100 connections, so that gap ends with the first of them.
The new case times each call that was issued in the 50 ms after the fault. With 600 connections, the threads' gap was 97 to 99 ms, and the last call finished after 163 to 252 ms.

## A client thread with thousands of waiting connections never recovered

With 100,000 connections, 94.6% of all calls of a 15 s run failed, and a second takeover followed. A tenth of that on four CPUs reproduced the collapse, with the servers nearly idle.
The client threads ran only the resolvers' timers. Each waiting connection had one every 10 ms, a poll runs all due timers, and it serves four connections. From about 3,000 waiting
connections on, the timers were always due. Each of them also searched the seeds every 50 ms, and asked two backups and the primary every 200 ms.

10,000 connections on two client threads and one server thread, at 20,000 calls/s. The variants were switches in one binary, and each cell lists its runs.

| Variant | Failed calls in 10 to 12 s | Recovers |
|---|---|---|
| Before | 81% | No |
| Searches back off; ticks too, but only while no connection is open | 72% | No |
| The same with longer watches, and none while the primary has postponed the handshake | 71% | No |
| The last two rows, with ticks that back off in every stall | 13%; 11% | After 3 to 4 s |
| From here on with [fewer watches of slow shards](bugs/watches-overload-slow-shards.md), and nothing else | 69% | No |
| Ticks are as far apart as the stall is old | 24% | Yes |
| That, and no watch during a postponed handshake | 18%, 21% | Yes |
| That backoff, and ticks a quarter of the oldest call's age apart | 17% | Yes |
| All three | 11%, 7% | Yes |
| All three, and watches of up to 800 ms | 13% | Yes |
| **Chosen:** all three, with the two restrictions below | 17%, 14% | Yes |

The first guess was that only connections in a handshake tick needlessly. Open ones with slow answers kept the thread saturated by themselves.

Both restrictions give up some of the gain to keep the next failure short. A connection with new calls keeps its 10 ms, or one long call would delay the detection of a dead primary. And watches resume
once a HELLO is unanswered; a handshake counts as postponed for eight HELLOs, which can be 30 s.

Rarer ticks first broke two tests, because the search and the delay of a watch had relied on them. The locator now returns when it is next due.

## A regression in the detection of a dead primary

The change for slow shards had made a call count as stalled only once its connection is *silent*. A rare caller among hundreds probes so seldom that this takes up to 500 ms.
`crpc-simulate-zone --shards 1 --key-exchange-ms 0.11` showed it 20 minutes later; without the cost of key exchanges the probes are frequent, and nothing shows. A call is now also stalled after 30 ms
with an unanswered probe and no ack. That still precedes the end of an election.

| Clients, one server thread, 10,000 calls/s, one seed | 100 | 200 | 300 | 600 |
|---|---|---|---|---|
| Longest gap with silence alone, ms | 91 | 341 | 421 | 678 |
| Now | 91 | 103 | 103 | 156 |

## Figures

Milliseconds from the fault until half, 99% and all of the calls of the next 50 ms were served. Each cell lists its runs. Every audit was clean, and no unknown outcome stayed unresolved.

| Connections | Half | 99% | All | Failed, of the run's calls | Growth of the primary's RSS | Completion records | Snapshot, with 80 KB of balances |
|---|---|---|---|---|---|---|---|
| 100 | 78, 73 | 83, 78 | 86, 81 | 0 | 35 MB | 9 KB | 0.11 MB |
| 300 | 82, 83 | 92, 89 | 100, 181 | 0 | 40 MB | 25 KB | 0.14 MB |
| 600, with 100,000 sessions | 103, 107 | 117, 130 | 163, 252 | 0 | 44 MB | 49 KB | 0.19 MB |
| The same without loss | 100, 102 | 105, 109 | 107, 113 | 0 | 42 MB | 49 KB | 0.19 MB |
| 1,000 | 118, 115 | 137, 124 | 242, 256 | 0 | 42 MB | 81 KB | 0.25 MB |
| 3,000 | 130, 146 | 244, 233 | 311, 372 | 0 | 52 MB | 241 KB | 0.57 MB |
| 10,000 | 252, 294 | 475, 454 | 922, 684 | 0 | 82 MB | 802 KB | 1.7 MB |
| 30,000 | 728, over 1 s | over 1 s | over 1 s; no failure after 2.1, 2.5 s | 0.14%, 3.6% of 9 s | 190 MB | 2.4 MB | 5.0 MB |
| 100,000 | 654, 993, over 1 s | over 1 s | over 1 s; no failure after 7.8, 7.0, 7.0 s | 22%, 19%, 18% of 14 s | 373 MB | 8.9 MB | 18 MB |

With 100,000, 8% of the calls were `unknown` at their deadline, and no run had a second takeover. Before the fixes, single runs had a slowest call of 199 ms with 600 connections, 218 with 1,000,
252 with 2,000, 461 with 5,000 and 604 with 10,000; with 30,000, 2.4% failed.

Alternating runs of the build before these changes and of the last one, in the same units:

| Connections | Build | Half | All | Failed, of 14 s | Further takeovers |
|---|---|---|---|---|---|
| 100 | Before | 78, 76, 76 | 86, 84, 92 | | 0 |
| 100 | After | 75, 76, 78 | 81, 85, 86 | | 0 |
| 600, with 100,000 sessions | Before | 109, 106, 107 | 203, 188, 236 | | 0 |
| 600, with 100,000 sessions | After | 99, 100, 107 | 145, 142, 147 | | 0 |
| 3,000 | Before | 149, 138, 142 | 357, 539, 498 | | 0 |
| 3,000 | After | 131, 144, 123 | 422, 468, 304 | | 0 |
| 100,000 | Before | over 1 s | calls failed until the end | 83%, 81% | 2, 2 |
| 100,000 | After | over 1 s | no failure after 8.9, 8.8 s | 25%, 17% | 0, 0 |

## What limits it

**The target holds for every connection up to about 100, and for 99% of the calls up to about 300.** Two things limit it, and both are in the wire format or in loss recovery.

1. **One key exchange per connection.** Each side needs 110 us. Ten server threads could make 90,000 per second, which would allow 4,500 connections in the 50 ms after the election, and 100,000 in 1.1 s.
   The runs make 14,000 to 20,000 per second, also at their start, with the client's threads saturated. A guess was contention for OpenSSL's locks. It explains little: a side took 105 us alone, 191 to 209 us on
   16 threads, and 160 to 171 us in 16 processes. A busy server thread gives key exchanges [a third of its time](handshake.md#bounding-the-work), which at 200 us would be 17,000 per second. That fits, but was not tested.
2. **Losses on a new connection.** Its probes are spaced by the delay of its handshake, and by the server's number of clients. A takeover has about eight datagrams per connection, so 600 connections lose about 50.
   That is the difference between 110 ms without loss and 142 to 252 ms with it.

The remedy for both is to send the calls on the connection that a client already has to the backup, or to resume with a ticket and without X25519. The first needs connections that can move between peers in the core,
and the second a new handshake. [The second was built later](resumption.md).
