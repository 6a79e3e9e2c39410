# One client's short timeout got another client's calls refused

**Found by** a model tester. At 3% load, one client made calls of 60 ms with a timeout of 50 ms. A quarter of another client's calls to the same method,
which took 20 ms of their 1 s, failed with `server_overloaded`.

**Cause.** The server cannot see the application's queue, so it takes late answers as evidence of one. The first client alone thus confirmed an overload
of the method. The limit then admitted only half of the measured throughput, which on an idle server is the offered load and not the capacity.

**Fix.** A call is limited only once a late call of the current overload has taken half of its timeout. With equal timeouts that holds from the start, so they behave as before.

**Failed attempts.**

- Limiting a connection only while its own deferred calls were slow passed the test. Two model testers then showed that fast answers of any other method cleared that flag, so an
  overloaded method's goodput fell to zero. With 4,000 connections it was zero for 3 s, until each had had a slow answer.
- Comparing with the latest late call, instead of the longest, let one call that arrived just before its deadline lift the limit.

**Cost.** A client with a long timeout fills the queue to half of that timeout before its first refusal.

**Tests.** `FeasibleLoad.LateCallsOfOneClientRefuseNoCallOfAnother` and `FastMethodDoesNotEndTheLimitOfAnOverloadedOne`.

## Late calls that take over half of the other timeout

Calls of 600 ms with a timeout of 500 ms still got bursts with a timeout of 1 s refused. A queue would have delayed those bursts too, and they took 20 ms.

**Fix.** A call with timeout T is limited only once a call with a timeout of at least 0.8 T has also taken T/2. The state stays per method, which avoids the failed attempt above.

**Cost.** Calls with a longer timeout that join an overload are unlimited until the first of them has taken half of it.

**Tests.** `FeasibleLoad.LongLateCallsOfOneClientRefuseNoCallOfAnother`. `SharedQueueLimitsTheCallsOfEachTimeout` checks that a real queue is still limited.

## Open: equal timeouts

With calls of 1.2 s and both timeouts at 1 s, some bursts are still refused. This includes worker-pool methods: `crpc-ledger` with 256 workers refused 7 of 2,000 calls in one run, and
56 in one before the second fix. Ignoring late calls that did not wait for a worker was considered and not tried. Handlers that block on one backend form a queue while workers are idle,
and nothing else limits that queue.

**Test.** `KnownIssueFeasibleLoad.LateCallsWithTheSameTimeoutRefuseNoCallOfAnotherClient`.
