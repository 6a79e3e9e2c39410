# Ledger, open: a named replica of the first release does not stop a replacement

**Found by** a model tester.

**How it shows.** In the upgrade of a pair with `--service`, the first replacement has neither its replication flag nor `--service`. It confirms
updates on a new ledger for clients that expect no name.

**Cause.** The poll of 5f3382d expects the name, so the handshake refuses it and the guard sees nothing. Only an upgraded replica
[repeats it without the name](bug-ledger-replacement-without-service.md).

**Why it is open.** That HELLO is the same as that of any client with `--service`, so counting it would let one stray client
[disable a single server](bug-ledger-other-service-disabled.md). The server could ask the sender for its status, but the library does not report the sender of a
refused handshake. That needs a new interface, which was not tried.

**Test.** `KnownIssueReplicationReplacement.PollOfANamedReplicaOfTheFirstReleaseStopsIt`, an expected failure.
