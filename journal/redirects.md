# Replaced addresses, redirects and shared retry budgets

## Problem

An application that promoted a standby had to replace all of its sessions, and wrote its own protocol for "not the primary". The target: under load,
calls succeed on the standby within 100 ms of the change, and none runs twice.

## Replacing addresses

Sessions with equal names share a connection, so a setter on every `ServerName` would have moved sessions that only had an equal list. Keying lists by
identity would have given existing programs one connection per session. `MutableServerName` is a type of its own, keyed by identity.

Changing the route is not enough. The calls on a dead primary keep their slots, and the existing rule freed them after 1.5 s. Releasing slots while the calls
stay open would break the limit on calls in flight. The connection therefore ends after 40 ms of silence, but only if the application has named the successor
and a session is blocked.

## Following a redirect

| Option, compared on paper | Verdict |
|---|---|
| Move the session's own peer | Plain sessions share that peer, and would run calls on a server that they did not dial. |
| Open a session to the redirect's address | It needs its own rules for a dead target, for a new process at that address and for `set_addresses`, and its queued calls cannot move back. |
| A second session to the same name, on a peer that redirects may move | Chosen. Silence, draining, lookups and service names work as on any peer. |

A redirect is valid only for the first process that answers at its address; otherwise it would be a DNS record that never expires. It travels as a refusal with
the address in its message. Clients already map an unknown status to `unavailable`, so it needs no feature bit and no state in the server.

## Measurements

`crpc-bench-api promotion --seconds 1 --loss 0.01`, on loopback with one core for each of four threads, on a busy machine; 32 slots; five trials. The change follows the
failure by 10 ms. Cells are the median (worst) of the longest latency among the calls submitted after the change. None of those failed, and no call ran twice.

| The old primary | `--rate 100000 --sessions 16` | `--rate 300000 --sessions 4` |
|---|---|---|
| hangs | 3.7 (7.8) ms | 2.1 (3.0) ms |
| stops | 4.2 (45) ms | 37 (39) ms |
| redirects | 2.1 (6.4) ms | 2.2 (2.8) ms |

The cells above 30 ms are the trials in which the dead primary held every slot. In one of five earlier trials at 500,000 calls/s, the first redirected call succeeded only after
8.6 ms, and 2,713 calls ended as not executed, most likely for lack of retry budget. Redirects stay within the budget, because two servers can name each other.

## Retry budgets

Each retrying session started with 1,000 tokens, so three retrying hops sent 28 attempts per call for 8 s.

- Sessions to one server now share a bucket that outlives them. Twenty successive sessions with a burst of five make five retries, where each had five before. One bucket per
  endpoint was rejected: a dead shard would use up the retries of the others.
- A refusal that a retrying session gave up on is marked when it is forwarded, and is not retried again. Three hops with three attempts each reach the last server 3 times instead of 27.
  A new public status would have been simpler, but would have changed what callers of `forward_result` see.

A handler that calls `refuse` itself drops the mark, and only the buckets then bound the chain. A smaller or decaying burst would cover that case too, but a cold session could no longer ride out a restart.
