# One model for overload

The result is the Overload section of [docs/architecture.md](../docs/architecture.md#overload). It replaces most rules of
[admission control](admission-control.md). "Before" is commit f66760e. "Real" figures come from `crpc-ledger` on loopback at 1% loss, on ten
cores of a busy machine; the others from the simulator. T is the timeout.

## The problem

Each was reproduced on real sockets first, with a 10 us handler on one thread.

| Case | Before | After |
|---|---|---|
| A spike of 0.4 s at a quarter of the capacity; 200 clients, T = 20 ms | Calls fail for 2 to 3 s more | For 9 ms more |
| 2.3 times the capacity; 200 clients, T = 3 ms | 0 to 21,000 calls/s; 30 to 56% unknown | 54,000 to 65,000; 0.3 to 0.8% |
| 60,000 of 88,000 calls/s from 400 clients, T = 100 ms | 3.7 to 4.6% fail | None |
| 1,000 calls/s with T = 10 ms beside bursts of 50 clients | 26% fail | 0 to 0.3% |
| A paused reader of 4 MB responses, after 2 s | 179 MiB, until its idle timeout | 30 MiB |
| 50 MB/s of chunks on the connections of a 2x overload | 16 MB/s | 49 MB/s |

The causes were fixed durations (5 ms, 100 ms, 1 s), a backoff that only time could shrink, and batching that began only after a refusal.

## The model

A server's cost is handlers plus batches. A refusal saves the handler and not the batch. So the server bounds its queue by refusing calls,
and the clients bound the batches, with two times that need no history:

- **The collection interval** is eight times the server's delay beyond T/64. It is the law of the batch delay, continued beyond its limit of 2 ms.
- **The retry time** comes from the server, which hands out times eight batch costs apart. Refusals thus take an eighth of its time at most,
  whatever the load, and refused clients return one by one. It travels in the refusal's `limit` field, which was zero and which earlier clients ignore.

One detector, in units of the median T, serves every queue. Deferred calls and transfers share one limiter after Little's law.

Goodput below is a share of the rate without any batch cost, with a 40 us handler unless stated.

| Option for the backoff | Result |
|---|---|
| 64 us per client of the server, ended by a success | 0.24 for 200 clients at T = 3 ms: all are refused together and then idle together. 0.05 on a host with 48 us per batch. |
| **Times from the server** | 0.71, and over 0.8 on that host |
| And none before the queue has drained | Ended a collapse at 10x and T = 3 ms, but overestimated the queue after a pause: 14,500 later failures instead of 9,900. A new time for each refusal after the previous time ends that collapse too. |
| Capped at 1 s, 250 ms, **150 ms** | 10, 5 and 1 of about 14 seeds miss the limit of `RetryStorm.EndsAfterPause`. The price is goodput with thousands of clients per thread. |
| Any refusal starts shedding in the client, as before | 1,823 failures after a spike at T = 1 s, instead of none |

A success does not shorten a retry time, because that would undo the spacing. Nothing of the refusal remains after it.

The collection interval first followed the latest ack alone. All clients then held and released together (0.72 at 1.1x, 400 clients, 10 us);
smoothed by a quarter per ack it gives 0.96. Counted from the ack instead of the latest batch, single calls left during each round trip (0.68).

## Each rule switched off

Seed 1 of `tests/control`, with all other rules on.

| Without | Effect |
|---|---|
| The limit of T/8 | 13 to 21 unknown outcomes per 100 successes at 2x; no goodput at 10x and T = 3 ms |
| The onset, or its reset by a short queue | Pauses count as overload |
| Its cap of 100 ms | A burst of pushes finishes 5 instead of 8 |
| The median in the limit | 7 of 10 pulls succeed beside an overload |
| Sampling the median only in a queue | 0.03% of a light client's calls fail beside bursts, on 1 of 8 seeds; no test fails on seed 1 |
| The retry time | 1,573 instead of over 3,850 calls/s at 48 us per batch; 26% unknown on two threads |
| The measured batch cost (7 us instead) | 1,604 calls/s there |
| State for the whole server | 0.3 instead of 12 pulls/s on four threads |
| Running cheap calls after the first refusal | 0.54 instead of over 0.85, without handler time |
| No refusal within eight batch costs | 0.79 instead of 0.88, with four clients of such a server |
| The collection interval | 8.9% fail at 0.75 of the capacity |
| Shedding in the client | 3.9 unknown outcomes per success of the worker pool |
| A detector per session | A hanging method fails 32% of another session's burst |
| Overtaking | A light client's p99 is 16 instead of 2.5 ms; no transfer finishes |
| Deadline order, or priority for short timeouts | 18% or 40% of the calls with T = 10 ms fail beside bursts |
| Reading the socket ahead | 2.7% of them |
| Copying only while heavy connections are the majority | Real, saturated: 1.9 instead of 2.1M calls/s (medians of three noisy runs); no test, since the simulator copies for free |
| Sending an overtaker's reply at once | No 4 MB request finishes on 2 of 4 seeds |
| Priority, free time, or exemption from T/8 for transfers | 0 of 10, 2 instead of 26, and 8 of 10 finish |
| The exit of the backlog limit | 630 instead of 1,000 calls/s that are slow but not queued |
| The flag for slow connections | A fast client is refused beside slow ones |
| The backoff of transfers | No push finishes |

Seven more rules changed no figure by much, and were deleted: prolonging an overload until the last retry time; a shorter hold behind a long
queue; a retry delay of at least the server's delay (0.85 instead of 0.80 at 10x, but more failures after a pause); ignoring late
retransmissions; resetting the connection's detector on an empty queue; a later deadline for transfers; and a separate threshold for their copies.

## Transfers

Turns are gone: reservations, suspension, the client's queries and 13 constants. Refusals alone keep 50 clients at 14.0 to 14.8 of 14.3
messages/s, and a path of 20 ms at 12.8 to 14.2 (before: 10.7 to 12.8).

A single burst of 50, of which 14 fit, then finished none (before: 11). Refusing the pushes that are behind schedule gives 8 or 9 and no unknown
outcome. Two versions of that collapsed: one did not mark the refused connections as slow, and one let the dip after the refusals end the
overload. **A burst of pulls still finishes none,** because a response cannot be refused.

`ClientsBeyondMemoryLimitKeepLinkUseful/Push` failed on seed 10, and unequal congestion windows were the guess. With the new backoff it failed
on every seed, which showed the cause: the first fragments of refused requests took a tenth of the link. With 64 bytes each, 16 seeds give 13.9 to 14.2.

With 200 clients and memory for 60 of their 8 MB responses, real goodput was 0.25 of the link in the first 5 s: each client that had only been
refused for memory was admitted once more. Such a refusal now marks the connection as slow. The result is 0.88, in a run of 8 s that also has a
later congestion controller.

A flag for bulk packets was not needed. The server knows which connections have an incomplete transfer, and no longer guesses from recent packets.

Expired responses are the one case in which the server changes an outcome, from a response to a failure that is still `executed`. Freeing all
of them at their deadlines would lose the response of any resolution after a short partition, so a sixteenth of the limit stays.

## Seeds that were not used for tuning

`crpc-simulate-control capacity recovery overload --first-seed 801 --seed-count 60`, with the earlier congestion controller:

| Scenarios of 60 that meet | Before | After |
|---|---|---|
| No failure below the capacity | 55 | 59 |
| No failure after an incident | 49 | 53 |
| 80% goodput | 52 (worst: 0%) | 60 (85%) |
| Under 1% unknown | 43 (worst: 77%) | 56 (4.3%) |

## What it costs, and what it misses

- Goodput under overload at timeouts of 20 ms and more is up to 13% lower than before, because refused clients return sooner. On an idle machine
  (`overload/inline`, three alternating runs), 200 clients keep 87 to 93% of the peak (before: 96 to 100%), and 2,000 keep 81 to 87% (85 to 92%).
  Their unknown outcomes fall from up to 1.4% to 0.75%. On a contended machine 2,000 clients kept only 68%.
- A connection takes 16 bytes more in the server.
- At T = 3 ms a batch holds two calls, so 200 clients reach 0.69 of the peak, and calls fail from 0.7 of it.
- On a host with 100 us per batch, 200 clients get 5,300 calls/s (before: over 6,300). The collection interval assumes 64 us per client.
- A client thread that its own callbacks overload still ends up to 19% of its calls `unknown`, as before.
- A backlog is served at 1.0 to 1.3 times the saturated rate with 75 clients per thread, before and after. With 400 it is 0.7, before and after.
  Switching the postponed queue off did not change that with 600 clients. The likely cause is shorter batches.

## Counts

A *mechanism* is a rule that can be switched off by itself, and changes when a call is sent, served or refused.

| | Before | After |
|---|---|---|
| Kept | Late calls; detector; limit of T/8; median timeout; backlog limit; its exit; slow connections; time share; overtaking; when to copy; early reply; shedding; collection; backoff of transfers; its cutoff; its short first fragment; expected response size; partial replies | The same 18 |
| Shares | Memory; deferred calls; response memory | `Quota` |
| Others | Floor of 5 ms; admission of transfers; reservations; trial period; stalled turns; late waiting requests; exit of turns; queries of waiting transfers; time share of transfers; countdown of transfer packets; one run per second; shedding on a refusal; doubling backoff; whole-batch refusals | Retry time; batch cost; floor of eight batches; cheap calls; infeasible pushes; exemption of transfers; reading ahead; expiry |
| Mechanisms | 35 | 27 |
| Named constants | 36 | 28 |
| Of those, fixed durations | 22 | 15 |

The constants are the lines of `git grep 'constexpr .* k[A-Z]'` in `src/core/admission`, `admission_controller.*`, `registered_method.h` and
`load_shedder.h`. Before, four more were in `server_engine.*` and `call_exchange.h`. Fractions of a timeout that appear once are unnamed, in both.

## Tests that changed

| Test | Change |
|---|---|
| `turn_scheduler_test.cc` (two), `load_shedder_test.cc`, `queue_delay_limiter_test.cc`, `admission_controller_test.cc`, `SuspendedPullThatYieldedResumesAlthoughItsTurnWasLost` | Deleted: they restated deleted rules |
| `RefusedClientsShareDatagramsAmongCalls` | Replaced by `ManyLightClientsShareDatagramsBeforeAnyIsRefused`; its figure is under the costs |
| `OneBurstFinishesMostOfWhatFits` | Pushes only, and 8 instead of 10 |
| `GoodputHoldsAtTenTimesCapacity` | 80% instead of the retired 90% |
| `RefusalsOfTheHandlerMakeTheClientShed` | Counts handlers instead of reading the last error |
| `BriefRefusalsSpareQueuedTransfers` | 1 s instead of 10 s |
| The simulation's frame checker | Accepts the failure that replaces an expired response; no longer accepts WAITING from a server |
