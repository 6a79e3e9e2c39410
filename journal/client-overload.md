# An overloaded client thread

## Problem

One application thread offered calls of 256 B at a fixed rate to a `Client` with one thread and 400 sessions to one echo server.
With plain sessions, goodput fell from 700k calls/s to 185k as the offered load rose to 5M. With retrying sessions at 700k, it
was 8k, calls ended up to 3.2 s after their deadline, and one poll took 1.9 s.

A poll took up to 1,024 calls from the ring but admitted 16 KiB, about 60 calls, from the sessions' queues. Once one call was
queued, all later ones were too, so the thread spent its time filling queues and refusing the excess. `IntakeLimit` was meant to
prevent that, but it never went below 320 calls, and it compared a connection's wake time with the call's submission time. After any
wait in the ring no connection looked due, and no overflow was counted. Each cancellation also drained the whole ring.

Figures are from three vCPUs of a busy 32-vCPU AMD EPYC virtual machine, in runs of 2 or 3 s.

## Options

| Where the excess waits | Result |
|---|---|
| In the sessions' queues, with a feedback loop on the intake (before) | See above |
| In the sessions' queues, with the producers refusing by each server's queueing delay | Not built. Every call would pass through up to 100 MB of cold memory and wait 0.3 s |
| In the ring: a poll stops once 16 calls have overflowed a connection that is due (chosen) | No controller and no state. Calls stay in the cache, and the ring is the only queue |

The price is that a burst beyond `ring_bytes` is refused although the sessions' queues have room, if the thread is the bottleneck.

The ring then needs what any standing queue needs:

- **Admission by predicted wait.** With a timeout below the ring's 4 ms, every call would reach the head just too late. Refusing by
  the age of the oldest record was rejected on paper: at ten times the capacity, the ring holds 2.5 timeouts of work by the time that
  age reaches a quarter of one. The thread publishes its drain rate instead.
- **Expiry in the ring,** because a prediction is no guarantee. The thread reads ahead only while there is a backlog, and keeps the
  earliest deadline of each 16 KiB. A call's id is its ring position, so a cancellation finds it directly.

## Each change

Goodput in calls/s. Each row adds to those above it.

| Change | Load | Before | After |
|---|---|---|---|
| Intake stops at an overflow; bounded tasks; the ring's admission and expiry | plain, 1.2M offered | 489k | 1.20M |
| | plain, 2M | 406k | 2.00M |
| | plain, 5M | 185k | 2.56M |
| | plain, 2M, timeout 10 ms | 89k | 1.99M |
| | plain, 5.8M, timeout 3 ms | | 2.08M |
| The same, with one retry budget per thread | retrying, 700k | 8k, 3.2 s late | 252k, none late |
| | half retrying, a tenth cancelled, timeout 100 ms | 111, 0.8 s late | 369k, none late |
| Retried calls in a table that reuses their memory, not a hash map | retrying, 700k | 252k | 686k |
| | retrying, as fast as one thread submits | 251k | 765k to 1.12M |
| A mutex that spins before it blocks | one retrying session with 1,024 slots, 600k | 210k | 308k |
| The table's spare objects follow the number in use, instead of 64 | the same | 308k | 600k |
| The submitting thread refuses while the session's queue is full | one session with 32 slots, 6M | 242k | 307k |
| A retried call completes without the session's mutex | one retrying session with 32 slots, 1M | 418k | 950k |
| | with 1,024 slots, as fast as one thread submits | 623k | 3.0M |

The last two rows are single runs, and the host's placement of the threads moves them by a factor of two.

A retried call had cost 4 us: three allocations that one thread made and another freed, and four cache misses to erase a hash node.

Wrong guess: the refusals on the endpoint's thread were taken for the cause of the low rate with 32 slots. Most of it was that both
threads blocked between round trips ([idiomatic-calls.md](idiomatic-calls.md)).

## One overloaded retrying session

With the default 32 slots, such a session still fell from about 700k calls/s to between 170k and 550k at 2M offered, and to 50k in the worst
runs. The first guess, two cache lines of the session that both threads write, was only part of it. `perf` showed three causes:

1. **Retries grew with the offered load.** Refused calls refill the server's budget, so it allowed 200k retries/s at 2M offered. The
   thread's budget charged only a call's first retry: the full queue refused that retry on the endpoint's thread, where further ones
   were free. Each takes a continuation, a timer, a `getrandom` call and the session's mutex.
2. **The submitting thread was saturated,** at 0.8M to 1.4M calls/s. Before a refusal it took the session's mutex three times, read the clock
   twice and copied the request into an object from the endpoint's thread. That contended with the completions.
3. **With 32 slots, goodput is 32 calls per round trip,** and a round trip includes the cache misses of all 32 completions, one after another.

The thread's budget now also charges retries on the endpoint's thread while the session's queue is full. If it is used up, `OverloadGate` lets
the retrying session refuse a call first, with no copy and without its mutex. Calls with `record_timing`, and refusals by the ring, keep the longer path.

Goodput in thousands of calls/s: median (range) of five alternating runs of 1 s, with a timeout of 100 ms, at a load average near 80.

| Change | Offered | Before | After |
|---|---|---|---|
| The budget and `OverloadGate`, not measured separately | 2M | 355 (168 to 435) | 483 (464 to 594) |
| Prefetches: the `RetriedCall` at completion, a queued call two entries ahead, its `CallExtras` | 2M | 483 (464 to 594) | 642 (487 to 713) |
| All, in a later series | 700k | 590 (409 to 655) | 675 (502 to 695) |
| | 900k | 343 (250 to 819) | 639 (541 to 799) |
| | 2M | 414 (177 to 534) | 536 (487 to 589) |
| | 5M | 349 (311 to 491) | 480 (459 to 597) |

The prefetches' gain is within the variation between series. The submitting thread's time per call, at its highest rate, fell from 930 ns to 440 ns;
a quarter of those calls are admitted, and a plain session takes 170 ns. With 400 sessions the differences were within the noise: 1,255k before and 1,217k after
for retrying sessions, and 2,990k and 3,255k for plain ones.

The target of 80% of the peak is missed: 2M offered keeps 79% of the best median and 5M keeps 71%, and against the best single run, 896k, they keep
60% and 54%. The third cause remains. Variants at 2M offered, four runs each:

| Variant | Goodput |
|---|---|
| Defaults | 464 to 569 |
| `max_queued_calls` 1,024, so that the queue fits the cache | 480 to 533 |
| No retries (`budget_burst` 0) | 486 to 711 |
| `slot_count` 256 | 1,024 to 1,228 |
| A plain session | 836 to 1,005 |

Giving each thread its own completion counter in the measuring program changed nothing either. A completion still misses on the `RetriedCall`, which the submitting
thread wrote, and on the session's reference count. Not built: prefetching the `RetriedCall` at transmission, which needs the engine to know a callback's state.

## Two producers

`bench/run overload/retrying` now measures that session, with two submitting threads. They were saturated before the endpoint's thread, and fell hundreds of milliseconds
behind their schedule. Goodput in thousands of calls/s and p50 from the scheduled arrival, as medians of five to seven runs of 0.4 to 0.6 s on a busy machine. Each row is a series of its own.

| Change, by itself | Offered | Goodput | p50, ms |
|---|---|---|---|
| [Callbacks after the refill](slot-refill.md), with the `RetriedCall` prefetched | 2M | 561 to 615 | 42 to 39 |
| No cache miss under the session's mutex, and no second lock; refusals counted in eight stripes | 2M | 655 to 593 | 157 to 74 |
| | 4M | 580 to 594 | 315 to 89 |
| `OverloadGate` also covers a full ring | 2M | 434 to 455 | 61 to 42 |
| | 5M | 444 to 472 | 149 to 46 |
| All three, twelve runs | 700k | 553 to 675 | 19 to 2.7 |
| | 2M | 457 to 464 | 171 to 44 |
| | 5M | 416 to 516 | 472 to 60 |
| Dropped: a full queue grants the producers 1,024 calls at a time | 2M; 5M | 354 to 379; 363 to 343 | |
| Dropped: the same, keeping that queue at 512 calls | 2M; 5M | 354 to 329; 363 to 366 | |

The wrong guess behind the last two was that the backlog is in the session's queue. In the slow runs it is in the ring, because the thread itself is the limit.

With the machine to itself, seven runs of 1 s: the peak is 698 (worst 533) at 700k offered, and 900k to 5M offered keep 566 to 648 (worst 424), or 81 to 93%. That is at the edge of the target.
Single runs sustain 900k, and the medians are 63 to 72% of that. On a host at half of this speed, both builds had about 270 at 2M and 5M offered, against 290 to 500 at 500k.

## Tests

`IntakeLimitTest` went with its class. `client_overload_test.cc` checks the order of events rather than times; to make the client's
thread the bottleneck on any machine, one test polls the server from that thread.
