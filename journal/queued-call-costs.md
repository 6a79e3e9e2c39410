# What a queued call costs, and bounded work per poll

**The problem.** A client with a backlog missed deadlines in two ways. Some events did work on every queued call in one poll. And a queued call cost so much more than a direct one that a backlog could outlive its cause:
after a pause of 150 ms, a thread with 400,000 calls/s, random timeouts and a tenth of its calls cancelled stayed at 22,000 to 45,000 calls/s for as long as the load lasted.

Figures are from a busy 32-vCPU AMD EPYC virtual machine, with requests of 256 B. "Before" is f9c9dc78.

## Cancellation

Each cancellation scanned its session's queue, with two hash lookups per call.

| Option | Result |
|---|---|
| Index a session's queue at its first cancellation | Not built. That first pass is as long as the backlog. |
| A hash table by session and id | Not built. With many sessions, each call would miss the cache twice more. |
| **Ids per endpoint, and a table in which eight consecutive ids share a bucket** | Chosen. A call's neighbours in its bucket are those in the list of deadlines, which it touches anyway. |

It costs a queued call 16 B and about 50 instructions, and a direct call nothing. The table grows in three steps to 512 KB. In the load above, three alternating runs on real sockets had 400,000 calls/s again within 0.25 s, and no failure
but the cancellations. Before, calls also ended up to 300 ms late. Calls that hold slots still have no index: a cancellation that finds no queued call causes one pass per poll over those of the peer.

## Deadlines

Calls in order of deadline go to a list, and all others went to a tree. Each insertion there missed the cache a dozen times. A backlog's calls now wait unsorted in a timing wheel, with buckets of 17 ms, and enter
the tree only in the last two of those, at most 1,024 per poll. Most leave the queue before that. Several ordered lists were rejected: they would not help deadlines that are passed on from other calls.

CPU time per call of client and server together on the simulated network, in ns, as median (worst) of three alternating runs; and callgrind's instructions:

| Calls | Before | After | Instructions before | After |
|---|---|---|---|---|
| Direct | 199 (202) | 200 (201) | 3,000 | 2,998 |
| Bursts of 100,000, one timeout | 366 (380) | 379 (382) | 4,493 | 4,419 |
| Four timeouts | 499 (535) | 435 (439) | 5,105 | 4,800 |
| Random timeouts | 1,051 (1,114) | 435 (487) | 5,231 | 4,920 |
| One timeout, 4,000 sessions | 483 (520) | 503 (518) | 4,448 | 4,390 |

Constructing the record in place and inlining `update_readiness` saved about 120 instructions, which pays for the index. The first version also made `release_slot` too large to inline, which cost direct calls 19.

## Still open: a backlog at peak load

**With one timeout, a queued call still takes 1,400 instructions more than a direct one, and twice the time.** No part dominates: 270 to build the record, 330 to link and unlink it, 230 for the limits, 250 for the turns of
sessions, 190 to move it to the window, and 170 to allocate and free it. During a drain, most new calls pass the backlog, and those functions have only about 15% of the thread's samples.

`crpc-ledger` with one generator thread, 46 connections and 7,682 sessions, and a server that pauses for 80 ms. Thousands of successful calls/s, median (worst) of five alternating runs, on machines that ran nothing else. Their
speed still varied by a half between runs. "Before" is 3a84595a.

| Series | Load | Before | After |
|---|---|---|---|
| A hashed index, and no prefetch of slab blocks over 1 KB | Closed loop, 75 x 167 x 1 | 1,162 (1,138) | 1,670 (1,143) |
| | Closed loop, 4 x 32 x 8 | 1,593 (1,291) | 1,581 (1,360) |
| | 900 offered | 796 (761) | 899 (846) |
| | 1,300 | 885 (791) | 934 (781) |
| | 1,700 | 1,279 (856) | 876 (811) |
| | 402 connections to a shard | 469 (317) | 474 (217) |
| As chosen: an index that rising ids walk in order, and the prefetch | 1,300 | 1,279 (1,016) | 1,047 (845) |
| | 2,000 | 1,192 (1,082) | 1,235 (1,102) |
| | 402 connections to a shard | 489 (332) | 545 (491) |

So no gain is shown for a drain, and a loss at the edge of the thread's capacity is not excluded: four of the five pairs at 1,300 in the second series were slower. The two changes between the series were not measured apart.

Counts show no cost that could explain such a loss. These are per call with one timeout, for client and server together on the simulated network, from callgrind with caches of 32 KB and 1 MB. "Before" is f9c9dc78.

| Queued calls | Instructions before | After | Misses of the 1 MB cache before | After |
|---|---|---|---|---|
| Bursts of 100,000 in 4 sessions | 4,458 | 4,410 | 28.5 | 28.9 |
| A standing queue of 100,000 in 4 sessions | 4,563 | 4,521 | 22.9 | 22.7 |
| Bursts of 100,000 in 7,682 sessions on 46 connections | 3,791 | 3,764 | 36.8 | 37.3 |
| A standing queue in those | 3,753 | 3,758 | 38.3 | 38.8 |

The index costs at most 0.7 misses per call, under 2%. In 11 alternating pairs of four such loads on a busy host, the median ratios of CPU time were 0.91, 0.92, 1.04 and 1.11, and single ones 0.65 to 1.42.
The run at 1,300 was not repeated. Its rates overlap widely, and in the first series the new build was the faster one.

| Not kept | Result |
|---|---|
| The slab that last got a free block serves the next one | Within the noise of 20% on the simulated network |
| Prefetching a call's neighbours in the list of deadlines | The same |
| Erasing a connection from the scheduler's tree without climbing to its header | That function kept 3% of the samples |

Not tried: queueing a connection's calls in wire format and in order of arrival, which would save the second copy and most links, but give up the sessions' turns.

**A saturated client with 402 connections to a shard** and 8 calls on each has a flat profile: the kernel has 38%, and no function over 4.3%. The largest was a cache miss on each call's `on_resolution`, which is now prefetched.
That function fell from 4.0% to 1.7%, and its caller rose from 1.8% to 3.0%.

## Work per poll

| Event | Before | Now |
|---|---|---|
| A balancer moves calls | All, each out of and into the deadlines' tree | 1,024 per poll of the endpoint, and they keep their index entries |
| The server is down, or refuses the handshake | All fail | 256 per poll |
| The session closes | All fail | 256 per poll, and none takes a slot meanwhile |
| Calls are too late or too large to be sent | All that are, at the front of the queues | 256 per poll |

Backlogs of up to 2,048 calls still take one poll. A `QueueSweep` remembers the range of calls that are to fail. They stay queued until it reaches them, so each can still expire on time, or be sent if the server has returned.
Moving them to a list of failures at once was rejected: that is a pass over cold memory, and their callbacks would run in the order of the queue and not of the deadlines. With callbacks of 10 us,
the last of 40,000 calls of a closing session ended 380 ms late, and now ends under 6 ms late.
At first, a call of a closed session that expired, failed early or was cancelled before the sweep reached it got that status, against the promise of `Session::close`. It now ends at the same time, but as `closed`.

A takeover requeues only calls that held slots, and a redirect moves no queued call, so neither grows with the backlog.

**Still proportional to the backlog:** reducing a server to its share of the endpoint's queue, once, when a second server needs room; the first poll after a pause of the thread, which ends all overdue calls on purpose; and
the search for the oldest large request among those of several priorities.

**Tests.** `BacklogWorkTest`, and the `BacklogExpiryTest` cases with unordered deadlines.
