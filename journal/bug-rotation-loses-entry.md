# At `max_connections`, another connection took the entry of a successor

**Found by** a model tester. Three clients with parallel connections rotated their keys against four threads with one entry each, and up to 1,369 calls
failed as `server_overloaded`.

**Cause.** A HELLO that named a predecessor raised the socket's limit for everyone. The next HELLO evicted the unconfirmed successor and took the entry.
The successor's own repeated HELLO evicted it too. A failed successor retires its predecessor, so the client had no entry left.

**Fix.** An unconfirmed successor shares the entry of its predecessor, and other HELLOs can neither use that entry nor evict it at this limit.
A successor repeats its HELLO no sooner than the predecessor's probe timeout, and is started again after up to six evictions. Its HELLO waits for a blocked
socket if the others are full.

**Cost.** A second map entry per unconfirmed successor.

**Open.** A socket exempts at most as many replaced connections as its limit. A second rotation at the limit is therefore refused while a long call holds
the connection from before the first. That needs a step 2 before the previous step 3's check of `crpc_key_connections` has passed. Two fixes were rejected
without a trial. Without the bound, `max_connections` would not limit memory. Keeping the refused successor's predecessor helps only for the 0.5 s after
which `set_credentials` promises the new identity.

**Tests.** `SuccessionTest.OtherClientCannotTakeTheEntryOfASuccessor` and `SuccessorThatItsDuplicateHelloEvictsDelaysNoCall`.
`KnownIssueSuccessionTest.SecondRotationDuringALongCallFailsNoCall` shows the open case.
