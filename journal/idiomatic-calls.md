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
