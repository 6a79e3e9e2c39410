# One simulator seed misses the liveness limit

Now a limit that the manual states, with its test in the suite `DocumentedLimitOfCredits`. The rest of this entry is from when it was open.

**Found by** the simulator, with seed 840527091: "call 119 has no resolution 20 s after the last fault".

**Cause.** The session has 32 slots and 32 credits, the client has memory for one response at a time, and the path's MTU is 577. So one fragment of 487 B moves
per round trip of 3.2 ms, and each of its 41 responses of 150 KB takes 1 s. The trace shows steady progress, with each fragment pulled about once.
Since [a resolution keeps its response](resolution-loses-response.md), timed-out calls finish those transfers instead of dropping them.

**Why it is open.** Resolving sooner would exceed the session's credits or the memory limit, or lose responses. The checker's 20 s were left unchanged.

The seed's `max_response_memory_bytes` is 22,405, so only one response can be assembled at a time, and its call owns one credit. The 41 responses thus need
41 x 308 round trips of 3.2 ms, which is 40 s. The only other source of credits is the session's idle slots. Lending theirs was designed, but not built: it breaks the
protocol's rule that each slot owns one credit, which the relay's auditor checks as `credits_exceeded`.

**Test.** `KnownIssueSlowPath.SessionWithoutSharedCreditsResolvesItsCallsInTime`, an expected failure.
