# Figures after the speed work

Release builds on quiet virtual machines with 32 vCPUs of an AMD EPYC, on loopback, with busy polling. Cells are medians of alternating runs, with the worst in parentheses. Each table had its own host.
**A shard now survives a takeover at 5M calls/s. Its p99 is still twice that of one server, and saturated small calls are up to 5% slower than in the release.**

## Against the release, 5dc1139, at f86d6c3

The first six rows ran four at a time, on 8 vCPUs each.

| Figure | Runs | Release | f86d6c3 | Ratio |
|---|---|---|---|---|
| One call of 32 B, p50 in us | 9 of 1 s | 14.7 | 15.0 | 1.02 |
| 4 x 32, calls/s | 9 of 1 s | 3.68M (2.87M) | 3.53M (2.69M) | 0.96 |
| The same at 1% loss | 9 of 1 s | 3.85M (2.68M) | 3.68M (2.75M) | 0.96 |
| 7 x 1,024 | 15 of 1 s | 13.3M (10.2M) | 12.8M (9.96M) | 0.97 |
| 75 x 64 | 13 of 1 s | 1.71M (0.99M) | 1.78M (1.06M) | 1.04 |
| 5,000 x 1 | 7 of 2 s | 117k (98k) | 112k (95k) | 0.95 |
| `server/full`, p99; p99.9, in ms | 3 of 10 s | 1.11; 1.47 | 1.13; 1.65 | 1.01; 1.12 |

Each ratio is within the spread of one build, but five of the six saturated and idle shapes point the same way. The cause is not traced.

## The shard at 5M calls/s, at 7ee0856

| Three runs of 10 s, p99 in ms | Other build | 7ee0856 | Ratio |
|---|---|---|---|
| Against the release's unreplicated server | 1.29 (1.38) | 2.59 (3.83) | 2.0, and 2.33 for p99.9 |
| Against the shard of 14d3f2a, on a faster host | 2.49 (2.72) | 1.88 (1.92) | 0.76 |

So the changes to the commit did lower the p99, which [runs on different hosts](replicated-data-path.md) could not show. The target of 1.5 is missed.

All seven faults of `takeover` met their targets in the median of three runs, on two hosts; [Performance](../docs/performance.md#takeovers-and-rebuilds) has the table. One run with a paused backup had a gap of 40 ms.
[An earlier series](takeover-at-peak.md) on a third host had missed with etcd, a handover and a primary that sends nothing, so the margin depends on the host.

## A regression that was the benchmark's

Rebuilds seemed to have fallen to 99 to 223 MB/s. The case had inherited the layout of `replicated/full`, which confines each backup to one vCPU. With two again, three runs of 80 MB give:

| Load | 14d3f2a: MB/s; factor of p99 | 7ee0856 |
|---|---|---|
| 3M calls/s | 335 (286); 1.46 | 332 (308); 1.89 |
| 5M calls/s | 299 (287); 3.13 | 368 (322); 2.03 |

Both miss 500 MB/s.

## Two finds of the simulator

`--routing --seed 1000483` found [an old probe answer](bugs/stale-probe-answer.md). In `--seed 5158`, the sequence window grew during a GSO batch that was then sent twice, so the copy stated the smaller window after the larger.
A client keeps the largest, so no call was affected. Such a batch now gets no copy, and the check is unchanged.
