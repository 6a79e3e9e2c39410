# One response that could not be allocated blocked all later ones

**Found by** a model tester, in the fix for [failed allocations](allocation-failure.md), before its release.

**How it showed.** A client with 28 MiB of free address space got a response of 16 MB on a retrying session. All 7,400 later calls with responses of 3 KB
ended as `timeout` and `executed`, for 74 s.

**Cause.** Responses got their buffers strictly in order. A deadline no longer ends the pull of a call that awaits its resolution, so nothing removed the first one.

**Fix.** Others pass a response whose allocation has failed; those that wait for `max_response_memory_bytes` stay in order. After `give_up_timeout` it is
released, and resolves as `response_too_large` and `executed`, because it would otherwise keep a slot for ever.

**Cost.** That response is lost. While responses wait for memory, the connection scans its detached calls once a millisecond.

**Test.** `AllocationFailureTest.UnallocatableResponseBlocksNoOtherAndEnds`.
