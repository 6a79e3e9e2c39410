# Handing calls between threads in Client and Server

## Problem

A client machine issues 3.3M calls/s to 400 servers on at most 12 cores: 3.6 us of CPU per call, most of which the kernel
needs. A connection per application thread would undo batching, so calls must cross to the thread that owns the connection.
The floor for that is moving the call's cache lines once: three for a 32 B request, eleven for 512 B.

All figures are from `crpc-bench-api` on six vCPUs of a 32-vCPU AMD EPYC virtual machine whose load average was 20 to 30.
Variants ran alternately, and every run is listed. Differences under about 30% in a rate are noise. The commit "Add
experiment switches for Client and worker hand-off" (bbbd044) has the variants that were dropped.

## Submission

| Option | 512 in flight, 32 B, M calls/s | Fan-out to 66 servers, 550k calls/s offered |
|---|---|---|
| `Endpoint::post_task` per call: mutexes and three allocations | 2.2, 2.3, 2.4 | 56k, 108k, 123k verified, the rest failed; producer 0.6 cores |
| Multi-producer byte ring, one compare-and-swap per call | 1.5, 2.7, 2.9 | 549k, 550k, 551k, no error; producer 0.3 cores |

The closed loop hid the difference and the open loop showed it. Why the task queue collapsed so far was not analyzed.

The ring has variable-size records, because fixed slots for a whole datagram would be 1.7 KB each. A ring per producer would
save the compare-and-swap, but was not built: a single order lets `cancel`, `close` and the release of a session be ordinary
tasks that first drain the ring to a recorded position. They therefore work when the ring is full, and a record needs no
reference count on its session. The price is that a producer preempted between reservation and commit delays later records.

A profile at 1.6M calls/s put 29% of the endpoint thread's user time in `memmove`, which is where it first reads the
producer's cache lines. Prefetching 2 KB ahead, by itself:

| | Without | With |
|---|---|---|
| 512 in flight, 32 B, M calls/s | 3.0, 3.1, 3.1, 3.5, 3.8 | 3.9, 4.3, 4.5, 5.1, 5.6 |
| 64 in flight, 512 B, M calls/s | 0.81, 0.83, 0.86, 0.90, 1.27 | 0.96, 0.98, 1.01, 1.23, 1.43 |
| Saturated fan-out, 2 endpoint threads, M calls/s | 2.0, 2.3, 2.4, 2.4, 2.9 | 2.3, 2.5, 2.5, 2.5, 2.5 |

## Waiting

p50 in us with one call in flight.

| Blocking caller | Six cores | Everything on one core |
|---|---|---|
| Futex only | 45.6, 46.1, 47.1 | 27.4, 27.4, 27.9 |
| Always spin 100 us first | not measured | 129, 129, 129 |
| Spin 100 us, skipping exponentially more spins after each failure (chosen) | 12.7, 13.7, 17.7 | 23.0, 28.2, 28.2 |

| Worker pool | p50 | 512 in flight, M calls/s |
|---|---|---|
| Condition variable only | 41.5, 46.1, 46.6 | 0.66, 0.82, 1.17 |
| One idle worker spins 50 us, adaptively (chosen) | 22.0, 22.5, 23.0 | 0.47, 0.56, 0.95; later 0.65, 0.72, 1.06 |
| 100 `try_lock` attempts before each lock | 44.0, 45.1, 46.1 | 0.51, 0.63, 0.64 |
| Both | 20.7, 21.2, 22.8 | 0.56, 0.63, 2.64 |

Wrong guesses:

- Spinning on the worker queue's mutex was expected to raise the pipelined rate. It did not. The profile is led by futex
  wake-ups and context switches. Batches removed most of them from the endpoint thread (see below).
- A 20 us idle spin in the Client's own loop gained nothing (blocking p50 14.0, 14.0, 17.2 with it), because
  `Endpoint::run_once` already spins. On one core it raised p99 from 57-89 us to 101-103 us. It was removed.

## Pipelined calls on one connection

One connection with 512 calls of 32 B reached 3.6M calls/s although a server core does 12M, and the worker pool reached 0.8M.
Each gain below is that of the change by itself, as the median ratio of adjacent measurements. "Switched" variants alternate
every 8.4 ms inside one run (commit 29f1f3b), and the brackets hold the 10th percentile of about 40 pairs. The others are 60 to
80 alternating runs of 30 ms, with the median and the worst rate in M calls/s.

| Change | Gain |
|---|---|
| A burst of 6 KB or more leaves as two trains, unless the server asks for batching or the endpoint has as many calls elsewhere. With one train, the two ends took turns being idle | 1.23: 3.88 (2.43) to 4.76 (2.62) |
| Calls submitted within 4,096 cycles share a clock reading | switched: 1.09 (0.93) |
| No store-forwarding stall on the call's key and completion | 1.05: 4.48 (3.28) to 4.76 (2.62) |
| The same for the loss count of a sent item | 1.03: 4.76 (2.62) to 4.91 (3.41) |
| The endpoint queues a batch of up to 64 worker calls, which workers claim by an atomic increment | 2.2 in two pairs of 0.2 s: 0.70, 0.73 to 1.54, 1.63. One call in flight takes 0.3 to 0.7 us longer |
| The endpoint prefetches answered calls for writing, and the list link of the fourth-older call | workers 1.17: 1.94 (0.97) to 2.42 (1.21). Deferred on the same thread 0.99 |

| 512 x 32 B, M calls/s, median (worst) of 20 | ab190ec | 976844b |
|---|---|---|
| Callback | 3.60 (2.14) | 4.75 (3.14) |
| Awaitable, with the 5% of d0bce57 that was then reverted | 2.63 (1.93) | 3.64 (2.38) |
| Deferred handler | 2.37 (1.79) | 3.64 (2.57) |
| Worker pool | 0.84 (0.59) | 1.79 (1.33) |

Shapes that the server limits did not move: 7 x 1,024 gave ratios of 0.99 and 1.03 in two series, 4 x 32 gave 0.99, and the
latency of one call 1.00.

| Dropped | Result |
|---|---|
| Two trains for short bursts too | switched: 0.84 at 8 x 33 B, 0.88 at 16 x 33 B, 0.92 at 8 x 513 B |
| An awaitable borrows its result until `await_resume` (d0bce57) | switched: 1.05 (1.04), but wrong: a coroutine type whose executor resumes later read another call's response |
| Three trains | switched: 0.96 (0.94) of two |
| Reading the clock on every 17th call, without the cycle counter | switched: 1.11, against 1.09. A slow callback would shorten the next call's timeout |
| A read prefetch of answered calls, which is what `__builtin_prefetch(address, 1)` emits without `-mprfchw` | switched: 1.00 to 1.09, against 1.07 to 1.36 for `prefetchw` |
| Keeping the mailbox's reference count on the endpoint thread | 1.00, although that instruction had 10% of the thread's samples |
| Worker batches of 16 or 256 | switched: 0.99, 1.02 |
| No atomic decrement for a Buffer's last reference | switched: 1.01 |
| Building a sent item inside its queue | 1.00 |

The client's profile is now flat. An awaitable still costs seven atomic operations and one allocation more than a callback.

## Result against the target

One producer and two endpoint threads, 32 to 512 B, no loss, no failed call. The servers shared three threads, so the latency
includes their queueing.

| Servers | Calls/s | Client cores | Calls per datagram | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 66 | 550k (the target's rate per server) | 2.2 to 2.3 | 2.1 to 2.5 | 0.36, 0.40, 0.45 | 1.0, 1.4, 3.0 |
| 66 | 1.1M | 2.3 to 2.4 | 3.5 to 3.6 | 0.54, 0.61, 0.61 | 2.3, 4.7, 4.7 |
| 400 | 550k | 2.4 | 2.8 | 1.5, 1.6, 1.6 | 3.1, 3.9, 4.1 |
| 400 | 1.1M | 2.4 to 2.5 | 3.8 to 3.9 | 2.8, 2.8, 3.6 | 16, 17, 24 |

The target is 275k calls/s per core, and 1.1M calls/s is 447k to 482k. Endpoint threads look fully busy at every rate,
because spare time becomes smaller datagrams and polling, so CPU time at a low rate says little about capacity. The full 3.3M
calls/s was not run, and a p99 of 1 ms was not shown.

## Forwarding to 400 servers

With 6,400 sessions, a saturated endpoint thread spent 31% of its time in `forward_call` and `submit_call`. Each call
followed a chain of pointers from its record to the connection's open block, and every link missed the cache. The floor
is one overlapped miss per line. Commit 867dd3a switches the variants every 2^26 cycles within one run, at a load average
of 30 to 55. Each row adds to the one before; two runs. The first row emulates the old ring on the new one.

| Change | Gain by itself | Cycles to forward a call | Producer's cycles |
|---|---|---|---|
| None | | 2,694, 2,084 | 221, 270 |
| Submit to the engine directly | 1.06, 1.03 | 2,218, 1,715 | 225, 256 |
| Prefetch one link at a time for 16 calls | 1.29, 1.20 | 1,193, 1,066 | 217, 238 |
| Prefetch the open block and the call record | 1.09, 1.15 | 920, 764 | 213, 222 |
| Commit flags in an array, so that the consumer does not write to each cell | 1.02, 0.99 | 888, 751 | 266, 289 |
| The producer prefetches 2 KB ahead for writing | 1.04, 1.04 | 917, 790 | 219, 229 |
| Dropped: non-temporal prefetch of the records | 1.01, 1.03; 0.93 with one session | 885, 730 | 222, 227 |

With one session, prefetching a record's header for writing gained 1.12 and 0.99, and the prefetch passes cost 10% and 7%,
so a batch that starts and ends with the same session skips them.

One producer and one endpoint thread, three alternating runs of 1 s. The right column includes protocol 2.

| Servers, offered calls/s | 1249c1d | After |
|---|---|---|
| 400, 2M: completed calls/s | 422k, 425k, 444k | 760k, 795k, 844k |
| 400, 100k: p99, ms | 4.7, 5.4, 5.5 | 2.9, 5.1, 5.2 |
| 100, 250k: p99, ms | 1.4, 1.5, 1.7 | 1.4, 1.5, 1.5 |
| 50, 125k: p99, ms | 0.75, 0.79, 0.92 | 0.66, 0.66, 0.76 |

That is 1.9 times per endpoint thread against a target of 2, and the profile is flat. The tail hardly moved. Above about
100,000 calls/s the thread is busy with system calls, and a call waits for one pass over the thread's connections, at 5 to
8 us each. A p99 of 1 ms therefore needs a thread per 50 servers on this machine, whatever a call costs.

## How many calls a poll takes from the ring

A saturated endpoint thread spends about 1 us per call of 32 to 512 B: 365 ns in the kernel, 100 in the cipher, and most of
the rest on cache misses. The kernel's part is 12 us per batch, and batches had 30 calls. That number was an accident: a poll
took 512 calls from the ring and served 16 connections. Switched within one run, 704 gave 1.13 and 320 gave 0.79. But 1,024 and
2,048 collapsed the rate to a third. The excess overflowed into the sessions' queues, where a call costs about three times as
much. 512 did the same with longer requests, and with one session per server, where it was slower than 1249c1d.

`IntakeLimit`, which [client-overload.md](client-overload.md) later replaced, adapts the number to that overflow, and also bounds the bytes. Calls per core second against a fixed 512,
median of nine pairs of 0.8 s, with 2M or 4M calls/s offered:

| Shape | Gain | p99 under that overload, ms |
|---|---|---|
| 400 servers x 16 sessions, 32 to 512 B | 1.08 | 43 to 35 |
| One session per server | 1.40 | 86 to 37 |
| 32 to 1,300 B | 1.62 | 772 to 86 |
| 32 B | 1.47 | 38 to 36 |
| 1,000 servers x 2 sessions | 0.99 | 118 to 80 |

Calls to a silent server do not count as overflow. Those to a slow one can, which lowers the limit to 320 calls at worst.

| Other change, by itself | Gain | Kept |
|---|---|---|
| Queued calls enter and leave the deadline tree without a walk to its last node or its header | one session: 1.11 | Yes |
| Prefetch the session's next queued call | one session: 1.07 | Yes |
| Producers share a clock reading for 4,096 cycles | producer's time 0.93 | Yes |
| The adaptive limit without the bound on bytes | 0.77 to 0.92: it oscillated against the congestion windows | No |
| Count the overflow when calls leave the queue | 0.87 to 1.50 on the five shapes: the signal is a pass late | No |
| The rest of a truncated batch keeps its position in the schedule | 1.01; one session 0.77, or 1.13 with the adaptive limit | No |
| Prefetch a batch's requests before writing it | 1.03 | No |
| Prefetch passes over 64 records; reading ahead in the ring | 1.02; 1.00 | No |
| The heap on huge pages | within the noise | No |

The benchmark's producer takes about half a core, half of it to sleep between arrivals. That is part of every figure per core.

## The gateway's tail

With 50 servers per thread and 1.2 to 2 calls per batch, p99 was *shorter* without the client's batch delay. One batch with a
single call ended a connection's delay, so most connections had none. The thread stayed late, and the controller raised the delay
to its limit for the few that had it. A connection now keeps the delay while about one batch in five collects calls.
Two endpoint threads and 100 servers, median (worst) of 17 alternating runs of 0.15 s:

| | p50, p99 at 250k calls/s, us | At 400k |
|---|---|---|
| Before | 242; 1,098 (1,409) | 344; 1,294 (6,029) |
| With hysteresis (chosen) | 233; 852 (1,507) | 418; 868 (1,262) |
| Also 4 instead of 16 connections per poll, unless they are very late | 221; 852 (1,704) | 426; 868 (3,932) |

No client delay at all was about as good here, but retransmissions need it ([pacing-policy.md](pacing-policy.md)).

## Deferred calls

With protocol 2, deferred calls had fallen to 0.88 of the rate of 1249c1d, and worker-pool calls to 0.80. The server's thread
was the limit, with a flat profile. Median ratio of 31 adjacent runs of 40 ms, 512 calls of 32 B:

| Change, by itself | Deferred | Worker pool |
|---|---|---|
| Answers on the endpoint's thread use a plain list; references to the mailbox are reused; sorted answers are not sorted again | 1.09 | 1.05 |
| The side table appends and releases in order without splaying | 1.10 | 1.02 |
| A deferral does not end the admitted run of calls | 1.10 | 1.05 |
| Together | 1.32 | 1.12 |
| Dropped: fewer stores in `clear_entry` | 1.01 | 1.01 |
| Dropped: workers do not write to their batch | | 0.98 |
| Dropped: a worker prefetches the call that it claimed; the next one too | | 0.94; 0.89 |
| As a bound: a worker wakes no second one | | 1.00 |
| Dropped: the server holds PENDING for 200 us; the idle worker spins for 250 us | | 0.96; 0.98 |

Sleeping and waking is 40% of the workers' profile, so it was the first suspect, but removing it gained nothing. The endpoint
thread is the limit: it fetches each call's cache lines back from a worker.

## Typed and awaited calls

Median ratio of 21 adjacent runs of 40 ms, 512 calls of 32 B. The unchanged callback path gave 1.05 and 1.00 in the same
pairs, so only the first row is clear of the noise.

| Change | Gain |
|---|---|
| `TypedResult` without a braced list, which GCC cleared with `rep stos` | typed 1.13 |
| An inline move constructor for `CallResult` | awaitable 1.07 |
| Dropped: no atomic decrement for a Buffer's last reference | awaitable 1.01 |
| Dropped: a decoder capture without padding | typed 1.05 |

Typed calls reach 0.88 to 0.96 of the callback rate. Awaited calls reach 0.6: each still makes two allocations and three
atomic operations, which keep the session and the response alive and let the coroutine be destroyed.

Those were thought to be the gap, but are a small part of its 100 ns. An inline `await_resume` and no atomic decrement for a
Buffer's only reference gave 1.03 together, and stay. Reusing the awaiter's link gave a further 1.02, and holding no reference
to the session, which is unsafe, another 1.02. The rest is spread over copying the options and the result through the
coroutine's frame, with four failed store forwards.

## Failures found by the tests

- A callback that destroyed its own Client left a detached thread, which ThreadSanitizer caught freeing OpenSSL objects
  during process exit. Such threads are now joined at exit.
- GCC 12 destroys the members of a braced `CallOptions` twice inside a `co_await` expression, a use after free with
  `on_resolution`. Designated initializers need an aggregate, so the user guide gives the workaround.
- Clang 14 cannot compile a coroutine with `-fsanitize=function`.

## The gateway on eight cores

The target is 3.3M calls/s to 400 servers at the SLO, from two producers through six endpoint threads: 67 servers and 550k calls/s for each.

**Roofline.** A p99 of 1 ms needs a pass over a thread's connections every 700 us, in which 385 calls arrive. On a fast host an exchange costs the client about 6 us and a call 0.55 us, so the pass takes 610 us.
On a host at 0.6 of that speed, the exchanges alone take 670 us.

| Shape and host | Result |
|---|---|
| One sixth of it, on a busy host with fast cores; single runs of 1 to 1.5 s | p99 0.75 to 0.88 ms at 550k to 600k calls/s in four of five runs, and 0.96 to 2.4 ms at 700k. Saturated: 0.75M to 1.04M |
| All of it, on an idle, slow host; three runs of 10 s at 8ea48727 | **Missed:** saturated at 2.99M calls/s, and 2.78M with retrying sessions. 5dc1139 is equal: 3.07M against 3.06M in runs of 3 s |
| The same on another slow host, at d18cd102; three runs of 4 s | **Missed:** 3.10M, and 2.83M with retrying sessions |
| There, in three runs of 2 s: one producer and seven endpoint threads | Saturated at 3.18M to 3.25M |
| There: 2.5M calls/s on eight cores; 3.3M on twelve | No failed call, but a p99 of 1.4 to 1.8 ms; 1.3 to 1.4 ms. So that host misses the SLO with twelve cores too |

At 700k calls/s the kernel has 53% of the thread's time, which on loopback includes the servers' receive path and their wake-up. The cipher has 8%, and reading the producers' cache lines about 10%.
No other function has over 3%. The tables above have the attempts on those lines, and [socket options](socket-api.md) gain a few percent, so nothing was changed.

## Calling styles against 5dc1139

Seven alternating runs of `crpc-bench-api` at 8ea48727, on a contended host. One call at a time had 0.90 to 1.08 of the released rate in every style. With 512 calls, callbacks, typed calls and the ring had
0.76 to 0.94, and awaitables 0.91 to 1.07. With both endpoints on one thread, which repeats within 2%, the difference was 8%, or 16 ns per call. The first suspect was the constructor of `Call`, which read its own bit fields, but 89e22fd2 removed that and the difference stayed.
Most of it was in the caller: `wait_for_ready` had grown `CallOptions` from 88 to 96 bytes, which GCC clears with `rep stos`. That member now lies in the padding before `metadata`. In 41 rounds, that took the difference from 8.0 to 4.4%.

A single exchange has 12% more instructions and takes about 2% longer. The C API is unchanged, except for [retrying sessions](retries-without-copies.md), which had half of the plain rate.
Awaitables of raw bytes still have 0.55 to 0.6 of the rate of callbacks.
