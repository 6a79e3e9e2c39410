# `exit` in a handler waited for the thread of a destroyed `Client`

**Found by** a model tester. Commit 5f3382d has it too.

**Symptom.** A callback destroyed its own `Client` and then waited for a lock. A handler that held the lock called `exit`, and the process hung.

**Cause.** That thread is joined by an `atexit` function, which [the bound on joins](exit-waits-for-blocked-thread.md) had missed.

**Fix.** It uses that bound too, so such an exit takes up to 5 s more.

**Test.** `ExitTest.WorkerCallsExitWhileAnOrphanedThreadIsBlocked`.
