# Ledger: a named replica of the first release did not stop a replacement

**Found by** a model tester.

**How it shows.** In the upgrade of a pair with `--service`, the first replacement has neither its replication flag nor `--service`. It confirms
updates on a new ledger for clients that expect no name.

**Cause.** The poll of 5f3382d expects the name, so the handshake refuses it and the guard sees nothing. Only an upgraded replica
[repeats it without the name](ledger-replacement-without-service.md).

**Fix.** The server counts such handshakes. One without a name that has refused any during its first 200 ms refuses account calls until 10 s after the last one.

That HELLO is the same as that of any client with `--service`, which at first seemed to rule this out: a stray client must not
[disable a single server](ledger-other-service-disabled.md). But the rule spares a named server and one that has served, and a named client at that
address is evidence of a forgotten flag too.

**Cost.** One metric. To remove the name of a single server, its named clients must restart. If the replica falls silent for 10 s, the [open case](ledger-late-poll.md) applies until it returns.

**Failed attempt.** The refusal first lasted until a restart. Another model tester showed that a client which had only learned the name then disabled a single server for good
(`ServesOnceNoCallerExpectsANameUnlessAReplicaHasPolled`). The second version stopped checking once it served, so a third tester's replica that paused for 11 s never stopped it again.
The third stopped again for any handshake, also for a fourth tester's single `crpc ping`.

**Tests.** `ReplicationReplacement.PollOfANamedReplicaOfTheFirstReleaseStopsIt`, and `ReplicationWithoutAName.*` on real processes. The tester's script with a replica of
5f3382d confirmed 1,004 calls on a new ledger before the fix, and none after it.
