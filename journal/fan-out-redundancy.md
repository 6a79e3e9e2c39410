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

## Still open

- **A wide burst on a busy link** (`KnownIssue.WideFanOutLoopKeepsItsRateOnABusyLink`). 128 calls at 1 Gbit/s have S = 620 us and P = 0.92. The last of 2.6 losses is about 0.3 S from the end, so at R = 500 us an ideal timer
  adds 0.92 x (500 - 190) = 290 us to 1,140: 80% at best, and 75% measured. Copies of all calls need more link time than is idle. Copies of only the last half would fit, and are untried.
- **Lost GSO batches beside busy processors** (`KnownIssue.FanOutLoopKeepsItsRateWhenWholeBatchesAreLost`). A copy in the same batch is useless, and a second batch costs as much as it saves. That leaves the timer:
  at R = 200 us and S = 120 us, an ideal one keeps 320 / (320 + 0.47 x 146) = 82%, and 76% is measured. On real sockets S is about 600 us, so this reaches up to a path of 2 ms.
- Deferred handlers at 1 Gbit/s and 200 us are just under 80%, because both copies of a late answer leave together.
