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

A takeover requeues only calls that held slots, and a redirect moves no queued call, so neither grows with the backlog.

**Still proportional to the backlog:** reducing a server to its share of the endpoint's queue, once, when a second server needs room; the first poll after a pause of the thread, which ends all overdue calls on purpose; and
the search for the oldest large request among those of several priorities.

**Tests.** `BacklogWorkTest`, and the `BacklogExpiryTest` cases with unordered deadlines.
