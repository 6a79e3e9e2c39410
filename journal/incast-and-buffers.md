# Incast and deep buffers

The first [queue budget](queue-budget.md) was worse than protocol 1 (1249c1d) in three incast cases on loopback, and in two loads
between virtual machines. Each cause was found from a trace of every round of every connection. Variants were switches in one binary,
which was not committed. Unless stated, a loopback figure is one run of 3 s on five CPUs of a busy machine, so its drops are mostly
from the start, and a difference under a third means little.

## Causes

| Symptom | Guess | Cause |
|---|---|---|
| Virtual machines at 1% loss: 60% of the rate of protocol 1, and 2.9% probes | The PTO is too tight | The budget of 17 KB held 96 senders at one datagram each. The tunnel is cheaper per byte in batches, and with one datagram in flight every loss needs a probe. A fixed budget of 1.5 MB alone gave 40% more calls with 600 senders, and 0.1% probes instead of 4%. No adaptive PTO was built. |
| Capped incast leaves a third of the link unused | | The same. Fixed budgets of 17, 100 and 300 KB gave 14.2k, 15.6k and 19.4k calls/s. |
| Waves drop 55% | The window after idle | Also the loss rate and the backlog were forgotten, so no sender ever left its window of 21 KB. Keeping only the window gave 49%. |
| `pull` drops 4 to 10% | | The bulk reserve let each of 300 slow servers answer a whole window at once, and the move toward the mean rate enlarged those windows. |
| Timeouts at 10 Gbit/s | | The load generator served two timers per scan of 80 readable sockets, so a PTO fired 40 ms late. |
| 250 Mbit/s drops 4 to 9% | | Nearly all in the first 0.5 s. The server reported no load for 50 ms, and the loss average needed 64 samples. In the simulator, the first drain also lowered the base RTT, and with it the ack gap 17-fold. |
| Bulk between machines at 0.7 of TCP | The window | Not reproduced. A budget of 1.5 MB changed nothing. |

## Changes

"Misses" counts the scenarios that miss a target, among the 333 of seeds 1 to 400 that run within 3 s. Unrelated changes move it by
about 3. The first version missed 31. The first three rows include other changes, and the rest compare two variants of one build. The rows do not add up.

| Change | Measure | Without | With |
|---|---|---|---|
| Timers during the generator's scans | Timeouts at 10 Gbit/s | 297 | 0 |
| The buffer budget | Calls/s of 16 machines, as a share of protocol 1's | 60% | 84% |
| Bursts that grow with the link's budget | The same; with 600 connections per server | 84%; 77% | 94%; 116% |
| A reserve for bulk that the servers share | `pull` drops | 4.1, 5.6% | 0.4, 1.2% |
| The first load after 8 KB | Failed calls in a simulated start, 300 senders into 250 Mbit/s | 161 to 235 | 47 to 60 |
| A loss average that starts at 8 samples | Drops per datagram in that start | 0.36 | 0.22 |
| Loss takes a sparse sender to the mean rate | Failed calls in that start | 255 | 46 to 71 |
| A round ends after its loss detection | Drops per datagram in that start | 0.39 | 0.23 |
| A random phase after idle | Drops per datagram, simulated waves | 0.32 | 0.015 |
| The load leaves out idle time | The same, with the first waves | 0.14 | 0.06 |
| No drain for a connection that pauses | The same, later waves | 0.03 to 0.07 | 0.015 |
| Dither of the window | Misses | 27 | 24 |
| Half the burst size | Misses | 29 | 23 |
| Moving up by the allowed rate, not the measured one | Misses | 20 | 14 |
| No growth above the mean rate beside a queue | Misses | 21 | 14 |
| An overflow shrinks the budget; it replaced two rules | Misses | 19 | 14 |
| Probe intervals grow by an eighth, not a quarter | Jain index under loss bursts, seeds 10, 59, 400 | 0.83 to 0.88 | 0.95 to 0.98 |
| A full batch compares with the window, not the burst | Goodput, seed 301 | 71% | over 85% |
| A sender of one short call can be backlogged | Drops per call, 300 senders into 100 Mbit/s | 0.42 | under 0.02 |
| Bytes that the client discards are no loss | 16,384 responses of 8 KB into 1 MiB of memory per client | timeouts after 10 s | none |

Seeds 5,001 to 5,200 were run once, after all tuning. 187 of the 200 meet all targets, which is short of the aim of 95%, and the mean
goodput is 97.6%. Seed 5,110, one sender beside one TCP flow, reaches only 47%. Six misses are drops behind a queue of 70 KB or less, three are
unfair shares under bursts of loss, and three are beside TCP.

## What failed

- **Leaving every pause out of the load.** One flow beside TCP sends in bursts, so it looked like 100 and got 34% of its share. The
  client now marks the first batch after an idle period.
- **Cutting to the total rate over the number of clients.** It ended a start fastest, but the total covers only backlogged
  connections. While few were, a wave of 11 ms took 50 ms.
- **Cutting every connection to the mean rate:** 34 misses against 23.
- **Ignoring the time in the hosts in that cut** collapsed the windows of busy clients at 10 Gbit/s, and brought the timeouts back.
- **A buffer budget times the transfer's weight** let six transfers fill half of a queue of 250 KB.
- **85% of the buffer** gave 21.0k calls/s in the capped incast, against 17.6k to 18.5k for 60%, but 18 misses against 13. The choice of 70%
  was not itself run there.
- **Following TCP up to 12 floors** had fewer misses beside TCP, but transfers then competed with each other and missed deadlines.
- **Limiting the standing floor under loss** did not lower the bulk rate beside CUBIC flows with a short queue. They refill it within a
  drain, so their queue counts as jitter. No fix was found that also keeps a jittery path with heavy random loss.

## Removing each mechanism

49 switches each disabled one mechanism of the controller, the load meter or the probes. Tests caught 33, and 11 more got a test. Two
rules were deleted, because they changed no result: deeper drains behind a long queue, and drains after a fall of the base RTT. The
growth limit under heavy loss and the restart window had gone before. Three mechanisms fail a test only for some seeds:

| Mechanism | Failures without it |
|---|---|
| Halving the loss rate between waves | `Incast.RepeatedWavesDoNotSlowDown`, 1 of 20 seeds |
| Ending the load's sample at the latest arrival | `IncastTransient.LaterWavesDropLittle`, 1 of 20, but that build also failed one seed with it |
| No client load for a single connection | `TransferOverload.FiftyClientsKeepLinkUseful`, 3 of 12 |

Backlog by an exceeded share changed nothing in the simulator, but without it real sockets dropped 6% instead of 2% at 10 Gbit/s.
The simulator's clients have no processor limit.

The law did not become smaller: it has 62 named constants, against 58.

## Results on loopback

`bench/run` with d99b022 on five CPUs, while the machine's other CPUs were overloaded. Cells are goodput / queue drops / timeouts.

| Case, 300 senders | Runs | This version | 1249c1d |
|---|---|---|---|
| `pull` | Median of 3 x 15 s | 92% / 0.01% / 0 | 97% / 0.05% / 4 |
| | 1 x 30 s | 83% / 0.03% / 5 | 96% / 0.08% / 10 |
| `64k-10g` | Median of 3 x 15 s | 98% / 0.2% / 3 | 99% / 7.7% / 103 |
| | 1 x 30 s, partly beside a simulation on the same CPUs | 95% / 4.0% / 5,180 | 97% / 8.2% / 120 |
| `waves-small-1g`: median wave / drops | 1 x 30 s | 17.6 ms / 1.1% | 20.3 ms / 2.0% |

Three weaknesses remain:

- `pull` has less goodput than protocol 1. The cause is not known.
- Waves more than 1 s apart start from nothing. 64 KB calls into 250 Mbit/s drop 34%, against 25% for protocol 1. Restarting the loss
  average after such a pause gave 23% in one run, but is not applied.
- 1,000 senders into 250 Mbit/s need 1 s or more to settle, and drop 4 to 6% over 30 s.

## Separate machines

4 servers and 12 clients of one core each, MTU 1,500, a round trip of about 2 ms. Trials of 5 to 6 s alternated. The build preceded the
last tuning: it had 60% of the buffer, 12 floors and the two deleted rules.

| Load | This version | 1249c1d | First version |
|---|---|---|---|
| 96 connections per server x 16 calls, 1% loss: calls/s | 278k, 324k, 295k | 299k, 342k, 295k | 218k |
| Its probes | 0.7 to 1.2% | 0.1 to 0.2% | 2.5% |
| 600 connections per server | 294k, 337k, 314k | 278k, 301k, 285k | 211k |
| Its probes | 0.1 to 0.2% | 0.3 to 0.6% | 2.1% |
| 300 x 32 calls into 50 Mbit/s | 17.4k, 15.4k, 12.7k | 18.3k, 18.2k, 16.7k | 10.6k to 14.2k on other machines |
| The same on 13 other machines, with drains of a fixed depth | 18.5k, 17.6k | 17.0k, 16.7k | |

Between four pairs of machines, 1 MB requests reached 1.02 to 1.25 times the rate of plaintext TCP with BBR, and 82% of their own rate at
1% loss. Responses reached 1.08 to 1.48 times on three pairs, and 0.62 to 0.74 on the fourth.
