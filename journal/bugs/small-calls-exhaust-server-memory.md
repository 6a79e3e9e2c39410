# One client's small calls took all of `max_server_memory_bytes`

**Found by** a model tester (`small-calls-exhaust-server-memory`).

**Symptom.** The small deferred calls of one client, or the retained answers of a killed one, held 94 to 97% of the limit. Every call of another client was refused, in the second case until `idle_timeout`.

**Cause.** Only large messages were charged to a client.

**Fix.** A connection counts its running calls and retained answers, and reports them to the `MemoryAccount` before and after each packet. A client must leave as much free as its connections hold.
A report takes a lock, so there is none while small calls hold less than a sixteenth of the limit.

**First attempt.** A count per connection avoided the lock, but gave a client with n connections n/(n+1) of the limit, where the documentation promises about half.

**Cost.** Above that sixteenth, each packet takes the lock twice. One client gets half as many small calls as before into a given limit. The default limit is not reached, because `max_deferred_calls` applies first.

**Tests.** `LimitsTest.SmallDeferredCallsOfOneClientTakeHalfOfTheMemory`, `LimitsTest.ConnectionsOfOneClientShareHalfOfTheMemory` and `LimitsTest.RetainedAnswersOfADeadClientLeaveMemoryForOthers`.
