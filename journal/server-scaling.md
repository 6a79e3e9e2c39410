# Scaling one server over threads

The target is 5M calls/s within the SLO on at most 12 threads, 80% linear. One run of `bench/run server` gave 1.56M
on 1 thread, 2.1M on 2, 2.4M on 4, 3.0M on 8 and 3.4M on 12. **No change below reached the target, and none was kept.**

All runs: 32-vCPU AMD EPYC virtual machines on shared hosts, loopback, encrypted, 600 endpoints, 100,000 sessions,
1% loss, 400 MB/s of replication, load generators on all remaining vCPUs. Cells are the median (worst) of three
alternating runs of 1 s. Machines differ between tables, so compare only within one.

## Capacity

| Closed loop, M calls/s | 1 thread | 12 threads | Share of linear |
|---|---|---|---|
| crpc | 1.32 (1.19) | 10.7 (10.2) | 68%, with the generators 100% busy |
| Bare UDP echo | 0.210 (0.205) | 1.36 (1.36) | 54%, with 3 to 4% unanswered |

The machine itself is not linear. An arithmetic loop with no shared memory and no system call:

| Spinning vCPUs | Speed of each | Time in gaps over 200 us | Longest gap |
|---|---|---|---|
| 1 | 1.00 (0.98) | 0.00% (0.02%) | 0.2 ms |
| 16 | 0.74 (0.74) | 0.04% (0.04%) | 0.9 ms |
| 24 | 0.70 (0.67) | 0.14% (0.17%) | 2.1 ms |
| 30 | 0.69 (0.68) | 0.17% (0.23%) | 4.6 ms |
| 32 | 0.65 (0.63) | 0.72% (1.22%) | 25 ms |

That fits vCPUs that are SMT siblings, although the guest reports 32 separate cores. A cache line's round trip between
two vCPUs takes either about 100 or about 450 ns, so they also span cache domains that the guest does not see.

## The tail

Twelve threads complete 5M calls/s without a failure at p50 0.69 ms. Only the tail misses: p99 is 1.36 (1.54) ms at
3M and 2.88 (3.02) ms at 4M.

| At 5M calls/s | p99 in ms | Conclusion |
|---|---|---|
| 12 threads | 3.57 (4.16) | |
| Uniform accounts (`--zipf 0`) | 4.26 (5.11) | Not the hot accounts |
| 12 processes of one thread, 720 connections | 3.02 (3.47) | Little, if any, from state shared in the process |
| No replication | 2.33 (2.49) | Bulk trains are a part |
| 8 threads | 72 (116) | Overloaded |

| At 3M calls/s, five runs | 1% loss | No loss |
|---|---|---|
| With replication | 1.88 (2.98) | 1.56 (1.97) |
| Without | 1.38 (1.56) | 1.57 (1.87) |

So p99 stays over 1 ms with neither loss nor bulk data. On that machine 2M calls/s held the SLO in two runs of five.
The likely cause is the sum of two things. A batch delay of 840 us leaves 160 us for everything else. And each call
depends on two vCPUs that each lose about 0.7% of their time in longer gaps, which alone exceeds the 1% that p99
allows. This is an inference: the test would be a server on dedicated cores, with its clients on other machines.

One profile at 5M calls/s, which itself disturbed the tail, has no hot spot. On the server, AES-GCM takes 16%, the
handler 2.2%, its prefetch callback 1.8% and the kernel's `_raw_spin_unlock_irqrestore` 3.0%. One thread at the same
rate per thread has 13%, under 1.7%, 2.8% and 2.7%. On the generators, AES-GCM takes 10%, `issue_call` 7.9% and no
other function over 4%.

## Options

| Option | 8 threads, closed loop, M calls/s | 12 threads at 4M calls/s, p99 in ms |
|---|---|---|
| Shared table with atomic updates (chosen) | 7.67 (7.60) | 2.08 (36) |
| The same with uniform accounts | 7.49 (7.49) | |
| Commit "Pass hot accounts to an owner thread" | 5.37 (4.75) | 39 (124) |
| Commit "Prefetch the load generator's next session" | 7.16 (6.66) | 1.66 (2.29) |
| `--max-batch-delay-us 600` | | 4.59 (7.01) |
| 16 generator threads instead of 20, 4 vCPUs idle | | 2.20 (2.72) |
| 9 server threads instead of 12, 3 vCPUs idle | | 4.10 (9.96) |

- **Owner thread.** Each thread finds hot accounts by majority vote, and posts their calls to the owner's task queue
  in one batch per owner and poll. The owner answers with a deferred reply. This saves the transfer of one cache line
  but transfers the whole request and response, and it loses 30%. The queue has a mutex. A lock-free ring was not
  built, because the most that any hand-over could save is the handler's 4%.
- **Session prefetch.** The generators were 90% busy with and without it, and the ranges overlap.
- **Idle vCPUs** avoid the longest gaps, but the remaining threads are busier, and p99 is no better.

## Wrong guesses

- *False sharing.* Ranks are permuted over the table, so hot accounts share no line. A prefetch for writing was not
  tried, for the same bound of 4%.
- *The server asks for short intervals while the clients are the bottleneck.* p50 is 0.48 ms at 2M calls/s, so the
  delay is already near 840 us. A shorter one is worse.
- *A generator that is 88% busy is nearly exhausted.* The figure counts every iteration that had any work. The
  generators are 85% busy at 3M calls/s and still reach 10.7M in a closed loop.
