# A call that could not be allocated never got `closed`

**Found by** a model tester.

**Symptom.** Under `RLIMIT_AS`, a typed callback repeated an 8 MB request until it got `closed`. After `Session::close` it got
`resource_exhausted` for ever, and after the destruction of the `Client` it overflowed the stack.

**Cause.** The refusal of a request that could not be encoded never asked whether the session was closed. Without an endpoint to post
to, it ran the callback inside the submission. Blocking calls, awaited calls, retrying sessions and the untyped calls of a destroyed
`Client` ignored the closure too.

**Fix.** All of them take their result from `get_allocation_refusal`, which asks `SessionBackend::has_closed`. A refusal that cannot be
posted is `closed`, and goes through `deliver_refusal`, which bounds the recursion.

**Cost.** None.

**Test.** `AllocationFailureTest.ClosedSessionReportsClosedForAnUnallocatableRequest`.
