# Failing a backlog just in time

**The problem.** Callbacks run one at a time, so 40,000 queued calls with one deadline and callbacks of 2 us finished up to 80 ms late, against promise 2. A
[first early expiry](bugs/backlog-misses-deadlines.md) treated all queued calls as if they had one deadline, [failed calls that could succeed](bugs/backlog-expires-early.md), and was deleted.

**A wrong argument.** That entry rejects every early expiry, because a silent server may return. But a success runs the same callback. If the callbacks of the calls up to some
deadline need more time than remains, the excess cannot finish in time even if the server answers at once. Failing exactly that excess, as late as possible, loses no call that could have met its deadline.

| Option | Result |
|---|---|
| Refuse a burst once its server is silent | Not built. It refuses calls that a server would answer after a restart. |
| Count the queued calls per millisecond of deadline | Not built. It costs every queued call a lookup, and cannot tell a stalled queue from one that moves. |
| **Index one queued call in 64 by deadline, and scan that index when its slack has passed** | Chosen. A backlog that fits its deadlines is scanned about ten times per timeout. |

The scan takes 1.5 times the measured cost per call, as the admission of stalled queues does, so up to a third of the early failures are unnecessary. A call counts only if its queue is stalled or it has spent half of its
timeout: a feasible burst to a healthy server drains faster than the assumed cost. Early failures have the status `queue_full`, so a `timeout` still means that the deadline has come.

| In virtual time, callbacks of 2 us | Worst lateness before | After |
|---|---|---|
| 40,000 calls with one deadline | about 80 ms | under 5 ms |
| 1M calls/s with a timeout of 100 ms, in four shapes | up to 17 to 21 ms | under 5 ms |

The first version also counted the slack of calls that expire on time, and so scanned every 4 ms: 9% of an overloaded generator thread. A tolerance of 2 ms failed 542 calls of a feasible load, in which 900 calls had one deadline. It is 4 ms.

**Two tests contradicted each other.** For the same 40,000 calls, one required a lateness under 5 ms, and `BurstWaitsUntilItsDeadlineAndThenBlocksNoOtherServer` that no call ends before the deadline. The callbacks need 80 ms.
The promise allows an early failure, so the second now requires that none ends over 120 ms early, and a new test that a server which returns after 750 ms answers the whole burst.

**The first backlog.** Before a thread has run a callback, fast and slow ones look the same. It assumes 3 us, and its first 256 early failures measure the cost. Those calls are lost even if the
callbacks are fast, so `EachOfManyQueuedCallsTimesOutAtItsDeadline` is now an expected failure: 256 of its 250,000 calls end 746 ms early. Without the guess, the first outage of every process would be late.

**Still open.** The guess can be too low. With 10 us, the first burst of 20,000 calls is 140 ms late. Failing a few calls at half of their timeout would measure the cost in time, but
would fail those calls in every long restart, also where all callbacks are fast.

## A sample of one call

That last option became affordable once the sample was small. The first early failure is now one call. If its callback is
fast, no other fails. Otherwise the failures double until 256 have measured the cost. A stalled call that has spent half of
its timeout counts with 30 us instead of 3, and the last 2,048 calls of such a backlog are no longer exempt.

| First backlog, in virtual time | Before | After |
|---|---|---|
| 20,000 callbacks of 10 us | 140 ms late | under 5 ms; 20 ms while its last calls were exempt |
| Callbacks of 3 to 20 us that need a third of a timeout of 0.2 to 5 s | not run | under 5 ms |
| 150,000 callbacks that take no time | 256 calls lost | 1 |

**Cost.** An outage of over half of the timeout can now fail that one call from 33,000 calls/s on, instead of from 330,000.
The half spares takeovers and short restarts.

**Both expected failures stayed.** Callbacks of 50 us were still late, by about 100 ms for 5,000. And the lost call cannot be
avoided: until one callback has run, a backlog with fast callbacks, of which none may fail early, looks exactly like one with
slow callbacks, of which most must. Sampling every stalled backlog would remove the guess, and would lose a call at any rate.

## The sample comes at half of the timeout

The sample was taken as late as the guess of 30 us allowed, which is too late for any higher cost. But a backlog that the guess finds too large loses that call anyway, unless its server returns. So the sample is now taken
as soon as its calls have spent half of their timeout, and its result lasts until their deadline. 5,000 callbacks of 50 us went from 104 ms late to under 5 ms. That holds for any cost, while the callbacks need at most a third of the timeout.

**Cost.** If such a backlog's server returns in the second half of the timeout, one call has failed that used to succeed. A steady rate below 33,000 calls/s still gives no sample, and neither does a backlog of up to 2,048 calls.

**`EachOfManyQueuedCallsTimesOutAtItsDeadline` cannot pass beside `FirstBurstMeasuresItsCallbacksInTime`.** Until its first callback, the endpoint sees the same in both: a large backlog for a silent server. The second needs
a failure at least 75 ms before the deadline, and the first allows none. Only a declared cost per callback could tell them apart. Promise 2 allows an early failure and forbids a late one, so the sample stays.
