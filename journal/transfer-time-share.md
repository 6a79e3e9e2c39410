# The minimum share of transfers is a time

## The problem

A model tester ran three clients that pull 1 to 4 MB through `tbf` at 2 Gbit/s, beside 100 connections with 20,000 small calls/s in all.
The small calls had a p50 of 50 to 60 ms. With 4 connections, or at commit f66760e, their p99 was about 1 ms. The isolation benchmarks and the
simulator's `isolation` family had one connection of small calls, so neither saw it.

## The cause

The first guess was wrong: that the small calls took the transfers' queue for an incast of their own, and paced themselves. A simulator family with up to 600
connections showed at most 1 ms. On real sockets the link's queue held 10 to 30 KB, and a trace of one small flow had no gaps, but ack delays of 20 to 70 ms.
The calls waited in the server.

`perf` put 87% of the server's thread in `sendmmsg`. The qdisc runs in the sender's context, and one send cost about 20 us. Transfers yielded to a server's queue only
[down to 250 MB/s](transfer-pacing.md), which was taken for a tenth of a thread. Here it was more than the small calls left. Transfers also overtake a long queue, so
they did not slow down by waiting. Four connections batch their way out of that. A hundred, with 200 calls/s each, fill a datagram only after tens of milliseconds.

With 20 us added to each send, the simulator shows it too: the family `slow-sends`, and the scenario `transfers-beside-many-callers`.

## The options

`crpc-simulate-control slow-sends`: the p99 that transfers add, in us, and their goodput as a share of the spare rate. The first block has seeds 1 to 40, and the second 1 to 60.

| Variant | Mean | Worst | Goodput |
|---|---|---|---|
| Before | 1,250 | 10,589 | 95% |
| A batch counts as ten times the mean cost of a batch | 808 | 10,589 | 90% |
| Or as ten times its measured send, if that is longer | 661 | 5,064 | 90% |
| That, and a wait target of two batch costs instead of 30 us | 665 | 5,064 | 90% |
| Before | 1,939 | 32,376 | 93% |
| Measured cost, a minimum interval that scales with it, and one pull per poll on a client that is behind | 530 | 8,635 | 77% |
| Instead of the scaling: a transfer waits "behind itself" only if no small batch came between | 571 | 8,422 | 85% |
| **That, with every received batch charged, and not only the first of a reply** | **421** | **1,201** | **84%** |

The worst case of 32 ms was a saturated client, which sent four pulls for every four small batches. One pull per poll alone brought it to 1 ms. One in four polls gave 0.6 ms and a sixth less goodput.
The larger wait target doubled the added p99 of `transfers-beside-many-callers`, from 324 to 701 us.

Transfers pay for this on such hosts, as the [ranked goals](ranked-control.md) demand: without GRO and with 30 senders, they get as little as 14% of the spare rate.
In 23 of the 60 scenarios the added p99 still exceeds 500 us, because one batch of a transfer takes up to 200 us there. With ordinary costs and 4 to 600 connections (`many-callers`), 7 of 60 do, with at most 835 us.

## Real sockets

The setup above, on a machine that also compiled:

| Load average | Build | p50 | p99 |
|---|---|---|---|
| About 15 on 32 cores | Before, two runs | 48 and 57 ms | 99 and 126 ms |
| The same | After, three runs | 92 to 98 us | 582 to 631 us |
| About 80, alternating | Commit 5dc1139, three runs | 0.19, 0.19 and 10 ms | 4.1, 4.8 and 56 ms |
| The same | After, three runs | 0.10, 0.10 and 0.27 ms | 4.3, 4.3 and 7.7 ms |

Commit 38732db introduced the minimum of 250 MB/s, and 6604954 the overtaking. At the high load, 38732db had a p50 of 7 to 8 ms in all three runs, and its parent and both sides of 6604954
had 0.04 to 7 ms. That fits the cause, but is too noisy to be a bisection.
