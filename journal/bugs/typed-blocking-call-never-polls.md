# A typed blocking call that could not allocate its request never ran the endpoint

**Found by** a model tester, under `RLIMIT_AS`. A loop that repeated the refused call kept 30 earlier calls, and their memory, for good.

**Cause.** This refusal returned without the poll that the [other refusals of `call_blocking`](retrying-blocking-call-never-polls.md) make.

**Fix.** It polls too, except inside a handler or callback.

**Test.** `AllocationFailureTest.RefusedTypedBlockingCallRunsTheEventLoop`.
