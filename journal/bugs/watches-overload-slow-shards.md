# Clients that watched for a takeover overloaded shards that were only slow

**Found** in the first run of replicated shards on separate machines ([where the time goes](../where-the-time-goes.md)). 39 shards on two-core machines had 600 client
endpoints each. Under a closed loop they answered one request for the shard map per two calls, and made a third of their later rate.

**Cause.** A client asked both backups for a new primary whenever its oldest call was the same at two ticks of 10 ms. That suits a few busy connections on loopback. Among 600
clients each has only a few calls at a shard, and on this path they take over 10 ms under any load. A watch costs two deferred calls and their polls. It lengthened the queue that caused it.
Two further sources did the same: a connection that was not open within 10 ms, and the search at the seeds, which repeated every 50 ms for as long as a shard was unreachable.

**Fix.**

1. A call counts as stalled after 10 ms only if its connection is silent, which the core judges by the connection's own PTO. Otherwise it must be 1 s old.
2. A new connection waits 10 ms longer for each other shard to which the session is connecting.
3. Searches are half of the stall apart, from 50 ms to 1 s.

Each shard ran 38,400 calls, 8 at a time on each connection, with a timeout of 2 s. The variants were switches in one binary, and each cell lists its runs.

| Rules | Half of the shards finished, s | Requests for the map per machine | Calls per datagram | Failed calls |
|---|---|---|---|---|
| None | over 7, twice | 20,644; 21,195 | 2.1 | 45,152; 40,569 |
| 2, 3 and a later refresh | 6.75 | 20,589 | 2.1 | 1,598 |
| 1 | 4.15 | 3,589 | 3.7 | 11,708 |
| 1 and 3 | 3.40 | 1,800 | 3.6 | 3,327 |
| 1, 3 and a later refresh | 3.50 | 1,689 | 3.7 | 4,619 |
| **1, 2 and 3** | 2.90 | 1,369 | 3.7 | 1,299 |
| All three and a later refresh | 3.10; 3.30 | 1,198; 1,212 | 3.7 | 1,041; 1,967 |

The remaining failures were at two or three client machines whose core was full.

**Cost.** A client that starts with an outdated map, while many of its primaries are dead, looks for their successors 10 ms later per dead primary. One whose replicas have all
moved finds them up to 1 s later. The gap of `bench/run takeover/kill takeover/no-output` at 2.4M calls/s did not change: 76 to 82 ms before and 74 to 80 ms after, in four
alternating runs of each.

Rule 1 also made rare callers notice a dead primary up to 500 ms late, and [was amended](../many-connections.md#a-regression-in-the-detection-of-a-dead-primary).

Rule 1 as first written also delayed takeovers among hundreds of rare callers, whose connections probe so seldom that they count as silent only after up to 500 ms. That benchmark does not show it.
26bbbae7 corrects it: a call is also stalled after 30 ms with an unanswered probe.

**Not kept.** A later and rarer refresh of the addresses, 75 ms per shard, gained nothing. A delay that doubled after each needless watch was tried only on one-core machines, where every variant collapsed.
It would also lengthen the next real gap.

**Tests.** `WatchTest` in `sharded_test`: three cases failed before the fix, and one bounds the cost. Rule 1 hid the seeded bug `old-call-is-a-stall` from its test, so
`OldBacklogThatProgressesCausesNoWatch` now catches it.
