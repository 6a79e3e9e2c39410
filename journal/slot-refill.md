# Refilling a session's slots before its callbacks run

## Problem

With 32 slots and thousands of outstanding calls, [generated stubs with coroutines](idiomatic-calls.md) reached about half of the rate of raw callbacks.
A profile showed both threads polling empty sockets for most of the time. The client ran all 32 callbacks, with the cache misses of their
coroutine frames, and only then sent the next 32 calls, although those had been queued all along.

**Roofline.** One call's round trip takes 12 us on loopback, so 32 slots allow 2.6M calls/s. Whatever runs between an answer's arrival and the next
transmission adds to that round trip. The callbacks need not.

Figures are thousands of calls/s from `crpc-bench-closed-loop` on a busy 32-vCPU AMD EPYC virtual machine: median (worst) of runs of 0.1 to 0.15 s in random order.

## Each change

Stubs and coroutines, seven runs. Each row adds to those above it.

| Change | 96 calls of 16 B | 4,096 calls of 16 B | 4,096 calls of 256 B |
|---|---|---|---|
| None | 1,555 (1,214) | 964 (731) | 616 (602) |
| If a full refill is queued, the responses are copied, and their callbacks run after the transmission | 1,811 (1,536) | 1,475 (981) | 612 (381) |
| A call that is queued behind another does not reschedule its connection | 1,872 (1,840) | 1,608 (1,237) | 589 (528) |
| The frame of the coroutine after the next is prefetched (chosen) | 1,885 (1,525) | 1,876 (1,167) | 806 (781) |
| Dropped: each callback also prefetches one queued call | 1,905 (1,523) | 1,853 (1,338) | 785 (631) |

Raw calls of 16 B gain too: from 1,951 to 2,201 with 4,096 outstanding. Raw calls of 256 B do not, because their batch already leaves in two halves.

A callback can no longer cancel the calls that take the slots of its batch before they leave. With several slots, any other answer could always release one of those.
A session with one slot keeps the old order. So do timed calls, and endpoints with over 128 calls in flight, which have other work to overlap.

| Dropped | Result |
|---|---|
| Two half batches for short calls too | Raw calls 0.76 to 0.90 of before, stubs 0.95 to 1.06 |
| One batch instead of two halves while calls are queued | Raw calls of 256 B 1.03 to 1.17, stubs 0.90 to 1.28: within the noise |
| A callback prefetches its own frame, so that the engine needs no hook | 1.27 with 4,096 calls of 16 B, against 1.49 for prefetching two calls ahead, in different series |
| Prefetching six calls ahead | 0.92 to 1.07 of two |
| A cache of coroutine frames per thread | 0.98 to 1.04 |

## Result

`bench/run idiomatic --runs 5 --seconds 0.2` with the machine to itself: stubs' rate, and its ratio to that of raw callbacks.

| Outstanding calls | 32 | 64 | 96 | 512 | 4,096 | 16,384 |
|---|---|---|---|---|---|---|
| 16 B | 1,640; 0.72 | 1,870; 0.81 | 1,840; 0.80 | 1,710; 0.77 | 1,440; 0.70 | 1,500; 0.81 |
| 256 B | 1,170; 0.92 | 993; 0.77 | 1,100; 0.84 | 956; 0.74 | 781; 0.64 | 751; 0.63 |

On a host at half of this speed, in four alternating pairs, 16 B calls from 4,096 outstanding on rose from 0.39 to 0.68 of the raw rate to 0.58 to 0.78, and 32 calls had 0.52 to 0.77 in both builds.
There, 96 and 512 calls of 256 B were 10 to 20% slower than before. 25 pairs on the first machine did not confirm that: 1.02 and 1.06 for stubs.
With 32 calls nothing is postponed. In 31 pairs on the busy machine, stubs of 16 B had 0.96 of their earlier rate, which is 0.66 of the raw one, and those of 256 B 1.03.

Still missed:

- **32 calls of 16 B** are at the edge: 0.66 to 0.72 on this machine.
- **Thousands of calls of 256 B** stay under 0.70, and thousands of calls are a fifth to a third slower than 64. The client's thread is now the limit. Each coroutine has a frame of over 1 KB
  and its own request message, which have left the cache when it resumes. The raw callers share one request.
- **4 MB responses** are unchanged, at 0.51 to 0.69 in three series. `memmove` is 2.6 times as long per call on the server, and the client copies once more to parse. The
  pull window covers a tenth of one such copy, so the other thread presumably waits for each. Not built: sending a `bytes` field from the message itself, which needs responses of several segments.

## Tests

The simulator's watermark, slot and credit checks took a callback as the proof that the client has an answer. They now also accept a delivered
small response, and fail unless that many callbacks run within the same poll.
