# A blocked connection kept a session's credits for as long as the handler blocked

**Found by** a model tester, as a regression of [another fix](slow-handler-resets-parallel-connection.md).

**Symptom.** A client had parallel connections, and a handler blocked for 6 s. Another session, with 128 credits, finished no 4 MB call in that time.
Commit 5f3382d recovers after 1.7 s.

**Cause.** That fix kept a blocked connection while any other one progressed, because a busy session always waits for a slot. It also skipped the
rule for credits, although one push on the blocked connection can hold all of them.

**Fix.** Only the wait for slots is ignored. The tester's script now recovers after 1.6 s.

**Cost.** The connection's other transmitted calls end as `session_reset` and `unknown`: 13 in that run, as in 5f3382d.

**Test.** `ParallelConnectionsTest.BlockedConnectionReleasesItsCreditsWhileOtherConnectionsProgress`.
