# The first wave of a feasible incast timed calls out

**Found by** a model tester. 100 senders issued 16 calls each behind a 64 KB queue at 250 Mbit/s and 1% loss, with a timeout of 40 ms. Up to 23 calls of the
first wave timed out, in 14 of 16 trials. Commit 5f3382d serves them.

**Cause.** [The lower share of the first nine lossy rounds](slow-link-incast.md) assumes that the other senders continue. In a wave they finish.

**Fix.** That rule is removed. In virtual time, a wave of 300 senders lost 13 to 40 calls on each of 12 seeds with it, and none without it.

**Failed attempt.** Limiting the rule to flows that were never idle leaves the first wave of new connections, which lost 1 to 7 calls on 5 of 12 seeds.

**Cost.** The start of 300 closed-loop senders overflows the queue again, as in 5f3382d: three runs on real sockets had 17, 42 and 60 timeouts.
`SimultaneousStartOnASlowLinkDropsLittle` was a `KnownIssue` test until [a second fix](slow-link-incast.md#the-start-second-attempt).

**Test.** `IncastTransient.FirstWaveOnASlowLinkTimesNoCallOut`.
