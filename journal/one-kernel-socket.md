# One kernel socket for a thread's four engines

**Problem.** The target is the p99 that 5dc1139 has on ten threads, on eight. The batch delay takes what the calls leave of the threads, so that needs about 23% less per exchange.
One socket per thread had cost 6 to 12% less than four, but a blocked handler then strands all clients of its thread. **The target is missed: p99 is 1.29 times the goal.**

## The design that was tried

The commit "Read a thread's four sockets from one kernel socket" has it, and the next commit reverts it. The four engines of a thread stay, with their locks and work stealing. In each round, one of them reads the
shared kernel socket. It keeps its own batches, and copies the others to their engines' queues before it runs a handler. So a blocked handler strands only its engine, and each connection's batches stay in order.
Behind a backlog of 250 us, the other engines read ahead, so that they do not wait for the busiest one. The tests of blocked threads and of stealing passed.

Leaving the batches in the reader's buffers was not built: a second reader would reorder a connection's datagrams, and a blocked handler would strand the whole read.

## Results

An idle 32-vCPU AMD EPYC virtual machine of family 25, on loopback at MTU 1,500, with busy polling, 1% loss, 600 connections, 400 MB/s of chunks and 16 generator threads. The rate is 3.2M calls/s, because eight threads of that
family are overloaded at 5M. Cells are the median and the worst of ten alternating runs of 1 s. Every response was verified.

| Server | Threads | p50, us | p99, us |
|---|---|---|---|
| 5dc1139: the goal | 10 | 541 (565) | 1,045 (1,196) |
| 5dc1139 | 8 | 692 (737) | 1,377 (1,540) |
| Four sockets per thread (kept) | 8 | 680 (803) | 1,344 (1,606) |
| One kernel socket for four engines | 8 | 696 (778) | 1,409 (1,573) |
| Two sockets and engines | 8 | 631 (737) | 1,254 (1,950) |
| One socket and engine | 8 | 733 (901) | 7,602 (18,350) |

Two sockets gain 7%, but the blocking handlers of `server/stall` would then delay 1% of the calls, which is its whole allowance. One engine per thread has a long tail, presumably because its thread always holds it, so no other can help.

At 5M calls/s on a contended host of that family, four sockets had a p99 of 2.9 to 21 ms in four runs, and the shared socket over 230 ms in all four. 5dc1139 had 2.3 to 680 ms. On a busy host of family 26, with a quarter of the
load on two threads and 22 runs, the median p50 was 434 us with four sockets, 446 with the shared one and 414 with one engine.

## Why it gains nothing

Shares of the server's samples in that quarter load, from one profile each:

| | Four sockets | Shared socket | One engine |
|---|---|---|---|
| Kernel: send, with the peer's receive path | 48.3% | 45.7% | 45.6% |
| Kernel: receive | 13.0% | 13.7% | 15.1% |
| Kernel: `poll` | 4.4% | | |
| Cipher | 7.1% | 8.0% | 8.5% |
| Handler, with its prefetch and verification | 6.4% | 6.4% | 7.9% |
| Protocol and event loop | 16.3% | 20.3% | 18.5% |
| Clocks | 2.3% | 2.4% | 1.9% |
| Copies and allocation | 1.0% | 1.9% | 1.0% |

The wrong guess was that the further system calls are the cost of four sockets. They are 4.4%, part of it idle spinning, and the copies and the longer path of an idle round take it back.

**The roofline.** Send, receive, cipher and handler are 75% of the time, and no socket option lowers them by more than 4%. Removing all the rest would thus barely meet the target. No function of the protocol has over 2%, and
[earlier variants](server-regressions.md#what-did-not-help) of prefetching, stores and flushing gained under 1%. Plain stores for retained answers and a prefetch of the keys were tried again, and gained nothing that these runs resolve.
