# A client of only ordinary methods keeps an expired handle

**Found by** a model tester on real processes, with the script `ordinary-calls-outlive-handle`. The primary stopped serving for a moment, and a sharded session then called only an ordinary method for `resolution_timeout`. Its next command met a crash, and ended as `unknown` although it never ran.

**Cause.** A new serving period starts the expiry of all earlier handles. Only the refusal of a replicated call told a client that its handle was outdated, while ordinary calls kept its connection alive.

**Fix.** When a period begins, each socket retires the connections of earlier ones. The next reply makes the client open a new connection, which costs it one handshake. A client learns of another primary from its refreshes, as before.

**Not chosen.** Retiring them when the period ends. Ordinary methods would then fail while the shard has no majority, because a new connection needs a commit.

**Test.** `AShardedSessionThatCallsOnlyThemKeepsAValidHandle`.
