# `exit` in a callback hung while another thread waited for the caller

**Found by** a model tester.

**Symptom.** A gateway had a static `Server` whose worker was in `call_blocking` on a static `Client`. A callback of that client called
`exit`. The process kept running, and kept its port.

**Cause.** `exit` ran `~Server` on the client's thread, and that joined the worker, which waited for the client's thread. Any wait for
the exiting thread has that effect: `sync_wait`, `run_on_endpoints`, `Server::stop`, or a lock that the handler holds.

**Fix.** During `exit` from a handler, callback or task, `ThreadJoiner` limits the joins of each group of threads to 5 s. The state of a
`Server` with a remaining thread stays allocated. Ending only the library's own waits would miss the application's locks, and not
joining at all would destroy static objects under every running handler.

**Cost.** Such an exit takes 5 s for each group with a blocked thread. A handler that runs for longer than that is no longer awaited.
Returning from `main`, and `exit` on any other thread, still wait without a limit.

**Tests.** `ExitTest.CallbackCallsExitWhileAWorkerWaitsForItsThread`, `WorkerCallsExitWhileAnEndpointThreadWaitsForItsLock` and
`HandlerCallsExitWhileAnotherThreadStopsTheServer`.
