# Cancelling a snapshot blocks the log thread (open)

**Found** by a model tester, with the script `cancelled-snapshot-blocks-log-thread`.

**Symptom.** `write_snapshot` worked for 6 s before its first MiB, and the replica that was being rebuilt crashed. The shard refused all calls for 5.5 s, although the primary and the source were a majority.
A copy that times out, and a takeover during a checkpoint, cancel a snapshot in the same way.

**Cause.** `~SnapshotJob` joins the snapshot's thread on the log thread. That thread notices the cancellation only when it has filled a chunk of 1 MiB, and until then the source acknowledges nothing.

**No fix was tried yet.** Sources and sinks need a cancelling state that `Consensus` polls. Only removing the join would let the log thread change the state while `write_snapshot` reads it.

**Test.** `CancellationDoesNotWaitForWriteSnapshot`, an expected failure. It cancels a source directly and uses a real thread, because simulated replicas have no snapshot thread.
