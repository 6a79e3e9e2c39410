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

## Second review: from 279e69d to ba30950

Another model, which had written none of them, read the changes to the library and its tests. All findings are model-labelled. Real figures are from
loopback at MTU 1,500, **without loss**, on a busy machine.

### Defects

Each has a test that fails without its fix. None ran a handler twice or gave a wrong response.

| Defect | Before | After |
|---|---|---|
| The [transfers' interval](transfer-pacing.md) was not negotiated. A client of f66760e limits it to 2 ms, so its queue raised the interval of newer clients. Feature `0x04` now selects it. | Beside 48 such senders, a new one finished 2 real transfers of 4 MB in 4 s | 23 and 30; 37 with a server of f66760e |
| Transfers follow the small calls' batch delay, which only batches of small calls lowered. On a server with one thread it outlasted those calls for ever. | A lone transfer kept 12% of its rate | Over 80% |
| The transfers' delay had no bound, although an ack can state only 65 ms. | 4 MB took 4.2 s after a minute of 1,000 senders, in a model of the controller alone | Under 100 ms |
| That delay needed 16 intervals to decay. | 1 MB took 205 and 249 ms after 100 senders had ended | 36 and 32 ms |
| A client applied its last interval to the first batch after any idle period. | 1 MB took 21 and 26 ms, 10 s later | 3.5 and 2.4 ms |
| After a refusal, a connection waits for the ack of one batch. It kept waiting if all calls of that batch were shed, or if the only ack with a delay was lost. | An idle server got no call for 150 ms | No wait |
| If the copy of a large request could not be allocated, the callback never ran, and the call's record stayed in its slab. | An exception | `resource_exhausted` |

The fixes add two rules and two constants. The first attempt at the decay let any gap of half an interval count in full. That raised the added p99 of
`TransfersDoNotFillTheSocketOfASaturatedThread` to 7 to 12 ms, so the gap must also exceed 2 ms.

### Checked

A program on the public API verified each response, and compared each outcome with the server's count of executions. One run makes 770,000 calls to three threads:
small calls beside 4 MB, 60,000 queued calls during a pause of the server with a `fork` in between, `cancel` and `close` in callbacks, a blocked handler, expiring
responses with and without `on_resolution`, an overload of either side, and the destruction of a `Client` in a callback behind a backlog. It found no violation with GCC, Clang,
AddressSanitizer and ThreadSanitizer, nor with f66760e as the client or as the server. AddressSanitizer bypasses the slabs.

- **Callbacks after the slot refill** break no documented promise: calls are unordered, and `cancel` and `close` were always asynchronous.
- **The discard flag** is the only case in which an outcome changes, and no response that a resolution awaited was lost.
- **The slab pool** belongs to one endpoint, takes no lock, and outlives that endpoint's connections. A child process never touches it.

### Tests that were changed or deleted

| Test | Verdict |
|---|---|
| `expect_completions` in the simulator | Justified. It newly accepts only a small response that was delivered before the transmission, and whose callback runs in the same poll. It catches the six seeded bugs of slots, credits and the watermark, and three more: one extra slot, callbacks one poll late, and the wrong postponed response. |
| An early `timeout` with `executed` in the simulator | Justified: only after a jump of the server's clock, and without `on_resolution` |
| `UnreadResponses`, `ColdStartTest`, the chaos checker's delays | Stricter than before |
| `DelayFloor.*`, `SenderAboveTheMeanRateDoesNotGrowBesideAQueue` | Justified: three tested deleted rules, and one restated a constant |
| `SenderAboveItsShareIsCwndLimitedWithoutAFullWindow`, `TransferToABusyServerKeepsSendingLongBatches` | Justified: the inputs follow changed rules, and the expectations are unchanged |
| `ThousandSenders` | Justified: the drop rate and fairness at that size are retired targets |
| `TransfersThatSaturateAThreadKeepTheirRateWithoutAQueue`, from 1.0 to 0.8 of the goodput | Too loose. 1.0 fails on 7 of 20 seeds, and the worst has 0.93. It is now 0.9. |
| `TransfersKeepProgressingAndDoNotDisplaceTcp`: the limit of twice a TCP flow's rate is deleted | Justified: that share is a retired target. On 20 seeds a transfer gets 0.15 to 1.35 of the rate of one flow, and 0.32 to 2.04 of each of four. So it does not always yield to TCP. |
| The simulator's copies of a datagram wait for the original's departure | Justified: no network delivers one earlier, and no check changed |
| `hang`: no tasks, no hung stream handler, resolutions in the background, no cancellations | Justified. The manual promises neither that tasks move nor that a stream passes its predecessor's handler, and cancellations made the verdict random. `api` still checks the promises with all of these, but nothing checks the recovery of deferred calls during a hang. |
| `drain`: broken streams count apart | Justified by the manual, and unknown messages stay forbidden. It is wider than needed: it accepts any status of a stream, `timeout` too. |

### Not changed

- After 300 senders of responses had ended, a simulated transfer of 1 MB still took about 100 ms.
- Requests of 16 KB from 48 clients to one thread reached 0.9 GB/s, against 1.6 with f66760e (medians of five alternating runs; 0.7 to 2.3 and 1.6 to 2.6). They are paced as transfers.
- After `server_overloaded` for large responses, a client of f66760e failed about 50 small calls of the same method, in both runs. By reading, that is its own backoff; a server of f66760e refused nothing in that case.
- Other failed allocations in the middle of a submission, of a few hundred bytes, can still lose its callback.
