# The call layer

## Problem

A trial service with four shards, a gateway and an analytics client needed about 250 lines of its own glue, and still
could not keep the analytics client from debiting. The additions may cost calls that do not use them 2% at most.

All times below are from a shared AMD EPYC virtual machine with a load average near 20. Instruction counts are from
cachegrind over one million calls of `crpc-bench-call-layer`, for both sides together.

## Retries

Chosen: a `SessionBackend` that wraps another. Callbacks, blocking calls, coroutines, stubs and the C API then retry
without code of their own. A function per calling style was not built, because each needs its own cancellation.

The wait for a resolution extends the deadline. The alternative, ending the attempts early to leave time for it, was
rejected by reasoning, not by measurement: a reply that arrives in the reserved time would also have arrived without
it, and a large transfer would be abandoned early.

| Version | Instructions per call | Client ns, best of 3 rounds in three alternating runs |
|---|---|---|
| Plain callback | about 1,270 | 91-139 |
| Both callbacks of an attempt own the session and the call | 3,444 | 292, 310, 391 |
| The call owns itself until the attempt's final result; the callbacks hold two plain pointers | 2,878 | 240, 298, 266 |

Three allocations and three mutex acquisitions per call remain. Using the first attempt's id as the call's id would remove
the map and the mutex from the success path. It was not built: a cancellation can overtake the handling of a refusal, and
would then be lost.

The first version consulted the budget on the endpoint's thread. While that thread was stalled, every call that a full ring
refused waited for it, without a bound. The budget is now charged on the thread that sees the refusal, and bounds the calls
in backoff.

A backoff needs a timer that also runs when the endpoint is destroyed, or the call would never complete.
`Endpoint::schedule_task` discards its tasks, so the event loop got `start_timer`. `sleep_for` uses it too.

## Metrics per method

The server counts successes once per run of equal calls: 1.8 instructions per call. It samples handler time once per
millisecond. A countdown would sample calls without bias, but belongs in the per-call loop.

| Client lookup of a method's counters | Added instructions per call |
|---|---|
| Two-level table by method id | 19 |
| Direct-mapped cache of 256 entries (chosen) | 17; the guess was 8 |

Five alternating runs of 2 s of `bench/run dense` gave 0.96 and 0.95 of the previous build with 7 x 1,024 calls in flight,
and 1.06 and 1.08 with 4 x 32. The worst run of each row was 4% to 12% below its median, so that could not resolve 2%.
150 alternating pairs of `crpc-bench-call-layer --filter callback --rounds 1 --calls 500000` could:

| Side | Before, ns: best, median, worst | After | Ratio within a pair: quartiles |
|---|---|---|---|
| Client | 87.7, 135.8, 160.8 | 87.9, 136.1, 161.2 | 0.987, 1.000, 1.012 |
| Server | 40.4, 57.1, 66.2 | 40.0, 57.0, 68.8 | 0.979, 0.998, 1.010 |

This compares the commit that added identity and the metrics with its parent. The identity check and the interceptor wrap a
handler at registration, so other handlers do not see them.

## Identity

A deferred call may outlive its endpoint and a change of keys, so names are interned for the life of the process. A name has
at most 63 bytes, so that a second key pasted on a line is an error and not a name that appears in metrics. `#` starts a
comment only after whitespace, or `team#1` and `team#2` would be one identity. An empty vector of allowed identities admits
nobody: as a plain `std::vector` member, an empty list from a configuration file would have admitted everybody.

## Method ids

| Option | Why not |
|---|---|
| Position in the service | Reordering sends a debit to the credit handler. |
| A `method_id` option | It needs no hash, but existing `.proto` files must be edited, and every language needs the option's generated code. Every service would also start at 1, so a call to the wrong service would reach a handler. |
| A hash of the full name (chosen) | 16 bits collide: with probability 0.7% among 30 methods. That is detected at generation or registration. A call of a method that the server lacks is not protected. |

## Server and Client in the simulation

Running a worker-pool handler as a simulation task would let it block by running the scheduler recursively. Blocked handlers
could then resume only in reverse order, and two that depend on each other would deadlock. Each simulated worker therefore has
a thread, which runs only while the simulation's thread waits for it. The real `WorkerPool` supplies the queue and its refusals.
A test of this found that `Server::drain` read the system clock and not the endpoint's.

## GCC 12

GCC 12 destroys the members of a braced aggregate inside a `co_await` expression twice. So `CallOptions::metadata` is a view,
and the stop token is a parameter of `call` and not a member of `CallOptions`.

## Cost of each feature

`crpc-bench-call-layer --calls 300000 --rounds 21`: an encrypted 32 B echo with 512 calls in flight. One thread polls both
endpoints over loopback, on a busy AMD EPYC virtual machine. Each figure is the median (range) of nanoseconds per call,
system calls included.

| Path | Client | Server |
|---|---|---|
| Callback | 83 (74-108) | 42 (38-50) |
| `allowed_identities` | 87 (73-106) | 50 (42-56) |
| Empty interceptor | 89 (74-108) | 47 (41-54) |
| Interceptor with a reply observer | 91 (75-110) | 78 (63-92) |
| A `traceparent` in the metadata | 101 (84-126) | 81 (70-92) |
| Failure with an error code | 92 (76-113) | 64 (54-77) |
| Retrying session, without a retry | 322 (221-368) | 50 (40-54) |
| Stub, with a 9 B message | 124 (92-172) | 75 (57-96) |
| `co_await` | 176 (129-237) | 48 (39-56) |
| `co_await` with a stop token | 248 (214-359) | 47 (40-58) |
| `when_all` of two calls | 294 (228-363) | 47 (40-54) |
