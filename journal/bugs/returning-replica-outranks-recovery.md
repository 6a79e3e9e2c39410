# A replica of a discarded history outranked the recovered shard

**Found** by a model tester, with the script `returning-replica-outranks-recovery`. The store was once restored and recovered. Later an older backup was recovered on two machines, and the third returned with epoch 1002 against the shard's 1001. It deposed the primary, and the next `recover` called it the best copy: 900 of 2,708 updates remained.

**Cause.** The first recovery had used up the fixed gap that the second relied on.

**Fix.** A recovery's epoch [starts from the time](repeated-recovery-reuses-epoch.md), so the later one is higher although it knows nothing of the earlier one.

If the later replica's clock is behind the earlier recovery, the returning replica still deposes the primary. The shard then refuses calls, and loses nothing. Nothing in the two logs says which is the later one, so the tool names each copy that may continue another recovery, and says how to choose it.

**Cost.** After a recovery, the tool may name a replica that merely lags by an epoch.

**Tests.** `ReplicaOfADiscardedRecoveryGetsASnapshot` and `ToolNamesTheCopyOfARecoveryWhoseClockWasBehind` in `consensus_test`.
