# A backlog for a dead server made calls finish up to 200 ms late

**Found by** a model tester. Two threads submitted 2M calls/s with a timeout of 100 ms through 16 retrying sessions to a dead server. Most
timeouts were over 10 ms late, and 60% of the calls to a healthy server failed.

**Cause.** Nothing related the calls that a thread queues to the time that it later needs to fail them. A profile showed 1.5 us per call, spread over cache
misses on the state that the submitters had written, and no single hot spot. The thread queued 200,000 calls in 100 ms, and then failed them in one pass
of 300 ms, during which it read neither its ring nor its socket. A plain session with a slow callback does the same.

**Fix.** `ExpiryPlanner` measures the time per failed call, callback included. Beyond 2,048 queued calls:

- a call fails early by twice the time that the backlog needs, at most by half of its timeout, and at most 256 per poll;
- a session whose first call has waited for a quarter of its timeout refuses new ones with `queue_full`, while the backlog needs over a fifth of that timeout.

Calls with much longer timeouts do not count, so their backlog shortens no other call.

| 2M calls/s for 5 s, on shared cores at a load average of 80 | Worst lateness | Failed calls to the healthy server, of 5,000 |
|---|---|---|
| Before, 1 run | 157 ms | 2,663 |
| After, 7 runs, at a load average of up to 140 | 7 to 21 ms | 0 to 60 |
| After, 3 runs while test suites also ran | 20 to 29 ms | 2 to 215 |

**Cost.** Two counters per queued call, and one comparison per call from the ring. With a large backlog, `timeout` and `not_executed` can come early. Plain
sessions under the same load refuse about 1% of their calls, against 0 to 0.6% before. They nearly saturate the thread, so a first version that summed 29 counters
per call failed 26 to 203 calls to the healthy server, against 0 to 12 before. With a mask of the nonzero counters it failed 2 to 15, against 0 to 25.

**Withdrawn.** The early expiry [failed calls that could still succeed](backlog-expires-early.md), and was replaced.

**Failed attempt.** The endpoint's thread also refused the calls that were already in the ring. Each refusal cost as much as an expiry, but did not count against the
limit, so the thread stayed saturated: 37 to 47 ms late, and 1,482 to 2,677 failed calls. It now queues them, and only the submitters refuse.

**Tests.** `BacklogExpiryTest`, in virtual time.
