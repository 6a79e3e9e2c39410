# `exit` in a handler aborted a process with a static `Server` or `Endpoint`

**Found by** a model, while it looked for other crashes at exit.

**Symptom.** The process ended with `SIGABRT` instead of its exit code, and buffered output was lost.

**Cause.** `exit` ran the destructor on the object's own thread, which is a misuse in every other case.

**Fix.** `ExitDetector` recognizes that case: `exit` destroys the caller's thread-local objects before the static ones. A `Server` then
stops its other threads, and an `Endpoint` is left as it is.

**Cost.** One check of a thread-local flag per poll.

**Tests.** `ExitTest.InlineHandlerOfAStaticServerCallsExit`, `WorkerHandlerOfAStaticServerCallsExit` and `TaskOfAStaticEndpointCallsExit`.
