# Outcomes, callbacks and awaitables that misled

Each case below compiled at commit f66760e and did something other than it appeared to. The rule for the fixes: it works, it does
not compile, or it throws before it has an effect. A caveat in the documentation does not count.

## An aborted handler

A handler that threw after a debit, one that dropped its call, and `fail("insufficient funds")` all gave `handler_error`, `executed`.

| Option | Verdict |
|---|---|
| Keep `handler_error`, and change only the execution | A program that switches on the status still reads an abort as a decline, and the metrics per status mix them. |
| Reuse `outcome_unknown` | It mixes a bug in a handler with a gateway's ordinary report of a nested timeout. |
| A new status, `handler_aborted`, with `unknown` | Chosen. An older client decodes an undefined status by its execution, so it gets `outcome_unknown`. No feature bit is needed. |

An older server can be recognized only by its two messages for an abort. So that the text of a decline never changes its meaning,
a new server sends a decline of that form with status 0, which both generations decode as `handler_error`. Only an older server's
decline that starts with `handler threw: ` is misread, as unknown, which is the safe direction. Builds of both generations were run
against each other in both directions, with inline, worker-pool and coroutine handlers.

An interceptor that moves the call and then throws gives `unknown` too, not `not_executed`: the new owner may have acted on it.

## Results

`TypedResult::response` was zero after a failure. No member access can throw, so it became `get_response()`. A deprecated member
would have kept old programs compiling, and also the wrong ones. This is the largest source break of these changes.

`[[nodiscard]]` on the class `CallResult` was tried first. It flagged 34 lines, nearly all in test helpers that return a result for
convenience, and users' wrappers would fare the same. It is now on the functions that wait for a call. GCC 12 does not apply it to `co_await`.

## GCC 12 and braced aggregates

Inside a `co_await` expression, GCC 12 constructs each member of a braced aggregate as a separate temporary, copies its bytes
into the aggregate, and destroys both. A trace of constructors and destructors showed the same for the captures of a lambda.

A holder for `on_resolution` that owns its target only at its original address would survive the byte copy. It was not built,
because `{.on_resolution = [shared_pointer] {...}}` would still release the capture twice. So those arguments do not compile.
`{.timeout = 20ms}` must still compile, and a braced list has no type to constrain. A second overload takes a struct with the
same member names, in which only `on_resolution` is required, so exactly the unsafe lists are ambiguous. Wrong guess: as a template,
that overload had no effect, because the non-template wins the tie. A `CallOptions` temporary is rejected whatever it holds,
since its type does not show that.

## Callbacks

`std::function<void(...)>` discards any return value, so it accepted a coroutine that never started, a lambda that returned an
unawaited call, and an interceptor that returned `false`. Three small holders replace it in the API, and keep `std::function` as storage.
Deriving them from `std::function` was rejected: converting the derived class back selects the template constructor, which
wraps an empty callback in a non-empty one.

A `mutable` interceptor was copied per method and per thread. Rejecting it, as for handlers, would break correct servers with one
thread. It now has one state behind a lock; other interceptors take no lock.

`std::is_copy_constructible` is true for a lambda that captures a `std::vector<ServerCall>`, so it cannot select move-only tasks.
Every task that is not trivially copyable goes into a `std::shared_ptr`, which costs one more allocation per task and none per call.

`.allowed_identities = {}` could have meant nobody, but a program that meant everybody would then compile and refuse all callers.

## Other threads

Releasing a session tested whether another thread ran its endpoint, and then used the endpoint. Both steps raced with the endpoint's
start and destruction. Outside the endpoint's own poll, the release is now a posted task, through a handle that the endpoint's destructor clears under a mutex.
A stop token takes the same path. Calls do not touch that handle.

## The infinite deadline

`TimePoint::max()` was also the default, which meant "apply the default timeout". The default is now one nanosecond less. A class with
a flag, like `Timeout`, would have broken `std::min(options.deadline, time)`.
