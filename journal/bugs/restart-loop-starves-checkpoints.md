# A replica in a restart loop stops the others' checkpoints (open)

**Found** by a model tester, with the script `restart-loop-starves-checkpoints`.

**Symptom.** One replica's disk had no room for a snapshot, so it stopped during each copy, and was restarted 100 ms later. The other two wrote almost no checkpoint, and a directory passed 1.5 GiB, against 140 MiB if that replica stayed down.

**Cause.** `CopyScheduler` runs one job at a time, and prefers state copies to checkpoints. It skips the recipient of an abandoned copy by its member id, but the restarted process has a new id, and gets the next job at once.

**No fix was tried yet.** The jobs could take turns by address.

**Test.** `CheckpointsContinueWhileAReplicaWithAFullDiskKeepsRestarting`, an expected failure.
