# Congestion control

This controller has been replaced by the [queue budget](queue-budget.md).

One default must handle 300 senders into a 64 KB queue, ignore 1% random loss, and keep full speed on an idle
path of 10 us to 5 ms. The simulator was the workbench: 1 Gbit/s, 64 KB, 1% loss, 1 s of warm-up and 2 s of
measurement. Cells are queue drops / Jain index.

| Version | 300 x 272 B | 300 x 64 KB | 1,000 x 64 KB | What was wrong |
|---|---|---|---|---|
| 1. Swift-like steps; below four datagrams only after a sender's own heavy loss | 2.8% / 0.12 | 12% / 0.50 | 19% / 0.24 | Senders that missed the heavy loss stayed at four and starved the rest. 10% random loss left 0.1% of the rate. |
| 2. Small proportional steps on the window's logarithm; loss counts only beside a queue | 3.0% / 0.18 | 1.3% / 0.92 | 67% / 0.48 | Senders that start behind a full queue take it for the base RTT. Probes ignored pacing. |
| 3. Heavy loss discounts the base; paced probes; any loss with delay allows small windows | 0.04% / 0.97 | 0.04% / 0.98 | 0.4% / 0.96 | Collapsed under jitter. |
| 4. The receiver detects overflow | 0.05% / 0.75 | 0.05% / 0.98 | 0.7% / 0.96 | The discount recovered per sample, so fastest for the largest windows. |
| 5. A young connection phases its base in over 300 ms after an overflow | 0.05% / 0.99 | 0.04% / 0.98 | 1.0% / 0.97 | Kept. |

## Why the gains are small

With 300 senders each gets one sample per 3.6 ms, seven times the queue's depth, so the queue is a static function
of load: near 95%, one percent adds about 30 us. A loop gain below one allows 3% per 100 us of error. Swift's
steps of up to 50% oscillate. Fairness comes from the target, which rises as the window shrinks.

## Jitter

The fault checks on real processes found that version 3 fell from 22,000 to under 5 calls/s with 300 us of
jitter. To one connection, "200 us of varying delay and 2% loss" is both a noisy path and the equilibrium of incast.
A higher target or a floor on the base fixed jitter and gave Jain indices of 0.13 to 0.55.

Only heavy loss in the past tells them apart, and all senders must agree on it. So the receiver counts gaps over all
its connections and sets a flag. With a flag that simply expired after 1 s, each expiry overflowed the queue
again (1.9% drops with 1,000 senders); it now stands while the receive rate stays within 70% of its peak. Sixteen
1,000 B calls in flight under 150 to 300 us of jitter went from 0.01 to 1.01 times their rate on a quiet path of equal
mean delay. 64 KB requests reach 0.3 to 0.6, partly because jitter splits trains.

## Waves

The first flight of a synchronized wave overflows whatever the windows are. In version 1 those losses accumulated,
and a 5.7 ms wave took 170 ms by the tenth. Windows now recover while idle. A wave of 64 KB requests (173 ms of wire
time) took 300 to 480 ms because the last senders had tiny windows and few samples; weighting each sample by its
age gave 250 to 305 ms.

## 1,000 senders on real sockets

With `tbf`, 1,000 senders lose 4 to 8% at the queue, against 1% in simulation. A trace showed the delay alternating
between empty and full: 12 ms of feedback lag, excited by scheduling stalls. One or two runs each:

| Variant | Drops, small / 64 KB | Cost |
|---|---|---|
| Kept | 7.7% / 4.4% | |
| Flow scaling 10 instead of 16 | 6.7% / 5.0% | |
| Minimum window 0.005 | 10% / 5.4% | Jain 0.87 with 300 |
| Half the gain | 10% / 4.4% | |
| Increase x 0.4 below a window of 0.1 | 4.1% / 1.6% | Jain 0.43 with 300 |
| Increase x 0.4 after any overflow | 6.2% / 1.1% | Jain 0.69 with 300; pull goodput 81% |
| Capped acceleration (commit "Limit the acceleration of the smallest windows") | 6.4% / 2.5% | 64 KB waves 436 instead of 211 ms |

Each gain cost a target at 300 senders, so none stayed.

The same ideas, limited to servers that report over 512 clients, cost nothing at 300. Medians of five alternating runs:

| Variant | Drops, small / 64 KB | Goodput, small |
|---|---|---|
| Kept | 3.0% / 4.2% | 95% |
| Increase x 0.4 | 2.2% / 2.1% | 91% |
| Increase of at most 3% per sample | 5.3% / 1.9% | 92% |
| At most 1.5% | 2.6% / 1.4% | 80% |

Single runs of one binary range from 1 to 9%, and no variant met both targets.

Under loss bursts of mean length 8, up to three of 300 clients time out per run. The fault model counts a burst in datagrams,
not in time, so at one probe per 32 ms a burst of about 35 outlasts a timeout of 1 s. This was left unchanged.

## Overload

The window counted bytes. An overloaded server then received hundreds of short CANCEL and single-call datagrams per
window, its queue reached 8.8 ms, and goodput with 20 ms timeouts fell to 5% in simulation. While the endpoint window
binds, every datagram now costs a full one.

## Isolation

With three bulk trains in flight, small-call p99 rose by 183 us in simulation. Beside small calls the limit is now
one train's bytes, sent as two trains.

A saturated server also starved bulk: a quarter of the eight-datagram endpoint window moved 2.2 to 3.4 MB/s of the
50 MB/s offered, and chunks timed out. With a reserve of up to 64 datagrams, which applies only while the fabric window
is open and loss is light, three runs moved 51 to 53 MB/s, with 0.94 to 1.85M small calls/s against 0.97 to 1.19M.

## Deep queues and late starters

299 machines into 50 Mbit/s behind 90 ms of queue had a Jain index of 0.32. The simulator gave 0.37 with starts 10 ms apart,
and 37% drops. Late starters took the queue for their base, which scaled their target and their floor. The overflow flag also
expired all the time, because it was renewed only above 70 Mbit/s.

The base ramp cannot help: 300 senders hold a queue even at their floor. So after an overflow above 1.5 ms the floor is now
a share that does not depend on the base, and a longer base counts as queue. The flag is renewed from 17 Mbit/s, for at most
30 s after the last heavy loss. Cells are goodput / Jain / drops, 3 to 7 s after the last start.

| Datagrams in flight per sender | 90 ms queue | 16 ms queue | 1,000 senders |
|---|---|---|---|
| Before | 100% / 0.39 / 39% | 98% / 0.68 / 59% | 98% / 0.71 / 52% |
| 128 / senders, approached in steps | 69% / 0.96 / 0% | 100% / 1.00 / 3% | 98% / 0.97 / 12% |
| The same, applied at once (commit 42df24d) | 82% / 0.99 / 0% | 100% / 1.00 / 8% | 91% / 0.93 / 16% |
| At least one | 100% / 1.00 / 0% | 99% / 0.66 / 42% | 99% / 0.87 / 42% |
| At least one, but loss shrinks the window | 100% / 1.00 / 0% | 100% / 0.38 / 13% | 100% / 0.64 / 22% |
| At least 0.8 / (1 + loss / 2%) | 100% / 0.92 / 0% | 100% / 0.81 / 14% | 100% / 0.68 / 1% |
| At least 0.6 / (1 + loss / 6%), kept | 100% / 0.98 / 0% | 100% / 0.94 / 17% | 100% / 0.90 / 3% |

Shares of a quarter made the queue swing between 0 and 85 ms, and probes resent up to 23% of the calls: a sender's sample is
then four round trips old. One client reading from 300 servers stayed at 0.61 and 53% drops until it counted its own
connections as the senders; it now has 0.99 and none.

| Longest accepted base | Jain at 1 Gbit/s: 20 us path, 500 KB queue | 1 ms, 200 KB | 3 ms, 200 KB |
|---|---|---|---|
| Any (before) | 0.21 | 0.36 | 0.66 |
| 5 ms | 0.44 | 0.50 | 0.72 |
| 1.5 ms, kept | 0.99 | 0.98 | 0.96 |
| 0.4 ms | 0.99 | 0.78 | 0.97 |

Scaling the ramp's duration with the base changed nothing at 50 Mbit/s, and lowered a lossy 20 ms path from 90 to 60%.

### Paths that really are long

The cap left 30 senders on a true 20 ms path 26% of the link. There the cap soon ends the overflow, so at first a connection
that had seen one end was exempt for ever, which restored 100%. On 300 machines that gave a Jain index of 0.65: the server's
rate dipped by a third during the starts, and about 20 connections from that second kept up to five times their share. Foreign
traffic that ends the flag while the queue is full reproduced it for 4 of 12 timings (0.36 to 0.64).

The cap now returns 0.5 s into the next overflow, then 8 s, then 60 s. All 12 timings give at least 0.96. The 20 ms path pays
with one further dip, to 82% over 4 s. From 12 machines, where the defect did not show, the index is 0.96 to 0.98 against 0.98
to 0.99, and 1.5% of the calls are resent against none.

**One cost remains.** Random loss of 10% holds the flag permanently, so 30 senders on a 5 ms path get 22% of 1 Gbit/s instead of
90%. Lifting the cap under heavy loss (commit 4e0f61a) restored 89%, but the 16 ms queue then stayed at 59% drops, with timeouts.

On loopback, alternating runs of `incast`, `uncongested`, `isolation`, `loss` (1x1, 4x32) and `fleet --rate 500000` differed by
less than their spread. Medians of ten, old and new: 68k and 64k calls/s for 1x1 at 1% loss (range 58k to 86k), 22 and 23 ms for
waves, 2.7 and 2.5% drops with 1,000 senders. `pull`, whose client is saturated, had 84 and 80% goodput in six (78 to 88%).
