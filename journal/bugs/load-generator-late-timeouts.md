# The load generator reported timeouts one round of its endpoints late

**Found by** the [fleet's deadline check](../fleet.md#deadlines-and-two-errors-of-their-check): 44 ms with 50 endpoints on a thread. One machine reproduces it
with `--endpoints 50 --depth 16 --timeout-ms 300 --no-offload --mtu 1500` and 40 servers, two of which are paused. With one endpoint the lateness is 0.4 ms.

**Cause.** The poller orders endpoints by `get_next_deadline`. On a saturated thread all are due, so an overdue call waited for a whole round.

**Fix.** `DeadlineQueue` keeps the small calls in order of submission, and an endpoint with an overdue one is polled first. A thread with one socket does not use it.

| Alternating runs on shared, busy cores | Before: mean and worst lateness, ms | After |
|---|---|---|
| `--depth 16`, at 220,000 and 314,000 calls/s | 10, 25 | 0.4, 4 |
| The same, at 160,000 calls/s | 11, 37 | 1.2, 12 |
| The same, at under 120,000 calls/s, where calls to the other servers time out too | 20, 61 | 8, 50 |
| `--rate 400000`, twice what the generator could issue | 19, 62 | 17, 56 |

**Second fix.** A poll cannot expire calls without also doing the endpoint's other work, so under an open loop beyond the generator's capacity an overdue call
still waited for the other endpoints to send their new calls. Arrivals now wait while a call is overdue by more than 1 ms. With `--rate 1000000`, three alternating
runs gave these figures. The lateness excludes the time that the thread waited for a core, from `schedstat`.

| | Worst lateness, ms | Calls issued in 5 s | Calls that did not time out |
|---|---|---|---|
| Before | 45, 41, 40 | 1.15M, 1.57M, 1.32M | 879k, 988k, 937k |
| After, with 9 to 28% of the time spent waiting for a core instead of 3 to 7% | 12, 15, 11 | 1.07M, 0.89M, 0.77M | 1,034k, 859k, 745k |

The control, at a feasible rate on a starved core, was 42 ms late, of which all but 2 ms were waits for the core. What remains is one round of polls without new calls.
`--share-sockets` has no such delay. Bulk calls are not in the queue.

**Cost.** With several sockets on a thread: one clock reading per poll, and 4 bytes per call since the oldest outstanding one. A saturated generator
issues fewer calls while some time out, and reports the others as missed arrivals.

**Test.** `DeadlineQueue.ReturnsTheEndpointsOfOverdueCallsInOrder` covers the order, and `ReportsADeadlineUntilItsCallsAreTaken` the condition of the wait. No test asserts the lateness, which depends on the machine.
