# A recovery executed calls that were reported as not executed

**Found** by a model tester, with the script `recover-applies-not-executed-calls`. A primary was cut off with uncommitted entries, and its successor resolved their calls as `not_executed`. The other two machines were lost, and the recovery from the former primary committed all of those entries.

**Cause.** A recovery kept the whole log. The fence that rejected the calls was an entry of the lost epoch.

**Fix.** One copy cannot tell whether the entries after its commit index were confirmed or rejected. The operator accepts a loss, so the tool discards them by default, and prints the value that keeps them. It keeps an entry that a second copy has, so three intact disks lose nothing. It keeps the whole log if the store proves that no primary followed.

A restarted replica knew only its checkpoint as committed, so discarding would have lost up to 256 MiB. A replica now writes its commit position to the file `commit` every 100 ms while that changes, and syncs every tenth write.

A model tester then lost 33 to 37 of 210 confirmed updates with the printed value, from one directory and without the store. The position is now also saved at a clean stop. The tool says that the discarded entries may have been confirmed, and prints both values.

**Tried.** The first rule discarded only if a later epoch was known. A restored store hides that epoch, so the rule is now the reverse.

**Cost.** Ten small writes and one `fdatasync` per second and busy replica, on the checkpoint thread. A recovery from a lone copy can lose the updates of its last 100 ms, or of its last second after a power loss, unless the operator keeps them.

**Limits.** A replica of the previous release, or a directory that has committed nothing with this one, keeps its whole log, and the tool says so. Without a current record, [a joiner counts as a second copy](recover-counts-a-joiner.md).

**Tests.** `UncommittedEntryTest`, `RecoveryKeepsAnEntryThatTwoDisksHave`, `RecoveryKeepsTheLastCommitOfACleanlyStoppedPrimary` and `RecoveryKeepsTheWholeLogOfTheLastEpoch` in `consensus_test`.
