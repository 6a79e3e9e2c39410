# One query stopped two replicas

**Found by** a model tester, with the script `query-bad-alloc-stops-shard`.

**Symptom.** A query that sized a vector by its request stopped the primary, and then the successor at which the session repeated it.

**Cause.** `std::bad_alloc` stopped the replica for queries as for commands, although a query changes no state.

**Fix.** It is now the query's result, `handler_aborted`. If the library itself cannot extend the results, it refuses the batch's queries. Large results move to
their batch instead of being copied, which was another such allocation. [Commands](command-bad-alloc-stops-shard.md) remain open.

**Cost.** None.

**Tests.** `AQueryWithoutMemoryStopsNoReplica`.
