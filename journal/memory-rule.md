# One memory rule, and windows that shrink

**Problem.** A response that found `max_server_memory_bytes` exhausted was discarded, so an executed call lost its result. [Avoiding that by prediction](bugs/discarded-response.md)
had grown to three estimates of a response's size, in the socket, the server and the worker pool, and three copies of the rule: at admission, in the workers and at storage.
Each copy had to mirror the others exactly, with leases and margins, and a first burst of deferred calls still lost responses.

**Decision.** A response is always stored. The checks before a handler then need not be exact, so one of each remains:

- `ResponseEstimate` is a decaying maximum per method, for the whole server. The thread that answers updates it, so workers see a size before the socket does.
- `MemoryAccount` counts large messages in one atomic number, without leases, and admits one if it fits 15/16 of the limit. A nearly empty server admits any response, or an estimate could never fall.
- A method can declare `max_response_bytes`. Each call then reserves it, and the limit is strict.

| Beyond the limit | Effect | |
|---|---|---|
| Refuse every call | One paused client with unexpected responses stops all small calls, and the heartbeats of a replica, until its deadline or its `idle_timeout` | Not built |
| Refuse large messages; small calls keep their sixteenth | The excess stays bounded: after one large response, a method's further calls are refused too | Chosen |
| Reserve the estimate for every deferred call | One response of 4 MB would limit a connection to 64 deferred calls on an idle server | Only for declared sizes |

**Cost.** Without a declared size, a burst of deferred calls can exceed the limit by the sum of its responses. If their client pauses, other clients get no large message until those expire.
`DeferredResponsesOfPausedClientLeaveRoomForOthers` held only because responses were discarded, and now declares its size. A worker no longer checks the share of its call's connection.

**Still discarded.** A response over `max_message_bytes`, one for whose copy `malloc` fails, and a large one that its client has given up at the deadline.

## Sequence windows

A window had four to eight states per call of its connection's peak, kept them for ever, and all windows shared a sixteenth of the limit. A model tester found that after bursts of 1,100
connections, an idle server limited new ones to 8 calls in flight.

| Option | Drawback |
|---|---|
| The client lowers its window when it is idle | The next burst takes one more round trip, stale acks must be told apart, and a trickle of calls keeps the peak |
| The grant stays, and the server allocates states only for the sequences in use | Grants can exceed the budget |

The second needs no change to the client or the wire. States grow when a sequence arrives, and shrink when the demand in the client's header falls to a quarter and the upper ones are unseen.
If the budget is exhausted, the packet counts as lost. At one byte per call in flight, that takes 32 million calls per thread with the default limit. The budget is now beside the limit, which removes it from the memory rule.

The estimate has since [left the memory rule](response-size.md).
