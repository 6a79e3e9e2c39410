# The cost of the changes to probes, slots and elections

This compares the release 363c3cb2 with later commits on benchmarks that those changes did not aim at. One regression was certain, and is fixed:
[an incast into one client](#an-incast-into-one-client-overflows-its-queue). The p99 of 600 callers beside transfers may be 20% higher. No other difference exceeds the noise.

## Real sockets

363c3cb2 and ff55acd92 alternated three times on one virtual machine with 32 vCPUs (AMD EPYC), each with these commands:

```sh
bench/run takeover/kill --runs 2
bench/run isolation/short --rows senders --runs 1
bench/run {incast,overload,recovery}/short --runs 1
bench/run loss/switched loss/replicated --runs 1 --seconds 2
bench/run client --rows '^(raw|retrying|sharded)' --runs 1 --seconds 1.5
```

Cells list every run, or the range of six. The runs are too short to publish. The fan-outs of `loss` were not run. Bold rows were [repeated](#the-repetition).

| Case | Row and figure | 363c3cb2 | ff55acd92 |
|---|---|---|---|
| `takeover/kill` | Gap at 5M calls/s, ms; no call failed | 81 to 85 | 74 to 79 |
| | p99 back after, ms | 504 to 702 | 356 to 939 |
| | p50, ms | 1.13 to 1.43 | 1.15 to 1.67 |
| | p99.9, ms | 289 to 357 | 220 to 369 |
| `isolation/short` | p99 beside requests, 1 sender, us | 287, 266, 266 | 270, 279, 262 |
| | **Requests, 8 senders** | 270, 295, 299 | 303, 344, 307 |
| | Responses, 8 senders | 238, 256, 266 | 209, 256, 250 |
| | Responses, 100 callers | 389, 373, 381 | 389, 418, 389 |
| | **Requests, 600 callers** | 291, 303, 315 | 348, 328, 418 |
| | Lowest share of the spare rate; no call failed | 95.5% | 95.5% |
| `incast/short` | **Goodput, 1 thread,** %; no timeout | 94.9, 95.3, 93.1 | 90.0, 94.7, 91.9 |
| | Its queue drops, % | 0.46, 0.45, 1.03 | 1.21, 0.54, 0.77 |
| | Goodput, 12 threads, % | 95.2, 95.0, 95.1 | 95.3, 95.1, 95.0 |
| `overload/short` | Peak, thousands of calls/s | 86.3, 85.0, 86.3 | 86.8, 85.7, 84.1 |
| | 0.72 times the run's measured capacity; no call failed | 61.6, 60.6, 62.0 | 62.1, 58.5, 55.6 |
| | 2.3 times, timeout 3 ms | 64.2, 65.4, 68.4 | 65.8, 67.0, 67.4 |
| | 2.3 times, timeout 100 ms | 81.3, 81.0, 82.3 | 79.9, 82.4, 81.3 |
| | 5 times | 85.3, 84.5, 89.8 | 85.8, 85.9, 87.1 |
| | Unknown outcomes in the worst row, % | 0.45, 0.51, 0.47 | 0.47, 0.47, 0.52 |
| `recovery/short` | More failures from 100 ms after an incident | 0 | 0 |
| | Last failure after the pause, ms | 41, 0, 0 | 0, 0, 40 |
| | Last failure after the spike, ms | 27, 31, 44 | 39, 33, 65 |
| | p99 on the longer path, ms; no call failed | 18, 24, 22 | 20, 24, 31 |
| `loss` | Rate kept at 1% loss, all six rows | 91 to 105% | 93 to 107% |
| | 1 x 1, thousands of calls/s at 1% loss | 76, 70, 79 | 73, 77, 69 |
| | Sparse | 128, 129, 128 | 124, 122, 136 |
| | 4 x 32, millions of calls/s at 1% loss | 3.68, 3.97, 4.04 | 3.75, 3.86, 3.80 |
| | Dense | 12.8, 13.9, 14.5 | 14.2, 14.5, 14.8 |
| | **Fleet** | 1.88, 1.85, 1.87 | 1.79, 1.86, 1.61 |
| | Replicated | 8.80, 9.62, 10.7 | 9.74, 8.77, 8.85 |
| `client` | 75 x 167, raw, millions of calls/s | 1.56, 1.60, 1.44 | 1.65, 1.63, 1.54 |
| | Retrying | 1.50, 1.45, 1.47 | 1.44, 1.44, 1.58 |
| | 4 x 32 x 8, raw | 1.70, 1.72, 1.74 | 1.73, 1.78, 1.63 |
| | Retrying | 1.61, 1.62, 1.76 | 1.71, 1.80, 1.72 |
| | 10 server threads, raw | 1.33, 1.49, 1.08 | 0.94, 1.60, 1.45 |
| | Sharded | 0.92, 0.97, 1.26 | 0.85, 1.30, 1.33 |

The medians of three other rows lie just outside the release's range, and were not repeated: 100 callers, sparse and retrying 75 x 167, each within 4% of the release's median.

### The repetition

Six rounds on another such machine alternated adfc967f7, the release and three commits between them, with `bench/run --runs 1 --against`. The host withheld CPU time in the last two rounds.

| Row | 363c3cb2 | adfc967f7 |
|---|---|---|
| p99 beside requests, 8 senders, us | 291, 381, 319, 373, 283, 397 | 266, 303, 303, 315, 244, 401 |
| p99 of 600 callers, us | 483, 291, 381, 291, 328, 745 | 381, 418, 344, 299, 492, 795 |
| Incast goodput, 1 thread, % | 94.5, 92.5, 93.2, 90.5, 94.4, 84.6 | 94.2, 92.9, 93.2, 94.8, 95.1, 95.3 |
| Fleet at 1% loss, millions of calls/s | 1.60, 1.74, 1.84, 1.75, 1.08, 1.35 | 1.80, 1.74, 1.82, 1.69, 0.85, 0.93 |

The first and third differences did not recur, and the fourth only in the two disturbed rounds. With 600 callers, the later commit was slower in seven of all nine pairs, with medians of 381 against 315 us. The ranges overlap, no commit
between them shows a step, and the family `many-callers` adds the same median p99 in virtual time. In a disturbed round, the incast of 8687fda41 fell to 54% goodput, with 11.5% queue drops and 54 timeouts.

## Virtual time

| `crpc-simulate-control` with | Later commit | Scenarios | Passed at 363c3cb2 | Passed later |
|---|---|---|---|---|
| `--first-seed 7001 --seed-count 20` | 8898c024c | 280 | 267 | 267 |
| `incast isolation many-callers recovery --first-seed 7101 --seed-count 40` | adfc967f7 | 160 | 146 | 147 |
| `incast --first-seed 7201 --seed-count 300` | adfc967f7 | 300 | 298 | 290 |

### An incast into one client overflows its queue

In the last row, the queue drops exceed their limit of 2% with five seeds, and with none at the release. Calls fail with six seeds instead of two, at most 0.07% of them. The median goodput is 98.1% in both.
In each of these scenarios, one client reads small responses from 300 servers through a queue of 65 KB:

| Queue drops, %, with `incast --seed` | 7115 | 7212 | 7292 | 7397 | 7412 | 7446 |
|---|---|---|---|---|---|---|
| 09e1ac806 | 0.02 | 0.02 | 0.08 | 0.06 | 0.05 | 0.00 |
| faed80bd0 and adfc967f7 | 12.86 | 3.62 | 3.18 | 9.72 | 3.01 | 10.52 |
| adfc967f7 without the condition below | 0.04 | 0.04 | 0.06 | 0.08 | 0.03 | 0.03 |

**Cause.** To fix [heavy loss](bugs/heavy-loss.md), faed80bd0 lets `CongestionController::compute_max_ack_gap` allow no ack gap under heavy loss if the server has fewer than 64 clients. Here each server has few clients, and the incast consists of the responses of other servers.

**A narrower condition,** with `sample.client_count > 1` added, gives the figures of the last row too. With it, the drops of all 300 seeds stay below 0.8%, calls fail with five seeds, and all 490 tests of `control_test` pass, that of heavy loss included.
It leaves the exemption in force for 2 to 63 clients that each read from hundreds of servers, which was not measured. It is the fix, and `IncastIntoOneClientDropsFewDatagrams` its test; the commits measured here do not have it.
