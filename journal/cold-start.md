# Page faults at a load step

## Problem

A new `Client` that stepped from idle to 3.3M calls/s stalled for 20 to 100 ms and failed thousands of calls. `perf record -e
page-faults` put 18% of the process's faults in `sysmalloc` on the client's threads, about 3.3 MB each, and 7% in the kernel's copy
into the receive buffers. By estimate the steady state needs under 0.5 MB per thread. The rest is a feedback loop: glibc grows a thread's heap
with one `mprotect` per few blocks, that takes the address space's write lock, all threads wait for it, and their backlog needs more
memory.

## Options

| Option | Verdict |
|---|---|
| `mlockall`, or `mallopt` to pad and never trim the heap | Works, but changes the whole application's process |
| Fill the pools' free lists at the start | The server's retained answers use about 30 size classes, in unknown proportions |
| An arena behind `BlockPool` | Blocks outlive their pool and move between threads, so the arena could never be freed. Its memory also stays with the size class that took it first |
| Touch heap chunks at the start, and free them just before a pool grows (chosen) | No block changes its owner, and the containers that grow along use the same pages. It relies on the allocator reusing what the thread has just freed; one that does not gains nothing |

A client thread reserves `ring_bytes`, and a server thread 1/128 of `max_server_memory_bytes`: 4 MiB each by default, and at most
64 MiB. Both also populate their 2 MiB of receive buffers. A trim restores the reserve before it calls `malloc_trim`. An `Endpoint`
on the application's thread reserves nothing, because a process may have thousands. Messages above 32 KiB still fault their pages in
once.

## Result

`crpc-bench-api fan-out --rate 2200000 --servers 267 --loss 0.01 --seconds 1` with 2 producer, 6 client and 12 server threads, on a
busy machine, alternating. Every run is listed.

| Build | Page faults of the client's threads | Failed calls | p99, ms |
|---|---|---|---|
| f66760e | 4,052; 5,866; 6,700 | 217; 134k; 66k | 19, 100, 63 |
| Just before the reserve | 6,899; 4,759; 3,194 | 199k; 134k; 173k | 103, 92, 105 |
| With the reserve | 147; 2,352; 91 | 0; 5,567; 0 | 32, 41, 3.9 |
| The same with warm servers | 107; 101; 108; 105 | 0 in all | 4.0, 4.3, 3.4, 3.6 |

The benchmark's servers are plain endpoints in the client's address space, so their own faults stalled it too; it now warms them
first. The remaining 17 faults per thread are probably containers that grow outside the pools.

## After a trim

`LoadStepAfterATrimTakesFewPageFaults` failed in 2 of 150 runs on a loaded machine, with over 100 faults on the client's thread. All were in
`_int_malloc`, and they vanished with `malloc_trim` stubbed out. A refill in 64 KiB chunks skipped the smaller free ranges, the trim returned
their pages, and glibc, which takes the smallest range that fits, used them before the reserve. The first guess, that the number of queued calls
varies with timing, was wrong: forcing the calls through the queue raised the count to 220.

| Chunk | Runs | Faults of the client's thread | Faults of the server's thread |
|---|---|---|---|
| 64 KiB | 600 | 20 to 280, over 100 in most | 20 to 60 |
| 4 KiB (chosen) | 400 | 0 | 0 |

The test was also wrong: only its server trimmed, so it never checked the client's refill. Now both trim, and the limit is 50 instead of 100.
`malloc_trim` acts on the whole process, so a thread that has had no peak still loses the free pages outside its reserve when another one trims.

## The gateway at full size

3.3M calls/s to 400 servers with 1% loss from a new `Client`, with 3 producer, 9 client and 18 server threads. The virtual machine ran
nothing else, but its vCPUs waited for the host for 1.2 to 2.1% of their time. Three runs each; no call failed, and with loss 2.2 to 2.4% were resent.

| Run | Calls/s | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| The first second | 3.26M to 3.29M | 0.63, 0.94, 1.2 | 3.2, 4.6, 15 | 6.5, 8.9, 20 |
| 10 s | 3.30M | 0.89, 0.93, 0.98 | 4.3, 5.7, 20 | 7.5, 12, 46 |
| The first second without loss | 3.28M | 0.82, 0.91, 1.1 | 2.9, 4.7, 5.4 | 6.8, 7.0, 7.3 |

The rate holds and the SLO does not. Neither the first second nor the loss explains the tail. The host's share alone can exceed 1% of
the calls, but the median is too high as well. A thread serves 44 connections, and a resent call needs two passes over them, so a p99 of
1 ms needs under 10 us per exchange. The kernel takes 62% of these threads' time, and on loopback that includes the delivery to the server.

## Where the gateway's tail came from

One call in 50 recorded its timing, at full size with the machine to itself. Means in us:

| Calls, by latency | Total | Before submission | Batch delay | Ring and late polls | Network, with losses | Server | Client's socket | Resent |
|---|---|---|---|---|---|---|---|---|
| The faster half | 425 | 186 | 129 | 41 | 18 | 21 | 28 | 1% |
| 97th to 99th percentile | 982 | 317 | 481 | 78 | 30 | 32 | 39 | 7% |
| 99th to 99.5th | 1,063 | 351 | 475 | 105 | 42 | 45 | 42 | 13% |

Losses were the expected cause, and explain little. A third of the tail passed before the library had the call: the benchmark's producers slept for 50 us plus
the timer slack, and then needed as long again for the calls that were due. They have cores of their own, so in `gateway/slo` they now busy-poll. **That is a gain of the harness,**
and the library's part is unchanged. p99 in ms, median (range) of three runs of 1 s:

| Variant | p99 |
|---|---|
| Sleeping producers | 1.20 (1.02 to 1.48) |
| Busy-polling producers (chosen) | 0.78 (0.77 to 1.10); 0.86 (0.84 to 0.93) in the series of the last two rows |
| Two producers and ten endpoint threads | 0.91 (0.75 to 4.1) |
| No batch delay in the client | 0.99 (0.94 to 1.23) |
| A batch delay of at most 250 us | 0.86 (0.80 to 1.11) |

Three runs of 10 s gave a p99 of 0.72 (0.73) ms and a p99.9 of 0.96 ms, without a failure. Twelve cores have no reserve for this rate. On a host at half of this speed,
and while a test suite shared the client's cores, the rings overflowed, p99 was 8 to 590 ms or more, and calls were refused.
