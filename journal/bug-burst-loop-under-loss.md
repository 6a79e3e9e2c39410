# 1% loss cost a `when_all` loop a third of its rate

Found by a model tester. One session awaited 32 echo calls of 512 B with `when_all`, in a loop. At 1% loss each way it kept 67 to 72% of its
loss-free rate on a path of 500 us with jitter or reordering, and 79 to 82% on one of 2 ms without. The benchmarks refill each slot singly, which hid this.

## Causes

1. **The reordering window** doubled at every reordered packet, up to a whole round trip, although packets lagged by only 50 to 100 us. Each loss then cost two round trips.
2. **Retransmission alone cannot keep the promise.** A round has 16 datagrams each way, so 1 - 0.99^32 = 27.5% of the rounds lose one and need a second round trip.
   That keeps 1 / 1.275 = 78% of the rate where the round trip is the whole round, before any reordering window.

## Fix

`GapTracker` measures by how long packets are overtaken, and the window is 1.5 times that. `BurstRedundancy` sends most of a burst twice while the path is
lossy and has capacity to spare; [the protocol](../docs/protocol.md#loss-recovery) lists the conditions. The wire is unchanged, since a server already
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

## Still open

A burst is recognized per connection. A loop that awaits one call to each of 32 servers keeps 71 to 72% in virtual time: `KnownIssue.BurstLoopOverManyServersKeepsItsRateUnderLoss`.
A burst also gets no copies on a path under 60 us or from a server that asks for a batch delay. Where the hosts' processors take much of the round trip, copies help less:
32 calls of 1,000 B keep 74 to 76%.

## Second attempt for several servers

On real processes, 98e6d81 keeps 64 and 68% with 32 servers and calls of 512 B, at delays of 1,000 and 250 us, and 73% with 4 servers and 1,000 B. These are medians of three pairs, with all servers in
one process on one core, and without a control run.

Commit 6ce7fc6 detects a burst per endpoint, sends the copies after all first transmissions, and drops them if a call completes first. In virtual time, on paths of 25 to 1,000 us:

| Servers, bytes | Before | With it |
|---|---|---|
| 4, 512 | 70 to 79% for either size | 83 to 87% |
| 4, 1,000 | | 76 to 90% |
| 32, 512 | 72% at 250 us | 72 to 80%; 79% at 250 us |

It was undone: it leaves the promise broken, and no other seed or benchmark had checked it. It resends only about 70% of the calls, so a lower `kMaxUncoveredLosses` for single
datagrams, whose loss needs a PTO, is the next thing to try.

One server with calls of 1,000 B keeps 75% at 250 us with 50 us of jitter, and 95% without jitter (`KnownIssue.BurstLoopOfLongerCallsKeepsItsRateUnderLoss`). The reordering window is an untested suspect.
On paths of 10 to 25 us it keeps 74 to 77%, and calls of 512 B keep 79% at 10 us.
