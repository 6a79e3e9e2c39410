# The data path of a replicated shard

**Goal.** 5M calls/s through one log thread, which leaves it 200 ns per call, including the sending of each command to two backups.

## Structure

A socket writes its commands in the log's format into a batch, and passes a pointer through a ring. The log thread copies the batches of all sockets into one entry.
After the commit it applies that entry with the same code as a backup, and returns each batch with its results. Batches are recycled, so a call costs no allocation
and no lock. Rings of bytes would save one cache miss per batch, but a result has no size limit, so they would need a second path for large ones.

Consensus messages are ordinary calls from the log thread's own endpoint. So they need no second port, cipher or loss recovery, and acknowledgements do not wait behind clients' calls.

## Cache misses

`crpc-ledger` on 32 vCPUs of an AMD EPYC without VAES: 12 threads on the primary, 600 connections, 1% loss, 400 MB/s of chunks, three alternating runs of 3 s. **The host
was contended:** vCPUs waited for 77 to 162 s per round of 62 s, and the unreplicated server had a p99 of 2 to 36 ms. The runs therefore compare saturated rates, and say nothing about the SLO.

| Version | Calls/s of 3M offered | Of 5M offered |
|---|---|---|
| Unreplicated | 3.00, 3.00, 3.00 | 5.00, 5.00, 5.00 |
| First version: the state is prefetched when the entry is appended | 1.57, 2.13, 2.19 | 1.56, 1.92, 2.46 |
| Staged prefetch of rings and batches, results written to a local buffer, one signal per ring and entry | 1.38, 2.07, 2.08 | 2.04, 1.89, 2.48 |
| The state is prefetched 512 bytes of commands ahead of Apply | 2.74, 2.93, 2.88 | 1.54, 3.05, 2.98 |
| An entry every 100 us instead of 60, also when commits are faster | 2.65, 2.90, 2.91 | 2.49, 3.23, 3.03 |

On a quieter host of that type, the first version made 3.1M to 3.8M of 5M.

**A wrong guess.** `apply_command` and `run_query` had a third of the log thread's time, and the suspect was their stores into memory that another core had read. Removing those gained
nothing that these runs can show. An annotated profile put 95% of `apply_command` on the load of the account, although that had been prefetched. The prefetch was a
whole commit too early; the likely cause is that the TLB entry was gone again. The two functions now have 6%, and the prefetch itself 15%.

The last row has no clear gain in rate. Its reason is the backups: with a commit of 35 us, the first rule, at once if nothing is in flight, sent 30,000 entries/s, and each
backup spun on 1.8 cores. A lone call still leaves at once. On a busy Intel host it took 23 us against 6.8 us unreplicated, in one run.

**The target is not shown.** At 3.7M calls/s the log thread was full. Prefetching had 23% of it, Apply with its completion records 14%, passing batches 14%, and the cipher, copies and waking the backups
21%. In one run, backups that polled busily sustained 4M calls/s instead of 3.3M, on two cores each. Sending from another thread is untried. The next two changes came after these runs, and were
measured only in virtual time.

## Overload

A simulation gave each command 20 or 100 us, and offered 2 to 10 times the capacity for 2 s, with timeouts of 20 ms to 1 s. Cells are the range of five cases.

| Version | Goodput, of the capacity | Calls `unknown` | Changes of primary |
|---|---|---|---|
| A turn applies up to 256 KiB | 19 to 48% | 7 to 30% | 3 to 16 |
| Turns and entries are bounded by 500 us | 7 to 94% | 3 to 33% | 0 to 4 |
| One poll runs one long turn; each wake-up had added one | 47 to 97% | 2 to 11% | 0 to 1 |
| A call is refused if the backlog exceeds a quarter of its remaining time | 97 to 100% | none | 0 to 1 |

The last takeover came from the estimate of the speed: a few cheap calls had let the next entry grow to over 50 ms. Entries now at most double in size from one to the next.
The core's limit on deferred calls alone was not enough, as the third row shows.

## Long operations

A model tester found on real processes that one query of 100 ms caused 113 takeovers in 8.8 s. The log thread sends no heartbeat meanwhile, and the client repeats the query on
each new primary. Three remedies were considered. A second thread for consensus would add a hop to every commit. Running slow methods on a helper thread needs one takeover per replica to learn which they are.
The chosen one costs nothing in normal operation: after a fifth of its election timeout, a backup asks the primary's endpoint threads whether the log thread is in application code. That counts as a
heartbeat for up to 100 election timeouts. A crashed, paused or cut-off process cannot answer, so those takeovers are as fast as before.

For commands of 1 ms, a batch of 64 calls was itself too long. Sockets now follow the measured speed too, and backups measure it before they become the primary.

## Entries as small calls

An entry of 10 KB was one transfer. A simulated shard at 3M calls/s and 1% loss, whose round trip between replicas grows from 20 us:

| New round trip | As transfers, after 240 ms | In small calls of 1,240 bytes |
|---|---|---|
| 0.2 ms | 0.60M calls/s | 3M at once, p99 0.5 ms |
| 0.5 ms | 0.21M | 3M after 120 ms, p99 1.3 ms |
| 1 ms | 0.10M | over 3M after 120 ms, with a backlog until about 240 ms |
| Stalls of 0.4 ms, every 1.4 ms | 3M, p99 1.3 to 2.1 ms | 3M, p99 0.9 to 1.1 ms |
| 30 us | 3M, p99 0.20 ms | 3M, p99 0.22 ms |

Transfers treat a delay of up to 1 ms above the lowest as their own queue, and yield. That protects small calls from bulk data, but clients' small calls wait for entries. This was found
by mistake: the test was meant to measure 1 ms between replicas, and changed the link after the handshake. With 1 ms from the start, transfers held 3M calls/s at a p99 of 2.3 ms.

The core still has this bug, for snapshots and for all other transfers. In virtual time, 10 KB requests at 100 MB/s fall to 31, 12 and 6 MB/s when a round trip of 20 us grows to 220, 520 and 1,020 us.
They recover after 5.2 to 9.9 s, in five runs each at different ages of the connection: the base RTT is the minimum of the last two periods of 5 s.

## A backup that catches up slowly

One of 20,000 seeds of the replication simulation ended with a backup that had lagged for 580 ms without any fault. That seed passed after unrelated changes. A scan of 2,000 traces for backups that are
not ready after the last fault found another, of 421 ms. Both have a round trip of 2 ms and 3% loss; only the second was traced.

The first guess, the slow transfers above, was wrong. The primary's new connection read a share of 0.02 from the backup's load report, lost a datagram, and fell below one datagram per round trip.
It then joined two consecutive RTT probes of about 300 ms, in which a window does not grow. The bug is open.

In a reproducer without replication, 500 calls of 1,200 bytes follow a second in which 50 other clients lose 90% of their datagrams. Times to finish them, over 30 seeds:

| Version | Median | Worst |
|---|---|---|
| As it is | 130 ms | 990 ms |
| Without RTT probes, as a diagnosis | 80 ms | 170 ms |

Neither heavy loss on the sender's own path nor a single other lossy client reproduced it.
