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
