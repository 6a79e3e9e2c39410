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
virtual time gives 80,000 calls/s, as the real runs do. With CPUs of their own, one run had 100,000. The server would have to pace outcomes, which is untried. An overflow also lasts 0.2 s, with 350 timeouts,
when the bottleneck moves from slow handlers to the link, because a round then includes their 35 ms. The test is `KnownIssue.IncastOfResponsesInBurstsKeepsItsGoodput`.

**Real sockets,** three runs of 3 s on an idle machine, responses of `incast/deferred`: 78% goodput, 5.9% drops and 154 timeouts. Before these changes it had 79%, 5.3% and 530, and 5dc1139 has 77%, 27% and 2,880.

## Open: the bottleneck moves to the link

When deferred handlers that took 15 to 30 us each drop to 5 us, the 300 senders overflow the link, and 620 to 1,220 calls
time out in the next 0.5 s (three seeds, virtual time). A control round still includes the handlers' former queue of 35 ms
or more, so the senders react late. No fix was tried. The test is `IncastWhoseBottleneckMovesToTheLinkTimesNoCallOut`.
