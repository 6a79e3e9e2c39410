# After a power loss without a journal, original directories counted as copies

**Found** by a model tester, with the script `power-loss-without-journal`. On ext4 without a journal, the shard needed `crpc shard recover` after the first power loss, in 4 of 4 runs. The logs were intact.

**Cause.** The marker was replaced without a sync. The directory on disk then named a freed inode, `e2fsck` removed that name, and the replica created a marker with a new id.

**Fix.** There are two files with the same id. `marker.group` is replaced for each group, without a sync. `marker` is replaced at each start, with syncs. Either one gives the id if the other is missing, and if they disagree
the directory is a copy. That was [not enough](stale-marker-after-power-loss.md) with several replicas on a disk.

**Cost.** Four syncs at each start.

**Test.** `IdSurvivesTheLossOfEitherFile` in `storage_test`.
