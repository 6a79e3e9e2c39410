# A replica in a restart loop stopped the others' checkpoints

**Found** by a model tester, with the script `restart-loop-starves-checkpoints`.

**Symptom.** One replica's disk had no room for a snapshot, so it stopped during each copy, and was restarted 100 ms later. The other two wrote almost no checkpoint, and a directory passed 1.5 GiB, against 140 MiB if that replica stayed down.

**Cause.** `CopyScheduler` runs one job at a time, and preferred state copies to checkpoints. It skipped the recipient of an abandoned copy by its member id, but the restarted process had a new id, and got the next job at once.

**Fix.** Each address has two tasks, its state copy and its checkpoint, and the due task that has not run for the longest time is next. So a first rebuild still precedes all waiting checkpoints, and a repeated one follows them.
Timeouts and backoff belong to the task too: with shared ones, another task's success would reset the timeout that a slow copy needs.

**Cost.** A second attempt at a rebuild can wait for two checkpoints.

**Test.** `CheckpointsContinueWhileAReplicaWithAFullDiskKeepsRestarting`.
