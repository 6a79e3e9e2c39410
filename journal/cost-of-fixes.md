# What the bug fixes cost

Commit 5f3382d against c593672, in three alternating runs of `bench/run CASE --runs 1` on a virtual machine with 32 vCPUs of an AMD EPYC (family 25).
That host is slower than the one of the [published figures](../docs/performance.md), and both commits miss the 1 ms SLO on it. `server` and `gateway` ran for 10 s,
the short cases and `loss` for 2 s, and the others for 3 s. The host was contended in the third run of 5f3382d.

| Case | 5f3382d | c593672 |
|---|---|---|
| `server/full`, p99 in ms | 1.21, 1.31, 8.91 | 1.23, 1.21, 1.29 |
| `gateway/slo`, p99 in ms | 1.08, 1.13, 1.16 | 1.18, 1.10, 1.18 |
| `dense/7x1024`, million calls/s | 16.5, 14.3, 13.9 | 14.6, 14.4, 14.6 |
| `fleet/server-core`, million calls/s | 1.82, 1.74, 1.78 | 2.01, 1.65, 1.77 |
| `bulk/requests`, 4 MB at 1% loss, Gbit/s | 10.9, 10.5, 9.79 | 12.2, 10.7, 9.92 |
| `loss/switched`, rate kept in the worst row | 93.9%, 94.2%, 89.0% | 94.8%, 96.3%, 82.1% |
| `isolation/short`, p99 beside 8 senders on the calls' connection, us | 664, 606, 795 | 729, 745, 623 |
| `incast/short`, goodput on 12 threads | 94.6%, 93.8%, 80.3% | 95.1%, 92.9%, 94.1% |
| `overload/short`, 2.3 times the capacity with timeouts of 3 ms, thousand calls/s | 66.6, 61.1, 63.6 | 60.3, 62.9, 64.6 |
| `recovery/short`, late failures | none | none |

The ranges overlap in every row, so the published figures were kept. These runs cannot show a cost below about 10%.

An earlier series, against 3175b3d, agreed in two runs. In the third, the candidate's vCPUs waited 105 s for the host: its saturated rates fell by 40 to 50%, the incast kept 42%,
and 31% of the calls of `server/full` failed. Commit 5f3382d had no such run to compare with.

Typed calls, the worker pool and streams were not measured.

## Later fixes

Commit 98e6d81 against f61475b, by the same method. The first four cases ran for 3 s, and the others for 1.5 s.

| Case | 98e6d81 | f61475b |
|---|---|---|
| `server/full`, p99 in ms | 1.15, 1.34, 1.08 | 1.25, 1.06, 3.57 |
| `dense/7x1024`, million calls/s | 15.7, 14.8, 15.9 | 15.2, 16.0, 14.5 |
| The same with 10M accounts | 13.6, 13.0, 13.9 | 11.9, 13.5, 12.3 |
| `fleet/server-core`, million calls/s | 1.56, 1.22, 1.88 | 1.61, 1.80, 1.73 |
| `bulk/requests`, 4 MB at 1% loss, Gbit/s | 10.6, 11.0, 10.2 | 12.5, 12.7, 12.4 |
| `loss/switched`, rate kept in the worst row | 93.9%, 90.8%, 94.6% | 88.7%, 95.1%, 95.8% |
| `isolation/short`, p99 beside 8 senders of requests, us | 541, 705, 565 | 598, 598, 565 |
| `incast/short`, goodput on 12 threads | 95.3%, 95.0%, 94.9% | 95.3%, 95.3%, 94.9% |
| `overload/short`, 2.3 times the capacity with timeouts of 3 ms, thousand calls/s | 65.7, 57.3, 64.0 | 64.1, 65.4, 65.3 |
| The same at 5 times the capacity | 83.7, 81.4, 82.3 | 79.2, 78.7, 80.4 |
| `recovery/short`, late failures | none | none |

The fivefold overload lost about 4%. The bulk row shows no gain: the plain echo beside it was also twice as fast in the second commit's runs, for an unknown reason. In the run with a p99 of 3.57 ms,
the vCPUs waited 1.4 s for the host, against at most 0.3 s in the others; that has no control.

Commit 8f00bb5 against c6d90bc, with 1.5 s per case:

| Case | 8f00bb5 | c6d90bc |
|---|---|---|
| `dense/7x1024`, million calls/s | 11.8, 13.2, 15.0 | 14.5, 11.9, 12.8 |
| The same with 10M accounts | 13.5, 12.4, 12.8 | 12.5, 11.6, 11.9 |
| `bulk/requests`, 4 MB at 1% loss, Gbit/s | 12.3, 11.5, 12.5 | 9.4, 9.4, 12.3 |
| The plain echo beside it | 40.9, 31.6, 40.7 | 18.7, 18.2, 38.3 |
| `loss/switched`, rate kept in the worst row | 96.7%, 89.7%, 89.0% | 93.6%, 88.1%, 91.4% |
| `isolation/short`, p99 beside 8 senders of requests, us | 705, 729, 696 | 737, 803, 770 |
| `incast/short`, goodput on 12 threads | 95.0%, 95.0%, 93.2% | 94.9%, 95.0%, 91.7% |
| `overload/short`, 5 times the capacity, thousand calls/s | 82.6, 80.4, 80.7 | 81.5, 81.5, 81.3 |
| `recovery/short`, late failures | none | none |

The isolation row rose by about 8%, and the row with 10M accounts fell by about 7% in each pair. The two slow bulk runs are those in which the echo was slow too.

Commit 5f3382d against 05acc0d, with 3 s for `coexistence` and `sessions`, and 2 s for the others:

| Case | 5f3382d | 05acc0d |
|---|---|---|
| `incast/small-250m` on one thread: queue drops; timeouts | 5.9%, 6.4%, 7.3%; 62, 18, 19 | 3.2%, 2.7%, 4.0%; none |
| The same on 12 threads | 8.5%, 7.9%, 8.4%; 64, 73, 76 | 4.5%, 4.5%, 4.8%; 8, 0, 0 |
| `incast/short`, goodput on one thread | 86.6%, 94.1%, 92.5% | 93.3%, 94.1%, 75.0% |
| `coexistence`, small calls served beside CUBIC behind 1 MB | 100%, 99.8%, 100% | 99.8%, 100%, 99.5% |
| The same, rate of requests over that of one flow | 0.48, 0.21, 0.23 | 0.36, 0.55, 0.23 |
| Small calls served beside BBR behind 1 MB | 100%, 99.8%, 99.7% | 111%, 100%, 116% |
| `overload/short`, 2.3 times the capacity with timeouts of 3 ms, thousand calls/s | 65.1, 65.0, 63.9 | 64.0, 62.3, 63.4 |
| `sessions`, 100,000 connections, MB | 48.9, 48.8, 48.9 | 48.8, 48.7, 48.7 |

The published figures of `small-250m` and `coexistence` are now these. On this host 5f3382d did not repeat its published 60% beside CUBIC, so that row shows no gain of a fix.
A share over 100% is a backlog from the warm-up that was served later. Why it formed, and why one incast run kept only 75%, is unknown.

Commit 5f3382d against 1eb653d, with 10 s for `server/full` and 2 s for the others:

| Case | 5f3382d | 1eb653d |
|---|---|---|
| `server/full`, p99 in ms; no call failed | 1.31, 1.29, 2.16 | 1.18, 1.52, 1.20 |
| `dense/7x1024`, million calls/s | 14.6, 15.9, 14.3 | 14.9, 15.0, 10.3 |
| `loss/switched`, rate kept in the worst row | 92.6%, 93.0%, 92.9% | 96.2%, 95.1%, 88.9% |
| `isolation/short`, p99 beside 8 senders of requests, us | 565, 696, 754 | 680, 762, 598 |
| `incast/short`, goodput on 12 threads | 94.5%, 92.7%, 93.8% | 95.3%, 70.3%, 95.0% |
| `overload/short`, 2.3 times the capacity with timeouts of 3 ms, thousand calls/s | 63.6, 60.7, 63.6 | 66.2, 58.6, 64.2 |
| `recovery/short`, late failures | none | none |

Two rows had an outlier, so each commit ran them 16 more times. The median of `dense/7x1024` fell from 15.9 to 15.4 million, and with 10M accounts from 13.7 to 12.9. All fixes together thus cost 3 to 6% of the peak rate.
The incast on 12 threads kept 94.4 to 94.9% in 5f3382d. In 1eb653d it kept 94.6 to 95.4% whenever the vCPUs waited under 0.4 s for the host, and down to 84% when they waited 0.7 to 2 s.
No run of 5f3382d in that series met such a wait, so those have no control.
