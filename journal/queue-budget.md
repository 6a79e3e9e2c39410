# The queue budget

The Swift-style controller ([congestion-control.md](congestion-control.md)) passed the scenarios that it was tuned on and failed
beside them. TCP starved it, 20 us of jitter cut bulk to a fifth, one client's loss throttled the others, and 300 senders into
250 Mbit/s lost 28% at the queue. It could not tell its own queue from other delay.

This file describes the first version. [incast-and-buffers.md](incast-and-buffers.md) has the second.

## Comparison

`crpc-simulate-control` draws whole scenarios from seeds. One meets the targets with 85% of the feasible goodput (or half of a TCP
flow's rate), under 2% drops, a Jain index of 0.9 among equal senders, and at most twice a loss-free TCP flow's rate. Tuning used
seeds 1 to 300. These are seeds 1,001 to 1,100.

| Law | Meet all | Low goodput | Below 50% | Drops | Unfair | Mean goodput | Mean drops without TCP |
|---|---|---|---|---|---|---|---|
| Swift-style, on protocol 1 | 58 | 14 | 9 | 13 | 25 | 88.7% | 2.7% |
| Delivery rate, after BBR | 42 | 3 | 1 | 36 | 39 | 97.5% | 4.8% |
| Minimum delay, after Copa | 49 | 6 | 1 | 34 | 27 | 95.7% | 7.1% |
| Queue budget | 94 | 3 | 2 | 2 | 1 | 95.2% | 0.2% |

Commit fe5d580 has the two other laws. They are untuned first versions, written after the queue budget, so the table does not show
their best. The untuned first queue budget met 89 of seeds 1 to 150, against 58 for the Swift-style controller.

Seed 1,078 had no goodput: 247 minimum server windows of eight datagrams held a queue at which the server refused every call. That
minimum now shrinks with the number of senders, which gives 98%. The table is from before this change.

## Steps

Scenarios of seeds 1 to 150 that meet all targets. Rows with several changes were not measured apart.

| Step | Met | What was wrong then |
|---|---|---|
| Shared budget; 60 us of tolerated noise; an extra budget that loss shrinks, with a learned rate of random loss | 89 | A step scaled only the gap, which is nothing while the delay far exceeds the base RTT. |
| Steps apply to the whole cycle; the gap follows the ack; a move up toward the mean rate | 112 | Overflow was learned as 20% random loss. Jitter with loss left 18 to 26%. |
| The floor is covered whatever the loss | 94 | Drains that shrank the window acted too late, so senders took their own queue for the floor: 20% drops. |
| Drains limit the rate, for a fixed time | 115 | A connection with a stale floor never drained again. Reordering counted as loss. |
| Every drain can lower the floor; loss counts after the reordering window; slower probe backoff | 127 | The window grew unused. |
| Drains aligned to the shared clock; growth only while the window is used | 129 | The tolerated noise was bistable: senders that remembered loss starved (Jain 0.34). |
| No tolerated noise; shares from the rate-weighted mean; protocol 2 | 131 | A drain of 20% did not empty a queue that was overloaded by 22%. |

Later steps were judged on single scenarios.

| Change | Before | After |
|---|---|---|
| Drains start from the delivered rate | 22% drops (seeds 2, 84, 136) | under 2% |
| Only a connection without calls counts as idle | 64% drops (seed 245) | under 2% |
| An ack frees the window even behind a missing packet | 75% with jitter and 1% loss | over 85% |
| A dead band around the mean rate, which is rounded | 76% with 1,000 senders | over 90% |
| One datagram per gap; rates include the time in a busy client | 13% drops, 300 x 64 KB on real sockets | 2 to 3% |
| The drain period follows the longest recent round | 51 to 69% of small calls served beside four CUBIC flows | 80 to 95% |

Wrong guesses: loopback needs no fixed allowance for noise. A share that grows with a connection's own rate let one sender with a
stall in its floor take a quarter of the link (Jain 0.11). Computing a slow sender's rate from its gap lowered goodput to 80%.
Shrinking the floor on loss changed nothing.

## Removing each mechanism

23 mechanisms of the controller and the floor estimator were disabled in turn. Tests caught 14. Of the other nine, one failed a slow
test that the first pass skipped, and five got tests. Three have no test that fails for the default seed:

- The TCP-equivalent budget: 87% against 86% goodput on 12 scenarios with TCP, and up to 12 points on a path with frequent stalls.
- Deeper drains behind a long queue: without them bulk reached 2.6 times a TCP flow's rate for one of four seeds.
- Whole GSO batches for a connection that is not backlogged.

The RTT estimator, the probe rules and the division of the window between small calls and bulk were not disabled.

## Probes

The first probe waited 1 us per other client, so recovery slowed with their number. The first two now leave after one PTO each, and
only later ones are spaced by the number of clients. A probe copies requests only on a connection that has lost packets, which
replaced the estimator of the delay's tail. With copies after any long batch delay, a stall of 10 ms drew 1,889 from 1,000 clients.

## Real sockets

Four CPUs of a shared, busy virtual machine; single runs. Incast has 1% loss and a 64 KB queue, for 10 s. Cells are goodput / queue
drops / Jain index. Resends in the measured interval are near the random loss, so most drops are probably from the start.

| Senders | Queue budget | Swift-style |
|---|---|---|
| 300 x small, 1 Gbit/s | 94% / 0.3% / 0.99 | 93% / 0.07% / 1.00 |
| 300 x 64 KB, 1 Gbit/s | 97% / 1.3% / 1.00 | 99% / 0.3% / 1.00 |
| 300 x small, 250 Mbit/s | 94% / 4.3% / 1.00, 346 timeouts | 94% / 25% / 1.00, 393 timeouts |
| 1,000 x 64 KB, 1 Gbit/s | 97% / 2.6% / 1.00 | |

Beside four kernel TCP flows on 1 Gbit/s, in runs of 3 to 10 s on builds shortly before the last:

| Queue | 50,000 calls/s served, CUBIC | BBR | Bulk over one flow's rate, CUBIC | BBR |
|---|---|---|---|---|
| 100 KB | 100% | 100% | 5.6 | 0.9 |
| 1 MB | 80% | 99%, with 1.6% failed | 0.9 | 1.0 |

Between two virtual machines (3 ms, MTU 1,500, through a tunnel; an earlier build), 1 MB messages moved these MB/s in two alternating
runs of 4 s:

| | Queue budget | Swift-style | Plaintext TCP with BBR |
|---|---|---|---|
| Requests | 169, 148 | 64, 54 | 194, 171 |
| Responses | 153, 113 | 76, 47 | 167, 164 |
