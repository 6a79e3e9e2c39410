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

**Still open.** If the late client's calls take over half of the other's timeout, the server sees what a queue of that length would show it, and refuses the bursts.

**Tests.** `FeasibleLoad.LateCallsOfOneClientRefuseNoCallOfAnother`, `FastMethodDoesNotEndTheLimitOfAnOverloadedOne`, and the expected failure
`KnownIssueFeasibleLoad.LongLateCallsOfOneClientRefuseNoCallOfAnother`.
