# The format of a data directory

The protocol needs three things of a disk: after a crash it holds a prefix of the operations, with all that were reported durable; damage is never taken for
a shorter log; and it keeps up with 5M commands of 32 bytes per second, which is 160 MB/s.

## One log for everything

Epochs, entries, truncations and the switch to a new checkpoint are all records of one append-only log. An entry replaces those from its index on, so nothing is
rewritten. The alternative, a metadata file beside the log, needs an order between two files at every change of the epoch, and a second sync. It was not built.

Checkpoints are written by a second thread, with a sync every 2 MiB, so that a sync of the log never waits behind gigabytes. That interval was not tuned.

## A torn tail or damage

Both look like a bad checksum. Dropping a torn tail is right, and dropping synced entries loses confirmed ones.

| Option | Verdict |
|---|---|
| Drop everything from the first bad record of the last segment | One flipped bit silently loses up to 64 MiB. |
| Call it damage if a valid record follows | The sectors of one group reach the disk in any order, so a power loss would be reported as damage. A file that was cut short would not be. |
| **Write the synced size into the segment's header after each sync** | Chosen. It needs no sync of its own, since an old value is merely weaker. It also exposes a file that was cut short, or a missing last segment. |

The guess was that this second dirty page would slow each sync. In a loop of `pwrite` and `fdatasync` on ext4 it did not: medians of 0.24 and 0.30 ms
without it and 0.26 and 0.29 ms with it for 1 KB, and 0.53 and 0.45 against 0.52 and 0.45 ms for 160 KB.

After a power loss the mark can be one group behind. Damage in exactly that group is then taken for a torn write, and the directory is an outdated copy, which the
protocol tolerates on one replica.

## Overwriting old segments

The same loop showed that a write into allocated blocks syncs in half the time of an append: 0.24 to 0.28 ms for 160 KB. With `fallocate` it took 0.39 to 0.51 ms, so that gains
next to nothing. So up to eight obsolete segments are now renamed and overwritten, instead of removed. Their old records cannot be mistaken for new ones, because each checksum covers
the file's number.

`crpc-measure-storage`, 32-vCPU AMD EPYC virtual machine, ext4 with `discard`, checkpoints of 80 MB; the range of three alternating runs:

| Log rate | Append and remove | Overwrite |
|---|---|---|
| 160 MB/s: p50, p99 | 0.67-0.69, 11.2-11.6 ms | 0.38-0.39, 2.6-3.2 ms |
| 400 MB/s: p50, p99 | 0.78-0.94, 14.8-18.0 ms | 0.41-0.47, 4.7-6.0 ms |
| Saturated | 1,390-1,590 MB/s | 2,060-2,410 MB/s |
| 1 MB/s, which fills no segment: p50, p99 | 0.42-0.45, 0.8-1.1 ms | 0.42-0.57, 0.8-1.6 ms |

The last row runs the same code in both, and shows the noise. The remaining tail is not traced. The suspects are the checkpoint's writes and removal, and the three syncs at the start of a segment.

## Checking the test

The simulated disk runs the real format on a file system that tears writes at any byte and keeps any subset of unsynced renames. To see whether its random crashes are enough,
each of the seven syncs and the one truncation was removed in turn. Five were caught, and one only limits latency. The two in the recovery survived: the truncation of a torn tail, and the sync of a
directory whose last segment the previous process had just renamed. Each now has a test of its own.
