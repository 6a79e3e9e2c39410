# Deferred probes kept calls on a blocked connection

**Found by** CI. It was a regression of the [backoff behind late answers](../late-answers.md), and never released.

**How it showed.** A handler blocked one of four saturated server threads. In each of six rounds, 31 to 113 untransmitted calls waited on its connection until their timeout of 600 ms.

**Cause.** A saturated server answers late, so each probe waited for a quarter of the calls' timeout. A connection returns its calls only after three probes, a probe timeout that starts the route search,
and three further ones at which the server has answered that search. With the deferral, these outlast every call.

**Fix.** A connection that has timed out while calls wait for it defers neither the start of the search nor, once the server has answered that, the three probes of the verdict.
A server that does not answer the search still gets deferred probes. Exempting only the last three probes left 22 and 3 failed calls in two of the rounds.

**Cost.** Up to four probes of such a connection leave earlier.

**Test.** `ParallelConnectionsTest.BlockedParallelConnectionReturnsItsUntransmittedCalls`.
