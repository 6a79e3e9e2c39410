# After a power loss, a marker had another directory's inode

**Found** by a model tester, with the script `stale-marker-after-power-loss`. Six replicas shared each ext4 without a journal. After the first power loss, one or two shards took an original directory for a copy and needed `crpc shard recover`, in 4 of 4 runs.

**Cause.** `marker.group` is replaced without a sync, so the directory on the disk named an inode that was freed since. ext4 had reused it for another replica's marker. [The first fix](power-loss-without-journal.md) expected the name to be missing, and took any disagreement of the two markers for a copy.

**Fix.** The size of `marker.group` is `1 + id % 4096`, and a file of another size than `marker` implies is ignored. Every way of copying keeps a size, so a copy that is written over the original still counts, and still disagrees. A start also removes `marker.new` instead of truncating it, because that name can have another file's inode too.

A start now replaces `marker` first. After a crash between the two, a copy would otherwise have its original's id in `marker`, and a `marker.group` that is ignored.

**Not chosen.** A sync of the directory each second narrows the window, but without a journal nothing orders the write of a name after that of its inode. The nanoseconds of the modification time would save a system call, but some tools drop them, and their copies would pass.

**Cost.** One `ftruncate` per group, [for which no commit waits](recent-copy-undetected.md). An unrelated file has the expected size once in about 4,096 times, and the directory then counts as a copy.

**Test.** `IdSurvivesAGroupFileWithTheInodeOfAnotherDirectory` in `storage_test`.
