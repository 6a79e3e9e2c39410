# Sharded sessions

**The problem.** When a primary dies, its clients have calls in flight whose outcome only the shard's log knows. A client must learn of the new primary, get each
outcome there, and repeat exactly the calls that did not run. The target is a gap of 100 ms at 5M calls/s, so the steady state can afford no work per call.

## Where the failover lives

| Option | Result |
|---|---|
| A wrapper around `Session`, as the retrying session is | Not built. It copies each request and takes a lock per call, and it cannot see a call's connection or sequence. |
| The calls stay in their dead connection until they are resolved | Not built. The connection would need a further state, and its calls would hold their slots while new ones wait. |
| **A resolver per peer, to which the core passes the calls of an ended connection** | Chosen. |

The core already keeps each small request until its answer, for retransmission. A peer with a resolver also keeps it after PENDING and during a pull. A call that
succeeds meets no new code but one flag in `has_room`. In a profile of the load generator at 900,000 calls/s on 140 endpoints, the resolver and its timer had 0.5% of the samples.

The resolver comes with the session's `ServerName`. So `Client`, `Endpoint` and the simulation needed no new entry point, and sessions share a resolver exactly when they share a peer.

## Opening a connection

The first design named a call by the server's incarnation, the connection id and the sequence, with a secret from the key schedule as the proof. The primary would have logged the
opening with the first command. A resolution then cannot tell a connection whose opening never committed from one that has expired, and the first is common in a takeover. Tombstones
tell them apart, but a primary that is elected again could run a late request once a tombstone has gone.

So the client opens each connection with a call of its own, with a random secret, and transmits nothing else before the answer. An absent connection has then always expired or been released. It costs one
commit per connection. It also gates a connection on a serving primary: a refused opening is the only polling that a client needs, and its message is the reason that callers see.

A second planned signal went unused. The client could drop an answer that meant "resolve this call", but a deposed primary simply ends the connection.

## When to ask the backups

| Rule | Result |
|---|---|
| When the core finds the primary silent | Not built. A primary that is cut off from its backups still acknowledges every datagram. |
| Always keep a request at each backup | Not built. Every client would hold two deferred calls, and poll for them. |
| While a call is older than 10 ms, at all three replicas | Built first. Under overload that is always, and each held request draws about 20 POLLs, also from the overloaded primary. |
| **While the oldest call is the same at two ticks, at the backups** | Chosen. The primary is asked only after 200 ms, for its reason. |

The ticks run only while the shard has calls. The refresh of the addresses first ran exactly 5 s after the start, at all replicas, so 600 endpoints would have shaken hands with the primary at once. It now has jitter and goes to the backups.

Together the last two changes made no measurable difference to the gap, as expected. `bench/run takeover`, on 32 vCPUs with three replicas on shared CPUs, three alternating runs, before the X25519 handshake:

| Gap in ms | 2.4M calls/s, before | after | 5M calls/s, before | after |
|---|---|---|---|---|
| Kill | 64-68 | 66-74 | 73-119 | 73-78 |
| No output | 70-77 | 66-72 | 74-76 | 72-77 |
| Handover | 10-37 | 8-14 | 15-41 | 12-16 |

That build could not carry 5M calls/s in this layout, and lost 16 to 47% of the calls. At 2.4M calls/s the generator's threads were 81 to 93% busy, the backlog of the gap often took seconds to drain, and up to 4.5% of
the calls failed. With a third of the endpoints and spare processor time, the backlog left at 2.3 to 3.5M calls/s against a load of 1.2M, and no call failed.

## Handshakes in the gap

With X25519 a handover at 600 endpoints took 27 to 63 ms instead of 8 to 16. Counting in the simulation showed three to five handshakes per client: two with the backups, one with the new primary, and up
to two with the old one, to reconnect and to resolve. A client now connects to the backups 0.4 to 0.8 s after its start. After a refusal or a lost connection it gives them one tick before it returns to the old primary. That leaves one handshake. At 2M calls/s, in three alternating runs, the gap of a handover fell from 19-37 to 17-20 ms, and that of a kill went from 77-79 to 73-81 ms. The two changes were not timed apart.

**A wrong guess:** the benchmark pins 36 replica threads to 16 CPUs, so a backup's log thread can share a CPU with a busy thread of the primary. Leaving them to the scheduler was worse. At 3M calls/s, in three
runs, a kill gave a gap of 91 to 100 ms instead of 76 to 87, and 0.04 to 4.7% of the calls failed instead of 0.07 to 0.7%.

## Repeating refusals for overload

A takeover ends in a burst, so a refusal for overload should not fail a call that has most of its timeout left. The delay doubles the call's age, and stops at a quarter of the timeout. The fear was a retry storm.
One server thread with a 2 us handler, paused once, on a busy machine; successful calls per second in two runs:

| Offered | With repetition | Without |
|---|---|---|
| 330,000 | 330,000 and 316,000; none failed | 329,000 and 317,000; 0 and 82 failed |
| 600,000 | 321,000 and 327,000 | 291,000 and 331,000 |
| 1,500,000 | 365,000 and 246,000 | 312,000 and 223,000 |

The differences are within the noise. The clients' own queues shed most of the excess before a server sees it.

## What the simulator found

`crpc-simulate --replication` runs whole shards and their clients. The state machine's results carry a version and a hash of its history, so linearizability needs no search: the checker replays the one order and compares it with real time.

- **A backlog that stood still for 0.9 s** after the shard had recovered. While the opening was refused, the connection had queued calls and one small call at a time. Its flow therefore looked cwnd-limited at a tiny rate,
  and was later paced by that rate. A flow is now idle while its connection admits no call. In 45 outages with 40 clients and 3% loss, the last backlog then took over 80 ms in none instead of 13.
  **That is not the whole cause:** in another schedule one client still waited for 296 ms, with a window of one datagram and nothing in flight. A sparse flow that has lost packets counts as cwnd-limited even when it is idle, which is the suspect.
- **A shard that needed an operator after graceful stops during its creation,** in four of 12,500 seeds. A process could leave after it had agreed to become a first member.
- **A member that stopped gracefully just after another had crashed,** in two of 25,000 seeds. Its permit rested on acknowledgements from before the crash.
- **An `unknown` resolution of a call that never ran,** in one of 22,000 seeds. The server refused a large request that the watermark had passed, and the refusal was lost. The acknowledged sequence skipped that entry, so
  the log took the outcome for delivered. It now waits for the release of every finished entry.
- **A client that completed no handshake for 1.4 s after a pause,** once. That seed now passes. The probable cause: a RESET that waited in the paused client's socket
  counts as delay in the server, and spaces the later HELLOs. After a pause of 1.2 s and a partition, the first call succeeded up to 271 ms after the partition's end, against 36 ms without that pause.
  Since [waiting calls cancel that backoff](failing-peers.md#down-servers), it takes 51 ms.
- **Not traced, once:** a new backup that received only a few entries per 10 ms after a period of loss.
- **A wrong expectation:** a shard with one erased disk does not survive a crash of the other two processes, although their disks are intact. A cold start needs all three directories, so the schedule now counts that as a second fault.
