# Who sets the interval between a client's datagrams

A server pays about 6 us per train, so 75 clients must batch their calls before one core can serve them. Three
policies were built:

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
