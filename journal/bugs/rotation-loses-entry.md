# At `max_connections`, another connection took the entry of a successor

**Found by** a model tester. Three clients with parallel connections rotated their keys against four threads with one entry each, and up to 1,369 calls
failed as `server_overloaded`.

**Cause.** A HELLO that named a predecessor raised the socket's limit for everyone. The next HELLO evicted the unconfirmed successor and took the entry.
The successor's own repeated HELLO evicted it too. A failed successor retires its predecessor, so the client had no entry left.

**Fix.** An unconfirmed successor shares the entry of its predecessor, and other HELLOs can neither use that entry nor evict it at this limit.
A successor repeats its HELLO no sooner than the predecessor's probe timeout, and is started again after up to six evictions. Its HELLO waits for a blocked
socket if the others are full.

**Cost.** A second map entry per unconfirmed successor.

**Tests.** `SuccessionTest.OtherClientCannotTakeTheEntryOfASuccessor` and `SuccessorThatItsDuplicateHelloEvictsDelaysNoCall`.

## Open: a second rotation during a long call is refused

**Cause.** A socket exempted at most as many replaced connections as its limit. A long call or a lost CLOSE keeps one beyond the next rotation.
This case was shown only in a simulation.

**Failed attempts.** One more was exempt per 8 KiB of `max_server_memory_bytes`: 65,536 per thread by default, as many as `max_deferred_calls`.
A first attempt derived the allowance from the memory that calls hold. It missed replaced connections without calls, which a partition leaves.

That was undone, because it broke the bound of twice `max_connections`, which the simulator checks (seed 12262 failed), and those connections were not charged to the memory limit.
Three tests need several replaced connections, so their full server has four further entries, which another client holds. With their original single entry they are the expected failures
of `KnownIssueInterruptedRotationTest` and `KnownIssueReplacementChainTest`. The first needs only one rotation, and a partition of 3 s at one of two steps of its handshake.

**Tests.** The expected failure `SecondRotationDuringALongCallFailsNoCall`, and `SuccessionTest.ReplacedConnectionsAreLimited`.
