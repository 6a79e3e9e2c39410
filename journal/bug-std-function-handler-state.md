# A mutable handler in a std::function had one state per thread

Found by a model review of the API.

## Symptom

`Server` rejects a `mutable` lambda, but accepted one inside a `std::function`, typed or not. Each endpoint thread and worker then
changed its own copy, while calls change threads: a counter gave the same number several times.

## Cause

The check is on the handler's type, and `std::function::operator()` is `const` whatever it holds.

## Fix

All copies of a handler that is a `std::function` or a `crpc::Callback` share it, and run it under a lock, as interceptors do. A
simulated worker waits for that lock in virtual time.

No program can ask a `std::function` whether its target has state, except for a function pointer, which takes no lock. The other
options were therefore:

| Option | Why not |
|---|---|
| Refuse every `std::function` | Correct programs would no longer start. |
| Share it without a lock | A handler that used its captures as scratch space would get a data race. |

## Cost

The calls of such a method run one at a time, also if the handler has no state and also in the worker pool. A handler that blocks
there until another call of its own method has run now waits for its timeout. A lambda that calls the `std::function` restores the
concurrency, and with it the copies.

## Tests

`tests/runtime/handler_state_test.cc`, and `SimulatedServiceTest.WorkersWaitForAStdFunctionInVirtualTime`.
