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
| The thread that sends entries was half busy | [Several threads overflow a saturated link](bugs/offloaded-entries-overflow-a-link.md). The results below precede this rule |
| Another entry is in flight, and this one has 8 KiB | A lone command keeps its short path to the log port |
| Each backup has half of the threads | A handler that blocks one thread then delays one backup, and no commit |
| A thread that has not started a task for 2 ms is skipped | Otherwise each repetition would meet the blocked thread again. If both backups lose an entry this way, or the only one, commits pause for one election timeout |

## Results

`crpc-bench-replicated-loop`, closed loops of 0.7 s with every response verified, and variants switched in one binary. Unless stated, the primary has 10 threads, each backup 5, and the client 10.
`bytes` is an untyped command with a result of 16 B. `stubs` parses the request on the log thread, and returns its attachment. Both hosts had 32 vCPUs of an AMD EPYC of family 25.
**The quiet host gave only single runs, and the three alternating runs were on a contended one,** whose vCPUs waited for 267 s in 96 s. Cells are calls/s before and after. The quiet host's lack the prefetch below.

| Load | Quiet host | Contended host |
|---|---|---|
| `bytes`, 270 B | 0.74M and 1.13M; **2.64M and 2.57M** | 0.95, 0.88, 1.16M; **1.79, 3.23, 3.40M** |
| The same with 4 threads per replica | 0.76M; 1.71M | 0.65, 0.63, 0.78M; 0.56, 2.08, 1.76M |
| `stubs`, 270 B | 0.95M; 1.43M | 0.95, 1.01, 0.90M; 1.51, 1.47, 0.72M |
| The same with 2 threads per replica | | 0.67, 0.55, 0.54M; 0.63, 0.64, 0.59M |
| The same with 12 threads, and each backup on one CPU | 0.79M; 0.91M | 0.57, 0.66, 0.53M; **0.42, 0.50, 0.37M** |
| `bytes`, 32 B, which takes the earlier path | 8.6M | 4.3, 5.8, 8.6M; 4.4, 6.3, 8.9M |
| `bytes`, 4 KB | 79k; 237k | 85, 53, 53k; 221, 26, 47k |
| `bytes`, 1 MB | 537; 1,208 | 197, 207, 134; 620, 341, 368. One run of each had 7 and 1 failed calls |

| Change by itself, `bytes` with 270 B | Without it | With it |
|---|---|---|
| Server threads send: quiet; contended | 1.14M; 0.95, 0.88, 1.16M | 2.64M; 0.73, 1.94, 2.81M |
| `memmove` for fragments, where GCC had emitted `rep movsq`: quiet, with `stubs`; contended | 0.95M; 0.95, 0.88, 1.16M | 1.03M; 1.10, 1.06, 0.97M |
| A record of 1 KB or more is prefetched before its headers are read; contended, with the other changes | 0.60, 1.82, 0.45M | 1.79, 3.23, 3.40M |
| Seven locks for the incomplete messages instead of one; the same | 0.54, 2.59, 0.33M | 1.79, 3.23, 3.40M |

The host's noise exceeds the last three gains, so their size is not shown. The reason for the prefetch is a profile: after the first change, the chain of cache misses from one header to the next had 18% of the primary's log thread and 29% of a backup's.

**The limit.** A call with 270 B crosses the cipher and the kernel five times: once from the client, and twice to each backup. At the sender thread's cost per byte, sending to both backups takes 0.9 us, which 8 threads share.
The log thread remains, with about 100 ns for a small command, and two copies: into the entry, and into the completion record. Those had 90 ns in the profile, so its limit is about 5M calls/s, and the best runs are within twice that limit.
A completion record that refers to its entry would save one copy, but each idle connection would then keep up to 96 KB. With 4 KB and 1 MB the shard logs 1.0 to 1.2 GB/s; those two were not profiled after the change.

## Costs

- **A stall of any of a backup's threads delays that backup,** because entries commit in order. That may explain the slow runs on the contended host.
- **A backup on one CPU** now has two busy threads there. It lost a quarter on the contended host. `replicated/stubs` has that layout.
- **If the link is the limit, nothing is gained.** In virtual time, with 8 server threads, 2 MB in flight, round trips of 50 us and 1 ms, and 0 and 1% loss:

| The primary's link; commands | Before, MB/s | After |
|---|---|---|
| 1 Gbit/s; 1 KB | 53 to 68 | 53 |
| 10 Gbit/s; 1 KB | 577 to 683 | 477 to 534 |
| 1 Gbit/s; 500 KB | 56 to 58, p99 48 to 49 ms | 49 to 57, p99 68 to 71 ms |
| 10 Gbit/s; 500 KB | 555 to 620 | 472 to 578 |

Two equal streams of fragments fill 10 Gbit/s at about 535 MB/s. In each earlier run above that rate, the primary had to repeat entries to a backup, which had fallen behind. An open loop of 200 MB/s kept its p99.

## What gained nothing

| Attempt | Result |
|---|---|
| The server threads send to the log port | 1.50M against 2.64M, because the backup's log thread decrypts. It won only with backups on one CPU: 1.11M against 0.91M |
| Only two threads per backup | 174k against 237k calls/s with 4 KB, and the same with 1 MB |
| Prefetching the next fragment on both sides | 0.99M against 1.14M |
| Batches and completion records keep 512 KB when idle | 0.97M against 0.95M, with `stubs` |
| Smaller messages for a backup that catches up | A wrong guess: in the steady state no entry was sent as a transfer |

## Generated stubs with small messages

They make 4.6M calls/s against 12.5M, in one quiet run, so the target of 50% is still missed. Protocol Buffers has about a third of the log thread, or 75 ns per call, which is as much as a whole compact command.
Each backup must parse too, and serialize the result for its completion record, so moving that work off the primary's log thread would not raise the rate. Waking the endpoint threads has another 9%.

## Under random faults

The workload of `crpc-simulate --replication` probably never logs enough for this route. With 7 MB/s of large requests, 1,200 seeds sent 93,000 entries over it, and none broke a promise. Three failed calls as an overload
after the recovery. Their sessions had four slots, and they pass with the default slots, which `KeepsThePromisesUnderALoadOfLargeCommands` therefore uses.

Entries and their acknowledgements can now wait behind clients' calls, which the design forbade. Heartbeats stay on the log thread, so that can delay commits, and is not taken for silence.
