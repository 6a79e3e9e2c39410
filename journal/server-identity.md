# The right server: lookups, service names and the preferred address

## Problem

Every server of a cluster has the key, so the handshake proved membership and not identity. Three failures followed, each reproduced
on real sockets with default options:

- Two shards restarted and exchanged addresses. A name was looked up only after 250 ms of silence, and the other shard answered
  sooner. All 135 calls of the test ran on the wrong shard and returned `ok`.
- A primary paused for 0.6 s. Its client moved to the standby, which refused the next 2,252 calls, until the test ended.
- One flow to a healthy server was dropped. The standby outranked another source port, so the debit on the first server stayed `unknown`.

## When to look a name up

| Option | Result |
|---|---|
| Before each handshake | Rejected on paper. HELLOs repeat throughout an outage, and the address can change hands during any of them. A backoff of the lookups widens that window to seconds. |
| After the first answer of each new incarnation | Chosen. The lookup starts after the process exists, so it is as fresh as DNS can be. Lookups during the outage then serve only liveness, and can back off. |

The WELCOME is held meanwhile. Dropping it and repeating the HELLO would have needed no state, but would leave an unconfirmed connection on
the server for every client with a host name. The resolver's thread wakes the endpoint, so nothing polls.

The price is that a hung resolver blocks calls to a new process. A time limit would turn a slow lookup into a wrong answer, so there is one
only if the service name matches. Skipping the lookup altogether in that case was rejected, because users may give all shards one name. A
failed lookup still keeps the addresses, as documented before; only a service name protects then.

## The service name on the wire

The first version had a fixed field of 64 bytes, which made every HELLO 161 bytes instead of 97. That broke an incast test in virtual time:
300 clients that connect together through 100 Mbit/s and a queue of 64 KB.

| Queue drops in successive 250 ms | 300 clients | 400 clients |
|---|---|---|
| HELLO of 97 bytes | 839, 0, 0, 0 | 2,736, 1,446, 1,387, 1,668 |
| HELLO of 161 bytes | 1,826, 1,633, 1,423, 1,276 | 2,992, 1,749, 1,211, 1,252 |

The drops did not end within 3 s. The likely cause is that every sender takes its first round-trip sample behind a full queue; the larger HELLO only
moved that limit. The field now has the length of the expected name, so a session without one sends 97 bytes as before. A server whose name does
not fit asks for padding, which costs one round trip on the first connection of such a session.

The name that a session learns belongs to its peer, not to the session. A check per session would have been exact, but sessions with different names
would then share one route. A session that joins a peer therefore inherits its name, and a refusal detaches the peer from later sessions.

A server without a name counts as another service, also one of the earlier release. Accepting it would ease rollbacks, but it may be any shard.

## Returning, and the rank of routes

A timer of the peer probes the earlier addresses of a list every 250 ms. Driving the probes by calls was simpler, but then the first call after an idle
period goes to the standby. After the same pause of 0.6 s, calls were back on the primary 16, 20 and 34 ms after its recovery; the worst phase adds 250 ms.
Host names are exempt, because DNS servers rotate their records.

Answers of the connection's own incarnation now rank first. The debit behind the dropped flow completes after 422 ms with two addresses, and after
387 ms with one. If the peer has moved to another server nevertheless, the old connection searches for another port by itself.

## Load during an outage

With 100 silent names, each round took a new source port and made a lookup: 720 DNS queries per second and 5,900 conntrack entries. In virtual time now:

| Seconds of outage | Flows | Lookups per second, of up to two queries each |
|---|---|---|
| 0 to 30 | 743 | 47 |
| 30 to 60 | 341 | 13 |

The interval of new ports grows with the number of searches, not with time alone, so one replaced backend behind a load balancer is still found within 2 s.

## A lossy ECMP member

At 60% loss the route is rarely silent for 250 ms. The test on real sockets never moved in 20 s, and now ends in 0.5 s. Changing the port blindly
was rejected without a trial: an incast would move every client to a second socket for nothing. The client instead compares 16 probes on
each port. At 30% loss on every port, a minute of trials moves nothing.

## A hung server thread

If the server answers a probe on the current route and the connection stays silent, it retires. With a handler that blocks one of four threads, other
calls were served again after 351 to 399 ms in six runs, and the blocked call still completed. The first version also retired a connection without calls,
whose lost RELEASE then kept the server's memory until the idle timeout.

## Checks

`crpc-simulate --routing` found no wrong answer in 60,000 seeds. In about one seed of 3,000 it found a call that failed although its record had been
corrected during an idle period; a mismatch is now examined again after a pause. One seed of 30,000 more showed that an idle session without a connection
reconnected to a process that its name had left long before, so the periodic lookups no longer depend on a connection. Seeded bugs that skip the lookup or forget the learned name are caught by
seeds 5 and 21.
