# Control by ranked goals

The [queue budget](queue-budget.md) met its steady-state targets and failed the main job: a transfer through a deep buffer added
milliseconds to small calls, incast overflowed a multi-threaded server's link, and calls failed for seconds after a pause. The goals now
have an order: small calls, recovery, incast, goodput, fairness. Commit f66760e has the earlier rules, and the Timely and uncontrolled
controllers. Variants below were environment switches in one binary, which was not committed. Simulator seeds below 1,000 were used for
tuning, and so were five isolation seeds and one coexistence seed from 50,001 on, after a review had reported them. Figures from real sockets are single runs of 2 to 9 s on a busy machine.

## Structure

`CallExchange` and `ClientConnection` were first split by job, with identical results on 40 simulator seeds.

## Each change

| Change | Measure | Without | With | Cost |
|---|---|---|---|---|
| One `LinkMeter` per `Server` or `Client`, fed every 100 us by each endpoint | Simulated incasts under 2% drops, of 20 (measured together with two flows) | 6 | 20 | |
| A flow per traffic class | Real p99 beside 8 senders' own transfers (with the next row at 17 KB) | 1.33 ms | 0.66 ms | |
| No standing delay, TCP window or buffer size in a transfer's target | Real p99 beside one transfer, 1 Gbit/s, 4 MB queue | 2.26 ms | 0.43 ms | 0.3 of a TCP flow's rate |
| That target at 6 KB plus a part of the path, not 17 KB | The same (1249c1d: 0.26 ms) | 0.43 ms | 0.27 ms | Median simulated incast goodput 98% to 95%, on different seeds |
| 65 KB per batch delay, not one batch; bursts of 20 us | Transfers' part of the spare rate beside 75 light clients | 22% | 72% | See the next row |
| A host delay of 200 us for transfers | Added p99 where bulk saturates the server's thread (seed 50047) | 30 ms | about 1 ms | |
| A light flow's delay is its floor | Failures after the path grows by 10 ms | 20% | 0 | |
| A delay above 1 ms that outlasts an RTT probe is the path | Failed transfers after the path grows by 3 ms (seed 30) | 14% | 0 | Another seed failed 25% in that build |
| Losses of an outage are discarded | Last failure after a pause of 3 s, with capped probe intervals | 2.0 s | 0.3 s | |
| A long answer delay counts only as long as it has lasted | The same | 1.3 s | 0.3 s | Needed probes that back off with the square of their number |
| Gaps and probe intervals of at most a quarter of the timeout | Failures after a link slowdown (recovery seed 15) | 23% | 0 | |
| Growth slows above 10% loss | Drops of one sender at a policer | 41% | 26% | BBR has 18% |

Deleted: the division of the window, the bulk reserve, the alternation of small and bulk batches, the transfer's weight, the buffer and
overflow terms for transfers, the separate factor for a standing floor, the gain for thousands of senders, the sample count of a probe,
the cost per datagram, and the exception for a client with one connection. Without the weight, a transfer among 36 saturating clients gets 0.56
of an equal share instead of 1.6.

## Wrong guesses and failures

- **No jitter at all in a transfer's target, capped at 17 KB,** was not tried on loopback; with jitter but without the burst's own
  20 us, loopback bulk lost 5 to 15%. Jitter therefore stays, with a gain of one. A gain of 1.7 up to 100 us gave a p99 of 1.1 ms.
- **Capping the answer delay at a quarter of the timeout** removed the failures after a pause, but with timeouts of 200 ms the probes of
  600 clients kept a slow server at zero goodput. So did a cap per client. Confirming a queue over two or three round trips came too late.
  The chosen ramp is also slower than f66760e to end that storm with such timeouts.
- **Deleting the TCP window for small calls** changed nothing on 16 seeds, but a later seed with a round trip of 12 ms failed 26% of its calls
  instead of 10% (f66760e: 3.5%). Taking TCP's standing queue for a longer path failed 69%, so only transfers do that.
- **Stopping all growth above 20% loss** left a policer's rate half unused. A cap of 5% per round gave 18% drops, but halved the rate at 20% random loss.
- **A minimum charge per bulk batch** did not protect a saturated thread, and lost the gain of the byte rate.
- Removing the dither missed two of 16 incasts, and removing the cut of sparse senders failed the simultaneous start. Both stay.
- One transfer beside 75 saturating clients of one thread moves 28 MB/s (f66760e: 26; 1249c1d: 24). Ten times the bytes per batch delay and a
  larger window gave 170 MB/s, at the small calls' expense, and was not kept.

## Size

`git grep -E '^\s*(inline |static )?constexpr .* k[A-Z]'` over `src/core/{congestion,recovery}` and the connection, exchange, scheduler, transfer,
poller, release and predictor files of `src/core/client` finds 123 constants. In f66760e it finds 136, of which 8 are Timely's. Nine rules were
deleted and ten added, so control is no smaller.

## Result

Real sockets, single runs of 2 s on a busy machine, unless stated.

| Case | This version | f66760e | 1249c1d |
|---|---|---|---|
| p99 beside one transfer, 1 Gbit/s, 4 MB queue | 0.26 ms | 2.9 ms | 0.27 ms |
| Beside 8 senders, on their connections | 0.54 ms | 1.4 ms | 7.6 ms |
| Beside 8 pulls | 0.31 ms | 1.5 ms | 7.1 ms |
| Queue drops, 300 clients into 12 threads at 1 Gbit/s | 1.4% | 24% | 2.5% |
| The same into one thread | 1.6%; 149 timeouts in one of two runs | 1.6% | 1.5% |
| Goodput and drops, 64 KB at 10 Gbit/s, limited by the clients' cores | 26%, 3.8% | 10%, 22% | |
| Small calls served beside 8 CUBIC flows, 1 MB queue: median and worst of four, and one earlier run | 100%, 74%; 46% | 88%, 75%; 100% | |
| Rate kept at 1% loss, five shapes | 93% or more | | |
| `dense`, `bulk` and `latency` over f66760e, medians of three | 0.94 to 0.96; 0.93 to 1.11; 1.00 | | |
| Timeouts around a restart under 57,000 connections | 0 and 5,967; 59,089 beside a test run | 0 and 6,750 | 4,666 |

The restart depends on the machine's load more than on the build, and no rule was aimed at it. Of the unseen simulator seeds 9,001 to 9,020,
all meet the isolation targets, 19 the incast's, 19 those of recovery with transfers, and 17 those of recovery. The worst is a link that
slows to 3 Mbit/s under 332 clients: their gaps take over a second to shrink again, and 15% of the later calls fail.
