# Making misuse of the API fail

## Problem

At-most-once execution held in the transport, but ordinary code around it got wrong answers. A forked child shared its
parent's nonces and responses. A resolution could overtake the unknown result that it resolves. Several mistakes compiled
and ran wrongly. The fault tests used a bare `Endpoint` with callbacks, and saw none of it.

## Resolutions

| Option | Outcome |
|---|---|
| Hold `on_resolution` until `call_blocking` returns | Not built: the caller has yet to store its result, so the race remains. It works for an `Endpoint`, whose next poll is on the same thread, and is used there. |
| Hold it until the result is destroyed | Not built: a caller that waits for the resolution keeps the result, and would hang. |
| Return only the final outcome | Not built: the call would no longer end by its deadline. |
| A `Resolution` that is reached through the result | Chosen. `call_blocking` of a `Client` refuses `on_resolution`. |

`track_resolution` is off by default: it allocates shared state, and a call with a resolution callback fetches its late response.

## Other decisions

| Fault | Chosen | Rejected |
|---|---|---|
| Fork | A generation counter that `pthread_atfork` increments, compared per call, poll and send. Inherited objects are never freed, because a thread may have held their locks. | `getpid` is a system call. `MADV_WIPEONFORK` would also cover a raw `clone`, which the counter misses, but depends on the kernel. |
| Use from another thread | The running thread publishes its identity; a call loads and compares it. Use between two polls of an application's own loop is not detected. | Binding to the first thread, because passing an endpoint between threads is legal. |
| Retry loops | A refused awaited call resumes in the next poll, and a refused blocking call polls once. | Waiting for capacity, which can outlast the deadline. |
| Destroyed coroutine | The callback owns a heap pointer to the awaiter, which the destructor clears. | A reference count, which cannot make a concurrent resumption safe either. |
| `mutable` handlers | Refused on a `Server`. A `std::function` hides them. | One copy under a mutex, which would silently serialize the server. |
| No descriptor for the eventfd | The loop waits at most 1 ms and tries again. | Opening it eagerly, which costs every endpoint a descriptor. |

Pointers in typed messages are found by `std::bit_cast`, which is no constant expression for a type with a pointer,
reference or union at any depth. The guess that this suffices was wrong: GCC 12 accepts `string_view[2]` and
`std::array<char*, 2>`. Aggregates are therefore also probed with up to 1,024 initializers. Clang 14 has no
`__builtin_clear_padding`, so there the padding mask comes from a static object whose members' bytes are all 1.

Checking only at the API's entry missed a handler that forks: its child answered the call first. The transport checks too.

## Do the tests fail?

Of the new tests that compile against 1249c1d, 21 fail there, abort or hang. With `Waker::wait_for_producers` removed,
ThreadSanitizer fails the test of destruction during `stop`. With transmitted calls reported as not executed,
`ClientFaultTest` fails.
