# C and Python bindings

## Problem

Reconciliation jobs and services in other languages must reach the balance service. A second implementation of the
protocol would need its own proof of at-most-once execution, so both bindings wrap the C++ `Client`. The risk that
remains is in the interface: a caller who takes an unknown outcome for a failure debits twice. The speed target was
five times the calls per second of grpcio.

## C: opaque options

Public option structs were rejected. Each new member changes the ABI, and with "zero means default" a computed
timeout of 0 becomes 1 s. Opaque objects with setters hold the C++ options themselves, so defaults and range checks
exist once. Errors are returned objects, not thread-local state, because a goroutine can change threads between two
calls. The result of a blocking call is allocated before submission, so that an error means that nothing was sent.

## Python: library and build

Debian 12 has pybind11 2.10, but neither nanobind nor scikit-build-core, so setuptools runs CMake. The tests also
passed on Python 3.10 and 3.14 with pybind11 3.1, and with the module built for ASan, UBSan and TSan. CI runs
only Debian's Python, without sanitizers.

- Endpoint threads never take the GIL. `call_soon_threadsafe` would need it, and a busy interpreter would then
  delay retransmissions by its switch interval of 5 ms. Results reach a loop through a queue and one eventfd.
- `response` raises instead of returning `b""`, which parses as a Protocol Buffers message with a balance of 0.
- A finalizing interpreter ends a daemon thread with `pthread_exit` when it asks for the GIL. Inside the destructor
  of a scope guard that aborts the process, so the guard catches the unwinding and blocks the thread.

## Python: speed

Thousands of calls per second, from alternating runs of 1 s of `bench/python_clients.py` on a busy machine. Every run
is listed. The first three rows used protocol 1.

| Change | Case | Without | With | Kept |
|---|---|---|---|---|
| Adaptive spin before a thread blocks | blocking, 1 | 16, 17, 30 | 36, 50, 55 | Yes |
| Keep the loop polling with `call_soon` for 100 us | asyncio, 1 | 15, 22, 33 | 7, 15, 25 | No |
| Native spin in a deferred callback, first version | asyncio, 1 | 15, 22, 33 | 16, 38, 41 | Yes |
| The same, final version | asyncio, 1 | 19, 19, 20, 22, 34 | 32, 41, 48, 48, 50 | Yes |
| One object and two coroutines fewer per call | blocking, 1 | 50, 52, 54, 55, 70 | 53, 56, 64, 64, 71 | Yes |
| The same | asyncio, 32 | 93, 99, 104, 108, 122 | 100, 102, 115, 115, 144 | Yes |
| Spin only if the callback starts within 20 us | asyncio, 1 | 36, 38, 41, 43, 44 | 34, 41, 44, 45, 46 | Yes |

The last row repairs a side effect. Beside one caller, a computing task made 21k, 26k and 36k iterations per second
without the spin, and 14k, 17k and 20k with it. A second, noisier series gave 26k, 26k and 37k without the spin;
20k, 22k and 41k with it; and 23k, 25k and 45k with the rule.

The first full series, before the shorter call path, missed the target in two cases: the ratios were 4.7, 6.4, 9.4
and 4.6 for 1 thread, 8 threads, 1 task and 32 tasks. The second gave 5.3, 7.2, 10.5 and 5.8, and one task gave 7.5
when it was measured again after the last change. The step from 4.6 to 5.8 is mostly drift: grpcio fell from 28k to
19k between the series, and crpc from 128k to 110k. So one thread and 32 tasks are at the target within the noise,
not safely above it.

One blocking caller has little headroom in the binding. Its median was 19.0 to 21.7 us where the C API took 17.1 to
19.7 us, and a locally refused call, which is the binding alone, took 2.8 us. The rest is the round trip and two
handoffs between threads. With 32 tasks, the interpreter is the only large item of the profile. Results and futures
implemented in C++ were not tried.

## What the tests found

- With protocol 1, an outcome that a handler reported as unknown never reached `on_resolution`, so waiting for its
  resolution hung. Protocol 2 delivers it.
- `to_string` threw for an undefined `Execution`, which would have crossed the C boundary.
- Two of the new tests were wrong. The fault test requires some unknown outcomes that resolve to executed, but with
  retries a run had only 0 to 3; a delay of 500 us on responses gives about 1,000, with the same assertions. The test
  of closing at exit polled the connection gauge, which includes the unconfirmed connections that its own
  retransmitted HELLOs created; it now counts confirmed connections.

## Awaited calls that never completed

| Fault | Chosen | Rejected |
|---|---|---|
| After `fork`, both processes read one eventfd, and each consumed the other's wake-ups | The child detaches its dispatchers and creates new ones. The old reader stays registered and does nothing. | `remove_reader` in the child: the epoll instance is shared, so it would remove the parent's registration. |
| `KeyboardInterrupt` after the tokens were taken stranded their calls | Tokens leave the queue only after their futures are complete. A test interrupts every instruction of the callbacks. | `try` and `finally`, which leave the instructions before the `try` unprotected. |
| `async def call` read its buffer when the task started | A plain function copies the arguments and returns the coroutine. | Submitting at once: `asyncio.run(session.call(...))` has no loop yet, and a coroutine that is never awaited would still debit. |

With 32 tasks, a locally refused call, which is the binding alone, took 3.9 us of CPU time before and 4.1 us after (medians of five
alternating runs; worst 4.1 and 5.8). Rates against a server varied too much on a loaded machine to show a difference.

An interrupt inside asyncio's own `call_soon` can still lose the wake-up of one task, as it can for any future. From Python 3.11,
`asyncio.run` turns Ctrl-C into a cancellation instead.

## Review of the C API

| Finding | Decision |
|---|---|
| `call_id` was written after the submission returned, when the callback could have freed it | Whichever comes first writes it, under a mutex. The callback writes an id that matches no call. Holding the callback back was rejected: it would block the client's thread, or move the callback to another thread. |
| `pthread_cancel` unwound through `catch (...)` and aborted the process | Cancellation is deferred inside the library. |
| A deadline of `CLOCK_REALTIME` never expired | The check of the Python package now serves both. |
| A callback could destroy the session while its submission still ran | Found by reading. The submission holds a reference. |
| The enumerators for success and for `executed` are 0 | Unchanged, because they are in the ABI. Results are opaque, so none can be zero-initialized. |
