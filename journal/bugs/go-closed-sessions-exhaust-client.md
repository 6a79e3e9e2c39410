# Go: closed sessions exhausted their client

**Found by** a model tester (`go-closed-sessions-exhaust-client`). A gateway with a large Go heap opened and closed a session for each
request. It grew to 1.45 GB, and every call after the first 1,048,576 failed with `resource_exhausted`.

**Cause.** `Close` only marked the session as closed. A finalizer freed it, and the collector does not see C memory.

**Fix.** `Close` frees the C session, which calls in progress do not need. A read lock protects it during a submission or a cancellation.
A session and its retrying sessions share that lock, and are freed together: they have always closed together, and a program closes only
one of them. The finalizer remains for a session that is dropped without `Close`.

The script now completes its 1,200,000 calls. It still has 471 MiB resident, which we attribute to Go garbage beside its heap of 512 MiB.

**Cost.** Two atomic operations for each call. Four alternating runs of `bench/go` on an overloaded host could not resolve them: 252,000 to
329,000 calls/s before, and 229,000 to 354,000 after.

**Tests.** `TestCloseFreesASessionWithoutAGarbageCollection`, and `TestEachObjectIsClosedAndDroppedUnderLoad` under the race detector.
