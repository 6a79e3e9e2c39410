# A recovery discarded every update since the store's backup

**Found** by a model tester, with the script `recover-discards-back-to-store-backup`. Version 0.2.0 had written the only directory that was left, and the store was restored. With the value that the tool printed, 210 of 3,514 confirmed updates remained, although the directory had all. Version 0.2.0 kept them, so it was a regression of [discarding uncommitted entries](recover-applies-not-executed-calls.md).

**Cause.** That rule needs a recent commit position. Without the file `commit`, the replica reported the position in the record, which is as old as the store's backup.

**Fix.** A record only raises a position that the replica has from its own file or from a primary.

The file itself had the same flaw after a rollback, because version 0.2.0 appends to the log and leaves the file alone. That version's `marker` is empty, and this one's now has one byte. A start that finds an empty one removes `commit` first.

**Cost.** A recovery from such a directory executes its uncommitted entries, as version 0.2.0 does, and the tool says so.

**Test.** `PreviousReleaseDirectoryTest` in `consensus_test`, with and without a rollback.
