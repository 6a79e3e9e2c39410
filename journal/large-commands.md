# Whole requests as commands

**Problem.** By default a replica logs each request whole. With 270 B a shard made 1.05M calls/s, against 8M with compact commands. The guess was the five copies of each byte.

**The cause was one thread.** The sender thread, or the log thread of a replica without one, encrypts and sends every byte of the log twice. It was busy for 698 of 700 ms, at 1.8 us per fragment of 1,232 B.
The cipher had 22% of it, the kernel 32%, and the copies in user space 14%. So no removal of copies could have gained more than a sixth. Meanwhile the endpoint threads were nearly idle.

## Design

Under a load of large commands, the server's threads take turns at sending the entries, to the backup's main port. Several threads there decrypt and join them, and both log threads only apply.
The messages are the same, and a backup already accepted entries in any order.

| Rule | Reason |
|---|---|
| Commands must exceed 128 B per call, by 1 MiB in all | With compact commands the endpoint threads are the bottleneck. The resolutions of a takeover are large too, and must not wait for new connections |
| Another entry is in flight, and this one has 8 KiB | A lone command keeps its short path to the log port |
| Each backup has half of the threads | A handler that blocks one thread then delays one backup, and no commit |
| A thread that has not started a task for 2 ms is skipped | Otherwise each repetition would meet the blocked thread again. If both backups lose an entry this way, or the only one, commits pause for one election timeout |
