# A child that was forked in a handler ran its parent's other handlers

**Found by** a model review of the API. The user guide had it as a caveat.

**Symptom.** A handler called `fork`, and the child returned from it, as after a failed `exec`. The child then ran the remaining handlers,
callbacks, tasks and stream messages of that poll, so their effects on files and databases happened twice. The child of a worker-pool
handler ran the queued calls and then waited forever. An answer in the child also ran the call's reply observers.

**Cause.** Only the start of a poll and the transport checked for a fork.

**Fix.** A `ForkGuard` encloses each invocation of application code. A child that reaches its end prints a message and calls `_exit(1)`.
The event loop also checks before each handler, callback and receive, which covers a fork in a destructor or a signal handler. An inherited
call runs no reply observer.

| Option | Verdict |
|---|---|
| Skip the remaining application code, and finish the poll | The poll would still destroy the parent's captures, and take locks that a lost thread may hold. |
| Unwind with an exception | The same destructors run, and the core is not written for unwinding. |
| Exit with code 0 | A failed `exec` would look like a success. |

**Cost.** Two or three loads and comparisons per handler and callback. The child of an `Endpoint`'s handler no longer returns from `poll`;
the guide already required `exec` or `_exit`.

**Tests.** `ForkReturnTest` in `tests/runtime/fork_return_test.cc`.
