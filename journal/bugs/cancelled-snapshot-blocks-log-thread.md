# Cancelling a snapshot blocked the log thread

**Found** by a model tester, with the script `cancelled-snapshot-blocks-log-thread`.

**Symptom.** `write_snapshot` worked for 6 s before its first MiB, and the replica that was being rebuilt crashed. The shard refused all calls for 5.5 s, although the primary and the source were a majority.
A copy that times out, and a takeover during a checkpoint, cancel a snapshot in the same way.

**Cause.** `~SnapshotJob` joined the snapshot's thread on the log thread. That thread noticed the cancellation only when it had filled a chunk of 1 MiB, and until then the source acknowledged nothing.

**Fix.** Destroying a source or a sink only requests the cancellation. `SnapshotContext` keeps the job until its thread has ended, and `ConsensusHost::is_snapshot_ending` tells `Consensus`.
Meanwhile the replica stores and acknowledges entries, but applies none and starts no other snapshot, and a takeover prefers the other backup. Only removing the join would let the log thread change the state while `write_snapshot` reads it.
Each write and each read now tests for the cancellation, so a slow `write_snapshot` ends at its next write instead of its next MiB. A replica that stops still waits for the thread.

**Cost.** One relaxed load per write or read of a snapshot.

**Tests.** `CancellationDoesNotWaitForWriteSnapshot` and `CancellationDoesNotWaitForReadSnapshot` with real threads, and `SourceOfACancelledSnapshotKeepsAcknowledgingEntries` in virtual time.
