# The early expiry of a backlog failed calls that could still succeed

**Found by** model testers, as regressions of [the first fix for late backlogs](backlog-misses-deadlines.md).

**Symptom.** During a restart of 0.75 s at 200,000 calls/s, about 30,000 calls timed out with 300 ms left, and up to 111,000 were refused. Beside a dead server,
a third of each feasible burst to a healthy one timed out at half of its timeout. The release failed none of these. The fix also missed a backlog behind one call
with a short timeout, and an endpoint's first backlog.

**Cause.** It counted all queued calls of similar timeout as if they had one deadline and one dead server. More fundamentally, a client cannot know that a silent
server will stay silent, so any early expiry can fail a call that would have been answered.

**Fix.** The early expiry is deleted. Two rules remain, both only beyond 2,048 queued calls:

- A queue from which no call has taken a slot for a tenth of the timeout is stalled. `ExpiryLimiter` admits calls to stalled queues at the rate at which two thirds
  of the thread's time can fail them, plus a burst of a tenth of the timeout. It refuses the excess with `queue_full`.
- A poll fails 256 overdue calls, so the thread serves other servers in between. After a pause of the thread, one poll still fails all.

| 1M calls/s offered to a dead server, timeout 100 ms, callbacks of 2 us, three alternating runs | Worst lateness, ms | Failed calls to a healthy server, of about 2,500 |
|---|---|---|
| The release | 627 to 680 | 1,566 to 2,209 |
| With early expiry | 9 to 20 | 0 |
| Now | 99 to 141 | 0 |
| With early expiry, after 2,000 earlier failures | 4 | not measured |
| Now, after 2,000 earlier failures | 23 to 32 | not measured |

Another model tester found that the measured cost never expired: after 600 timeouts with callbacks of 100 us, a later pause of another server got 6,700 of 12,000 calls refused.
It now holds for 1 s (`BacklogExpiryTest.SlowCallbacksOfAnEarlierOutageRefuseNoCall`). [An incomplete sample](stale-failure-sample.md) had the same fault.

**Left open then,** and [since fixed](../backlog-expiry.md) for a known cost. Callbacks run one at a time, so calls that were queued faster than they can be failed finish late: 200,000 calls with one deadline by about 100 ms.
Other queued calls that expire meanwhile wait behind them. Until its first 256 failures, the limiter assumes 1 us per call.

| Attempt | Why it was dropped |
|---|---|
| Fail 256 calls of a stalled queue early, to measure the cost | It made a first backlog finish in time, but only together with the early expiry. |
| Expire early only when the deadlines of the queued calls require it | Not built. It would still fail calls that a returning server could answer. |
| Refuse a burst as soon as the server is silent | Not built. It would refuse bursts during every restart, which succeed now. |

**Cost.** That lateness. One clock reading per dequeued call during a backlog, and 8 bytes per session.

**Tests.** `BacklogExpiryTest`. Its two limits of 5 ms on the lateness are now the expected failures of `KnownIssueBacklogTest`.
