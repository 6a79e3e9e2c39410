# A recovery executed calls that were reported as not executed

**Found** by a model tester, with the script `recover-applies-not-executed-calls`. A primary was cut off with uncommitted entries, and its successor resolved their calls as `not_executed`. The other two machines were lost, and the recovery from the former primary committed all of those entries.

**Cause.** A recovery kept the whole log. The fence that rejected the calls was an entry of the lost epoch.

**Fix.** One copy cannot tell whether the entries after its commit index were confirmed or rejected. The operator accepts a loss, so at first the tool discarded them by default, and printed the value that keeps them. It keeps an entry that a second copy has, so three intact disks lose nothing. It keeps the whole log if the store proves that no primary followed.

A restarted replica knew only its checkpoint as committed, so discarding would have lost up to 256 MiB. A replica now writes its commit position to the file `commit` every 100 ms while that changes, and syncs every tenth write.

A model tester then lost 33 to 37 of 210 confirmed updates with the printed value, from one directory and without the store. The position is now also saved at a clean stop. The tool says that the discarded entries may have been confirmed, and prints both values.

**Tried.** The first rule discarded only if a later epoch was known. A restored store hides that epoch, so the rule is now the reverse.

**Cost.** Ten small writes and one `fdatasync` per second and busy replica, on the checkpoint thread.

**Limits.** A replica of the previous release, or a directory that has committed nothing with this one, keeps its whole log, and the tool says so. [A joiner is no second copy](recover-counts-a-joiner.md).

**Tests.** `UncommittedEntryTest`, `RecoveryKeepsAnEntryThatTwoDisksHave`, `RecoveryKeepsTheLastCommitOfACleanlyStoppedPrimary` and `RecoveryKeepsTheWholeLogOfTheLastEpoch` in `consensus_test`.

## A backup's entries are never rejected

That default still lost the last 100 ms of confirmed updates of any lone crashed copy. But a call ends as `not_executed` only if a later epoch commits without its entry. If a member has received the entry from the primary of its epoch, two members have it before
either is sealed, and every takeover seals one of them. So no later epoch commits without it, whether or not it was committed, and a backup's whole log is safe.

The file `commit` now also has the epoch in which the replica is a member and a backup. That covers only what this process stores in this epoch, and it becomes a fixed position at the next epoch or start:

| Without that limit | What goes wrong |
|---|---|
| Entries that are fetched in a later epoch | A primary in between may have appended over them. |
| Entries of a later process on the directory or a copy | It may be a joiner. |
| An epoch with a move | The old member still receives entries when it is removed. |
| A record that names another primary than the one that it follows | A rolled-back store gave an epoch to two candidates, and the real primary took itself for a backup. The simulator found that in 3 of 200,000 seeds. |

The simulator's check `rejected-entry` compares each such statement with what later epochs commit.

**What remains.** A primary's copy is the same whether a backup has stored its last entries or not. In one case they were confirmed, by it or its successor, and in the other the successor has rejected them. Syncing the commit position before each response would shorten that tail,
at the cost of a second sync, but not remove it. So the tool has no default any more: it prints both values, and its JSON has no `accept_loss_after`.

The check also found a backup that stopped with such an entry, and was replaced by a process without it, in 2 of about 300,000 seeds. So a change of members now waits for the primary's whole log as of its first attempt, which replaces the wait for the adopted log
(`ReplacementWaitsForAnUncommittedEntryThatTheOldMemberHas`). Seed 55041165 was a third case: it fails with only that wait reverted.

One exception is left. The primary loses an unsynced entry, the shard makes a cold start with an older copy of the backup's directory, and a later recovery uses the original. It then executes that entry. The simulator skips the check at such a restore.

**Cost.** One `fdatasync` per backup and epoch in the background, and one at its next start. Under load, a change of members takes a commit longer.

**Tests.** `RecoveryFromALoneCrashedBackupKeepsEveryConfirmedUpdate` and `ToolDoesNotChooseForTheLastEntriesOfALoneCrashedPrimary` in `consensus_test`, and `RecoverLeavesTheLastEntriesOfALonePrimaryToTheOperator` in `operations_test`.
