# One slow call starves connections of a busy shard

**Found by** a model tester on real processes, as regressions of [fair admission](../fair-admission.md).

- `one-slow-query-locks-out-new-clients`: beside 32 busy connections, one new client ran a query of 50 ms. Every call of every later new client waited 875 ms and failed as `server_overloaded`.
- `short-pause-starves-a-connection`: with 48 equal clients, the primary paused for 35 ms. The client whose command was running failed every call from then on.

**Cause.** `FairQueue` orders connections by their used time after the next call. An estimate of 35 ms among 48 connections is a wait of 1.7 s, so the call was refused first, and the next one started the same wait again.
Only a turn corrects an estimate, and the connection got none. A new connection had the estimate of the slowest recent first turn.

The low estimates had the same mistake. They refuse calls, and a refused call measures nothing. After two slow first turns, new connections were refused on arrival while the queue was long.
After two slow turns of its own, a connection's calls with a short timeout were refused while it kept calling.

**Fix.** Up to an eighth of the time goes to the connection that has had no turn for longest, whatever its estimate. A refused call does not change that order.
The others move behind a starved connection as they are served, so it usually waits for one round. Low estimates expire 1 to 2 s after their measurement.

**Not chosen.** Letting estimates decay, or keeping a connection's position when its call is refused. Both end the starvation, but only after calls have failed: the pause is also charged as used time, which alone is a wait of 1.7 s.

**Cost.** Connections with slow operations can get an eighth of the log thread beyond their equal shares.

**Tests.** `SaturatedLogThreadTest`.
