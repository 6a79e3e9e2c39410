# The targets at commit 8c0bdd55

[Performance](../docs/performance.md) has the figures and the method. They come from one host of family 25, in one series of
24 minutes. Its vCPUs waited for the host for 141 s during the 738 s of the whole-machine cases, and for 2 s during the 625 s
of the others. **The headline is missed, and these runs show no gain in it:** the ratio was 2.0 before, and is 2.15.

| Target | Result: median (worst) | Verdict |
|---|---|---|
| `replicated`: p99 and p99.9 within 1.5 times the release's | 2.15 and 3.3 times. The five p99 were 4.78, 2.88, 2.69, 2.36 and 2.26 ms | Missed |
| 10M calls/s | 6.8M in one run; the generator is full | Missed |
| A backup on one core | 1.0, confined to one vCPU | Met |
| Disks at 80% of the rate | 4M calls/s at a p99 of 273 ms, with failures in two runs | Missed |
| Stubs at 50% | 35% | Missed |
| 1 ms between replicas: p99 up by 2 ms | 273 ms against 12 | Missed |
| An idle call within 3 times | 6.8 times | Missed |
| `takeover`: a gap of 100 ms, no failure, p99 back in 1 s | 81 to 83 (88) ms per generator thread; [163 to 252 ms](../docs/scale.md#many-connections) for the last connection | Met per thread, missed per connection |
| The same on shared CPUs | 89 ms, and 1.4% of the calls fail | Missed |
| A handover in 20 ms; no gap for a backup | 17 (19) ms; 9.8 (10.7) ms against the scenario's limit of 10 | Met in the median |
| `rebuild`: 500 MB/s, p99 at most doubles | 367 MB/s and 1.7 times; with 8 GB 453 MB/s, 2.9 times and failures | Missed |
| `zone`: 300 ms, no needless takeover | 173 (180) ms, none | Met here; [other runs](../docs/scale.md) took up to 338 ms |
| `server`: 8 threads with the release's p99 on 10 | 1.75 ms at only 3.2M calls/s; the release was not run beside it | Missed |
| `client`: twice the release | 1.80 and 1.46 times | Missed |
| Retrying within 15% of raw | 95 and 100%; sharded sessions 87% | Met |
| `gateway`: 3.3M calls/s on 8 cores | Overloaded, as is the release: p99 114 and 130 ms | Missed |
| `idiomatic`: twice the release | 1.83 times | Missed |
| `bulk`: 1.2 times the release | 1.07 times, and 0.88 at 1% loss; responses 1.01 and 1.26 | Missed |
| `dead-backend` | 0.89 times the earlier p99, no failure | Met |
| `isolation`: 500 us through a link | 173 to 324 us, in five shapes | Met |
| 200 us on loopback | 238 and 201 us | Missed |
| `incast` | Three of the page's nine rows meet all limits, and a fourth has 2.01% of drops | Missed |
| `recovery` | No late failure, in three shapes | Met |
| `overload` | 79% with timeouts of 3 ms; the other four rows are met | Missed by a point |
| `loss` | 92 to 97%; fan-outs 84 to 97%, with one pair of separate runs at 79% | Met in every median |
| `sessions` | 18 and 442 B, no failure | Met |
| No worse than the release | See below | Missed by up to 4% |

## The disturbed rows, on a second host

The page's rows with ‡ ran again on another host of family 25. That was more contended: its vCPUs waited for 77 s in 120 s.
So the page keeps the first series, and these rows still have no figure from a quiet host.

| Three runs | Results |
|---|---|
| A shard at 2M calls/s, p99 in ms | 6.0, 55, 10 |
| At 5M, without distance; with 1 ms | 73, 306, 6.0; one run with 7% failures, 124, 161 |
| Data directories at 4M | 386, 369, 520, with 0.03 to 0.14% failures |
| Incast of small calls, goodput into 1 thread; 12 threads | 94, 93, 88%; 94, 81, 90% |
| Incast at 10 Gbit/s | 53, 52, 54% |

## Against the release

`replicated/full`, unreplicated, has the release's p99, and 1.03 times its p99.9, in five runs. The earlier 1.12 does not repeat.

For the saturated shapes, four pairs of processes [took turns of 25 ms](server-regressions.md#the-last-1-to-2-against-5dc1139), two of each build.
Cells are the median rate of eight runs, relative to the first pair of the release.

| Shape | The release again | 8c0bdd55 | 8c0bdd55 again | In separate runs, three each |
|---|---|---|---|---|
| 4 x 32 | 1.013 | 0.966 | 1.024 | 0.98, and 0.94 at 1% loss |
| 7 x 1,024 | 0.990 | 1.014 | 1.011 | 1.04 |
| One call of 32 B | 0.986 | 0.952 | 0.967 | A p50 of 13.4 us against 11.8 |
| 4 KB requests | 0.982 | 0.957 | 0.972 | |
| 4 KB responses | 0.984 | 0.970 | 0.996 | |
| 75 x 64 | | | | 1.09, and 1.00 at 1% loss |
| 5,000 x 1 | | | | 0.90 |

One idle call and 4 KB requests are thus 3 to 4% slower than in the release. The series before the last fixes had 1 to 2%;
the difference is not traced. The runs of 5,000 x 1 overlap, with 102k to 122k calls/s against 107k to 123k.

## Earlier figures

These were not measured again, and have left the page. Unless a section names another commit, they are from 8367394, on
32 vCPUs of an AMD EPYC of family 26, with busy polling.

### One server

The *balance load* is Poisson arrivals of 32 to 512 B each way, on 10M accounts with a Zipf distribution, at 1% loss each way. It has
600 connections, 100,000 sessions and 400 MB/s of large messages of 64 KB to 4 MB. About 2% of the calls need a retransmission,
so p99 measures loss recovery.

| Case | Server threads | Calls/s | Run | p50, ms | p99, ms | p99.9, ms | Runs within the SLO |
|---|---|---|---|---|---|---|---|
| `server/full` | 12 | 5M | 30 s | 0.39 (0.40) | 0.78 (0.80) | 1.06 (1.08) | 3 of 3 |
| `server/8-threads` | 8 | 5M | 10 s | 0.61 (0.61) | 1.25 (1.26) | 1.59 (1.61) | 0 of 3 |
| `server/8-threads --rate 500000` | 8 | 4M | 10 s | 0.52 (0.54) | 1.06 (1.10) | 1.38 (1.64) | 0 of 3 |
| `server/blocking`: no busy polling | 10 | 5M | 10 s | 0.49 (0.52) | 0.98 (1.08) | 1.26 (1.67) | 2 of 3 |
| `server/stall`: handlers block for 5 to 20 ms, 2% of the time; no limit on p99.9 | 12 | 5M | 10 s | 0.41 (0.42) | 0.92 (0.93) | 13 (14) | 3 of 3 |
| `server/unequal`: 4% of the clients make half of the calls; latency of the others | 12 | 5M | 10 s | 0.42 (0.42) | 0.80 (0.83) | 1.06 (1.16) | 3 of 3 |
| `fleet/slo --rate 500000`: an eighth of the connections and chunks | 1 | 500k | 10 s | 0.38 (0.43) | 0.81 (1.10) | 1.34 (1.49) | 2 of 3 |

Under the last row's load, TCP has a p99 of 187 (189) ms, or 3.5 (6.2) ms with `rto_min` lowered to 5 ms.

### Sharing a link with TCP

`coexistence`, runs of 3 s: one connection beside eight of the kernel's TCP flows on 1 Gbit/s. The 31,000 small calls/s need less than an equal share.
The figures are from commit 05acc0d, on an AMD EPYC of family 25.

| TCP | Queue | Small calls served | Rate of 512 KB requests over that of one TCP flow |
|---|---|---|---|
| CUBIC | 100 KB | 100% (98%) | 0.73 (0.58) |
| CUBIC | 1 MB | 100% (99%) | 0.36 (0.23) |
| BBR | 100 KB | 100% (100%) | 1.4 (1.3) |
| BBR | 1 MB | 100% (100%) | 0.91 (0.38) |

### Failover

`'failover/*-pooled' --rate 333000`, runs of 10 s: two servers with four threads and 1.33M calls/s of the balance load each. One is down for 0.5 s.

| Fault | Its calls succeed again after, ms | The other server's calls: p99, ms | p99.9, ms | Failed |
|---|---|---|---|---|
| SIGKILL and restart | 7.4 (7.8) | 0.96 (1.02) | 1.75 (1.93) | 0% (0%) |
| Pause | 1.28 (2.03) | 1.04 (1.11) | 1.52 (1.62) | 0% (0%) |
| Partition | 13 (14) | 0.93 (0.97) | 1.46 (2.08) | 0% (0%) |

### Python

`bench/python_clients.py`, runs of 2 s on 4 vCPUs: the [Python package](../docs/python.md) and grpcio 1.51, on Python 3.11. Each makes 32 B calls to a C++ server,
without loss. Only crpc is encrypted and has deadlines.

| Callers | crpc, calls/s | grpcio, calls/s | Client CPU per call, crpc and grpcio, us |
|---|---|---|---|
| Blocking, 1 thread | 59.5k (55.7k) | 12k (11.7k) | 34 and 58 |
| asyncio, 32 tasks | 116k (102k) | 21.6k (21k) | 17 and 78 |

One caller is limited by the round trip, and many by the interpreter. A waiting caller spins for up to 100 us as long as results arrive
within that time, so the saving in CPU time is smaller than the gain in calls per second.

### One client

With 12 cores, `gateway/slo` held 3.3M calls/s at a p99 of 0.76 (0.76) ms. With 20 us handlers, one `Client` got 41.7k calls/s
from one server thread and 170k from four. If whole GSO batches were lost, fan-outs kept 74 to 96%, and 68% in the worst pair.
