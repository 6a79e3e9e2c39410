# Scoring control by ranked goals

## Problem

Commit f66760e met the targets of its control simulator on 88 of 100 fresh seeds, and failed on real sockets in ten ways. A transfer
added milliseconds to another client's small calls, a 12-thread server dropped a fifth of an incast, and calls failed for seconds after
a pause. The simulator could show none of that. It drew one class of traffic into one thread, without CPU costs, and measured only the
steady state. `bench/run` had the same gaps: no bottleneck in `isolation`, one server thread in `incast` up to 1 Gbit/s, and no incident.

## Decision

One scenario type describes a hub with any number of threads, its peers, groups of calls, stalls and an incident. One runner records
every call, and one scorer computes the goals in their order of rank. The former scenarios became the families `link` and
`coexistence` of that type, and their tests passed unchanged. Scenarios use only the public API, so the same source builds against
f66760e's control code, which gives the comparisons below.

- **The added p99 is relative to a second run without the transfers.** At 1% loss each way, the p99 is a retransmission, so an absolute
  limit would measure the round trip.
- **Failures after an incident are counted by the time of issue.** By the time of completion, the incident's own timeouts hide the first
  timeout's worth of later failures.
- **A transfer counts by its overlap with the measured interval.** 32 senders finish only about four messages each.
- **Capacity depends on the timeout.** A server is assumed to get batches collected over a quarter of it. Otherwise 2,000 clients with
  3 ms timeouts would be expected to batch as well as ten.

## What the model lacked

| Failure on real sockets | Scenario | f66760e in the simulator | What it needed |
|---|---|---|---|
| A transfer delays other clients | `deep-queue-push`, `-pull`, `-32-senders` | p99 up by 0.6, 0.8 and 100 ms | A bystander; an egress port for responses |
| Incast into threads | `incast-server-threads`, `-client-threads` | 24% and 21% drops (real: 22% and 22%) | Threads |
| Failures after a pause | `server-pause` | For 1.8 s (real: 3.0 s) | An incident, and CPU time per batch |
| Failures after a spike | `load-spike` | For 2.0 s (real: 2.4 s) | The same |
| Queued calls cost throughput | `queued-calls-96`, `backlog-after-pause` | 72% of the rate of 32 calls (real: 55 to 80%); failures for 0.16 s | CPU time for sending; messages of 512 B |
| Timeouts of 3 ms | `short-timeouts`, `bursts-beside-light-client` | 9% unknown (real: 59%); 18% of the light client's calls fail | Handler time |
| Refusals below capacity | `many-light-clients` | 2.0% fail (real: 4.4%) | CPU time per batch |
| A hanging method fails other sessions | `hanging-method` | 32% of a burst fail | Two sessions on one connection |
| Slow transfers beside small calls | `transfers-beside-saturation`, `-small-calls` | 8 MB/s; 22% of the spare rate | Both classes together |
| A longer path | `longer-path-2ms`, `-10ms` | p99 up by 20 ms; 18% fail (real: 9% of a longer run) | A change of latency |

Real figures are single runs of the `short` cases and `incast/gather` of `bench/run`.

## Wrong guesses and limits

- **Queued calls** first showed no cost, with messages of 32 B. Only a batch of 6 KB or more was split, and queued calls turned the
  split off, so that client and server took turns being idle. The library's own time per queued call is not in virtual time at all:
  with 32 B it cost a real endpoint 20%, and the simulator nothing.
- **One sender behind a deep queue** adds 0.6 ms in the simulator, and 2.4 ms through `tbf` in a run of 2 s. None of these closed the gap:
  jitter of 20 and 100 us (0.5 and 0.7 ms), stalls of the link (0.3 to 0.5) or of the sender (0.6), coalescing of 130 and 600 us (0.7), two
  messages in flight (0.6), a run three times as long (0.7), and a token bucket of 16 KB like that of `tbf` (0.4). So a change to the
  queue budget still needs `bench/run isolation/short`.
- **A restart** fails the first call of each idle connection, however late that comes. At-most-once execution requires it, so the
  recovery goal does not count `server_restarted`.
- This kernel has no netem, so the longer path of `bench/run recovery` is a relay in the runner.

## Independent check of the new control rules

A model that wrote none of the rules checked commit 7a7bf78, in the form that it had just before its last rebase. Nobody had tuned on these
seeds. Cells are scenarios that meet the target, of seeds 70001 to 70040, with the worst value.

| Family | Goal | f66760e | 7a7bf78 |
|---|---|---|---|
| `isolation` | p99 up by at most 500 us | 22 (100 ms) | 33 (3.0 ms) |
| | 70% of the spare rate | 33 (23%) | 33 (31%) |
| `capacity` | No failure | 39 (0.28%) | 40 |
| `recovery` | No failure from 100 ms after the end | 37 (16%) | 38 (6.8%) |
| `incast` | Drops under 2% | 15 (27%) | 39 (2.02%) |
| | No timeout | 37 (0.36%) | 39 (0.07%) |
| `overload` | Goodput of 80% | 38 (31%) | 40 (89%) |
| | Under 1% unknown | 29 (49%) | 35 (17%) |
| `link` | Goodput of 80% | 40 (94%) | 39 (69%) |
| All eight | Every target, of 320 | 259 | 301 |

Real sockets, on ten cores of a busy machine: the median of three alternating runs of 1 to 7 s, and in parentheses the worst.

| Case of `bench/run` | Metric | 7a7bf78 | f66760e | 1249c1d |
|---|---|---|---|---|
| `isolation/short`: one sender, 1 Gbit/s | p99; 74 us alone | 274 (274) us | 2.6 (2.8) ms | 260 (266) us |
| The same, eight senders, own connections | p99 | 541 (582) us | 1.4 (1.4) ms | 7.3 (7.4) ms |
| The same, eight readers | p99 | 283 (295) us | 1.5 (1.5) ms | 7.0 (7.3) ms |
| `isolation/requests-10g`: eight senders | p99; 65 us alone | 133 (135) us | 356 (373) us | 373 (373) us |
| `isolation/responses-loopback`: eight readers | p99; 53 us alone | **549 (606) us** | 266 (291) us | 344 (1,010) us |
| `incast/short`: 1 and 12 threads | Drops | 1.0%, 1.4% | 1.3%, 25% | 1.8%, 3.1% |
| `incast/gather`: 12 threads, 1 Gbit/s | Drops | 1.8% | 23% | |
| `recovery/short`: pause of 3 s | Last failure | 31 ms | 3.0 s | None |
| The same, spike of 0.4 s | Last failure | 8 ms | 2.5 s | 45 ms |
| The same, path 10 ms longer | Failed | 0 | 14% | 28% |
| `recovery/slowdown` for 0.4 s | More failures after | **0.02% (0.02%)** | 4.5% (4.5%) | 0.02% (0.22%) |
| `overload/short`: 0.72x, 400 clients | Failed | 0 | 2.5% | 0 |
| The same, 2.3x, timeouts of 3 ms | Calls/s; unknown | 70k (69k); 0.4% | 52k (44k); 18% | 11k (7k); 70% |
| The same, 2.3x, timeouts of 100 ms | Calls/s; unknown | 80k (80k); 0.03% | 88k (87k); 0.18% | 84k (83k); 15% |
| `coexistence/small-cubic`: four flows, 1 MB queue | Failed | **5.5%** | 0, with a p99 of 512 ms | |
| `loss/switched`: five shapes | Rate kept in the worst run | 89% | | |

Bold figures miss their targets. The check also found:

- **Transfers that saturate one thread** fill its socket, and small calls wait behind them: `isolation` seed 70035 adds 3.0 ms, where
  f66760e added 0.5. The loopback row above has the same shape.
- **`longer-path-10ms`** missed on 6 of 16 seeds, on three with 10% failures, although its test passed with the default seed.
- **`transfers-beside-saturation`** moves 28 MB/s instead of 8, and still misses its target of 210.
- **A deleted test hid a collapse.** Of 50 simultaneous transfers on a link that carries 14 in time, none finished; at least ten had. The
  test is back for requests, where it expects eight. It is not for responses, which cannot be refused after their first bytes.

The other deleted or loosened tests restated a deleted rule or enforced a retired target. Two show a price. An overloaded server whose
batches cost as much as a handler serves 5,300 calls/s instead of over 6,300, and a 4 MB transfer on a link saturated by small calls is
allowed 19 s instead of 5.

### After commit c4883b5

That commit gave transfers a target for the delay in the hosts. The families were not run again. On loopback, eight readers still give a
p99 of 655 (827) us, against 295 (492) for f66760e. In runs of 1 s beside four CUBIC flows and a queue of 1 MB, both fail 23% of the
small calls.

The whole test suite ran on 7a7bf78 with `CRPC_TEST_SEED` 1 to 20. Three tests failed, and they fail with the same seeds on c4883b5:

| Test | Seeds | Failure |
|---|---|---|
| `SmallCallsFollowALongerPathAtOnce` | 3, 4, 6, 8, 9, 15, 16, 18, 19 | After a step of 10 ms the window can fall to 16 KB for 0.6 s, and up to 11% of the calls fail |
| `RepeatedWavesDoNotSlowDown` | 16 | Three calls of one burst of 2,400 are late |
| `BurstsOfOtherClientsFailNoCallWithAShortTimeout` | 17 | 0.03% of the light client's calls fail |
