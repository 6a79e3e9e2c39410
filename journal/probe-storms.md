# Probe storms and the batch delay

The margin of the first probe and the estimator for long paths have been [replaced](queue-budget.md#probes).

`fleet` first held its latency objective at almost no rate: at 400,000 calls/s, p99 was 5 to 11 ms on an otherwise
idle 32-vCPU machine, and 2 to 4% of calls were resent without any loss.

## Wrong guesses

1. *The controller oscillates.* With the delay fixed at 1,100 us and no loss, p99 was still 2.4 ms.
2. *The host stalls the server.* A spinning thread lost under 0.4% of its time to gaps over 300 us, the scheduler
   showed no preemption, and the bare echo had a p99.9 of 115 us.
3. *The account table faults.* 10,000 accounts behaved like 10 million.

Yet at 100,000 calls/s, 2 to 5% of datagrams waited over 1 ms in the server.

## Cause

Each of 75 clients had a probe timeout of about 25 us, which is right for one client. A hiccup of 100 us made each
waiting client probe several times. The server answered every probe at 5 us each, which made more clients probe, until
backoff ended it about 2 ms later.

## Changes

| Step | Result |
|---|---|
| The server reports its number of clients, and the probe timeout grows by 1 us for each, 4 us for later probes | Loss-free at 400,000/s with a delay of 850 us: p99 from 1.90 to 0.95 ms, resent from 3.1% to 0.1%. But waves of 300 clients missed their limit. |
| No factor for later probes; they are empty instead, and the server skips one that its reply has overtaken | Waves pass. `fleet` 821,000/s against 669,000 before, with the echo at 195,000 and 168,000. |
| Clients are counted over 100 ms instead of 4 ms, the margin goes to 4 ms, and it is capped by the client's own idle time | 100,000 connections at 50,000 calls/s: from 16% failed and 116% resent to none failed and 0.2% resent. The cap keeps fast recovery for a client with one call in flight. |
| 0.5 us per client also below 255 clients (rejected) | p99 at 500,000/s: 1.61, 1.52, 1.25, 1.08 ms against 1.49, 1.05, 1.02, 1.05 ms. |

## The batch delay

Periodic senders form almost no queue until the server is saturated, so a controller that aims at a queue of 20 to
45 us leaves no headroom. It now aims at 8 us up to a delay of 840 us. At 450,000 calls/s, knees of 750, 820 and
880 us gave p99 of 0.89 to 0.93, 0.90 to 0.93 and 0.97 to 0.99 ms.

A hard cap was worse than a knee: when 75 trains per 700 us exceeded the server's speed, p50 was 4 to 7 ms and
replication starved. With the delay free to pass the cap, 600,000 calls/s had p50 0.6 ms, against 3.4 and 5.8 ms with
it fixed at 850 and 750 us.

Not sending into a nearly full window before the batch delay has passed showed no gain by itself (p50 4.5 against
5.0 ms at 700,000/s). It stays because the delay has no effect on a window-limited client otherwise.

## Long paths

On separate machines a link stalls for 25 ms, and each stall made the first probe copy calls that were only late. A
connection with 2.5 calls/s cannot learn such a tail, so the endpoint keeps one factor for all paths whose base round trip is
at least 400 us. A late packet raises it and a lost one lowers it. Resent calls on 20 machines without loss, two trials each:

| Variant | Light load | Beside transfers |
|---|---|---|
| None | 1.6%, 1.8% | 9.2%, 7.5% |
| x 1.125 if late, x 0.5 if lost, decay of 1/2,048 per echo | 0.7%, 0.7% | 2.8%, 2.9% |
| x 1.25, x 0.25, 1/4,096, and a late probe also counts (kept) | 0.3%, 0.2% | 0.8%, 0.8% |

Latency and the peak rate did not change. On 1,000 machines the share fell from about 4% to 0.1%. At 1% loss the factor stays
near one, so recovery is as fast as before and spurious resends return: 8% on 1,000 machines, of which 2% are needed.

The first version had two defects. A lost reply did not count as loss, so stalls with 1% loss on the return path alone left 65%
of the rate; a gap in the server's packet numbers now counts, which gives 99%. And a probe that waited 64 ms let a connection
with an `idle_timeout` of 100 ms expire; the wait is now at most a sixteenth of that timeout.

## A step in the delay

When 5,000 connections start their load, the round trip steps from 1 ms to over 50 ms. Clipping each sample to twice the probe
timeout made them probe for up to a second. An outlier that was sent after the previous one arrived is now taken whole; the
samples of one stall are still clipped. In three alternating runs of `sparse`, resent calls fell from 6.3, 0.05 and 10.5% to
none, and the rate rose from 84k, 77k and 81k to 100k, 98k and 83k. These runs included the long-path changes, which do not act on
loopback.
