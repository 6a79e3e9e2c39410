# Redundancy for loops that await a burst

**Problem.** A loop that awaits 32 calls to 32 servers has 64 datagrams per round, so at 1% loss 47% of its rounds wait for a retransmission. The
[earlier copies](bugs/burst-loop-under-loss.md) had two detectors and five thresholds, and left three known issues: short paths, [deferred handlers](bugs/deferred-fan-out-under-loss.md)
and [long polls on the same endpoint](bugs/fan-out-beside-pending-calls.md). A grid of 23 shapes by five round trips found two more: servers at unequal distances, and replicated shards.

## Arithmetic

R is the round trip, S the time for which a burst occupies its slowest resource, and P the share of rounds with a loss. A loss-free round takes R + S.

| Repair | Added time per round | Rate kept with P = 0.47 at S = 0, R/4, R/2, R |
|---|---|---|
| Retransmission with an ideal timer | P (R - 0.45 S) | 68, 75, 80, 89% |
| A copy or parity next to each datagram, if S is link time | S | 100, 83, 75, 67% |
| Copies after the whole burst, in the link's idle time | about P S / 2 | 100, 96, 93, 89% |

If S is processor time, the last two rows change places: a second GSO batch costs as much as the first, and a second datagram in a batch about a tenth. So no single repair suffices, and
the choice depends on S and on where it is spent. Both are measurable: an ack's lag behind the base round trip is the sum of a wait in the network and a wait in the hosts.

## Designs

- **Parity,** commit "Protect the bursts of a lossy path with parity datagrams". One XOR datagram ends each GSO batch, in both directions. The receiver keeps its latest 128 datagrams.
  It is sent only while the network lag is short, and otherwise overdue requests are copied. Without that condition it kept 52 to 70% on the short paths with slow links below.
- **Copies,** kept. [The protocol](../docs/protocol.md#loss-recovery) has the rule. The wire is unchanged.

Percent of the loss-free rate in virtual time, seed 1, with calls of 512 B. A sent batch costs 3 us, a received one 1.5 us, and each datagram 0.4 us. Cells are before / parity / copies.
The parity figures predate the earlier POLL, which its commit also has.

| Round trip | 100 us | 200 us | 500 us | 2 ms |
|---|---|---|---|---|
| 32 servers | 81 / 93 / 93 | 74 / 94 / 94 | 83 / 95 / 87 | 91 / 96 / 93 |
| At 1 Gbit/s | 83 / 88 / 89 | 76 / 81 / 86 | 80 / 74 / 89 | 90 / 91 / 95 |
| At 250 Mbit/s | 84 / 94 / 95 | 81 / 91 / 92 | 66 / 85 / 84 | 80 / 73 / 90 |
| Jitter of 50 us | 73 / 81 / 81 | 70 / 76 / 84 | 85 / 71 / 89 | 92 / 97 / 94 |
| Half of the servers at 20 us | 94 / 104 / 99 | 85 / 103 / 98 | 79 / 99 / 95 | 75 / 98 / 95 |
| Whole GSO batches are lost | 79 / 80 / 81 | 72 / 75 / **76** | 83 / 69 / 87 | 91 / 66 / 93 |
| Deferred for 100 us | 74 / 94 / 88 | 67 / 94 / 90 | 59 / 95 / 93 | 58 / 96 / 94 |
| The same at 1 Gbit/s | 75 / 77 / 87 | 68 / 70 / **80** | 61 / 64 / 83 | 57 / 90 / 91 |
| The same, whole batches lost | 74 / 73 / 83 | 67 / 67 / 81 | 61 / 60 / 91 | 56 / 56 / 93 |
| 128 servers, 32 B | 92 / 89 / 95 | 85 / 90 / 90 | 53 / 93 / 91 | 80 / 94 / 82 |
| 128 servers at 1 Gbit/s | - / 94 / 94 | - / 89 / 88 | - / 75 / **75** | - / 57 / 81 |
| 16 replicated shards | 81 / 96 / 89 | 82 / 95 / 88 | 76 / 98 / 86 | 76 / 98 / 91 |
| One server | 92 / 98 / 92 | 97 / 98 / 97 | 97 / 99 / 96 | 97 / 99 / 96 |

Parity is up to 12 points better on a fast link that loses single datagrams, and for one server it adds 13% of bytes instead of 68%. But a fan-out's batch is one datagram, whose parity is a copy
that cannot wait. Its worst cell is 56%, against 75%, and it needs a datagram type and a receive buffer. A promise is about the worst shape, so copies stay.

## What each part gained

| Change | Shape | Before | After |
|---|---|---|---|
| Copies wait for the lag, instead of following their originals | 250 Mbit/s, 500 us | 66 | 86 |
| A server sends a late answer twice, in two batches | deferred, 2 ms | 58 | 92 |
| The copy joins its original's batch if the processors are the limit | 32 servers, 200 us | 77 | 94 |
| A burst outlasts its first answers | near and far servers, 2 ms | 76 | 95 |
| An overdue request is copied before the PTO | whole batches lost, 100 us | 76 | 80 |
| The first POLL has an eighth of its margin | deferred, 1 Gbit/s, 100 us | 77 | 87 |

## Real sockets

`bench/run loss/fan-out loss/fan-out-batches` on an idle 32-vCPU AMD EPYC virtual machine, before the earlier POLL. Cells are the median (worst) of three alternating pairs of 0.5 s, in percent.
Such runs are noisy: the loss-free rate of one shape varies by up to a third.

| Shape and added delay | Datagrams lost: before | Copies | Whole batches lost: before | Copies |
|---|---|---|---|---|
| 32 servers | 92 (87) | 94 (81) | 88 (81) | 96 (87) |
| 200 us | 90 (83) | 90 (83) | 88 (86) | 86 (82) |
| 500 us | 82 (77) | 88 (84) | 77 (76) | 81 (78) |
| 2 ms | 96 (91) | 96 (92) | 75 (74) | 78 (68) |
| 200 us, 250 Mbit/s | 82 (79) | 89 (86) | 86 (81) | 74 (70) |
| Deferred, 200 us | 85 (74) | 83 (78) | 80 (74) | 80 (71) |
| Deferred, 2 ms | 63 (61) | 93 (90) | 62 (59) | 84 (79) |
| Worker pools, 500 us | 73 (68) | 93 (77) | 73 (68) | 74 (74) |
| 16 shards | 82 (80) | 89 (81) | 78 (78) | 89 (88) |
| 16 shards, 500 us | 79 (75) | 89 (88) | 78 (76) | 87 (85) |
| One server, 200 us | 86 (85) | 88 (86) | 94 (90) | 102 (95) |

With whole batches lost, the slow link is worse than before; the cause is not known. Parity was not measured on real sockets.

A saturated shard (`loss/replicated`, about 7M calls/s) kept 95 to 111%, and resent 1% of its calls, as before. An open loop to 400 servers resent 2 to 4% of its calls at 20,000 to 300,000 calls/s, before and after.

## Wrong guesses

- **One delay could serve every shape.** Separate copies after any multiple of the lag kept 77 to 80% at 200 us, where a burst occupies the client's processor for half of the round trip.
- **A delay of twice the lag, capped at the overdue time,** left the copies of one server's burst too late: 78% for calls of 1,000 B at 100 us, against 84%. A delay of one lag
  without the condition on the round trip copied everything on loopback: 76% for 16 shards, against 90%.
- **Any reply can leave twice.** The simulation found two that cannot, in 5 of 4,000 seeds, after 700 seeds had passed. A copy of DATA exceeded the client's credits (seed 296), and a copy of a batch
  with both PENDING and the outcome of a call repeated PENDING after that outcome (seed 953). Such batches now leave once.
- **A tiny second datagram** that reveals the loss at once was not built. It is the ideal timer of the first table, and the overdue copy comes close to that without a datagram.

## Copies of the end of a burst

That version still missed the promise for 128 calls at 1 Gbit/s and 500 us (75%), and for 32 calls at 200 us with whole batches lost (76%). A wider grid, of 24 shapes by seven round trips, had 15 such cells, down to 60%.

**The limit.** A request leaves at time t of a burst that takes S. An ideal timer repairs its loss t + R - S after the round would have ended. A copy cannot precede the first transmissions without delaying them,
so if the last request is copied first, it is S - t late. The better of the two is the copy for the last R/2 of the burst, and no loss then costs over R/2. Parity cannot help, because each server gets one datagram.
A Monte Carlo run of that schedule, with free copies and second losses, gives these limits:

| Calls | S | R | Limit | Before | Now, worst of two seeds |
|---|---|---|---|---|---|
| 32, whole batches lost | 109 us | 200 us | 91% | 75% | 83% |
| 128 at 1 Gbit/s | 620 us | 500 us | 88% | 76% | 82% |
| 64, whole batches lost | 218 us | 200 us | 91% | 75% | **78%** |
| 128, whole batches lost | 435 us | 500 us | 84% | 68% | **74%** |
| The same | 435 us | 1 ms | 83% | 60% | **77%** |
| 128 at 1 Gbit/s | 620 us | 1 ms | 81% | 77% | **78%** |
| 256 at 1 Gbit/s | 1,240 us | 2 ms | **78%** | | |

Copies are not free: the client reads their answers while it sends the next burst, which takes 1.9 us each.

| Change | Shape | Before | After |
|---|---|---|---|
| Early copies for the last R/2 of a burst, instead of all or none | 128 at 1 Gbit/s, 500 us | 76 | 81 |
| No joined copies for 512 bursts, once acks show that they are lost with their originals | whole batches lost, 300 us | 72 | 83 |
| The same | 128, whole batches lost, 1 ms | 60 | 77 |
| Joined copies on any long path, if the queue does not grow during the burst | 128 of 32 B, 2 ms | 82 | 91 |
| That growth replaces the mean network lag, which included jitter | jitter of 50 us, 100 us | 80 | 94 |
| No joined copies for 64 bursts after such growth | 1 Gbit/s, 200 us | 85 | 88 |
| An early copy that is late waits until its request is overdue | 128, whole batches lost, 300 us | 84 | 87 |

The second and third rows include the first change. The last compares a required gain of 0.25 round trips with 0.5; the rule has 0.4. Over the grid, the mean rose from 89.1 to 90.5%, and 8 cells remain below 80%.

**Cost.** One server at 1 Gbit/s and 50 us keeps 86% instead of 96%, because the second of its burst's two batches now gets an early copy. Comparing a batch's duration with the base round trip instead of the smoothed one restores 96%,
but was not kept, because it was not measured on real sockets, whose base round trip is far below the usual one. Deferred calls at 1 Gbit/s and 100 us keep 85% instead of 87%. After a path stops dropping whole batches, up to 512 bursts use second batches.

**Real sockets,** on the same machine. One process alternated between the rules and a loss-free phase every 60 to 200 ms, which removes the variation between processes. nftables dropped whole batches.
Cells are the median (worst) of three runs. The new rule was a prototype, which also copied an early copy's request again when it was overdue.

| Shape and added delay | Before | After |
|---|---|---|
| 32 servers, 200 us | 88 (84) | 88 (87) |
| 500 us | 80 (80) | 89 (87) |
| 1 ms | 72 (70) | 88 (84) |
| 2 ms | 71 (63) | 84 (84) |
| 200 us, 250 Mbit/s | 89 (82) | 92 (83) |
| Deferred, 200 us | 91 (89) | 92 (91) |
| Worker pools, 500 us | 82 (82) | 85 (83) |
| 16 shards, 500 us | 81 (78) | 82 (81) |
| 128 servers, 500 us, 1 Gbit/s | 89 (84) | 92 (86) |
| 32 servers, 500 us, single datagrams lost | 93 (92) | 92 (91) |

The slow link is a token bucket, which saves its idle time for the next burst. Every copy therefore takes time from a first transmission, which probably explains its earlier result.

The final rule met the promise in 65 of the 66 pairs of `bench/run loss/fan-out loss/fan-out-batches --seconds 1`. With whole batches lost, 32 servers at 2 ms keep 92% (worst 90%), the slow link 94% (85%) and worker pools 88% (86%).

**What did not help,** in the hard cells:

| Variant | Result |
|---|---|
| Copies in reverse order, as in the limit | The same within 3 points, but up to 9 points worse for deferred calls |
| Copies for the last 0.35 or 0.7 round trips | 76% for 128 at 1 Gbit/s and 1 ms, against 77% |
| Pacing the copies by the link's queue | At most 1 point |
| A second copy when the first is overdue | None: the PTO follows soon |
| No overdue copy for the start of a long burst | Up to 8 points worse |
| No reads during a burst's first round trip, so that the answers to the previous copies wait for idle time | Up to 6 points better with 32 calls, but at most 2 in the cells below 80%. It would also delay all other calls of the endpoint |
| No joined copies at all | Simpler, but 83% instead of 94% for 32 calls at 200 us, and 72% instead of 91% for 128 at 500 us |
| Later copies for deferred calls on a busy link | 1 point at 200 us, and 7 points worse at 2 ms |

## Still open

- **A wide burst that fills its link for about half a round trip** (`KnownIssue.WideFanOutLoopKeepsItsRateIfItsBurstTakesHalfARoundTrip`). The limit is 81% for 128 calls, and falls toward 75% for more.
  No schedule of copies and retransmissions can keep the promise for 256.
- **The same with busy processors and lost GSO batches** (`KnownIssue.WideFanOutLoopKeepsItsRateWhenWholeBatchesAreLost`). Not built: the server answers twice at once, and does not answer a copy of an answered request.
  That needs a flag on the wire, and would keep an estimated 79 to 84%.
- On real sockets with whole batches lost, 16 shards at 500 us kept 79, 81 and 86%. Under half of their requests get a copy, but a prototype that allowed more gained nothing. The cause was not traced.
- Deferred handlers at 1 Gbit/s and 200 us keep 80%, with no margin, because both copies of a late answer leave together.
