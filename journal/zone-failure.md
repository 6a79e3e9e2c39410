# The failure of a zone, with 102 and 400 shards as processes

**The question.** A third of all replicas die at once, with etcd's leader, and return empty. Does every gap stay within 250 ms more than `election_timeout`, without a takeover
in a healthy shard? Only 6 shards had been tried. All runs below are `bench/run zone` on an otherwise idle machine with 32 vCPUs: etcd has 8, the replicas 23 and the load one.
etcd's election timeout is 100 ms, its data is in memory, and 1% of crpc's datagrams are lost.

## The replicas made etcd collapse

The first invocation ended because `crpc cluster status` got no answer from any member, not even to its SYNs. One of two more reproduced that, and so did the only one with 400 shards.
The output does not show in which phase each collapse began.

Two layers repeated requests. The HTTP client sent about 17 copies of a request within its 2 s, each on a new connection. Above it, a replica submitted the same request again
every 50 to 250 ms. Against members that accept connections and answer nothing, one process sent 190 requests in a second. So an etcd that was slow for a moment got many times its usual load,
which kept it slow. The [first design](configuration-stores.md#etcd) had counted the copies of one request only.

| Change | Reason | Requests of a stalled process in 1 s |
|---|---|---|
| Before | | 190 reads, or 189 swaps |
| Equal requests share one schedule of copies | A caller's repetitions add nothing. A caller is answered only by a copy that left after its call, or a read could miss a write that it knows | at most 30 swaps |
| A member gets one copy of a read at a time | Only writes are dropped on their way to a dead leader. A read is repeated or refused by etcd itself | at most 3 reads |
| A read is hedged after twice the latest latency | A fixed 10 ms triples the load of members that are slow because of their load | |
| A write skips a member that has not accepted its connection, and repeats after 25 ms instead of 50 | Otherwise a third of the remaining copies would go to the dead member | |
| Keepalives every 20 s instead of 5 | With 1,200 replicas they would be 480 requests per second | |
| Above 100 shards, a replica reads its record every 10 ms per shard | etcd took one core for 306 replicas, and so would take four for 1,200. It takes 1.1 to 1.2 | |

The changes were not run apart on processes. The first two have tests that count requests. Together they ended the collapses: 3 of 4 invocations before, and none in the 11 runs since.

The last one departs from the design's "about once a second". Safety never depended on the poll, and a message that mentions a newer record still causes a read at once.
The price is that a lost store shows in `store_error` later: after up to 4 s with 400 shards, and 41 s with 4,096.

## Where the gap goes

The times are milliseconds from the fault. A cell of three has the time by which half, 90% and the last of the failed shards had got there. *Swap* is when a backup learned that its
swap had landed. *Success* is the first response to the client.

| Shards | The dead etcd member | Build | etcd has a leader | Swap | Success | Longest gap | Healthy after the return |
|---|---|---|---|---|---|---|---|
| 6, on 4 CPUs | Leader | Before | 146 | 166, 171, 171 | 169, 171, 171 | 171 | 365 |
| 102 | Leader | Before | 141 | 169, 205, 205 | 182, 209, 210 | 210 | 689 |
| 102 | Leader | After | 259 | 270, 282, 291 | 293, 301, 307 | **315** | 989 |
| 102 | Leader | After | 153 | 175, 193, 197 | 180, 197, 201 | 199 | 844 |
| 102 | Leader | After | 256 | 266, 269, 271 | 289, 292, 293 | **305** | 1,021 |
| 102 | Leader | After | 143 | 165, 170, 170 | 182, 185, 186 | 190 | 847, the mean of this run and the next |
| 102 | Leader | After | 286 | 309, 327, 334 | 316, 330, 338 | **338** | |
| 102 | Follower | After | | 63, 71, 90 | 84, 88, 90 | 91 | 871 |
| 102 | Leader, election timeout 1 s | Before | 1,107 | 1,319, 1,330, 1,360 | 1,338, 1,353, 1,376 | 1,377 | 773 |
| 102 | The same | After | 1,233 | 1,510, 1,519, 1,524 | 1,515, 1,528, 1,532 | 1,532 | 1,047 |
| 102 | The same | After | 999 | 1,219, 1,253, 1,255 | 1,229, 1,264, 1,264 | 1,265 | 1,012 |
| 400 | Leader | After | 152 | 194, 238, 281 | 306, 323, 384 | **374** | 5,950 |
| 400 | Leader, election timeout 1 s | After | 1,034 | 1,097, 1,187, 1,236 | 1,141, 1,216, 1,263 | 1,258 | 5,321 |
| 400 | Leader | After | 107 | 185, 248, 274 | 285, 301, 308 | **394** | 5,846 |

No call failed or stayed unknown, and every audit was clean. No run with 102 shards had a takeover too many. Those with 400 had 0, 1 and 3, but their replicas kept 20 of their 23 CPUs busy even
before the fault. They have an `election_timeout` of 120 ms, and so a target of 370 ms. Their median latency was 7 to 20 ms, and shards without a takeover had gaps of 300 to 340 ms,
so they measure the machine more than the protocol.

| Phase, 102 shards | Time | What the replicas do |
|---|---|---|
| Detection | 50 ms, hidden behind the next phase | Wait |
| etcd's election | 141 to 153 ms, or 256 to 286 | Wait. The second group is probably a second round after a split vote; etcd's logs were not kept |
| The next copy of the swap, and the swap | 10 to 22 ms for half, up to 48 for the last | Wait: copies are a quarter of the swap's age apart |
| Seal, first commit, the client's handshake and resolution | 5 to 23 ms | The one client thread makes 34 handshakes in turn |

**The limit** is etcd's election plus about 5 ms for the round trips. The last shard is 35 to 55 ms behind that. The last shards were those whose next copy of the swap was due latest.

**The target is missed whenever etcd needs over 250 ms,** which no change of ours can shorten.

Copies at an eighth of the swap's age, and at least 12 ms apart, were tried with 6 shards on 8 CPUs of a shared host (`bench/run zone/small`, six alternating runs each). That changes two constants of `HedgedHttpClient`.

| Copies | From etcd's new leader to the last swap, ms | etcd's election, ms |
|---|---|---|
| A quarter of the age | 2, 4, 7, 17, 21, 41 | 100 to 254 |
| An eighth | 2, 4, 6, 7, 9, 13 | 97 to 234 |

That saves 8 ms on average, and 4 and 7 ms were left after the two longest elections even with a quarter. It doubles the writes that etcd applies after its election, which with 400 shards already takes 130 to 200 ms,
and copies have made etcd collapse before. It was not measured at that size, and not adopted.
`GapIsAtMost300MillisecondsIfTheStoreNeedsASecondElection` is the expected failure.

## Idle cost

306 idle replicas took 8.3 to 10.3 cores, 3% each. A primary sends heartbeats every 5 ms, and each wakes two threads of a backup. That is small with one replica per machine, and was left alone.
It is why 400 shards need a longer `election_timeout` to fit on one machine.
