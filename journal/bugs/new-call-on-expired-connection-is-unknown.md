# A new call of an idle client was `unknown` on a healthy shard

**Found by** a model tester (`new-call-on-expired-connection-is-unknown`).

**Symptom.** With a `resolution_timeout` of 5 s, a client's first call 16 s after a takeover ended as `outcome_unknown`. It never ran.

**Cause.** A client transmits on an idle connection without a probe for half of the server's `idle_timeout`. The new primary counted `resolution_timeout` from the takeover, so the handle had expired before the call began.

**Fix.** For the connections of an earlier primary, `resolution_timeout` starts half an `idle_timeout` after the takeover. This also serves older clients, which a new field in the response to an open would not.
It assumes that the replicas have the same `idle_timeout`.

**Cost.** With the defaults, such records stay for 330 s instead of 300 s. Six tests of the expiry now set `idle_timeout` too, with the same sum or the same margins.

**Test.** `ShardedTest.NewCallOfAnIdleClientRunsAtAnyTimeAfterATakeover`.
