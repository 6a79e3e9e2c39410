# Who sets the interval between a client's datagrams

A server pays about 6 us per train, so 75 clients must batch their calls before one core can serve them. Three
policies were built; the [last section](#policies-alternated-within-one-run) has the current controller:

- **Server's hint** (chosen): the server integrates its queue delay against 8 us and sends one interval to all clients.
- **Window only**: `--max-batch-delay-us 0`. Calls batch only while the congestion window is full.
- **Client's interval**: each connection integrates the echoed endpoint delay against a target of 12 or 30 us.
  Commit "Derive the batch delay from the echoed endpoint delay".

All runs: the `fleet` load at fixed rates, 1% loss, on 32-vCPU AMD EPYC virtual machines with shared hosts. Cells are
milliseconds, the median (worst) of three alternating runs of 1 s. Compare only within a table. On these machines no
policy held the SLO at 400,000 calls/s or more.

| Policy | 100k/s, p50 | 100k/s, p99 | 600k/s, p50 | 600k/s, p99 | 600k/s, chunk p99 | 1.2M/s, p99 |
|---|---|---|---|---|---|---|
| Server's hint | 0.36 (0.37) | 1.10 (1.15) | 0.54 (0.57) | 1.97 (1.97) | 103 (108) | 25 (170) |
| Window only | 0.03 (0.05) | 0.95 (6.95) | 3.93 (4.10) | 7.86 (8.39) | 923 (923) | 43 (273) |
| Client, 12 us | 0.25 (0.25) | 0.82 (0.83) | 0.57 (0.58) | 4.72 (5.44) | 96 (164) | 2.4 (214) |
| Client, 30 us | 0.03 (0.25) | 0.46 (1.05) | 0.52 (0.52) | 1.28 (1.41) | 92 (93) | 60 (172) |

The last column is near the machine's capacity and ranks nothing. The window alone batches only once the server has
milliseconds of queue, and replication starves behind it.

Against expectation, the client's interval at 30 us beat the hint, so it ran on two more shapes. The last has
4 clients, 100,000 calls/s, no loss and a handler of 5 us.

| Policy | `fleet` 400k/s, p99 | `server`, 12 threads, 3M/s, p99 | 4 clients, p50 | 4 clients, p99 |
|---|---|---|---|---|
| Server's hint | 1.79 (2.16) | 2.88 (28) | 0.09 (0.10) | 1.93 (2.69) |
| Server's hint with a target of 30 us | 1.56 (3.57) | 2.33 (47) | | |
| Window only | 8.00 (8.26) | | | |
| Client, 30 us | 1.44 (1.62) | 2.85 (8.52) | 1.38 (1.59) | 2.52 (2.79) |

With many clients the client's interval is as good as the hint or better. But a client cannot tell a queue of
datagrams from a queue behind handlers, which batching makes longer: with 4 clients its p50 is 15 times higher. The
server knows how many connections are active and limits the hint by that number. That decided for the hint.

## The hint's target

The hint's p50 at light load comes from its target, not from where it is computed. Commit "Raise the target queue
delay to 30 us"; five runs, except three in the first row, which is from another machine.

| Load | 8 us, p50 | 30 us, p50 | 8 us, p99 | 30 us, p99 |
|---|---|---|---|---|
| `fleet` 100k/s | 0.32 (0.32) | 0.03 (0.04) | 0.88 (0.89) | 0.68 (0.84) |
| `fleet` 250k/s | 0.48 (0.54) | 0.41 (0.51) | 1.23 (1.82) | 0.98 (1.51) |
| `fleet` 700k/s | 0.54 (0.93) | 0.53 (1.03) | 1.64 (8.52) | 1.87 (8.06) |
| `server`, 12 threads, 2M/s | 0.48 (0.49) | 0.35 (0.36) | 1.08 (1.98) | 1.28 (1.51) |

30 us is clearly better at light load. In the last row it made the clients 92% busy instead of 73% and held the SLO in
no run instead of two. The highest rate within the SLO is the goal, so 8 us stays, on weak evidence.

## The rest of a truncated batch

Calls that do not fit the window wait for a second batch delay. Commit "Send the rest of a truncated batch on its echo"
allows one more train per batch.

| p99 | `fleet` 400k/s | `fleet` 1.2M/s | `server` 3M/s | `fleet` 700k/s, oversubscribed host |
|---|---|---|---|---|
| One train | 1.79 (2.16) | 111 (231) | 2.88 (28) | 100 (114) |
| Two trains (chosen) | 1.44 (3.38) | 61 (168) | 2.33 (2.62) | 22 (30) |

Every median is lower, but the ranges overlap except far beyond the SLO. Six more alternating pairs at 800k/s decided
it: p99 was 24, 8.7, 15, 21, 100 and 87 ms with one train, and 14, 6.3, 2.1, 1.8, 124 and 1.0 ms with two.
Two further series, with other targets and knees, ranked nothing else: their vCPUs waited for the host for 24% and 6%
of their CPU time. The last column is from the first of them.

## Policies alternated within one run

The tables above rank little, and led to a wrong choice. A trace of every 10 ms showed why. The time to send one train
follows the time of a register-only loop on the same thread: 5.1 us at 1,064 cycles, and 11.0 us at 2,167. The vCPU halves
its speed for tens of milliseconds to seconds, presumably while its SMT sibling is busy, so each run measured its phases.
Nine more 1 s runs of each of ten settings again ranked nothing.

The new method switches the policy every 50 ms, in shuffled order, and counts the calls over 1 ms in the last 35 ms of each
window. Commits 67cfeaf and fa89bc3 have the instrumentation. Cells are the percentage of windows within the SLO / the mean
percentage of late calls, over 180 to 470 windows on an idle machine. Compare only within a column of one table.

| Policy | 450k/s | 650k/s |
|---|---|---|
| Target 8 us up to a delay of 840 us; at most 20 us per connection (the old one) | 50 / 10.1 | 24 / 29.0 |
| Target of 1/24 of the delay | 49 / 11.4 | 24 / 29.2 |
| The same, and each reply adds its train's queue delay | 47 / 8.8 | 30 / 26.5 |
| The same without the knee at 840 us; samples clipped at 3 targets; 28 us per connection | 51 / 7.5 | 25 / 25.4 |
| The same with 1/16 (cde2820) | 51 / 7.6 | 27 / 23.5 |
| 1/24, with the addition capped at a sum of 900 us | 54 / 10.3 | 27 / 27.0 |

The old policy had three faults. Its delay sat at 840 us over a wide range of loads, so p99 was at the bound even with
spare capacity. It integrated a queue that is itself an integral, so a short stall wound it up. And 20 us per connection
capped the delay at 1.48 ms, which left 5 ms of queue in slow phases. Adding the train's own wait shifts that client's
phase, and removes a backlog in one interval.

Counting the delay from the oldest queued call had been tried and dropped ([baseline.md](baseline.md)). It could not
win while the knee fixed the delay.

| Target | Delay counted from | 200k/s | 330k/s | 450k/s | 600k/s | 650k/s |
|---|---|---|---|---|---|---|
| 1/16 | the previous train | 80 / 1.55 | 60 / 2.8 | 61 / 5.4 | 40 / 28.8 | 41 / 13.9 |
| 1/16 | the oldest call, at most a quarter later | 86 / 0.75 | 68 / 2.4 | 64 / 4.7 | 39 / 29.2 | 47 / 10.4 |
| 1/16 | the oldest call | 90 / 0.54 | 71 / 2.7 | 64 / 5.1 | | 45 / 11.7 |
| 1/16 | the same, without the added queue delay | | | 58 / 8.9 | | 39 / 16.1 |
| 1/32 | the oldest call | | | 54 / 9.3 | | 28 / 17.8 |
| 1/10 | the previous train | 80 / 1.24 | 60 / 2.7 | | 38 / 29.9 | |
| **1/10** | **the oldest call** (50546b1) | 87 / 0.64 | 73 / 1.7 | | | |
| 1/10 | the same, with paced verification of chunks | 87 / 0.93 | 74 / 2.5 | | | |

At 600k calls/s nine policies lay between 38 and 42%: no pacing serves that rate at half speed. On 12 threads at 3M and
5M calls/s, seven policies held at most 1% of the windows, a minimum delay of 750 us among them.

| Rate within the SLO, alternating on an idle machine | 1dc138b | After |
|---|---|---|
| `fleet`, against 51d00e1 | 134, 186, 292, 259, 582k | 426, 387, 384, 898, 714k |
| `server` at a quarter size, against 51d00e1 | 0.82, 1.06, 0.93, 1.38, 1.04M | 1.71, 1.74, 1.23, 1.36, 1.43M |
| `fleet`, against 50546b1 | 146, 253, 150k | 271, 720, 186k |

These include the changes of [server-costs.md](server-costs.md).

## With protocol 2

Variants took turns within one run of `fleet` (028c826). Cells are the percentage of 20 ms windows within the SLO.

| First PTO | 300k/s | 600k/s | 900k/s | 1.2M/s |
|---|---|---|---|---|
| RFC 9002 alone | 86 | 49 | 28 | 17 |
| A margin of 130 us, and the probe carries copies | 100 | 88 | 61 | 35 |

Without a margin, the queue of a busy server draws spurious probes, and each costs that server as much as a batch. The
margin is now a sixth of the batch delay, so it is zero on an idle server.

No consistent gain came from a fixed congestion window, a cap of 700 us on the batch delay, a fixed delay of 700 to 800 us,
one batch in flight, other queue targets, a later watermark flush, or spacing out the bulk batches.

A replicated server answered each batch twice, with PENDING and then with the outcomes, because a commit takes longer than
the 100 us for which PENDING was held. Holding it for up to the batch delay (bba7f40) took p99 from 5.6 to 3.2 ms at 600k
calls/s, and from 1.67 to 1.44 ms at 300k.

## When the client's thread is the busy one

In `server`, twelve server threads have spare time at 5M calls/s and ask for a short delay. Each client thread then sends as
often as it can, and all of its 37 connections are always overdue. That costs the median nothing: a round of sends is a batch
delay by another name. But a probe or a retransmission also waits for a whole round, and at 1% loss each way those calls are
the 99th percentile. The sign was a p99 of three times the median.

The client now runs the server's controller, per thread, on the lateness of its own batches. A quarter of `server` (3 + 4
threads, 1.25M calls/s), alternating runs of 1 to 1.5 s on a busy machine:

| Client's delay | p99 in ms, first series | Second series |
|---|---|---|
| None | 1.41, 1.41, 1.70 | 2.88, 1.92, 2.02, 1.57, 1.28 |
| Fixed at 600 us | 1.11, 1.64, 1.28 | |
| Controlled, on every connection | 1.88, 1.02, 0.91 | 1.34, 1.18, 1.54, 1.44, 1.25 |
| **Controlled, only while calls keep joining the batch** | | 1.49, 1.26, 1.51, 1.08, 1.33 |

Without the condition, a closed loop of one call to each of 100 servers took 2.3 ms per round instead of 1.0, in the
simulator. The condition has a price, because a connection whose batch happens to fail it sends single calls for a while. In
the simulator's open loop, p99 was 2.16 ms without a delay and 1.19 with no condition. It was 1.73 if the calls had to span half
of the wait (the form in the table), and 1.54 with an eighth (chosen). Exempting batches that a retransmission cut short gave
1.48, and was not kept. Saturated closed loops did not change (0.95 to 1.03).

## Bulk batches on a busy client thread

Histograms of each part of a call's time in `server` at 5M calls/s showed where the tail came from. The server asked for a
delay of 120 us and answered in 17 us. The client's own delay was 620 us, with a p99 of 1,010, and its sends were 74 us late.
Gaps in a spinning thread on the same machine added up to 0.04% of the time above 300 us, so stalls were not the cause.

A 4 MB transfer sent one GSO batch per *server* delay. That took about a quarter of its client thread for 5 ms, and each
thread had a transfer for about 6% of the time: enough to set the 99th percentile. Bulk batches now also leave the delay of the
client's thread between them. Variants took turns of 67 ms within one run. Cells are the median percentage of calls over 1 ms
in a turn. Compare only within a row.

| Change, by itself | Without | With |
|---|---|---|
| The generator scans only sockets that expect a reply ([load-generator.md](load-generator.md)) | 8.4 | 2.3 |
| One bulk batch per client delay (kept) | 1.54 | 1.08 |
| One per two client delays; it would double a chunk's time | 1.54 | 0.82 |

In the simulator, p99 beside a transfer fell from 4.5 to 2.0 ms. The price is the time of a chunk, whose p99 rose from 33 to
73 ms in `server`.

The controller itself is at a flat optimum. None of these gained more than the noise between turns, in `server` or in `fleet`:
targets of a third to a sixth of the delay, gains of 1/16 to 1/512, a cap of 750 us, copies in every first probe, no condition
on the client's delay, and a flush after each reply. A shorter delay only turns into lateness: with a target of a third, the
delay fell by 144 us and the lateness rose by 95.

With a 2 us handler at 2.5M calls/s, the server is the limit. Handlers take 57% of a thread, and 50 connections cost it about
8 us per exchange, mostly in the kernel. One round of them then needs over 900 us, which leaves nothing of 1 ms for the queue and
a retransmission. Six variants of the controller all left 11 to 12% of the calls late.
