# One client's small calls took all of `max_server_memory_bytes`

**Found by** a model tester (`small-calls-exhaust-server-memory`).

**Symptom.** The small deferred calls of one client, or the retained answers of a killed one, held 94 to 97% of the limit. Every call of another client was refused, in the second case until `idle_timeout`.

**Cause.** Only large messages were charged to a client.

**Fix.** A connection counts its running calls and retained answers, and must leave as much free as it holds.

**Limit.** This count is per connection, because a count per client would need a lock on the path of small calls. A client with n connections can hold n/(n+1) of the limit, and the rest serves the others.

**Cost.** One connection gets half as many small calls as before into a given limit. The default limit is not reached, because `max_deferred_calls` applies first.

**Tests.** `LimitsTest.SmallDeferredCallsOfOneClientTakeHalfOfTheMemory` and `LimitsTest.RetainedAnswersOfADeadClientLeaveMemoryForOthers`.
