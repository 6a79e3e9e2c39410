# One hung query stops one primary after another

**Found by** a model tester on real processes, with the script `slow-query-stops-every-primary`. The backups replaced the hung primary after 5 s. The session repeated the query at its successor, and the shard then had no majority.

**Cause.** A query has no completion record, so its resolution is "not applied", and the session repeats such a call.

**Fix.** The log thread publishes the address of each query's input. The endpoint thread that answers a backup's probe sees in `WorkMonitor` that one query has run for 100 election timeouts, and that query's socket refuses it as `handler_error`, which no session repeats.
The takeover follows 10 election timeouts later, so that a lost refusal can be retransmitted first. Other calls are resolved and repeated as before. Nothing changes on the wire, so old clients are covered too.

Two such queries that a client had pipelined still stopped the shard, because the second had not run yet and was repeated. The socket now also refuses the later queries of that method and connection, some of which might have succeeded.
At first it repeated that search whenever it sent answers, which it does when the query returns after all. It then refused sound queries that had arrived since, even if they had run. The test showed that once on a loaded host, and now submits such a query itself.
The socket now refuses once per hung query, and only while that query runs.

**Not chosen.** A client that does not repeat its oldest calls. It knows neither the election timeout nor which of its calls has hung.

**Cost.** One store per query, and a gap of 5.5 s instead of 5 s after a hung query.

**Limits.** The query is still repeated if the primary is replaced for another reason before the refusal, if its client is cut off during those 0.5 s, or if it crashes the process. A second hung query from another connection, or one that was still queued in its client, stops the next primary: nothing tells it from a sound one. A command that hangs stops all replicas, because each applies it.

**Test.** `AHungQueryFailsInsteadOfRunningAtTheNextPrimary`, on real threads. A first version in virtual time could not show the bug: a simulated operation returns its result at once, however much time it consumes.
