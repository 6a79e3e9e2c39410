# Retrying sessions without copies

## Problem

A retrying session is the one for calls that move money, and cost 322 ns per call on the client against 83 for a plain one ([call-layer.md](call-layer.md)).
Before it submitted a call, it took a mutex, copied the request into a `RetriedCall` of about 500 B, and set `on_resolution`, for which the core allocated extras.
Nearly every call succeeds at its first attempt and needs none of that.

**Roofline.** The core already keeps a request for retransmission. So the floor is one more virtual call, and the cache lines of the wrapper.

## Design

The first attempt is a plain call with the application's callback and a pointer to a `RetryHandler`. Only if it is not executed does the core pass the call to that handler,
which *adopts* it: it copies the request, and creates the state that the earlier code would have had at that moment. Backoff, budgets, redirects and resolutions are unchanged.

| Need | Solution |
|---|---|
| `Call` has no spare byte | The handler is the `extras` of all its calls. It derives from `CallExtras` instead of sharing a union with it, so that code which writes a timing corrupts nothing |
| Calls outlive the last handle | The endpoint's thread counts them, and takes one atomic reference while there are any. The handle of a `Client`'s session is released behind the calls in the ring |
| A cancellation can overtake a refusal, which is why this was rejected before | `cancel` goes to the backend, and looks for an adopted call in the two polls after it has arrived |
| A refusal on the submitting thread | The backend returns zero without taking the callback, and the earlier path takes the call |
| A redirect needs the count of name changes at the start of its attempt | The session keeps the latest count and its time. An older first attempt counts as outdated, which costs one more attempt |

A deferred call still copies its request once, when it leaves the window. Timed calls and those of streams take the earlier path.

| Option | Why not |
|---|---|
| A small record per call in the wrapper, with the request from the core | Two more cache lines per call, and an allocator. Not built |
| All retries in the core, as for sharded sessions | It would have moved 500 lines of policy into the core. Not built |
| An atomic reference per call | Producers and the endpoint's thread would share its cache line. Not built |

## Each change

AMD EPYC virtual machines. Ratios to a plain session, from medians of three to five alternating runs of 0.6 to 1 s.

| Change | `client/75x167` | `client/4x32x8` |
|---|---|---|
| Adoption, while the plain path made 0.78M and 1.96M calls/s | 0.83 | 0.93 |
| The same, after the plain path had reached 2.2M | 0.71 | |
| Both cache lines of the wrapper are prefetched with the call's session | 0.90 | |
| On an idle, slower host, at 8ea48727 | 0.93 | 1.02 |
| On another, at d18cd102 | 0.90 | 0.90 |

Wrong guess: that the second line, which only a counter is in, would be hidden by out-of-order execution. With 12,525 sessions the two misses cost 185 ns.

Through the C API, with 512 calls of 32 B on one session, in M calls/s, four alternating runs of 0.1 s:

| | Plain | Retrying | Plain, `on_resolution` | Retrying, `on_resolution` |
|---|---|---|---|---|
| 5dc1139 | 5.6 to 6.6 | 2.6 to 2.9 | 4.7 to 5.2 | 2.4 to 2.9 |
| Adoption | 5.3 to 7.1 | 4.9 to 7.4 | 4.7 to 5.9 | 2.6 to 3.4 |
| Calls with `on_resolution` are adopted too | 5.6 to 5.9 | 5.4 to 5.7 | 4.8 to 5.1 | 4.5 to 4.7 |

Through a `Client`'s ring, one saturated thread to 400 servers had 0.85 to 0.88 of the plain rate in three pairs.

## Sharded sessions

They were plain sessions already: their resolver takes over only failed calls. In profiles of a saturated client core, the resolver has under 3 ns per call, and the kernel 10 to 35 ns more than for a plain server.
`client/sharded` **misses** the target of 0.85: it had 0.78 and 0.70 of the plain rate on two idle hosts with ten server threads, in five runs each.
Those runs were not profiled, so the cause is open. The profiles are from a busy host with fewer server threads, where single pairs gave 0.73, 0.91, 0.95 and 1.13.

**Later the miss did not reproduce,** without a change that aimed at it. The same scenario gave 0.94 on a quiet host, in one profiled run, and 0.87 on a contended one, as the median of three. The two profiles differ by 3 points in the kernel,
and by 1 point for calls that wait in a session's queue. The resolver is not among the first 45 functions.

## An idempotent call whose server stays down

A model tester found that such a call waited until its deadline and ended as `unknown`, although three other servers answered: it was repeated only when its connection ended.
A connection whose server is down now ends the first attempts that their handler could repeat, if the session has moved to another address, or has a member that answers.
With one address the call still waits, because a paused server may answer it. A later attempt and a timed call have no handler, and also wait.
The test is `OnlyAListedMethodMovesFromAServerThatStaysDown`.
