# Untransmitted calls never left a blocked parallel connection

**Found by** a model tester. A handler blocked the socket of a parallel connection for 4 s. 160 to 200 untransmitted calls timed out on it, while later
calls of their session succeeded.

**Cause.** A silent connection retires only after a completed route search. Each ack of another connection ended the search, unless the silent one was
the peer's first connection.

**Fix.** A silent parallel connection keeps the search running too.

**Cost.** The check runs only during a search.

**Test.** `ParallelConnectionsTest.BlockedParallelConnectionReturnsItsUntransmittedCalls`.
