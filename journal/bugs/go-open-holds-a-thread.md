# Go: each opening of a sharded session held a thread

**Found by** a model tester (`go-open-holds-a-thread`). While the seeds were down, 500 goroutines used 505 threads.

**Cause.** The C API could only open a sharded session by blocking.

**Fix.** `crpc_client_start_sharded_opening` reports the end of [the search](python-open-never-reaches-later-seeds.md) to a completion
queue, and the goroutine waits as for a call. `OpenShardedSessionContext` can cancel it. The script now shows 10 threads. The C functions
are additions to `CRPC_1`.

The first lookup of a host name still runs on the caller's thread, as in `OpenSession`.

**Tests.** `TestOpeningsHoldNoThreadAndEndWithTheirContextOrClient` and `CApiTest.ShardedOpeningCompletesOnceAfterItsFailureOrDestruction`.
