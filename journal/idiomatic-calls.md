# Generated stubs, coroutines and the default slots

## Problem

With Protocol Buffers stubs and coroutines on both sides, 512 outstanding calls reached 0.29 of the rate of raw callbacks. With 64 or
96 calls on the default 32 slots, the rate could fall to a third of that with 32. And when one shard paused, the transfers that
waited for it took all 32 slots of a frontend's session to the gateway, which stopped the transfers to every shard.

Figures are from `crpc-bench-closed-loop` on a busy 32-vCPU AMD EPYC virtual machine: thousand calls/s, median (worst) of three
alternating runs of 0.3 s, unless stated.

**Roofline.** A raw call of 16 B costs the client 143 ns. Sizing, writing and parsing the smallest message in libprotobuf add about
45 ns by the profile, so even a free coroutine would reach only 0.76. With 256 B each way, a raw call costs 300 to 590 ns, depending on whether the two
threads share a cache, and the `bytes` fields add two allocations and copies per side.

## More calls were slower

The guess was the cost of the session's queue. It is about 100 ns per call. The cause was the idle policy: a larger batch keeps the peer
waiting for more than the 17 us that the spin budget earns, both threads start to block, and the round trip grows from 14 to 70 us.
With `busy_poll`, an overloaded session ran at 897k instead of 283k to 443k calls/s. Each call of a batch beyond the first now earns 1 us of
spinning. Credit for busy time was rejected on paper: 20 us handlers at 10,000 calls/s would spin all the time.

| Stubs and coroutines, 32 slots | Before | With the credit |
|---|---|---|
| 96 calls of 16 B | 815 (396) | 824 (823) |
| 4,096 calls of 256 B | 204 (68) | 596 (458) |

## The cost of a call

| Stubs and coroutines | Raw | Before | After |
|---|---|---|---|
| 32 calls of 16 B | 1,775 (1,758) | 866 (853) | 1,180 (1,166) |
| 512 calls of 16 B, 1,024 slots | 7,076 (6,744) | 1,821 (1,811) | 3,668 (3,607) |
| 512 calls of 256 B, 1,024 slots | 1,695 (1,692) | 1,003 (1,001) | 1,550 (1,511) |

Both sides were near their limit, so their changes were measured only together.

- **Server.** Every coroutine handler was deferred before it started, which took a `DeferredCall`, a side-table entry and a release,
  besides three frames and a shared reference count. One that returns a `Task<Response>` is now deferred only if it suspends. `co_return`
  moves the message once instead of three times, and it is encoded into the datagram. A coroutine that takes the call as a parameter
  is still deferred at once: it can pass the call to another thread at any time.
- **Client.** The awaitable held a whole `CallOptions` and four owning members, and copied each response into a new `Buffer`. The rare
  members are now behind one pointer, and a small response goes into the space of the encoded request.

## Default slots

| Option | Result |
|---|---|
| 1,024 slots | Four times the rate of one deep session. But a burst of 500 calls with 20 us handlers then leaves as one batch, which the server cannot interrupt: 11% of another client's calls with 10 ms timeouts failed (`bursts-beside-light-client`). By the server's memory rule, more than 64 concurrent responses of 4 MB would be refused, and a `credit_count` below 1,024 became an error |
| Split long batches in the server, or bound the calls per batch by their measured time | Not built: another estimator, and it would leave the large responses |
| 32 slots, plus one per deferred call up to 1,024 (chosen) | A deferred call costs the network and the server's thread nothing. Inline handlers see what they saw before |

A session that needs more than 32 inline calls per round trip still has to set `slot_count`. A session's queue now holds 16,384 calls,
because a pause of 20 ms at 300,000 calls/s overflowed 4,096. The worker pool's queue holds 65,536, as many as `max_deferred_calls`,
because five default sessions could otherwise fill it.

The test that a `slot_count` of zero is an error went with that rule.

## Result

Default options, after all of the above. The ratio is that of the last two columns.

| Outstanding calls, attachment | f66760e, raw | f66760e, stubs | Raw | Stubs | Ratio |
|---|---|---|---|---|---|
| 32, none | 1,656 (1,645) | 760 (746) | 1,611 (1,570) | 1,060 (1,052) | 0.66 |
| 96, none | 1,411 (1,289) | 118 (91) | 1,387 (1,375) | 943 (929) | 0.68 |
| 4,096, none | 1,352 (1,319) | 102 (82) | 1,495 (1,456) | 800 (747) | 0.54 |
| 32, 256 B | 1,149 (1,127) | 778 (773) | 1,150 (1,097) | 852 (831) | 0.74 |
| 96, 256 B | 674 (227) | 58 (49) | 1,021 (1,010) | 607 (607) | 0.59 |
| 4,096, 256 B | 1,049 (425) | 151 (146) | 898 (787) | 555 (366) | 0.62 |
| 4 requests of 4 MB | 0.446 (0.396) | 0.390 (0.389) | 0.509 (0.446) | 0.440 (0.382) | 0.86 |
| 4 responses of 4 MB | 0.503 (0.423) | 0.370 (0.366) | 0.436 (0.420) | 0.336 (0.310) | 0.77 |

The rows with 256 B and a queue lost a further fifth because queued calls kept a batch from being split in two. With that corrected, in
a later series, stubs ran at 1,013 (1,012) with 32 calls, 930 (910) instead of 767 (767) with 96, and 643 (642) with 4,096; raw calls at 1,410, 1,290 and 1,255.

What remains: 32 slots make the two threads take turns, so the work of both sides and of the queue adds up. Thousands of coroutine frames
and queued requests no longer fit the L2 cache. For a 4 MB response the handler copies the bytes into the message and libprotobuf copies
them out, where a raw handler copies once. The list for queued calls in order of deadline, instead of a tree, was within the noise
(0.90 to 1.24 in six raw shapes).

## Slots that follow the server's speed

32 slots halved the rate of 512 outstanding calls. Stubs with 256 B, in M calls/s, two runs: 0.9 to 1.0 with 32 slots, 1.1 to 1.3 with 64, 1.6 to 1.7 with 128, and 1.8 to 2.0 with 1,024.
A larger constant has the costs in the table above. So a default session now adds a slot for each small response that arrives within 200 us of the base round trip while calls are queued.
Each response later than 400 us removes one, and so does any other outcome. The extra slots are at most twice the calls in flight, so an idle session has 32 again, and a session with large responses has none.

The trade-off is the wait of another client on the same server thread. Cells are its p99 in ms, and the rate of the deep session in thousand calls/s; three runs of 0.2 s.

| Slots | 2 us handler | 20 us handler | Stubs with 256 B, relative |
|---|---|---|---|
| 32 | 0.14 to 0.19; 350 | 0.8 to 1.2; 43 | 0.5 |
| 1,024 | 1.1 to 2.8; 448 | 36 to 43; 47 | 1.0 |
| Added below 400 us, and otherwise removed (a1d41142) | 0.9 to 1.3; 404 | 0.7 to 1.1; 44 | 1 |
| The same with 250 us | 0.31 to 0.41; 361 | | 0.98; 0.89 with a handler of 0.3 us |
| The same with 100 us | 0.19 to 0.25; 346 | | 0.82 |
| Added below 200 us, removed above 400 us (chosen) | 0.44 to 0.86; 369 | 0.9 to 1.1; 39 | 1.07; 1.01 |

With one threshold, the doubling overshot it, and the slots then fell to 32. The other cost is that a server's crash leaves more outcomes unknown.
A server's memory per session does not depend on the slots. With 1% loss, five shapes kept 0.97 to 1.05 of their rate at a1d41142. The simulated overload and incast tests pass unchanged.
`crpc-ledger load` sets its slots, so its scenarios say nothing about this rule.

| Other change, by itself | Gain | Kept |
|---|---|---|
| [Callbacks are postponed](slot-refill.md) whatever the session's own slots | 1.23 with 4,096 calls of 256 B, 1.30 with 16,384; 0.97 with 16 B | Yes |
| As a bound: every allocation of both sides comes from a free list, also those of libprotobuf | 1.06 with 256 B, 1.01 with 16 B, in 21 pairs | No. A third of them are the library's |

**Against 5dc1139,** stubs with 512 calls reach 2.18 times the rate with 256 B and 2.37 with 16 B (seven runs on an idle, slow host at 8ea48727; worst runs 885k and 422k with 256 B).
At 8a2c98d5 on a faster, busy host it is 2.0 and 2.5, in 21 pairs. At d18cd102 on another idle host it is 1.97 (1.49M, worst 1.36M, against 755k) and 2.51, in nine runs.
So with 256 B the target of twice the rate is only just reached, and not on every host.

The profile is flat: of each side's time, the kernel has about 20%, the cipher 10%, and libc and libprotobuf 20 to 25%.
Raw callbacks gained more, so stubs now have 0.54 to 0.67 of their rate, and the scenario's limit of 0.7 is missed. So is its check that more calls are no slower: 4,096 coroutine frames do not fit the cache.
