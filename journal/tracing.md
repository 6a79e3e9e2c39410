# Explaining a slow call afterwards

A model tester could not explain a slow payment after the fact: `record_timing` must be set beforehand, and it knows no commit. Every call site also had to add its own
trace context, and a client of 400 shards exported 16 series for each, 6,400 in all.

## The client interceptor

It is a session backend that wraps another, and exists only if an interceptor is set. `make_retrying_session` puts the retries below it, so it runs once, on the caller's thread.
A hook in the core was not built: on a `Client` it would run on the endpoint's thread, without the caller's thread-local context, and once per attempt.

## Slow calls

The rule was no clock reading, allocation or lock per fast call.

- **Server.** The arrival time, the readings of the slow-handler detector, a worker's claim time, and the log thread's gather and apply times all existed. They are now passed on
  with the run, the deferred call or the batch.
- **Client.** Only the time of the first transmission was missing, and a call's record fills its two cache lines. The call id gave up 16 of its 64 bits for a floating-point queue
  time and two flags. Considered and not built: an allocation for each call that has queued for long, which would add work under overload, and a ring of transmission times per
  connection, which a deferred call outlives.
- **Overload** makes every call slow. Calls with the same method, status and server therefore share a record for 100 ms, and only a slower one takes the lock.
- After a retransmission, the client cannot tell a loss from a stalled server without a frame that fast calls would pay for. That time is `unattributed`.
- A record has no trace id: the client has freed a deferred call's metadata by its completion, and a held call keeps none.

On three real replicas, a pause of both backups for 45 ms gave the record `server_socket=44,dispatch_queue=39,commit=46956,handler=64`, in microseconds.

### Cost

One thread ran a client and a server `Endpoint` over loopback, with encrypted echoes of 32 B in batches of 256, in a release build. A figure is the thread's CPU time per call for both sides,
in the best of 40 rounds of 102,400 calls. The variants ran alternately, five times each, on a Xeon with 32 cores and a load average above 100. The control is a copy of the earlier binary.

| Variant | Median, ns | Worst, ns |
|---|---|---|
| Before | 152.2 | 153.2 |
| Control | 152.5 | 153.3 |
| With the log and the ranking of servers, without an interceptor | 153.3 | 156.8 |
| Every call is slow: a threshold of 1 us | 160.6 | 163.2 |
| An empty interceptor | 159.3 | 163.5 |
| A `traceparent` in `CallOptions`, without an interceptor | 259.3 | 263.5 |
| The same from an interceptor | 302.8 | 307.1 |
| An interceptor that adds a completion observer | 221.9 | 222.7 |

Callgrind counts 36 more instructions per call in the client's submission, transmission and completion. The first version, with three bit-fields and an integer encoding of the queue time, had 46 more and
cost 4.6 ns (156.2 against 151.6, three runs each). Most of the cost of a trace context is that of metadata itself. The replicated data path was not measured; it gains one store and one copy of 16 B per batch.

## Series per server

At most 64 servers are exported. A sum of the others was rejected, because it would fall whenever a server left it, which Prometheus reads as a reset. Three rankings failed the existing
diagnosis tests with 400 shards:

| Ranking | Result |
|---|---|
| The latest failure or call above 10 ms | Missed all seven incidents, whose calls take a few milliseconds or less. |
| A decaying sum of the sampled calls above 1 ms | Missed both cases of 40% loss. |
| The same above 0.26 ms | Missed both too. |
| The decaying mean latency of all calls, plus 1 s per failure | Finds all. It is kept as offsets from the existing sums, so a call only checks the period. |

A wrong guess was that comparing powers of two would keep the set of healthy servers fixed. It still changes as their means cross a boundary, so the bound holds per scrape, and not over time.

The test with 400 servers also found that a dead shard's failures stopped counting once it was down: 30 of 40 were counted. Those refusals now count for their server.
