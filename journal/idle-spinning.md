# When an idle endpoint spins

## Problem

Without `busy_poll`, the loop spun for 250 us after any work that followed a short wait. At 10,000 calls/s nearly every
wait is shorter than that, so a server took 88% of a core. Never spinning is no answer: a closed loop with one call in
flight then takes 82 to 180 us per call instead of 12, because each of its two or three threads has to be woken.

Figures are from four vCPUs of a 32-vCPU AMD EPYC virtual machine with a load average of 13 to 37, and variants ran
alternately. A scratch program sent Poisson arrivals of 128 B and read the thread's CPU clock. The reference is an echo
that blocks in `recvfrom`. A *burst* is a closed loop after 20 to 40 sparse calls: 500 calls through an `Endpoint` (two
threads), or 5,000 blocking calls through a `Client` (three). Its mean latency shows how soon the threads spin again.

## Design

`SpinBudget` is a token bucket of CPU time. Spinning spends it. A wait that ends while spinning earns B, the cost of the
block that it avoided. So spinning lasts while waits average less than B, whatever their distribution.

Peers that wait for each other have two stable states, because a blocked peer makes the wait long. Each blocking wait
therefore saves a little for a probe, and a blocked thread whose datagram arrived within B starts to spin too.

## Options

B by itself, with a saving of 0.5 us per wait. Two runs for CPU, one for latency.

| Policy | Cores at 10,000/s | Cores at 50,000/s | Closed loop p50, us: callback, blocking `Client`, worker pool |
|---|---|---|---|
| Blocking echo | 0.16, 0.17 | 0.42, 0.42 | |
| Fixed 250 us | 0.89, 0.89 | 1.00, 1.00 | 12, 12, 12 |
| Never spin | 0.19, 0.20 | 0.42, 0.43 | 82, 180, 154 |
| B = 6 us | 0.16, 0.18 | 0.41, 0.45 | 87, 160, 162 |
| B = 12 us | 0.18, 0.21 | 0.41, 0.43 | 12, 13, 178 |
| B = 20 us | 0.18, 0.18 | 0.52, 0.53 | 11, 14, 15 |

Probes. The last three rows are a later series, with protocol 2, and count at most 250 us of a wait.

| B, saving | Burst mean, two threads, us | Three threads | Cores at 50,000/s |
|---|---|---|---|
| 20 us, 0.5 us per wait, without joining a peer's probe | 38, 66 | 18, 29 | 0.54, 0.56 |
| 20 us, 1/200 of the wait, without joining | 88, 89 | 87, 143 | 0.58, 0.63 |
| 20 us, 1/200 | 15, 18 | 24, 47 | 0.63, 0.85 |
| 20 us, 1/200 | 17, 19, 44 | 125, 148, 214 | 0.54, 0.81, 1.00 |
| 14 us, 1/50 | 13, 14, 15 | 18, 84, 107 | 0.47, 0.48, 0.50 |
| 17 us, 1/50 (chosen) | 13, 14, 15 | 23, 31, 55 | 0.50, 0.52, 0.53 |

Wrong guesses: a closed loop that starts with a full bucket looked fine under every probe rule, and only bursts showed the
slow state. B = 20 us was chosen first; it equals the mean interval at 50,000 calls/s, which then often spun all the time.

## Result

Cores, median (worst) of three runs of 0.4 s.

| Calls/s | Blocking echo | Server, 1249c1d | Server | Server p50, us, before and after | `Client` thread, 1249c1d | `Client` thread |
|---|---|---|---|---|---|---|
| 1,000 | 0.037 | 0.098 | 0.057 (0.059) | 74, 76 | 0.25 | 0.083 (0.084) |
| 10,000 | 0.15 | 0.88 | 0.20 (0.21) | 16, 52 | 0.91 | 0.34 (0.36) |
| 25,000 | 0.27 | 1.00 | 0.33 (0.51) | 15, 40 | 0.99 | 0.64 (0.68) |
| 50,000 | 0.41 to 0.65 | 0.99 | 0.58 (0.62) | 17, 31 | 1.00 | 1.00 (1.00) |

The target of 1.5 times the echo is missed narrowly at 1,000 calls/s (1.54), and in the worst run at 25,000. A `Client`
thread waits twice per call, so it spins from about 35,000 calls/s by estimate. Blocking callers
and workers keep their own spin of up to 100 and 50 us (client-runtime.md). The fixed spin gave bursts a mean of 13 to
21 us, so a burst through three threads is slower than it was.

Polling a `Client`'s ring inside the loop, so that producers wake only a thread that blocks, changed its CPU time by less
than the noise (0.34 to 0.41 cores before and 0.32 to 0.40 after, at 10,000 calls/s). It stays because the budget and
`loop_busy_nanoseconds` then see all of the thread's work.

## The tail without busy polling

`fleet` without busy polling had a quarter of the capacity within the SLO. The guess was the server's sleep. It was wrong:
from 100,000 calls/s on the server already spun, and with busy-polling clients it held the SLO (p99 571 to 803 us at 100k to
500k calls/s, against 958 to 979). The clients were the cause, in two ways.

**The load generator never spun.** With several endpoints per thread it used `epoll_pwait2` and not the library's policy. On
loopback the server then also pays for each client's wake-up. The policy is now the public `IdleWaiter`, which both use.

**A timed sleep is late and expensive.** A bare `ppoll` of 10 to 640 us took 28 to 38 us of CPU time, twice the 17 us in the
budget, and ended 88 to 102 us late. The batch delay and the PTO are such sleeps. For a task 300 us ahead, in three runs:

| Each row adds to the one before | Median lateness, us | CPU per sleep, us |
|---|---|---|
| Default timer slack of 50 us | 101, 110, 110 | 43, 49, 49 |
| No slack during waits of up to 2 ms | 47, 54, 60 | 41, 45, 48 |
| Wake early by the lower quartile of the measured lateness | 9, 20, 21 | 44, 50, 53 |

p99 of `fleet` in us on seven vCPUs, median (worst) of four alternating runs of 0.7 s:

| Variant | 100k calls/s | Client cores | 500k calls/s |
|---|---|---|---|
| Busy polling | 471 (639) | 6.0 | 758 (819) |
| Before | 877 (1,065) | 3.6 | 1,040 (1,114) |
| The generator uses the old budget | 782 (819) | 3.8 | 807 (827) |
| Also exact timers | 569 (623) | 4.8 | 807 (844) |
| Also 32 us of credit for a wait that needs a timer (chosen) | 475 (901) | 6.0 | 819 (877) |
| Exact timers, but neither side spins | 774 (3,736) | 4.1 | 868 (868) |

Six series of `fleet/blocking`, of two rounds each, then gave 0.85 to 1.06 of the capacity with busy polling. One before
them gave 0.54, while the blocking generator still used an epoll set and the busy-polling one did not.

Each generator thread carries 12 endpoints, which is why it spins. A client process with 4,000 calls/s sleeps, and has only the
gain of the exact timers. With spinning disabled, a second series could not tell that gain from the noise in `fleet`.

**Yields.** A spinning thread called `sched_yield`, 620 ns, between all polls. It now does so every 25 us, unless a yield has
just run another thread. With one call in flight that gains 1.05 to 1.06 (21 pairs of 40 ms). With all threads on one core it
gives 0.99 to 1.00.

## Light load

`light` compared unequal things. The echo's clients busy-polled and crpc's blocked, so only crpc's server paid for waking its
clients. With busy-polling clients for both, the same library went from 2.03, 1.78 and 1.16 times the echo's CPU time to 1.60,
1.37 and 1.28, at 1,000, 10,000 and 50,000 calls/s.

Probes cost 5 us after every long wait, although a wait above 250 us cannot be a blocked peer's wake-up. The rest of the
profile is flat, and 70% of it is the kernel.

| After a long wait | Result |
|---|---|
| The savings fall by 31 us | 0.052 to 0.042 cores at 1,000 calls/s. But a burst of 500 calls then had to save for its whole probe, and its mean rose from 12 to 25 us |
| The same with faster saving, which slows down after each failed probe | Bursts were not clearly better, and a first version spun 14% of the time at 20,000 calls/s in the model |
| The savings stay at most five sixths of a probe, and the next wait joins no peer's probe (chosen) | Under 1 us of spinning per call at 1,000 calls/s in the model. Bursts took 13 to 16 us, as before, against 25 to 42 with the first row |

`light` then gave 1.40, 1.36 and 1.27 (three runs of 2 s).

Under a cgroup quota of half a core, 10,000 calls/s from blocking clients were throttled in 0 of 120 periods, with a p99 of 274
to 377 us. 1249c1d was throttled in 118 of 120, with a p99 of 41 ms.

## What the budget costs a pipeline

A server that waits longer than 17 us for the next batch of its only client blocks, and the client then pays for waking it.
Rates of 512 calls in flight without busy polling, relative to 1249c1d (median of 31 pairs of 40 ms):

| | With the budget | Always spinning for 250 us |
|---|---|---|
| Awaited calls | 0.96 | 1.22 |
| Worker pool | 0.82 | 0.93 |

Untried: credit for a share of long polls. By estimate, a share of all busy time would make the server spin at 50,000 single calls/s.
