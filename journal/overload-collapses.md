# Collapses that outlasted their cause

At 2.3 times the capacity with timeouts of 3 and 5 ms, some runs left 4 to 7% of the calls `unknown`. The compiler was suspected. It was not the cause: 36
runs of the `portable` build in a row stayed under 0.8%. But stopping the server for 20 ms made it serve nothing for 50 to 190 ms.

## What each change gains

200 clients, a 10 us handler, timeouts of 3 ms, 1% loss and a stall of 20 ms. Real figures are the longest gap between successes, stall included. Simulated ones count
from the stall's end, with 14 us per batch, on ten seeds. Each row includes the earlier ones.

| Change | Real, ms | Simulated, ms |
|---|---|---|
| Before | 40 to 82 | 126 to 156 |
| The batch cost counts batches when they are served | 31 to 39 | 174 to 4,273 |
| After a refusal, one batch until any ack | 32 to 46 | 35 to 44 |
| One batch until its own ack | | 24 to 32 |
| CANCELs wait for the retry time too | 26 to 31 | 18 to 26 |

The batch cost had counted batches when they were read ahead. It fell to 3 us while a backlog grew, so refused clients returned at once. It then rose to 50 us
while the backlog shrank, and that error was what ended the collapse. With the right cost, the simulator showed the deeper fault: after its retry time, a client
sent freely for one queueing delay, so any queue longer than the retry delay sustained itself.

Two more faults came from the other rows of `bench/run overload`:

| Fault | Before | After |
|---|---|---|
| Calls that a retry time had held for most of their timeout were still sent. Now they are shed. Simulated, 1,000 clients at 6x. | 0.6 to 1.1% unknown | 0.11 to 0.19% |
| The responses of deferred calls counted in the backlog only once they existed. Simulated, 50 clients, a handler of 20 ms. | 0 to 10 of 14.3 pulls/s | 13.5 to 15.1 |
| The same in `overload/large-responses`, 200 clients, runs of 3 s | Median 192 Mbit/s, worst 0 | 619, worst 597 |

With a handler of 100 ms, those pulls reach only 3 to 12 per second (before: under 1).

## Nineteen rules switched off

Each ran the overload, memory and sharing tests of `control_test`, and 96 scenarios of seeds 901 to 924. Fifteen fail a test,
one of them only a test that was then close to its limit (sampling the median only in a queue). The others stay too:

| Rule | Why |
|---|---|
| No refusal within eight batch costs | It changed none of 200 further scenarios, and was deleted. With one batch per round trip, `GoodputHoldsAtTenTimesCapacity` then failed. |
| Smoothing the collection interval | The worst goodput falls from 92 to 86% |
| Copying only while heavy connections are the majority | Copies cost 7% on real sockets, and nothing in the simulator |
| A fast transfer clears its connection's slow flag | Without it the flag outlives its cause. No test shows that. |

## What still misses

Single runs of 1.5 to 2 s on a busy machine, before the changes above:

- Clients whose calls are too far apart to share a datagram within their timeout cannot reach the peak, which is measured with full datagrams. With a 10 us
  handler, 2,000 clients at timeouts of 3 and 20 ms get 0.46 to 0.57 of it up to 2.3x, and a quarter of their calls fail at 0.7x. 200 clients at 3 ms get 0.55 to 0.76.
- With a 40 us handler, 2,000 clients keep 0.67 to 0.77 at 1.1x and 2x.
- An overload by 2,000 new clients leaves about 8,000 calls `unknown` in its first 0.3 s (before: 12,000 to 15,000), and 0.2% afterwards.
- An overloaded `Client` thread keeps 0.70 of its peak.
