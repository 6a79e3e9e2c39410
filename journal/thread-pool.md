# Pooling the server's threads

At 5M calls/s, the p99 of twelve threads was 1.2 to 1.5 ms. Connections were tied to threads, so the slowest thread set the tail while
others idled, and one blocked handler stalled all clients of its thread. [Server threads](../docs/threads.md) describes the result.

Unless stated, runs are from idle 32-vCPU AMD EPYC virtual machines (family 25): loopback, busy polling, 1% loss, 600 connections,
100,000 sessions, 400 MB/s of chunks, 16 generator threads, runs of 1.5 to 3 s with the variants alternating. Cells are p99 in ms, as
the median (worst) of three. Each table is from one machine. The *control* is a minimal pooled program with the same packet
protection and handler, a fixed batch delay of 700 us, and no deadlines, congestion control or chunks.

**The tables up to "At MTU 1,500" were measured on a loopback device with an MTU of 65,536,** by mistake. The library therefore sent datagrams of
up to 9,000 bytes. They compare its variants with each other, but are no figures for the target, and flatter it beside the control.

## The design

**What moves is a socket with its own `ServerEngine`.** The alternative was one engine per thread, to which a socket lends its connections.
That has fewer copies of scratch state, but the expanded keys are cached by a hint in the connection, so each move would have expanded
them again and left a stale entry. It would also have touched every class of the server. Instead the thread lends the engine its
`ThreadContext`: handlers, method metrics, response groups and the decryption buffers.

**Statistics.** A socket counts into its own `Statistics`, and moves the counts to the running thread before each send and when it is
released. Moving them only at the release was wrong: a client could have its answer before `handlers_run` showed it. This costs 0.4% of the
server's samples.

**Limits.** Dividing `max_server_memory_bytes` by four would have refused a message that fits today. A snapshot of the other sockets' use
would let two of them admit the same memory. So a check leases what it finds free from the home thread's total, until the socket is released.
The simulator found one more multiplied limit: a method's first deferral may exceed `max_deferred_calls`, and did so once per socket.

**Waiting without busy polling.** Considered and not built:

| Option | Why not |
|---|---|
| One `epoll` set for all threads | Every datagram wakes a sleeping thread while its home thread spins, and takes one global lock. |
| `EPOLLEXCLUSIVE` in each thread's set | When all threads are busy, every datagram runs all their callbacks. |
| A watchdog thread with a short timer | It costs a wake-up per period at every load. |

A server with more clients than threads wakes often by itself. So a thread that is about to block looks for late threads, and waits for their
sockets too. The wake-up every 50 ms covers the rest.

**Simulated threads** poll atomically and consume virtual time, so a lock cannot model them. A socket is unavailable before the time of its last
release, which in real time changes nothing, and in virtual time holds it for the length of a blocked handler.

## What each change gains

**The pool**, with the released generator in both columns:

| Load | Fixed threads | Pool | Control |
|---|---|---|---|
| 2.5M calls/s and 300 connections on 5 threads | 0.96 (1.06); p99.9 1.67 | 0.81 (0.97); p99.9 1.08 | |
| 5M on 9 threads | 1.39 (1.59); p99.9 2.46 | 1.41 (1.51); p99.9 1.72 | 0.87 (0.87) |
| 5M on 12 threads | 1.39 (1.41) | 1.16 (1.39) | 0.84 (0.87) |

At 5M the generator was the limit. With the next change in both columns, on a slower machine:

| Load | Fixed threads | Pool | Control |
|---|---|---|---|
| 8 threads | 1.82 (2.36) | 1.57 (1.70) | 2.09 (2.26) |
| 10 threads | 1.43 (1.51) | 1.44 (1.59) | 0.90 (0.92) |
| 12 threads, handlers block for 5 to 20 ms, 2% of the time | 14.2 (14.5) | 1.61 (1.72) | |

Without busy polling, 4 threads, 64 clients, 20,000 calls/s of which 0.03% block for 5 to 20 ms: 7.0 (7.7) with fixed threads, 0.23 (0.30) with the pool.

**One socket per generator thread** (`--share-sockets`), a gain of the harness. With an `Endpoint` per connection, the generator's threads
asked for a batch delay of 760 to 800 us for themselves, while the server needed 350 to 400. With one `Endpoint` per thread they ask for under 200, and p50
falls from 640 to 470 to 570 us on 12 threads. A `Client` would add a thread that submits, for which the machine has no cores left.

**Four connections per client poll instead of 16, and backlogs apart.** The 95th percentile of the time from an answer's arrival to its callback fell
from 99 to 53 us. On 12 threads, six runs: 1.08 (1.20) before, 1.00 (1.10) after; the control had 0.92. On 10 threads nothing changed. A saturated
client core loses 3%.

**The generator after an outage** polled once per 16 arrivals however long a poll took, so its arrivals fell behind while a backlog drained. That gave the
calls to a healthy server a p99 of 54 to 57 ms, and 4 to 7 ms once it counted completions instead (a busy machine). Serving backlogs apart in the library
then took their p99.9 from 2.6 (6.9) to 1.6 (3.0) ms; 800,000 calls/s to two servers with two threads each, one paused for 0.5 s, six runs.

## Sockets per thread

The server's median batch delay shows its cost per exchange, and is steadier than p99.

| Sockets per thread | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Batch delay on 10 threads, us | 688 | 688 | 745 | |
| p99 | 1.33 (1.98) | 1.16 (1.28) | 1.43 (1.44) | |
| Batch delay on 12 threads, us | | 540 | 487 | 671 |
| Share of calls that `server/stall` delays, computed | 2% | 1% | 0.5% | 0.25% |

Four sockets cost about 8% more per exchange than two when the server is nearly saturated, and eight 15 to 25% more than four. A read mostly returns one batch,
so system calls are not shared and connections are not prefetched. Four is the fewest that keeps p99 clear of handlers that block 2% of the time.

## Moving connections instead

This was not built, because its best case was measured. Under the equal load above, fixed threads already have equal numbers of equal connections, so
moving them can only reproduce that column. It cannot hide a stall of 5 to 20 ms either: the thread that would ask its clients to move is the blocked one.

## What did not help

| Attempt | Result |
|---|---|
| A steal delay of 5, 20 or 150 us | 1.28 (1.39), 1.28 (1.57) and 1.57 (1.80) against 1.43 (1.44) on 10 threads: within the noise |
| One `poll` for a round's sockets, instead of a read of each | No gain under load: the wrong guess was that empty reads were the cost of further sockets. Kept, because spinning and blocking then share their code |
| A short datagram at the end of each batch, so that a tail loss needs no PTO | The batch delay rose by 13 to 17%, and with a fixed one 10 threads were overloaded |
| `pause` after an empty poll, for the SMT sibling | Better in one series of three, not in the next |
| A queue target of a fifth, a sixth or a fourteenth of the batch delay; an eighth of the gain; a lower cap on one error | None was better than a tenth |
| Not adding a batch's own wait to its next interval | Narrower intervals, longer queues, the same p99 |
| A fixed batch delay of 700 us | Worse: nothing relieves a queue after a stall |
| No margin on the first PTO, or half of it | 3.7% or 2.5% resent instead of 2.2%, and no better p99 |

One configuration has a fast and a slow mode, with batch delays such as 460 and 620 us, which change between runs. The control's p99 also varies from run to run. The
likely cause is where the host places the vCPUs.

## What remains

The control holds the SLO on 9 or 10 threads of these machines, and the library needs 12.

- **Per exchange.** On 8 threads the kernel has 60% of the server's samples, AES-GCM 16%, the handler with its prefetch and verification about 6%, and the
  protocol the rest. No protocol function has over 1.6%. Chunks, which the control lacks, raise the batch delay by about 5%.
- **Per call.** The generator issues a call 10 us late, sends it 10 us late and reads its answer 15 us late, at the median; each is 60 to 170 us at the 95th percentile.
  The control's generator has no timers to order.
- **The tail is loss.** On 12 threads, two thirds of the calls over 950 us were sent twice. Most batches have one or two datagrams, so most losses need a PTO.
- **A light load costs more.** Without busy polling, four threads use 5 to 15% more CPU time at 1,000 to 50,000 calls/s, presumably because each wait registers with four
  sockets. One call at a time takes 1 to 3 us longer, because a round polls before it reads. A server with one thread is unchanged.
- **Failover at full size.** With two servers of four threads and 2.4M calls/s, the p99 of the healthy server's calls is 16 to 39 ms. The clients' heaps
  grow with the queued calls, and their threads wait for the process's `mmap_lock`. With a padded heap of huge pages, p99 is 1.0 ms. [Slabs](backlog-memory.md) later fixed this.
- **`sparse` has 0.68 to 0.73 of the rate of f66760e,** and `fleet/server-core` 0.93 (`bench/run`, runs of 1 s). The server's part, about 0.86, comes from copying the postponed
  requests of 5,000 light connections. Clients also send more probes.

## At MTU 1,500

Whole runs of `bench/run server` showed what the large datagrams had hidden. At 279e69d, p99 was 344 ms on 12 threads. On 8 it was 470 ms, where
f66760e had 1.62. A busy host adds delay that its timestamps miss, and the transfers took it for a queue. Their windows fell to a few datagrams, which cost
more per byte, and the chunks piled up until the hosts were saturated. Single runs of 2.5 to 3 s at MTU 1,500, as p99 and the chunks' rate:

| Variant | 10 threads | 8 threads |
|---|---|---|
| 279e69d | 315 and 365 ms; 87 to 103 MB/s | |
| The full minimum window for every transfer | 302 ms; 135 MB/s | 191 ms; 267 MB/s |
| The queue target of small calls, and 3 ms in the server | | 218 ms |
| The hosts' delay in the transfers' queue target | 1.06 ms | 373 ms |
| That and the full minimum window, which fills the socket of one saturated thread | 0.95 ms twice | 1.23 ms |
| That and one minimum window per 16 clients (fe3775c, chosen) | 0.83 ms | 1.11, 1.16 and 1.20 ms |

The 16 stands in for the clients per socket, which acks do not report. It was not tuned. [Performance](../docs/performance.md) has the whole runs of
fe3775c, from a contended host on which f66760e had 68 (70) ms on 8 threads. On a quiet host, alternating with f66760e, it had 1.10 (1.11) against 1.57 (1.62) ms
on 12 threads, and 1.64 (2.2) against 2.46 (6.55) on 8.

That commit raised p99 beside one transfer through a 1 Gbit/s link from 0.30 to 1.3 ms, because a lone transfer causes the hosts' delay itself. So the
term now needs more than 16 clients, and leaves out the flow's own share. That restores 0.30 ms. On 8 threads, three alternating pairs gave 1.23 to 1.39 ms
against 1.33 to 1.38 for fe3775c. Three runs just before them, without a control, gave 3.6, 41 and 570 ms: 8 threads have no reserve.

## After the transfers were paced

[Pacing](transfer-pacing.md) replaced the rules of the previous section. These runs are from separate virtual machines (family 25) at MTU 1,500, with the
builds alternating. Cells are p99 in ms, as the median (worst) of three.

| Threads | 17fb9af | f66760e | 29c0f63 |
|---|---|---|---|
| 12, runs of 5 s | 1.34 (1.51) | 1.98 (2.49) | 48 (336) |
| 8, runs of 3 s | 2.16 (2.49) | 5.5 (18.4) | |

The control had 0.96 to 1.8 ms on 12 threads of that machine. One saturated server core made 0.96 of the calls of f66760e and 1.21 of those of 29c0f63,
and a client core 0.97 and 1.19. Transfers had 0.76 to 1.29 of the rate of f66760e, and `sparse` 0.93 and, with loss, 0.77.

A sweep of the constants at 6e0b0ee, in runs of 1.2 s, found nothing beyond the drift between its three rounds. None of its 48 runs collapsed.

| Variant | 8 threads | 10 threads |
|---|---|---|
| Unchanged | 2.33 (3.41) | 1.61 (1.62) |
| A queue target of a sixth of the batch delay; a sixteenth | 2.39 (2.95); 1.98 (2.10) | 1.47 (1.79); 1.44 (1.85) |
| A quarter of the gain | 3.24 (9.31) | 1.51 (1.57) |
| No margin on the first PTO; that and three deviations instead of four | 2.33 (2.65); 2.46 (14.7) | 1.52 (1.61); 1.64 (2.08) |
| Two sockets per thread; three | 2.02 (2.16); 2.00 (2.29) | 1.33 (1.64); 1.41 (1.84) |
| The control | 2.35 (2.42) | 1.20 (1.32) |

Two sockets are the likeliest gain, of about 15%, but a blocked handler would then delay 1% of the calls of `server/stall`, which is its whole allowance.
