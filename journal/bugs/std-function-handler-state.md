# A mutable handler in a std::function had one state per thread

**Found by** a model review of the API. `Server` rejects a `mutable` lambda, but accepted one inside a `std::function`, typed or not. Each endpoint thread
and worker then changed its own copy, while calls change threads: a counter gave the same number several times.

**Cause.** The check is on the handler's type, and `std::function::operator()` is `const` whatever it holds. No program can ask it whether its target has state,
except for a function pointer.

**Fix.** `Server::register_method` throws for a `std::function` or a `crpc::Callback` if several threads would run it. One thread has one state, and a
function pointer has none, so both still work.

| Other option | Result |
|---|---|
| Share it under a lock, as for interceptors | Built first, and undone. A model tester showed that correct, stateless handlers then fail under load: two shards that call each other deadlocked, one blocked call stopped every thread, and handlers started after their deadlines. |
| Share it without a lock | A handler that uses its captures as scratch space gets a data race, and a counter still repeats numbers. |

**Cost.** A stateless lambda in a `std::function` is refused too, at the start and with the remedy in the message. A lambda that merely calls a `std::function` hides it again.

**Test.** `HandlerStateTest`.
