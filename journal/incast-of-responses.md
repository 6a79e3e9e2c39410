# An incast of responses

## The problem

`bench/run incast/deferred` had [80% goodput and hundreds of timeouts](late-outcomes.md#real-sockets) when the responses crossed the bottleneck. Light clients beside an incast had a p99 of 19 ms.
All figures below are of virtual time: 300 senders with 8 calls each and a timeout of 100 ms, behind a 64 KB queue at 250 Mbit/s and 1% loss. **None of the changes was measured on real sockets.**

## Causes

1. **The overflow was a stable state, also with inline handlers. Fixed.** A lost response draws a probe with a copy of the request, and the ack covers both packets. A sender counted both as delivered, and saw 17% loss where the queue dropped half.
   The mean of those rates was twice an equal share, so the rule for lossy senders, the mean less the loss rate, cut nobody. A lossy sender reported at most its allowed rate only in its first 16 rounds. It now always does.
2. **The pacing of late outcomes was added to the ack gap. Fixed.** Lost outcomes raised the outcome delay above the target delay. A request and its copies then cost a send gap of up to 50 ms, which no timeout bounded.
   Pacing now starts only if the outcome delay also exceeds the ack gap.
3. **Each outcome takes a datagram. Open.** Calls of one request datagram finish on a worker pool microseconds apart. The server sends 1.21 datagrams per call instead of 0.29, and their headers take a quarter of the goodput.
   Withheld responses that leave together reach 91 to 92%, as inline ones do. A server could hold the outcomes of a cwnd-limited connection while its other calls run; that is untried.
4. **The start times about 700 calls out. Open.** The queue drops 37% in the first 0.3 s. A POLL waits for the ack gap, and only unsent calls and retransmissions shorten that. This is the probable cause; no change was tried.

| Three seeds | Light clients' p99 from 1.5 to 3.5 s, inline handlers | Timeouts from 0.3 to 1 s, worker pool | From 1 to 3 s | Drops from 1 to 3 s |
|---|---|---|---|---|
| Before | 16 to 19 ms | 216 to 455 | 20 to 76 | 0 to 0.1% |
| 1 alone | 4.3 to 5.1 ms | 260 to 679 | 108 to 659 | 0 to 1.8% |
| 2 alone | Not affected | 875 to 1,018 | 5,852 to 6,215 | 39 to 41% |
| **Both** | **4.3 to 5.1 ms** | **0 to 2** | **0 to 3** | **0.1 to 0.2%** |

The needless pacing had hidden the first cause. With responses of one size, 13 seeds have up to 34 timeouts from 0.4 to 1 s.
No call of a light client failed in these runs, before or after. A client that offers more than an equal share of the link is not light, and its excess fails.

**Not reproduced.** Withheld responses reach 91 to 93% in both directions without a timeout, so the 70 to 79% of `incast/replicated` is not explained. Its drops and timeouts fit the first cause.
The 2.1% drops of `incast/short` with 12 threads do not show either: the start drops 13 to 14% for 0.3 s and nothing later, as it did at fc0968b, whose real runs had 0.55%.

## What failed

- **Counting gaps in the server's packet numbers as loss, also without pending calls.** It cured the inline case, but left 39% drops with the worker pool, and added nothing to the first change.
- **Letting the delay cut a lossy sender further.** The pull toward the mean rate cancelled it.
- **Three times the gain for the delay** raised the late timeouts to up to 617.
- **Gaps of up to half of the timeout, for 1,000 senders.** Equal shares need 47 ms, and the limit of 25 ms makes the queue drop 52%. With 50 ms it dropped 5% and goodput rose from 71 to 94%, but 23% of the calls still timed out.

## A false outcome delay

With four clients of 30 ms handlers, one seed in 20 had 1.4% `unknown` outcomes. A timed-out call restarts its pending time with the answer to its CANCEL, and its outcome follows at once.
A run of such samples took the mean delay from 30 ms to 0.3 ms, and the flow sent its whole backlog. Without them, the worst of 20 seeds has 0.6%.

**Tests.** `ResponseIncast.*`, `WorkerIncast.*` and `LateOutcomes.FewClientsOfSlowHandlersDoNotOverflowAShallowQueue`.

## Second attempt

Means of 3 to 20 seeds. The start is the first 0.3 s. Each row includes the previous ones.

| Change | Calls/s from 0.5 s on | Timeouts at the start |
|---|---|---|
| Before | 76,800 | 694 |
| In an incast, the ack and the outcomes of a connection wait for its other calls, for up to a sixteenth of its datagram interval | 105,000 | 375 |
| A POLL leaves alone and counts as a datagram. With new requests it had drawn PENDING, and so further outcomes outside the window | 106,000 | 96 |
| Repeated answers lower the mean rate, by 1.5 times their bytes. With a factor of 1, 9 calls timed out | 106,000 | 0 |

A call that awaits a POLL also shortens the ack gap now, and a cwnd-limited flow gets no answer twice. Alone, the first took 375 timeouts to 336, and the second changed nothing measurable.

**A false verdict of cross traffic.** The peak rate of a link included dropped responses, so later the link's own rate looked halved, and flows took their queue for the floor. One run had 217 such verdicts, and overflowed for 0.6 s.
An overflow now resets the peak. Having no verdict in an incast at all fails `IncastSucceedsBehindAQueueThatEmptiesDuringRttProbes`.

**What failed.** Charging every POLL ended the timeouts of the start too, but caused 88 in the steady state with bursts, against none. It now applies only in the first eight rounds.
Correcting the total rate by each sender's own loss rate worked for responses, and timed 26 calls out in an incast of requests.

**The log shares the link.** In `incast/replicated` the primary's entries and the backups' acks pass the bottleneck too. With a filter that lets them bypass it, one run had 87 and 90% goodput
for responses instead of 73%, and 93% for requests at 250 Mbit/s instead of 87%. That is most of the unexplained loss. The benchmark was not changed.

**Still open: bursts.** In `incast/deferred` the workers share their CPUs with four spinning threads, so outcomes become ready in bursts. With 3 ms between them, a burst exceeds the queue whatever the clients do:
virtual time gives 80,000 calls/s, as the real runs do. With CPUs of their own, one run had 100,000. The server would have to pace outcomes, which the [third attempt](#third-attempt-pacing-outcomes-in-the-server) did. An overflow also lasts 0.2 s, with 350 timeouts,
when the bottleneck moves from slow handlers to the link, because a round then includes their 35 ms. The test is `KnownIssue.IncastOfResponsesInBurstsKeepsItsGoodput`.

**Real sockets,** three runs of 3 s on an idle machine, responses of `incast/deferred`: 78% goodput, 5.9% drops and 154 timeouts. Before these changes it had 79%, 5.3% and 530, and 5dc1139 has 77%, 27% and 2,880.

## Open: the bottleneck moves to the link

When deferred handlers that took 15 to 30 us each drop to 5 us, the 300 senders overflow the link, and 620 to 1,220 calls
time out in the next 0.5 s (three seeds, virtual time). A control round still includes the handlers' former queue of 35 ms
or more, so the senders react late. Pacing outcomes, below, did not fix it. The test is `IncastWhoseBottleneckMovesToTheLinkTimesNoCallOut`.

## Third attempt: pacing outcomes in the server

**Reverted.** It meets the goodput target for bursts in virtual time, but raises the median goodput of real sockets only from 82 to 83%. Commit 390ca5f86 has the code and its tests, and 6ddb36fcd reverts it.

The small outcomes of deferred calls on cwnd-limited connections took slots in one schedule, which all threads of a server shared. Its rate was the total rate of `LinkMeter`, its burst 8 KB, and its longest wait 5 ms.
Acks, inline answers and held calls did not wait. Pacing began when POLLs that follow a gap in the packet numbers asked for an eighth of the sent bytes, and ended with the incast.

Virtual time, means of eight seeds that were not used for tuning. Unless stated, 300 clients have 8 calls each, behind 64 KB at 250 Mbit/s and 1% loss.

| Scenario | Without pacing | With pacing |
|---|---|---|
| Outcomes every 3 ms, from 0.5 to 1 s | 80,500 calls/s, 883 drops | 98,900 calls/s (worst 97,100), no drop |
| Every 6 ms | 51,800 calls/s, 46 timeouts | 91,300 calls/s, no timeout |
| No bursts | 105,900 calls/s | 105,700 calls/s |
| Every 3 ms at 1 Gbit/s, beside 40 light clients | 176,000 calls/s; their p99 is 9.7 ms | 332,000 calls/s; 3.6 ms |
| Every 3 ms, 85,000 calls/s in open loops, for 0.5 s | 1,207 failures | None |
| The same with 52,000 calls/s | p99 5.5 ms | The same |
| One client with 128 calls, in its first 100 ms, 150 ms after an incast with bursts | 37,100 calls/s, p99 10.5 ms | 29,000 calls/s, p99 19.3 ms |
| Handlers that speed up | 715 timeouts | 715 |
| Senders that wait for a CPU; 1,000 senders | 431; 18,800 timeouts | The same |

The single client was not paced itself: in three traced seeds, pacing had ended before it started. The cause of its slower start was not traced.
`crpc-simulate-control` met its targets in 352 of 360 scenarios with and without pacing: 60 new seeds each of `late-responses`, `deferred`, `workers`, `incast`, `recovery` and `capacity`.

Real sockets on an idle machine, responses of `incast/deferred`, alternating runs of 3 s:

| Variant | Runs | Goodput | Queue drops | Timeouts |
|---|---|---|---|---|
| No pacing | 6 | 81.2 to 83.3% | 4.2 to 5.6% | 142 to 348 |
| As committed | 6 | 81.0 to 84.0% | 3.5 to 4.7% | 115 to 172 |
| Starting at 2% loss | 3 | 81.5 to 84.6% | 3.7 to 5.2% | 161 to 218 |
| In every incast | 3 | 83.2 to 84.8% | 3.6 to 5.0% | 126 to 278 |
| In every incast, at 0.9 times the rate | 3 | 83.4 to 84.8% | 3.6 to 4.0% | 116 to 316 |
| In every incast, with waits of up to 20 ms | 3 | 82.3 to 83.7% | 3.9 to 4.5% | 151 to 170 |

Three runs each of `incast/short`, `replicated/full` and the 600 callers of `isolation/short` showed no cost beyond their spread.

**Wrong guess:** that `IncastOfResponsesInBurstsKeepsItsGoodput` models the real runs, because both reach 80,000 calls/s. Pacing cures the test and hardly moves the benchmark, so periodic bursts of outcomes are probably not its main cause.
The real stalls are irregular and may also hold up the server's own threads, whose acks and overdue slots then leave together. That was not traced, and a trace of the real departures should precede another attempt.

**Why it misses handlers that speed up.** In one traced seed, pacing began 40 to 60 ms after the change, when the queue already dropped 3,100 datagrams in 20 ms. The measured rate also includes the dropped bytes.
A first version paced in every incast and charged all replies, at 1.05 to 1.5 times the rate. It left 454 to 657 timeouts on two seeds, against 676 and 746. Waits of up to 40 ms in the second left 611 and 637.

**What failed on the way.**

- **Pacing without evidence of an overflow** delayed feasible waves, whose measured rate is far below the link's. At 10 Gbit/s behind 2 MB, the p99 of one seed in two rose from 1.8 to 3.0 ms.
- **Counting every repeated answer, or every POLL, as a loss.** Probes and timed POLLs repeat outcomes that only wait in a deep queue. The p99 of waves at 1 Gbit/s behind 2 MB rose from 8.8 ms to between 10.8 and 12.7.
- **A threshold of 4 or 8%** let a random loss of 5% start pacing, which took the p99 of the waves at 10 Gbit/s from 2.2 to about 4 ms. With 20%, the 85,000 calls/s in open loops were never paced.
