# The memory of a client's backlog

## Problem

In `failover/pause-pooled`, one of two servers pauses for 0.5 s at 1.2M calls/s each. The p99 of the healthy server's calls was 16 to 39 ms. Each
client thread queued about 50 MB/s of calls for the silent server, and the [heap reserve](cold-start.md) covers 4 MiB, or nothing for an `Endpoint`.

A trace of context switches showed the threads asleep on `mmap_lock`. glibc extends a thread's heap with one `mprotect` per page, which takes that
lock for writing, and page faults then queue behind it. On a busy machine, a writer waited for 2 to 4 ms on average.

**Roofline.** The first write to a page takes 2.5 us on this 32-vCPU AMD EPYC virtual machine, and 17 us per 4 KB in huge pages, probably
because the host has reclaimed those. At 50 MB/s that is 3% of a thread. Page faults alone are therefore affordable, and changes of the address space are not.

## Options

The healthy server's p99 in ms, every run, on 12 cores of a busy machine. Without a fault it was 0.8 to 5.8.

| Option | 1.8M calls/s from 6 threads | 1.4M from 8 threads |
|---|---|---|
| The heap (before) | 52, 59, 66, 84, 114 | |
| glibc's `top_pad` of 64 MiB and no trimming. It changes the application's process | 5.3, 5.5 | |
| The same with huge pages | 11, 11 | |
| Queued calls in slabs of 256 KiB, one `mmap` each | 4.5, 46, 277 | |
| The same with `MAP_POPULATE` | 12, 52, 289 | |
| Queued calls in slabs of one 64 MiB mapping | 3.4, 37, 46 | 0.94, 20, 29, 30, 30 |
| The same, populating each slab at once | 26, 39, 62 | |
| Also the pages and request blocks of `CallWindow` (chosen) | | 0.96, 0.99, 1.02, 1.08, 1.15 |

Wrong guesses:

- One `mmap` per 256 KiB was expected to be rare enough. It was often worse than the heap: adjacent mappings merge, so each call also locked
  the area in which the other threads were taking page faults.
- The queues were taken for all of the growth. The windows of a silent server's connections fill too, and again when it returns: about 5 MB and
  1,000 `mprotect` calls each time, which stalled the process for 20 to 45 ms.

Not built: a bump allocator, because one call with a long timeout would keep a whole segment; and a reserve as large as the queues' limits, which
would make every client large.

## The design

`SlabPool` serves a block only if the endpoint has 256 KiB of calls, and neither the block cache nor the heap reserve has one. A light client therefore maps nothing.
A slab has one size class. From one second after slabs became empty, one is returned every 2 ms, because each `madvise` interrupts the other threads.

## Result

`bench/run 'failover/*-pooled' --rate 300000 --seconds 1.5` with the machine to itself: the healthy server's p99 in ms, median (worst) of three alternating runs.

| Fault | 3441b46 | Queued calls only | Chosen |
|---|---|---|---|
| Pause | 17.6 (17.8); 26.5 (34.6) in a later series | 7.4 (13.1) | 0.89 (0.90) |
| Pause of 0.1 s | 18.9 (19.4) | | 0.78 (0.80) |
| Kill and restart | 2.3 (2.8) | | 0.75 (0.90) |
| Partition | 1.15 (5.9) | | 0.88 (0.99) |

The last column includes [the changes to queued calls](slot-refill.md). A series of kills that shared eight cores with a test suite gave 4.3 (5.2), against 5.2 (69).

What still grows on the heap: the metadata of queued calls, callbacks over 48 bytes, and a retrying session's copy of each call, which the submitting thread allocates.
An outage with such calls was not measured.
