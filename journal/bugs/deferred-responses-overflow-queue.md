# Congestion control did not limit deferred or withheld responses

Since fixed by [counting late outcomes](../late-outcomes.md): `ManyClientsDoNotOverflowAShallowQueue` passes. The rest of this entry is from when it was open.

**Found by** a model tester. 300 clients offered a replicated `crpc-ledger` 1.5 times what its 250 Mbit/s response link carried. The 64 KB queue dropped 70%,
20,000 of a possible 54,000 calls/s succeeded, and a third ended as `unknown`.

**Cause.** The window [did not count outcomes](deferred-calls-stay-collapsed.md), and a lost outcome belonged to no packet of the client, so it was no loss.
In virtual time the server sent 56,000 outcomes per second unasked, 608,000 copies for CANCELs, 166,000 for repeated requests, 50,000 for POLLs after a gap,
38,000 for timer POLLs and 12,000 for PULLs.

**Fix.** A gap in the server's packet numbers counts as loss of the small calls while calls are pending: at most eight times per call, less the packets that
turned out to be reordered, and not beside a transfer. That signal lags by the handler time, so after an overflow the controller spreads each change over four handler times.

**Tests.** `DeferredCongestion.ManyClientsDoNotOverflowAShallowQueue` and `LostOutcomes.*`.

**Cost.** Requests leave in smaller batches, so more PENDING datagrams share a saturated link: 300 closed-loop clients on 1 Gbit/s get 7 to 9% fewer calls, with under 1% instead
of 60% drops. Calls/s (and `unknown` per second) in virtual time, with 80,000 offered to the link above, as the mean of two seeds:

| Clients | Handler | Before | After |
|---|---|---|---|
| 1 | 10 ms | 44,400 (40) | 39,000 (0) |
| 8 | 3 ms | 53,600 (0) | 49,200 (0) |
| 8 | 10 ms | 53,500 (54) | 43,900 (135) |
| 8 | 30 ms | 29,000 (18,500) | 26,400 (3,400) |
| 30 | 3 ms | 39,200 (11,900) | 48,200 (405) |
| 30 | 10 ms | 34,600 (17,400) | 44,100 (0) |
| 30 | 30 ms | 29,300 (21,400) | 38,300 (660) |

**Failed attempts.**

- The corrected predictor alone: 21,000 calls/s.
- A timer POLL that names the highest received packet: no gain, and 12% less in a closed loop.
- Counting every gap: 10% reordering cost up to two thirds of the rate.
- Counting a gap only once a POLL is acked: too late for 300 clients, with 64% drops.
- One loss per call at most: 45% drops if half of the calls are deferred.
- No damping: 8 clients of 10 ms handlers had 6,000 to 17,000 `unknown` per second. Damping only the growth gave less goodput.

Handlers that take far longer than the queue holds still made the rate oscillate, until [such calls were paced](../late-outcomes.md).

## Undone

The fix above [took random loss for congestion](scattered-outcomes-inflate-loss.md), and lossy links are the ordinary case. Its predictor half alone passed none of the tests.
They are expected failures again, as is `SlowHandlersDoNotMakeTheRateOscillate`. Counting received outcomes as deliveries was not tried.
