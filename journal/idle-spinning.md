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
thread waits twice per call, so it spins from about 35,000 calls/s by estimate. A CPU quota was not tried. Blocking callers
and workers keep their own spin of up to 100 and 50 us (client-runtime.md). The fixed spin gave bursts a mean of 13 to
21 us, so a burst through three threads is slower than it was.

Polling a `Client`'s ring inside the loop, so that producers wake only a thread that blocks, changed its CPU time by less
than the noise (0.34 to 0.41 cores before and 0.32 to 0.40 after, at 10,000 calls/s). It stays because the budget and
`loop_busy_nanoseconds` then see all of the thread's work.
