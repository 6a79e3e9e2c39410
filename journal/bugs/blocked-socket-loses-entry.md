# At `max_connections`, a blocked handler made the server refuse a connected client

**Found by** a model tester. 5f3382d has it too.

**Symptom.** A full server with two threads ran an inline handler for 1 s. About half of that session's calls failed as `server_overloaded`, with a timeout of 30 s.

**Cause.** Once a connection's thread counted as stuck, the next HELLO named no predecessor, so that it would reach another socket. The full server refused it.
If the client then gave that connection up, it did not record it as abandoned either.

**Fix.** A stuck connection is the last choice of a predecessor, and is recorded as abandoned like any other. HELLOs alternately omit and name it, as they do
[for a server of f66760e](rotation-waits-for-blocked-old-thread.md). The first omits it, so a server with room answers as early as before.

**Cost.** At a full server the calls wait for the handler or their timeout, instead of failing at once.

**Tests.** `SimulatedPoolTest.BlockedHandlerRefusesNoCallAtMaxConnections` and `ClientKeepsItsEntryAfterGivingUpABlockedConnection`.

**Still open.** The tester's second trigger, 70% loss in each direction at a full server with one thread, still refused 161 to 434 of 8,000 calls in 3 of 4 runs, against 179 to 1,644 in 4 of 4 before.
Its cause was not traced, and it has no test of its own. [A successor without an ack](unacked-successor-holds-entry.md) is a candidate.
