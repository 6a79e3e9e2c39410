# A handler of 2 s reset its parallel connection

**Found by** a model tester. With 200 outstanding calls on three connections, a handler of 2 s ended itself and about 12 other calls as
`session_reset`/`unknown` after 1.5 s, in 8 of 8 trials. Commit 5f3382d serves them.

**Cause.** Since [a blocked parallel connection retires](blocked-parallel-connection-keeps-calls.md), it also ends after 1.5 s if a session waits
for a slot. A session with more calls than slots always waits, although its other connections serve it.

**Fix.** If the peer had parallel connections, a blocked one keeps its transmitted calls while its server has acked a packet of another connection
within 1.5 s. The tester's script now loses no outcome in 8 trials. A single connection behaves as before, which the docs now state.

**Cost.** A session whose slots are all on the blocked connection waits for the handler while other sessions progress, as in 5f3382d.
A simulation with one slot confirmed this. It stays, because ending the connection for that session would lose the outcomes of the others' calls.
The first version [also kept the credits](blocked-connection-keeps-credits.md).

**Tests.** `ParallelConnectionsTest.TransmittedCallsWaitForABlockedHandlerWhileOtherConnectionsProgress`, and for the remaining reset
`BlockedConnectionReleasesItsSlotsIfNoOtherConnectionProgresses`.
