# Choosing among the addresses of a name

**Problem.** A session used one address at a time, and left it only when it was silent. 30 clients sent 3,000, 0 and 0 calls to three equal servers. A server that answered
and failed most calls kept its clients, and their retries too. A host name without a DNS record was an exception, so a client could not start before its server.

## One member session for each address

`AddressBalancer` opens a hidden session for each address, and picks one for each call. Slots, credits, queues and the detection of a down server thus needed no second version.
The ordered policy uses the same members, but only for retries and while its own server is failing. A session with one address tests one flag per submission, and two conditions per success.

| Option | Why not |
|---|---|
| Replace `RouteSelector`'s failover by members too | It would leave one mechanism instead of two. Pinned and sharded sessions, redirects, and the move of a connection to another address of its server all depend on the selector. Not built. |
| One queue for all members | Readiness is a list in each peer, and a session would be on several. Queued calls move every 10 ms instead. |
| Balance a host name by default | Released programs rely on one server at a time. |
| Balance streams | A stream has its state on one server. All its calls, also opens and probes, now carry a role that keeps them on the owner. |

**Cost.** core/client and core/path grew by about 500 lines, against the aim of shrinking them. At first, two addresses of one server counted as two servers, so it could get [twice a session's slots](bugs/two-addresses-double-the-slots.md).

Measured on three processes over loopback, with a Python client on a loaded machine, in single runs:

| Case | Ordered | Fewest outstanding |
|---|---|---|
| 30 clients, 100 calls each | 3,000, 0, 0 | 1,012, 1,018, 970 |
| One server is killed, at 1,500 calls/s with a timeout of 50 ms | 413 calls fail | 1 fails |
| One server loses 90% of its datagrams; failures in 3 s after the first second, with a timeout of 5 ms | 8 of 4,897 | 33 of 4,195 |
| 80% | 161 of 4,772: most of its calls succeed, so it keeps its rank | not measured |

## Wrong guesses

| First version | Effect | Correction |
|---|---|---|
| The members connect at the first check, after 10 ms | The 30 clients sent 1,287, 675 and 1,038 calls | They connect at once |
| The search starts one index later for each call | A dead server's successor got 2,121 calls, and the third 1,061 | It starts behind the latest choice: 1,457 and 1,465 |
| One answered probe returns a session to its first address, as before | At 90% loss it alternated, and 521 of 4,476 calls failed | Eight rounds in a row: 8 of 4,897 |
| Only trial calls end a low rank, and a redirect is no failure | In 4 of 2,000 simulator seeds, a session still called a redirecting standby after the faults had ended, in the traced one 35 s later | Failures count for 10 s, and include redirects: 0 of 6,000 |
| `is_idempotent` becomes a `std::function` for the bindings | `RetryOptions` must be trivially copyable, for GCC 12's coroutines | `make_retrying_session` takes a list |

## Names that do not resolve

The route of such a name has port 0, to which nothing is sent. Its handshake is then unanswered, so the rules for a down server apply unchanged, and only the error text is new.
Characters that no host name can have are now a syntax error, because the resolver reports them like a missing record. The text is that of the first failed lookup.

## Memory for past addresses

A `Client` kept a thread number for each name, and a retry budget for each that had needed a retry. Both tables now have a limit. Over 25,000 further addresses
the heap went from 19.2 to 19.4 MB. It was not measured before the change. A later check made one call through a retrying session to each of 40,000 addresses:
after every 10,000 the heap had 20.4 to 20.6 MB, a server included, and 15.0 MB if nothing answered.

## The queue limits

A returned call that finds the endpoint's queue full now displaces the newest calls of its session. That deleted three counters and the exceptions in admission and in reclaiming, and
the simulator now requires the limit without exception. The price: if a connection ends while the queue is full, up to its unsent calls' worth fail as `queue_full`.

Two bugs stay open, because each expected failure contradicts a regular test with the same workload:

- `BurstToADeadServerFinishesByItsDeadline` has 40,000 callbacks of 2 us, or 80 ms, that must end within 5 ms of one deadline. `BurstWaitsUntilItsDeadlineAndThenBlocksNoOtherServer` forbids
  refusing them or ending them early, because [both failed calls that could succeed](bugs/backlog-expires-early.md).
  The four tests of an excess rate are late by what the limiter accepts before it calls a queue stalled. A tolerance of 1/50 of the timeout instead of 1/10 gives 4.3 to 8.3 ms, so one of the four meets its 5 ms.
  It would start refusing bursts to a healthy server after 2 ms of a 100 ms timeout, and was not kept.
- `OldestMessageStaysWithinMaxQueuedBytes` has two requests that together exceed the limit. `OldestMessagesLeaveSpaceForSmallCalls` requires both to be queued. A stream that waits instead is
  [starved](bugs/small-calls-starve-stream.md) unless it can reserve the room, which is one more rule. `OldestMessageTakesNoSpaceFromAnotherServer` would also need the message to be displaced again. Not built:
  it would save no memory, because the stream's window owns those bytes. Leaving them out of `queued_bytes` would pass the test and change nothing.
