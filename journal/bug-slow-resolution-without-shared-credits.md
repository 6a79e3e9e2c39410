# Open: one simulator seed misses the liveness limit

**Found by** the simulator, with seed 840527091: "call 119 has no resolution 20 s after the last fault".

**Cause.** The session has 32 slots and 32 credits, the client has memory for one response at a time, and the path's MTU is 577. So one fragment of 487 B moves
per round trip of 3.2 ms, and each of its 41 responses of 150 KB takes 1 s. The trace shows steady progress, with each fragment pulled about once.
Since [a resolution keeps its response](bug-resolution-loses-response.md), timed-out calls finish those transfers instead of dropping them.

**Why it is open.** Resolving sooner would exceed the session's credits or the memory limit, or lose responses. The checker's 20 s were left unchanged.

**Test.** `KnownIssueSimulationTest.SessionWithoutSharedCreditsResolvesItsCallsInTime`, an expected failure.
