# A client without a connection never asked for the new primary

**Found** by a model tester, with the scripts `fan-out-never-leaves-dead-primaries` and `short-timeouts-never-find-new-primary`. Both are regressions of [fewer watches](../client-control-traffic.md).

**How it showed.** A client knew a primary that had stopped, and had no connection to it. With one call to each of 120 such shards, 114 to 120 failed in every round. With one shard and a timeout of 20 ms, about 40 calls in a row failed.

**Cause.** A watch followed an unanswered handshake only after 30 ms, plus 10 ms for each other shard that was connecting. A call that expired earlier ended the stall, and the next began at zero.

**Fix.** An unanswered handshake counts as a wait for 100 ms after its call, and the delay for other shards ends at half of the call's timeout.

**Cost.** A client that connects to many slow shards with short timeouts sends their watches earlier.

**The same cause** kept a client with a timeout of 8 ms from ever repeating a refused opening: no call was queued at any tick. A model tester found that with `short-timeouts-never-reopen-connection`, also in version 0.2.0.
The opening is now repeated at once for a new call, and for 100 ms after it.

**Tests.** `UnconnectedClientTest` and `RefusedOpeningIsRepeatedForACallThatExpiresBeforeATick`.
