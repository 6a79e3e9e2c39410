# Probe storms and the batch delay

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
