# Review of overload and congestion control

A model that had written none of the code read the changes of [overload](overload-model.md) and [congestion control](ranked-control.md)
since commit f66760e. All findings are model-labelled. Real figures are single runs on loopback at 1% loss, on a busy machine.

## Found and fixed

Each has a test that fails without the fix.

| Defect | Before | After |
|---|---|---|
| A response that finished after its deadline expired at once, although a live client was pulling it for `on_resolution`. It now stays until its connection has moved no transfer for 1/64 of `idle_timeout`. | 8 of 16 responses of 4 MiB lost, with default limits | None |
| The timeout of a connection's latest call bounded the ack gaps of both flows. Each flow now has its own bound. | Ten calls/s with timeouts of 10 ms beside each of 300 transfers: drops of 77% of the link's rate | 0.03% |

`TakeASixteenthOfTheLimitAfterTheirDeadlines` therefore waits 1 s longer. A fixed second instead of a part of `idle_timeout` failed the
simulation's coverage test: no seed then reached an expired response.

## Checked

| Case | Result |
|---|---|
| A server's pause of 3 s; a spike of 0.4 s | The last failure was issued 14 to 37 ms, and at most 2 ms, after the end |
| 64 and 96 awaited calls on 32 slots | 75 to 106% of the rate with 32, median 90% |
| 2.3 times the capacity, timeouts of 3 and 5 ms | GCC: 58,000 to 70,000 calls/s, under 0.8% unknown. Clang, `portable` preset: 51,000 to 73,000, and 3.9 to 7.5% unknown in three of six runs |
| 400 light clients at 0.72 of the capacity; bursts beside a hanging method | No failure |
| A paused reader of 4 MB responses, after 3 s | 32 of 476 MB remain; f66760e keeps all |
| f66760e as the server, and as the client, under overload and with transfers | No wrong response or crash. The spike and short timeouts need both sides to be new |

WAITING from an earlier server was checked by reading only, and no test sends it. A restart of one server with 100,000 connections was not run.

## Not changed

- `control_test` passes whole on seeds 1 to 8. Of seeds 9 to 20, only the tests that had failed before were run again, and three still fail:
  `SmallCallsFollowALongerPathAtOnce` on seed 9 (5.2% of the calls fail), `RepeatedWavesDoNotSlowDown` on 16 (3 of 12,000 calls are late), and
  `BurstsOfOtherClientsFailNoCallWithAShortTimeout` on 17 (0.03% fail).
- `QueueTarget::peak_delay_` never decays, as in f66760e. It allows small calls up to four datagrams each for the connection's life.
- The collection interval's limit of 64 us per client now counts the clients of all server threads.
- A client's heap per server grew from 6.1 to 7.2 KB (`crpc-simulate-fleet --servers 50 --clients 2000`).

## Counts

A *constant* is a named `constexpr` number in `src/core/{admission,congestion,recovery,client}`, in the server's admission controller, method,
engine, reply writer and saturation detector, and in the client thread with its intake limit or drain rate. Handshakes, the connection pool,
routes and the comparison controllers are left out. A *mechanism* is a rule that can be switched off by itself, and changes when a datagram
leaves or whether a call is refused. That count is a judgement, good to a few units.

| | f66760e | Now |
|---|---|---|
| Constants | 186 | 182 |
| Lines of those files, without comments and empty lines | 5,734 | 7,327 |
| Mechanisms of congestion control, batching and probes | 37 | 38 |
| Mechanisms of admission | 35 | 29 |
| Mechanisms of an overloaded client thread | 1 | 6 |
| All mechanisms | 73 | 73 |

The first group keeps 28 rules. It lost the division of the window, the bulk reserve, alternation, the bulk weight, the standing floor's factor,
the gain for thousands of senders, a probe's sample count, the cost per datagram and the exception for one connection. It gained two flows, the
transfers' queue target, their host delay and its minimum window, the provisional floor, the longer path, the discarded losses of an outage, waits
bounded by the timeout, the answer delay's ramp and slower growth under loss. Admission has the rules that [its entry](overload-model.md#counts)
lists, and two later ones. So only admission became simpler.
