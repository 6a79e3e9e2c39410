# The load generator reported timeouts one round of its endpoints late

**Found by** the [fleet's deadline check](fleet.md#deadlines-and-two-errors-of-their-check): 44 ms with 50 endpoints on a thread. One machine reproduces it
with `--endpoints 50 --depth 16 --timeout-ms 300 --no-offload --mtu 1500` and 40 servers, two of which are paused. With one endpoint the lateness is 0.4 ms.

**Cause.** The poller orders endpoints by `get_next_deadline`. On a saturated thread all are due, so an overdue call waited for a whole round.

**Fix.** `DeadlineQueue` keeps the small calls in order of submission, and an endpoint with an overdue one is polled first. A thread with one socket does not use it.

| Alternating runs on shared, busy cores | Before: mean and worst lateness, ms | After |
|---|---|---|
| `--depth 16`, at 220,000 and 314,000 calls/s | 10, 25 | 0.4, 4 |
| The same, at 160,000 calls/s | 11, 37 | 1.2, 12 |
| The same, at under 120,000 calls/s, where calls to the other servers time out too | 20, 61 | 8, 50 |
| `--rate 400000`, twice what the generator could issue | 19, 62 | 17, 56 |

**It is a partial fix.** A poll cannot expire calls without also doing the endpoint's other work. If many endpoints have calls that expire together, as under an
open loop beyond the generator's capacity, the last still waits for the polls of the others. The user guide's statement about a thread that polls several endpoints
thus still holds. `--share-sockets` has no such delay. Bulk calls are not in the queue.

**Cost.** With several sockets on a thread: one clock reading per poll, and 4 bytes per call since the oldest outstanding one.

**Test.** `DeadlineQueue.ReturnsTheEndpointsOfOverdueCallsInOrder` covers the order. No test asserts the lateness, which depends on the machine.
