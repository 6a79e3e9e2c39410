# 1% loss cost a `when_all` loop a third of its rate

Found by a model tester. One session awaited 32 echo calls of 512 B with `when_all`, in a loop. At 1% loss each way it kept 67 to 72% of its
loss-free rate on a path of 500 us with jitter or reordering, and 79 to 82% on one of 2 ms without. The benchmarks refill each slot singly, which hid this.

## Causes

1. **The reordering window** doubled at every reordered packet, up to a whole round trip, although packets lagged by only 50 to 100 us. Each loss then cost two round trips.
2. **Retransmission alone cannot keep the promise.** A round has 16 datagrams each way, so 1 - 0.99^32 = 27.5% of the rounds lose one and need a second round trip.
   That keeps 1 / 1.275 = 78% of the rate where the round trip is the whole round, before any reordering window.

## Fix

`GapTracker` measures by how long packets are overtaken, and the window is 1.5 times that. `BurstRedundancy` sends most of a burst twice while the path is
lossy and has capacity to spare; [the protocol](../../docs/protocol.md#loss-recovery) lists the conditions. The wire is unchanged, since a server already
answers a repeated request from its retained answer.

| Share of the loss-free rate | 2 ms | 500 us, jitter of 50 us | 500 us, 1% reordered |
|---|---|---|---|
| Before, virtual time | 0.81 | 0.67 | 0.67 |
| A measured window alone (first version), virtual time | 0.81 | 0.70 | 0.75 |
| Both, virtual time | 0.98 | 0.87 to 0.89 | 0.94 to 0.95 |
| Both, real sockets, median of five pairs | 0.95 | 0.93 | 0.91 |

**Cost.** At 1% loss that loop sends about 65% more datagrams in each direction, and the copies count as `retransmissions`. Without loss, and for calls that replace completed ones,
nothing is copied. `crpc-simulate-control` met its targets in 233 of 240 scenarios before and after, on 30 seeds that were not used for tuning.

## Failed attempts

- A request seemed to lag by a whole round when the reply that first acked it was lost, which kept the window at one round trip. An ack that follows a gap now gives no sample.
- Capping the stored window at the current round-trip time ratcheted it down under heavy jitter, and cost 2% of the rate. The cap now applies where the window is used.
- On a path of 20 us the copies lowered the share from 0.81 to 0.80, because the hosts' processors are the limit there. They now need a base round trip of 60 us.
- A parity datagram would cost a sixteenth instead of two thirds, but needs a new frame and a server that buffers datagrams. It was not tried.

## Tests

`RandomLossOnPath.BurstLoopKeepsItsRate`, `RandomLossOnPath.ClosedLoopResendsLittle` and `ReorderingWindow.*` in `control_test`.

## Several servers, and longer calls

Found by model testers and developers. On real processes, a loop that awaits one call of 512 B to each of 32 servers kept 64 to 71% of its rate. In virtual time,
32 calls of 1,000 B to one server kept 75% on a path with jitter.

**Causes.**

1. A burst was recognized per connection, and each connection saw one call.
2. A connection that sends one datagram per round needs hundreds of rounds to measure 1% loss.
3. A server that read a request and its copy together put both answers into one datagram, so one loss took both.
4. Jitter splits GSO batches. The copies then overtook first transmissions, and each delayed them by an exchange on both hosts. The reordering window, the earlier suspect, is unchanged.

**Fix.** `FanOutDetector` recognizes a burst per endpoint and pools the loss rate of its connections. The server starts a new datagram for the repetition of an answer in its open run.
The copies of one connection's burst wait for the reordering window. The wire is unchanged; an older server keeps cause 3.

| Share of the loss-free rate | Before | After |
|---|---|---|
| Virtual time: 32 servers, 512 B, one-way delay of 250 us | 0.72 | 0.96 |
| The same, if a sent batch costs 3 us | 0.69 | 0.81 |
| Virtual time: 1 server, 1,000 B, 250 us, jitter of 50 us | 0.75 | 0.89 |
| Real processes: 32 servers, 512 B, 1,000 us | 0.64 | 0.86, 0.91 |
| Real processes: 32 servers, 512 B, 250 us | 0.71 | 0.74, 0.78 |
| Real processes: 4 servers, 1,000 B, 250 us | 0.76 | 0.89, 0.92 |
| Real processes: 1 server, 1,000 B, 250 us, jitter of 50 us | 0.87 | 0.94, 0.91 |

Each real figure is the median of three pairs that alternate with a loss-free run, on a loaded machine, with all servers on one core. The script still fails, on its second row.
The second figure of each pair predates the rise of `kCopyBatchCost` from 2 to 5 us.

**Cost.** At 1% loss such a fan-out sends every request and answer twice. Loops that refill their slots singly and Poisson arrivals still resend under 4 and 6% of their calls.

**Failed attempts.**

- Commit 6ce7fc6 sent the copies after all first transmissions, and reached 0.79. A lower `kMaxUncoveredLosses` gave 0.80 to 0.81, because of cause 3.
- Delaying a fan-out's copies by an eighth of the round trip separates the answers without a change to the server. It doubles the exchanges, and gave 0.79 to 0.80.
- Copies of single datagrams on a path of 100 us lowered the share from 0.81 to 0.63, if a sent batch costs 3 us. Hence `kCopyBatchCost`.
- Allowing copies at up to four base round trips, if the excess is time in the server, gave 0.76 against 0.75 on real processes (medians of nine).

**Tests.** `RandomLoss.*`, `RandomLossOnPath.FanOutLoopKeepsItsRate` and `RandomLossOnPath.ClosedLoopOverManyServersResendsLittle`.

## Still open at that time

[A later design](../fan-out-redundancy.md) closes most of this.

Where the processors or the link take much of a round, copies cost about as much as they save. In virtual time, 32 servers keep 76% at a round trip of 200 us
(`KnownIssue.FanOutLoopOnAShortPathKeepsItsRateUnderLoss`), and 64 to 71% at 500 us behind a link of 250 Mbit/s. One server with calls of 1,000 B keeps 74 to 77% at 20 to 50 us,
and with 512 B 79% at 20 us. A burst also gets no copies from a server that asks for a batch delay.

A copy in the GSO batch of its original would cost almost nothing, but a queue may drop a batch whole. It was not tried.

## Not reproduced: 5,000 clients with one call each

`bench/run sparse/saturated` once kept 73%. On five cores it kept 99% twice: 151k of 152k calls/s in three runs of 2 s, and 137k of 138k in seven. Nothing was changed for it.
