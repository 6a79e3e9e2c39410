# An interceptor that moved its call and assigned it back crashed the server

**Found by** a model tester (`interceptor-move-back-crashes-server`).

**Symptom.** After `call = check(std::move(call))`, the first call of a worker-pool method was a SIGSEGV. Replicated methods dereferenced the same pointer.

**Cause.** The move defers the call, and a deferred call has no pointer to its socket.

**Fix.** After the interceptor, the socket restores that pointer if the call is the one that it is running. An interceptor can also leave an earlier call in its place, which would be queued or
logged under the wrong sequence. Such a call is aborted.

**Cost.** One comparison per call, on servers with an interceptor.

**Tests.** `InterceptorTest.HandlerRunsIfTheCallIsMovedBack` and `InterceptorTest.CallThatReplacesAnotherIsAborted`.
