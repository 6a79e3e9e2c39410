# `recover` discarded the only copy while it was loading

**Found** by a model tester, with the script `recover-discards-loading-replica`.

**How it showed.** Step 7 of the deployment guide ran as printed, with a checkpoint of 640 MB on the one surviving disk. That replica's `/readyz` already said to run `crpc shard recover` while it loaded. The tool proposed an empty replica, the
procedure confirmed it, and all balances were lost. The tool did print that all data is lost, and that the survivor may have a better copy, as it does for a dead machine.

**Cause.** The choice of the best copy skips a replica without a usable state, although its log position is known. That was meant for a replica that has read part of a snapshot. A failed replica, such as one with a full disk, was skipped likewise.

**Fix.** The tool refuses while any replica that answers has a later log than the best usable copy, and says how to make that copy usable. The operator discards it by stopping that replica. A loading replica gives that as its reason, so the
guide's wait lasts until it has loaded.

**Why the simulator missed it.** Its check accepted any proposal that named a possibly better copy.

**Tests.** `RecoverRefusesWhileTheBestCopyIsLoading` and `RecoverRefusesWhileTheReplicaWithTheBestCopyHasFailed`.
