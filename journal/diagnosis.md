# Attributing latency

## Problem

With 0.03% of the handlers blocking for 5 to 20 ms, p99 rose from 0.08 to 14.5 ms, and no server histogram moved. The runbook's rule for
that case named the client. There were three causes:

- Handler time is sampled once per millisecond, so a rare handler is hardly ever the sample.
- `server_delay` and the ack's delay describe the newest packet of a reply, which after a stall is the one that waited least.
- A stalled server holds the client's slots, so most of the waiting really happens in the client's queue.

No series named a server or a thread, and `record_timing` called everything that the server had not reported network time.

## Counting slow handlers

An echo call costs a saturated server 24 ns with one method and 38 ns with three in random order. On this EPYC virtual machine a clock
reading costs 33 ns, `rdtsc` 13 ns and `CLOCK_MONOTONIC_COARSE` 7 ns, with a resolution of 4 ms.

| Option | Result |
|---|---|
| A reading per call, with any of those clocks | Not built: 7 to 33 ns of 24. |
| A thread that increments a counter every millisecond | Not built: it wakes an idle server, and the core has no threads. |
| A reading per batch | Nearly free, and it counts every stall, but it cannot name one of several methods. |
| That, and a reading per run of one method for a minute after a stall (commit 97119f2) | Three methods: median 53 to 68 ns, best 40 to 54. The first slow handler has no name. The guess that healthy servers would rarely be in that mode is doubtful: preemptions of 1 ms arm it. |
| **A reading per batch, and per run up to one per 1.5 us** | Three methods: median 45.6 to 45.4 ns, best 37.2 in both. One method: 28.8 to 29.7, best 23.6 to 23.7. The first slow handler is named. |

The cached clock of the client refreshes every 2 us, which would make most of these readings cost 46 ns, so they have a cache of 20 us.

`crpc-ledger load --rate 100000 --seconds 4 --blocking-fraction 0.0003` against four threads should block about 120 handlers for 1.5 s. The
server reported 136 and 1.63 s, all for the right method, on a machine with other load.

## Phases per server

The phases are sums over calls, so they add up to the latency and one query compares them. Histograms per phase would need 50 series per
server instead of 16. A call has no room for its transmission time, so the time in flight is attributed per packet, when that is settled.

The runbook was followed on real sockets: eight servers of two threads, 16,000 calls/s each, one condition on one server. Two designs failed.

1. **One phase for the client.** Blocking handlers gave 522 us in the client and 134 us in the server, and a hung server gave only client
   time. The phase became `queue`, which rises with any cause, and `client`, which only the client's own thread raises.
2. **All waiting before transmission as `queue`.** Blocking handlers raised `server` from 150 to 193 us and `queue` from 288 to 736 us. In virtual
   time with 32 slots, `queue` had 98% of the latency. Time in the queue that overlaps a stall of the server now counts as `server`.

Mean microseconds per call with the final design; healthy servers had `server` 40 to 220, `network` about 35, `client` 40 to 100 and `queue` 100 to 1,000:

| Condition | `deferred` | `server` | `network` | `client` | `queue` | On the server |
|---|---|---|---|---|---|---|
| 0.05% of the handlers block | 0 | **594** | 35 | 41 | 385 | 14 slow handlers, all named |
| Worker handlers of 300 us | **1,261** | 122 | 32 | 52 | 570 | |
| 20% loss | 0 | 91 | **108** | 32 | 778 | |
| 2 ms more delay | 0 | 72 | **1,478** | 477 | 49,704 | |
| Tasks of 10 ms | 0 | **1,324** | 38 | 62 | 1,034 | queue delay 632 us, no slow handler |
| Inline handlers of 130 us | 0 | **996** | 35 | 162 | 539 | threads 55% busy |
| Client callbacks of 10 ms (all servers rise) | 0 | 51 | 35 | **280** | 4,625 | |
| One slot | 0 | 274 | 10 | 8 | **1,055** | |
| Hung handlers | 0 | 0 | 0 | 0 | **100,106** | `stuck_threads` 1 |

Preemption made a few of the 130 us handlers slow, so the runbook has a threshold for slow handler time. With one slot, the queue behind each
preemption of the server also counted as `server`, so the runbook can name the server although `queue` dominates.

The series are keyed by address, because after a failover a name would hide which process is slow. The lock-free table of the methods never
drops a row, and would fill up as servers are replaced, so this one has a mutex, which only a new connection and a snapshot take.

## Timing

A client cannot tell an inline handler that outlasts the timeout from a partition, and any guess misleads in one of the two cases. That time is
`unattributed`, and the resolution has the server's figures.

## Prometheus

Concatenated texts declare each metric twice, and a `Server` also makes calls, so disjoint names would have meant renaming most series. One call
formats several objects with a `component` label instead.

## Cost

`bench/run dense` against the parent commit, alternating, on a machine with other load; ratios of the median rates:

| Case | 7 runs of 1 s | 15 runs of 0.5 s |
|---|---|---|
| 7 x 1,024 | 1.04 (worst 24.7M against 22.3M) | |
| The same with 10M accounts | 0.975 (17.8M, 19.1M) | |
| 4 x 32 | 0.95 (3.69M, 3.67M) | 1.04 (3.19M, 3.16M) |
| The same with 1% loss | 0.91 (3.55M, 3.59M) | 1.01 (3.08M, 3.11M) |

The differences are within this machine's noise of about 10%, so a cost of a few percent is not excluded.
