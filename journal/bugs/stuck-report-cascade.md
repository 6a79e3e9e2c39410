# One handler that blocked on standard error stopped every server thread

**Found by** a model tester.

**Symptom.** Standard error was a pipe whose reader had stalled, and one handler of a server with four threads blocked in a write to it.
Half a second later, 0 of 20 new clients were served. With a closed pipe, the first warning killed the process with `SIGPIPE`.

**Cause.** A healthy thread reported the stuck one through the log callback. The default callback was a blocking `fputs`, so that thread
became stuck too, and the next one reported it. An application's callback that shares a lock with the handler did the same.

**Fix.** `LogQueue` passes up to 1,024 waiting messages to a callback on its own thread, which exists only while there are messages and
blocks `SIGPIPE`. The reports of stuck threads use one queue per server. The default callback uses one per process, and writes without
the lock of stdio. `crpc-ledger` discards a diagnostic line if standard error is full, since its serving thread prints some.

| Option | Verdict |
|---|---|
| `poll` before each write | Another writer can fill the pipe in between, and it does nothing for an application's callback. |
| `O_NONBLOCK` on standard error | It changes the stream for the application and for every process that shares it. |
| Queue every message to an application's callback | It changes the documented thread of the callback, and a simulation would not replay. |

**Cost.** A crash right after an event lost its log line, [until the log wrote directly again](default-log-loses-messages.md). `exit` waits up to 1 s for a blocked
standard error.

**Tests.** `BlockedOutputTest` and `LogQueueTest` in `tests/runtime/blocked_output_test.cc`.
