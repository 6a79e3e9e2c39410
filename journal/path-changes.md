# Telling a queue from a longer path, and from other traffic

Three bugs had one form: a flow took a delay or a loss for a queue of its own, and slowed down on a link with spare capacity. All figures are from virtual time.

## A path that grows by under 1 ms

Requests of 10 KB at 100 MB/s fell to 31 MB/s when a round trip of 20 us became 220 us, until the base RTT expired after 5 to 10 s. A delay that outlasts an RTT probe counted as the path only from 1 ms on.
That limit has a reason: the queue of transfers to *other* servers outlasts a probe too, because their probes follow another clock. A sender that accepts it enlarges it, and the others then do the same.

Each variant ran four checks. *Rate* is the load above after a step of 100 to 500 us. *Two clocks* is the worst p50, over intervals of 250 ms, of small calls to a server that both serves pulls and pushes through 1 Gbit/s.
*Eight clocks* is the mean queue of eight transfers to separate servers. *Mixed* is the mean goodput of an overload of 1 MB requests with 1 MB responses, on 8 to 16 seeds that range from 14 to 27.

| A standing delay is the path if it exceeds | Rate | Two clocks, us | Eight clocks, us | Mixed, calls/s |
|---|---|---|---|---|
| 1 ms (before) | 11 to 70% | 180 | 445 | 23.4 |
| 0.75 of the current target delay | 100% | 356 | | |
| Twice the target delay at the link's peak rate, which each acceptance resets | 100% | 180 | 1,955 | |
| 1.5 times that, directly after a period with an empty queue | 100%; 12% with 150 us of jitter | 180 | 445 | 18.2 |
| 1.5 times the target delay of the last sample with an empty queue | 100% | 180 | 445 | 21.5 |
| **That, and the delay is the same in two periods** | **100%** | **180** | **445** | **22.6** |

The peak rate failed in the mixed load because it came from the unlimited direction. The last condition costs one more period: a step of 200 us is followed within 100 ms, and one of 500 us within 300 ms.

**Wrong guess.** Accepting a delay once, and checking it with the next probe, cannot work: the other transfers keep a constant number of *bytes* in the queue, so their delay is the same again.

**What remains.** A step below 1.5 times the target delay is not followed until the base RTT expires. A transfer then keeps at least about two thirds of its rate.

## A new client after heavy loss of others

A backlog that needs 43 ms took a median of 103 ms, and up to 981 ms, on 60 seeds. [The first diagnosis](replicated-data-path.md#a-backup-that-catches-up-slowly) blamed long RTT probes, but a trace showed that they only prolong an earlier error.
Before its first probe, a sender of an incast counts its whole round trip as queue. It multiplied that by its *own* rate and compared the result with its *share* of the target. At 40 times the stale mean rate, one random loss thus proved an overflow,
and cut it to that mean. A queue drains at the link's rate, so the product now uses the share's rate: all flows together had 3.5 KB in the network. The median is now 84 ms, and the worst 109 ms.

## An incast behind other traffic

[The rule for cross traffic](bugs/small-calls-behind-cubic.md) was off in an incast, because one sender's peak rate says nothing about the link. The peak now includes the total rate that the acks report, so the exception is gone.
Sixteen clients failed half of their calls on six of eight seeds, and now none on any of them.

## Checks

Of seeds 1 to 20, `transfer-recovery` and `coexistence` each had one scenario with failed calls (61% and 1.8%), and now none. `incast`, `link` and `many-callers` meet the same number of targets as before.
