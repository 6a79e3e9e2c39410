# An incast on a slow link times calls out

**Found by** a model tester. 300 senders with 8 calls each and a timeout of 100 ms, behind a 64 KB queue at 250 Mbit/s and 1% loss, had 31 to 86
timeouts in 3 s, although all outstanding calls need only 23 ms of the link.

## Causes and fixes

1. **The end of each RTT probe overflowed the queue.** The gaps of 21 ms that began in the probe were cut short, and overlapped the gaps of 14 ms that followed it: twice
   the link's rate for 3 ms. The rest of such a gap now passes at the full rate, and the gap has jitter.
2. **Probes multiplied that overflow.** The PTO had followed the empty queue down, so every sender sent a copy as the queue returned. The first probe now waits for a quarter of the
   ack gap. Drops in 2 s of virtual time fell from about 400 to at most 3.
3. **The start took 0.2 s to reach equal shares.** Senders follow their mean rate, which each smooths over eight datagrams, and 25% were dropped meanwhile. In its first nine lossy
   rounds a sender now takes the share that the server's client count implies, down to a third of the mean. Timeouts in virtual time fell from 40 to 140 to 6 to 26.
   **This rule was removed again,** because it [failed feasible waves](incast-first-wave.md). The figures below include it.

| Real sockets, three alternating runs of the tester's script | Timeouts | Queue drops | Goodput |
|---|---|---|---|
| Before | 34, 49 and 69 | 3.7 to 6.9% | 212 to 218 Mbit/s |
| After | 0, 0 and 1 | 1.1 to 2.4% | 218 to 219 Mbit/s |

On a saturated machine, three runs still had 8, 12 and 72 timeouts, some after the start; two runs without the fix had 38 and 46.

With this and the other fixes of control, `crpc-simulate-control` met its targets in 230 of 240 scenarios on 30 new seeds, against 228 before.

**Cost.** A sender of an incast repairs a tail loss after a quarter of its gap instead of one PTO: about 3.5 ms instead of 1 ms here.

## Failed attempts

- The client count without the limit of a third left no timeout on 27 of 30 seeds. But 50 senders that started beside 1,000 light clients then failed over 1,000 calls, instead of at most 2.
- The lower share at every timeout made the first wave of `RepeatedWavesDoNotSlowDown` late on most seeds. It now needs a gap of over a sixteenth of the timeout.
- Ending the lower share at a flow's first idle moment had no effect on real sockets, where the load generator connects before it starts.
- No copies at all in the probes of an incast ended the drops too, but multiplied the timeouts of the start by up to six.

## Tests

`IncastTransient.EndOfAnRttProbeDoesNotOverflowTheQueue` and `LightClientsDoNotThrottleTheSendersThatStartBesideThem`.

## The start, second attempt

A model developer traced it. The mean rate needed 70 ms to come near equal shares: each sender smooths its rate over eight datagrams, and the server's sample of 500 KB takes 16 ms.
Meanwhile about half of the datagrams were dropped. A call that lost eight copies in a row then spent its remaining time in gaps. Three changes:

1. In its first 16 cwnd-limited rounds, a lossy sender of an incast reports the lower of its delivery rate and the rate that it now allows itself.
2. On a link of up to 640 Mbit/s, the mean rate of an incast is updated every 50 KB. The total rate keeps its long sample.
3. A call that has spent half of its timeout waits for an eighth of its time remaining, with jitter. The skipped time is limited.

| Virtual time, first 0.5 s, mean of 10 to 100 seeds | Timeouts | Drops per datagram |
|---|---|---|
| Before | 42 | 0.19 |
| An early form of 1 alone; of 2 alone; of 3 alone | 37; 40; 15 | 0.16; 0.16; 0.20 |
| 2 and 3 | 1.6 | 0.16 |
| All | 0.1 | 0.12 |

| Real sockets, three alternating runs of the tester's script | Timeouts | Queue drops | Goodput |
|---|---|---|---|
| Before | 44, 65 and 87 | 3.8 to 5.0% | 219 Mbit/s |
| After | 0, 0 and 1 | 2.0 to 2.6% | 217 to 219 Mbit/s |

Six runs of a nearly final build had no timeout, and 1.5 to 2.6% drops. The script allows 2%, so it still reports the bug in about half of its runs.
`bench/run incast/small-250m` on five cores had 0 timeouts instead of 56 with one server thread, 11 instead of 165 with twelve, and 7 instead of 801 with 1,000 clients.
In `incast/waves-small-250m` the longest wave took 1 to 2% longer, and 19% with 1,000 clients and twelve threads.

With 500 senders, failures in virtual time fell from 847 to 79. The slowest call of the [first wave](incast-first-wave.md) takes 72 to 80 ms instead of 83 to 97.

**Cost.** In repeated waves of 8 calls per sender, the slowest call takes 45 to 58 ms instead of 39 to 52. 1,000 senders, which fail either way, get up to 7% less goodput and
2.9 instead of 1.9 drops per datagram.

**Failed attempts.**

- Faster convergence without change 3 failed up to 15 calls of the first wave, as the removed rule had.
- Change 3 without limits took 1,000 senders from 82,000 to 56,000 calls/s, with 15 to 21 drops per datagram. Without jitter, the same senders met every overflow.
- Change 3 also with a backlog. A model tester offered 1.5 times the link's rate from 1,000 clients: all were late, 45% of the datagrams were dropped, and 10,000 calls ended as `unknown` instead of 220.
  A flow with a backlog now skips no gap, and the script has 302 (`Incast.OverloadOfASlowLinkLeavesFewCallsUnknown`). Skipping only for retransmissions ended that too, but left 3 timeouts at the start.
- Cutting to the mean rate also in rounds without loss cost a saturated server a third of its goodput (`ManyClientsSendFewProbes`). Limited to lossy flows, it gained nothing on real sockets.
- Shorter samples of the total rate failed `LinkMeter.LeavesOutOnlyThePausesOfIdleConnections`. Change 2 at 1 Gbit/s failed `LaterWavesDropLittle` on 7 of 150 seeds.

**Tests.** `Incast.IncastOnASlowLinkTimesNoCallOut` and `SimultaneousStartOnASlowLinkDropsLittle`.

## The start, third attempt

With 16 calls per sender, 36 to 235 calls still timed out. In the first 40 ms the earliest senders had most of the link, and set the mean rate that the others followed. From 50 ms on, the shortened gaps of all late calls overflowed the queue again.

1. A late call waits for a quarter of its time remaining instead of an eighth.
2. In its first eight cwnd-limited rounds, a lossy sender takes the share that the client count implies, down to half of the mean. It moves to that share in one step from either side, and loss cuts it no further.
   This applies only if an equal share needs gaps of over a sixteenth of the timeout.

| Virtual time, 24 seeds | Timeouts with 16 calls per sender | Seeds that fail `FirstWaveOnASlowLinkTimesNoCallOut` |
|---|---|---|
| Before | 36 to 235 | 5 |
| 1 alone | 25 to 106 | 0 |
| 2 alone, for 16 rounds | 2 to 96 | 12 |
| Both, for 16 rounds | 0 | 0 |

The second change is the rule that was removed above. It no longer fails feasible waves, because it cuts less, slow senders recover in one step, and late calls have a way out.

**Failed attempts.** Without the condition on the timeout, the repeated waves at 1 Gbit/s ended late on most seeds. A full step to the mean for every flow with an ack gap tripled the `unknown` outcomes of an overload of withheld responses.
Sixteen rounds still raised them from at most 0.9% to 1.3%. Eight leave at most 0.8%, and no timeout on eight seeds; five leave up to two timeouts.

**Cost.** Of 20 new seeds of the family `incast`, the one that already missed its 2% of drops went from 2.2 to 4.8%; it has 300 servers and a timeout of 117 ms.

**Real sockets.** `incast/small-250m` with 300 senders, three runs of 3 s on an idle machine, with the 16 rounds: 95% goodput, and 0 to 8 timeouts with one server thread and none with twelve.
Drops were 2.6 to 3.1% and 1.8 to 2.0%, which includes the start. The tester's script allows 2% and no timeout, which one thread thus still misses.

**Test.** `Incast.DeeperIncastOnASlowLinkTimesNoCallOut`.

## The start, fourth attempt

Real runs still dropped 2.6%, and virtual time 1.5%. The load generator connects before it starts, and the tests did not. A few lossy flows among those first calls begin the server's sample,
so its total rate was a tenth of the link's, and for 20 ms or more each sender took the link for its own.

| 300 connected senders, virtual time, four seeds | Drops with 8 calls each | Failures in 1 s with 16 |
|---|---|---|
| Before | 3,175 | 3,308 |
| The sample restarts when the rate jumps fourfold | 2,258 | 2 |
| **In its first eight rounds, a sender with over 10% loss and a queue counts as one of an incast, if its server has 64 clients** | **1,332** | **1** |

The restart broke `SmallCallsAreServedWhenTcpFlowsStart`, and added nothing on real sockets. **Cost:** seed 770006 of `recovery`, a link slowdown beside 80 clients, has 0.26% late failures instead of 0.10%.

**Real sockets.** On an idle machine, `incast/small-250m` with 300 clients and one thread drops 1.3% instead of 2.6%, without a timeout. On a saturated machine it still drops 2.6 to 4.3%, and times calls out.

**Test.** `Incast.SimultaneousStartOfConnectedClientsTimesNoCallOut`.

## Limits

With 1,000 senders, whose calls need 77 ms of their 100, a gap may be at most a quarter of the timeout, and equal shares need 47 ms. A large part of those calls failed, and that was not measured again.
The 53% goodput of `incast/64k-10g` does not show in virtual time, which reaches 98.6%; it was not examined again.

## Open: senders that wait for a CPU

With 300 senders, real sockets time calls out only on a saturated machine. Virtual time shows the same if four threads
with 75 senders each, and the server, alternately run for 3 ms and wait. The senders' gaps end during a wait, so they send
together, and that burst exceeds the queue, as [responses in bursts](../incast-of-responses.md) do.

| Mean wait, three seeds | Timeouts in 1 s | Drops per datagram |
|---|---|---|
| None | 0 | 0 |
| 3 ms | 0 | 1.0 to 1.4% |
| 6 ms | 213 to 349 | 5.6 to 8.4% |
| 6 ms, only the senders | 0 to 21 | 4.0 to 4.7% |

On seven mostly reserved CPUs of a machine with a load average of 64, the tester's script had 0, 8 and 0 timeouts, all in its warm-up, and 1.7 to 2.0% drops (ba855cdc).

The test is `IncastOfPreemptedSendersTimesNoCallOut`.

[Pacing outcomes in the server](../incast-of-responses.md#third-attempt-pacing-outcomes-in-the-server) (390ca5f86, reverted) helps neither this case nor the 1,000 senders. In both, the requests overflow the queue and the handlers answer inline.
On eight new seeds the results were identical with and without it: 255 to 663 timeouts in 1 s here, and 18,600 to 19,100 in 0.5 s with 1,000 senders. A fix has to be in the senders, and none was tried.
