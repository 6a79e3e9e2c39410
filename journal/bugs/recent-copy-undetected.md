# Copies from the last 10 ms passed for the originals

**Found** by a model that compared the docs with the README. The marker was replaced at most every 10 ms, so a copy from that window kept the directory's id if it was written over the original. With two such copies, a cold start
lost the updates of those 10 ms.

**Fix.** The marker is replaced before each group. That alone would not close the window: a birth time has the resolution of the kernel's tick, 1 to 10 ms, so successive markers can have the same one. The id now also covers the inode's number
and generation.

**Cost.** Microseconds for a group of 1,000 bytes, as medians of 400 on a busy virtual machine, measured with the same system calls outside crpc. `crpc-measure-storage` showed no difference beyond its noise in nine pairs of runs.

| File system | Segment | Write and sync | With a new marker | And a sync of the directory |
|---|---|---|---|---|
| ext4 without a journal | reused | 64 | 75 | 177 |
| | growing | 108 | 137 | 197 |
| ext4 with one, on a loop device | reused | 114 | 126 | 386 |
| | growing | 265 | 317 | 315 |

A model tester then measured whole shards on loop devices: their median latency was about 25% above that of version 0.2.0 on ext4, and 50% on XFS. So the next marker is now created, and the replaced inode freed, after a group's sync.
A commit waits only for the rename, unless its group follows another at once. With the same system calls outside crpc, the median wait before the write fell from 62 to 87 us to 13 to 17 us, in three runs each on ext4 and XFS. The host was too busy
to show a difference between whole shards. The rename cannot follow the sync too: a crash between the two would let a copy pass that lacks a confirmed group.

**What remains.** The last column was not chosen, because it triples the time of a commit on reused segments. So a power loss can undo the last replacements, and copies from the last second before it then pass
like [snapshots of the disks](../restored-backups.md#rollbacks-of-whole-disks). On a file system without inode generations, a window of one tick remains after any crash.

**Tests.** `CopyThatLacksOneGroupGetsAnotherIdInPlace` and `InodeOfTheSameClockTickGetsAnotherId` in `storage_test`.
