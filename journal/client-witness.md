# A client as the witness of a rollback

[Three rollbacks](restored-backups.md) leave the replicas and the store in a legal state. A model's design review noted that the argument omits the clients: one that has seen a later commit is in a state that no legal
history leaves. A model developer showed the silent loss with `RollbackWitnessTest`. [Sharded sessions](../docs/sharded-sessions.md#if-the-shard-was-rolled-back) has the result.

## What the client remembers

| Option | Outcome |
|---|---|
| The log position of each response | Rejected: bytes in every answer, and a snapshot does not keep the epochs of compacted entries. |
| A new kind of answer for committed commands | Exact, without a byte. Rejected after reading: it changes every path that writes or repeats an answer, and the protocol's negotiation. |
| The highest successful sequence of any method | Wrong: a query leaves no trace in the log. |
| The connection's handle, and the highest successful sequence of a method that is always a command | Chosen. The completion records already keep both across takeovers and snapshots. |

An interceptor can respond in place of a command, so a replica with one lists no such method. Neither does a method with its own Prepare qualify, such as the ledger's. For those, the request with which a busy client
refreshes its shard map every 2.5 to 5 s now has its claims, and each backup states how far it has applied the connection. That needs no further message. The refresh has
[since been replaced](client-control-traffic.md#no-periodic-map) by a check at the primary.

## Where it is checked

| Option | Outcome |
|---|---|
| Add the call to the resolution | Rejected: an idle connection needs none, so each takeover would get one more round trip before the first call. A resolution also fences a connection that may still be finishing its calls, and cannot tell a handle that was never issued from one that has expired. |
| Append the claims to the record that opens the next connection | Chosen. The history that commits the opening is the one that is checked. Apply only reads the state for them, and release 0.2.0 ignores the trailing bytes, so they need no entry version. |

The release of the old connection races with that opening, and would remove the evidence, so it carries the claims too. A client does not follow a primary of an earlier epoch; it sends that one a release of handle 0.

The evidence expires with the handle, so the client remembers a verdict of "lost". Only "present" or a later recovery generation clears it. It keeps presenting its true claim, and so never accuses a complete history that
has returned. Meanwhile it does not report the primary as silent, which would cause handovers.

Every replica that applies the record reports the loss, so the report survives takeovers. It is not part of a snapshot. Nothing stops: any client can forge a claim.

## Cost and limits

The client's handling of answers took 13.10 instead of 12.70 million instructions for 32,000 simulated calls under callgrind, which is 12 per call. Each claim adds 40 bytes to a request and 56 to its log record; a takeover
gets no further round trip. With every replica's report counted as a violation, 5,000 fresh seeds of `crpc-simulate --replication` passed. An earlier workload had [missed a false report](bugs/failed-large-command-reports-rollback.md).

It misses a rollback if no client with a lost commit survives, or that client returns only after its handle has expired, or has been issued again and released, in the shorter history.

**Tests.** `RollbackWitnessTest.*`, and `RestoredBackupTest.ClientReportsAShardThatStartsFromARolledBackRecord` with processes.
