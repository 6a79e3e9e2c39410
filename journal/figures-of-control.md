# Figures after the changes to control

The release, 5dc1139, against the commits that closed most known issues of control. **A dead backend no longer delays other calls, and a replicated shard holds 5M calls/s on a quiet host,
at twice the unreplicated p99. Isolation and overload at 3 ms still miss their targets, and large messages became slower.**

Release builds on virtual machines with 32 vCPUs of an AMD EPYC, on loopback. Cells are medians of three alternating runs of 1 to 5 s, unless stated. Rows of different commits ran on different hosts.

## Control, at db74b92

Four benchmarks ran at a time, on 8 vCPUs each.

| Figure | Release | db74b92 | Target |
|---|---|---|---|
| p99 increase beside 1 sender of requests, us | 191 | 195 | 500: met |
| Beside 8 on the calls' connections | 752 | 711 | missed |
| Beside 8 senders of responses | 258 | 292 | met |
| 100 callers beside 3 senders of responses | 36,000 | 577 | missed |
| 600 callers beside 8 senders of requests | 944 | 936 | missed |
| Incast queue drops, 12 threads | 0.61% | 2.13% | 2%: missed. Five runs at c80ce51: 0.51% for both |
| Goodput at 2.3x, timeout 3 ms | 68% | 75% | 80%: missed |
| At 2.3x, 100 ms; at 5x, 20 ms | 90%; 93% | 94%; 103% | met |
| Additional failures after a pause, a spike or a longer path | 0 | 0 | met |
| Failures in the whole run with the spike | 2.3% | 1.9% | none |
| Lowest rate kept at 1% loss, five shapes, worst run | 87% | 88% | 80%: met |
| `dead-backend`: factor of p99; failed calls | | 1.1; 0 | met |
| 100,000 connections: failed calls | 0% | 68% | missed. At c80ce51: none, after 18 s of connecting |

The last row had printed "met", because the benchmark checked only memory. [The handshake](handshake.md) has the causes.

## The data path, at aa26301

| Figure | Release | aa26301 |
|---|---|---|
| `server/full`, p99 at 5M calls/s, ms | 1.23 | 1.26 |
| `gateway/slo`, p99, ms | 1.33 | 1.23 |
| One call of 32 B; of 4 KB; of 64 KB, p50 in us | 13.1; 25.3; 128 | 13.6; 26.1; **150** |
| 4 MB requests; responses, Gbit/s | 13.2; 13.9 | 12.5; 13.3 |
| 7 x 1,024, calls/s, five runs: few accounts; 10M accounts | 14.2M; 10.0M | 13.7M; 11.7M |
| 4 x 32, five runs: without loss; at 1% | 3.27M; 3.66M | 3.83M; 3.08M |

The cost of large messages was not traced.

**A wrong conclusion.** [Three runs](figures-of-protocol-3.md) had shown saturated rates 9 to 26% below the release. Those rates vary that much within one build: in three series of three runs at c0adf39, the release's 7 x 1,024
gave 15.5M, 10.8M and 15.4M calls/s, and the new build 15.8M, 14.9M and 14.5M. Only 5,000 x 1 was lower in every series, by 3 to 6%.

## A replicated shard, at c80ce51

On a quiet host, 5M calls/s had no failure and a p99 of 3.3 ms, against 1.57 ms unreplicated. [Performance](../docs/performance.md#a-replicated-shard) has the table.

On a host whose vCPUs waited for 110 to 470 s in each run of about 35 s, the same commit kept 0.05M to 2.2M of 3M calls/s, while the unreplicated server kept 2.9M or more. So a shard degrades far more than one server
when its threads are descheduled. Those runs were meant to judge the sender thread, and could not: it won 8 of 12 pairs, but mostly in the runs with less waiting.

## A rule that only seemed redundant

A flow whose admission was paused counted as idle, so that a shard's backlog left promptly after an outage. Its seeded bug was no longer caught. Without the rule, the 45 rounds of
`BacklogLeavesPromptlyAfterTheShardHasRefusedForLong` took 38 to 82 ms, and with it 40 to 76 ms. The rule was deleted on that evidence, which was a mistake.

Of 15,000 seeds of `crpc-simulate --replication` from 9100000, 9 then failed a call after the recovery, the first being 9100863. With the rule none does, so it is back.
With the rule, seed 9100101 ended with a replica that had 4,440 of the shard's 4,949 commands. [Both seeds](bugs/rtt-probe-outlasts-incast.md) have since been traced, and the rule has a test.
