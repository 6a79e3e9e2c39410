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
21%. In one run, backups that polled busily sustained 4M calls/s instead of 3.3M, on two cores each. The changes under Overload and
Long operations came after these runs, and were measured only in virtual time.

## Costs per batch and per entry, and the clients' windows

**The target is still missed.** On the hosts below a shard holds 3M calls/s, and 4M in some runs. Its p99 is 2 to 11 ms at 2 to 3M, and no run held 5M.

All real figures are single runs of 2 to 4 s of the load of `replicated/full`, on 32 vCPUs of an AMD EPYC without VAES, with variants switched in one binary. vCPUs waited for the host for 4 to 17 s per 12 s,
and the unreplicated server had a p99.9 of 218 and 398 ms at 5M, from its first 0.6 s. They show directions, not factors. An earlier series with 25 to 129 s of waiting collapsed in nearly every run; it gave only the generator's profile and the 1.72 ms below.

**The budget.** At 3M calls/s the log thread was nearly full, so a call cost about 300 ns of the 200 that it may. Gathering, prefetching and Apply had about 115 ns. Most of the rest was sending: waking the backups 11%
of the thread, the cipher 9%, and the other kernel and call code. The account table already had huge pages.

| Change | Offered | Without it | With it |
|---|---|---|---|
| A socket extends its last batch until the log thread sees it, and the interval between entries includes the time to apply one | 2M, p99 | 7.2 ms | 4.6 ms; 1.72 on another host |
| | 3M, p99 | 159 ms, 180 ms, overloaded | 9.2, 98, 5.1 ms |
| | 4M, calls/s | 3.53M | 4.01M |
| Then: packets that wait for a commit do not count against a client's window | 3M | 2.56M, overloaded | 3.00M, p99 7.9 ms |
| | 4M | 3.33M, overloaded | 4.05M at p99 86 ms; 3.56M, overloaded |
| Then: a second thread sends the entries, in place of an endpoint thread | 2M and 3M, p99 | 8.9 and 7.9 ms | 6.1 and 11 ms |
| | 4M | 4.05M at p99 86 ms; 3.56M | 4.00M at p99 37 ms; 2.72M |
| | 5M, calls/s | 2.41M, 3.09M | 3.63M, 3.59M |

The two parts of the first change were not measured apart on a usable host. Its functions `finish_group`, `take_batches` and `gather_batches` fell from 13% of the thread to 4%. One CRC per batch instead of per run
was in both variants, and is not measured. The sender thread won four pairs of six, so its gain is the least certain, and its threshold of 10 threads is an estimate. A base interval of 200 us instead of 100 was no better: 3.84M of 4M,
and 3.71M of 5M against 3.94M. A backup used 0.8 to 1.05 cores.

**The p99 of 33 and 89 ms at 2M.** The guesses were page faults, takeovers and congestion control between the replicas. The epoch never changed, and few commits took over 5 ms. Listing the generator's connections
showed a cause that fits: they were cwnd-limited, with windows of 700 to 2,000 bytes and round trips of 0.6 to 1.8 ms, nearly all of it in the server. Without a commit, one datagram per round trip is far above a connection's rate, so the law never acts on it.
With one, the flow fills its window, and takes the hosts' jitter for its own queue. In virtual time, with 1% loss, a commit of 1 ms, and 5,000 calls/s per connection:

| Connections, stalls of the link | p99 before, ms | Held bytes excluded |
|---|---|---|
| 200, none | 2.2 | 2.2 |
| 200, 100 us every 600 us | 12 | 2.5 |
| 600, 30 us every 230 us | 8.2 | 2.4 |
| 600, 100 us every 600 us | 48 | 5.7 |

Closed loops of 3, 30 and 300 senders into 250 Mbit/s and 1 Gbit/s kept their goodput within 3 points, with at most 0.5% of queue drops. Two narrower rules failed in the last row: no exclusion below one datagram per round trip gave 43 ms,
and none above 4% loss 16 ms.

**What remains.** Above about 3M calls/s a stall or the start of the load leaves a backlog in the generator, from which it does not recover. In such a run its threads were full and the primary's endpoint threads half idle.
Queueing and expiring calls had about 40% of a generator thread, and the kernel 14%. The client's queued path is therefore the next bottleneck, and the first windows of 600 connections, one datagram each, are a trigger.
Shorter operation headers, and completion records that refer to the entry instead of copying it, are untried.

**Copies.** The source filled 24 chunks, with page faults, before its log thread sent the first. With a window of 4 chunks and a queue of 2, the first arrives after 41 to 46 ms instead of 77 to 81 with a window of 16. At 2M calls/s, a replica with 80 MB is a member after
373 and 407 ms instead of 536 and 639. That is about 200 MB/s, so the target of 500 is missed: the chunks themselves moved at about 290 MB/s, for a reason that was not profiled. On a busy Intel host at 0.6M calls/s it took 122 to 240 ms instead of 171 to 195.

## The latency of a call, by stage

**A shard now holds 5M calls/s at about twice the p99 of the released unreplicated server. The target of 1.5 times is missed, and 10M calls/s was not reached.**

Temporary histograms timed each stage of the load of `replicated/full`, in runs of 2 s with variants switched in one binary. The hosts had 32 vCPUs of an AMD EPYC of family 25, without VAES, and
their speed drifted by about a third within minutes. A cell such as 142/479 is the mean and the p99, in us. Tables do not compare with each other.

### The commit

At first the commit took 1,094/4,522 us at 3M calls/s, and about as long without loss. The guesses had been loss recovery, the interval between entries and a full log thread. The cause was in the backups:
an entry woke an endpoint thread, that woke the log thread, and the acknowledgement woke the endpoint thread again, as a deferred reply. Waking the backups also took 13% of the primary's log thread.

| Option | Result |
|---|---|
| Store and acknowledge on the endpoint thread, under a lock | Not built. Two threads are then busy, so a backup that spins needs 1.3 cores. |
| Run the whole turn on the endpoint thread | Not built. `apply_command` would leave the log thread. |
| Steer the primary's connection to a socket of the log thread, on the main port | Not built. The handshake and the pool would need to know of replicas. |
| **The log thread listens on a port of its own** | Chosen. It answers inline, and applies afterwards. The main port remains the fallback, so no firewall rule changes. |

| Change, by itself | Host and load | Without it | With it |
|---|---|---|---|
| The log port: commit; cores of a backup | Family 26, shared with builds; 2M on 5 threads; one run | 114/442; 0.98 | 74/459; 0.56 |
| The backup spins: commit; calls/s | vCPUs waited for 233 s in 71 s; 3M; one run | 2,850/27,263; 0.69M | 205/1,999; 3.00M |
| An entry every 50 us, not 100 us plus the time to apply: wait for the entry; commit | The same | 148/1,933; 205/1,999 | 54/778; 183/1,008 |
| Answers go ahead of a thread's round: commit to answer; p50; p99 | Quiet; 5M; three pairs | 436, 188, 202; 1,999, 1,327, 1,327; 7,733, 2,818, 2,818 | 145, 66, 62; 1,917, 1,196, 1,196; 8,389, 2,785, 2,392 |

A backup earns its spinning as a server does, with 1 us per command. So it takes a whole core at these rates, and blocks when the load is light. On a quiet host, intervals of 50 and 100 us could not be told apart.
Three small changes came with the interval, and are not measured: a prefetch of a batch's results, fewer reads of the rings for the backlog, and an inlined decoder in the ledger.

### What is left, and the roofline

| Means at 5M calls/s, in the two quieter rounds | Unreplicated, 12 threads | Shard, 10 endpoint threads |
|---|---|---|
| Batch delay that the server asks for | 619, 738 | 1,316, 1,245 |
| Wait in the socket | 62, 82 | 184, 190 |
| Wait for the entry | | about 33 |
| Commit | | 89, 118 |
| Commit to answer | | 62, 66 |
| Round trip | 100, 123 | 409, 447 |
| PTO | 289, 364 | 1,014, 1,141 |
| p99 | 1,196, 1,475 | 2,392, 2,785 |
| p99 of 5dc1139, and of the trial | 1,130, 1,245 | 976, 1,016 |

**The bottleneck is now the endpoint threads, not the log.** Replication itself adds about 0.2 ms. The batch delay grows by 0.6 ms, because it is inversely proportional to the time that the calls leave for exchanges.
The shard has 10 such threads instead of 12, and on 3 threads each, it made 224,000 exchanges/s against 277,000. Holding and resuming a call take about 8% of such a thread, the kernel 41% and the cipher 16%.
The trial is the roofline, at 0.4 times our p99. It has no chunks, deadlines or congestion control. Its one log thread was busy for 48 to 63% of the time, and its backups for 20 to 28%.

Our log thread applies a call in 72 to 100 ns, and sending takes about 35% of a thread more, so one thread for both is nearly full at 5M. Its profile is flat: the cipher 10%, prefetching accounts 8%, copies 6%, completion records 7%,
the state machine 8%, and passing batches 8%.

### The sender thread stays

| | Without it | With it |
|---|---|---|
| Closed loop of 16 B commands on 8 endpoint threads, one run | 9.1M calls/s | 13.2M |
| The same with whole requests of 270 B | 0.65M | 0.99M |
| Commit at 5M | 251/1,229 | 142/479 |
| p99 at 5M in ms, with two sockets per thread, as the host became faster | 696 with failures, 2.33, 1.67 | 14, 3.41, 2.26 |
| On another host, before answers went first | 4.26, 3.11 | 2.75, 3.74 |

It takes the CPU of an endpoint thread, which costs up to half as much p99 again while one thread could do both jobs. It raises the capacity of the log by half, and the shard did not collapse with it. The best single run, without it,
had 1.48 times the release's p99. Sending from an endpoint thread, and only while the log thread is full, might get both gains; it is not built.

### Stalls and oversubscribed hosts

Two things made a shard degrade more than one server. Each wake-up of a backup's vCPU waited for the host, as the table above shows. And a stall of the log thread turned every held call into a deferred one after 5 ms,
which costs both ends more. A socket with over 64 held calls now waits for 50 ms. With 2M calls/s on 4 threads, and injected stalls of 15 ms, in one run each:

| Stall | Deferred after 5 ms | After 40 ms |
|---|---|---|
| Every 200 ms | p99 22 ms | 18 ms |
| Every 60 ms | 1.72M calls/s, p99 797 ms, failures | 2.00M, 20 ms |

No thread can stand in for a descheduled log thread, so its stalls still delay every call.

### What gained nothing

| Attempt | Result |
|---|---|
| One socket per thread instead of four | A batch delay of 0.67 to 1.0 times, but without stealing p99 was 1.3 to 2.3 times higher. |
| Two sockets | Up to 27% less batch delay alone, and no consistent gain once answers went first. |
| A target queue of a sixth or a sixteenth of the batch delay | Each won and lost. |
| A PTO of the round trip plus three variations | A lower p99 in three rounds of three, by 17 to 45%, but within the host's drift, and with 1.6 times the probes or more. It affects every connection, so it needs the checks of congestion control. |
| Batches of 256 calls instead of 64 | No change. |
| A minimum window for the connection to a backup | A wrong guess: that window was 160 to 800 KB, and not the limit. |
| Operation headers of 4 bytes instead of 8 | Built and not measured. 11% fewer bytes would save about 2% of the log thread, which these hosts cannot show, and change the stored format. |
| More spinning credit for each request of a peer | The same latency for one idle call. |

### Variants

| Variant | Result | Target |
|---|---|---|
| Data directories, 4M calls/s | No failure in 2 s, with two sockets per thread. p99 3.0 ms on tmpfs, and 6.8 ms on a disk with commits of 1.7 ms | 80% of the rate: held. Disk threads need a CPU that no thread polls on |
| Generated stubs, small messages | 5.0M against 9.1M calls/s without the sender thread, and 5.2M against 13.2M with it | 50%: missed with the sender thread. Parsing and serializing run on the log thread |
| Whole requests of 270 B | 0.99M against 6.7M with Prepare and Respond | Reported. Each byte is copied five times on its way to a backup |
| 1 ms between replicas, 5M calls/s | p99 5.5 ms against 2.8, before answers went first | Up by 2 ms: missed. The commit takes 1.5 ms. The likely cause: with about 100 datagrams in flight to each backup, both often wait for a retransmission |
| One idle call | 26 to 30 us against 10 to 13 on family 26; 44 to 92 against 12 to 14 on family 25, where the backups block | 3 times: met on the first only |

An open loop of 2.5M whole requests per second exceeds the capacity of those hosts. It kept 0.98M with the sender thread. Without it, it kept 0.33M and had one takeover, whose cause was not traced.
Admission counted only the time to apply, and not the time to send; [Overload](#overload) has the fix.

### The scenarios at 9a8eafd5

`bench/run replicated`, without the histograms, on a quiet host of family 25 with busy polling and 15 generator threads. The first table has three alternating runs of 5 s, in which no call failed. The trial ran for 4 s after each round.

| 5M calls/s | p50, ms | p99 | p99.9 | p99 of chunks | Cores of a backup |
|---|---|---|---|---|---|
| 5dc1139, unreplicated | 0.60, 0.55, 0.57 | 1.38, 1.20, 1.20 | 2.62, 1.52, 1.47 | 76, 70, 70 | |
| Unreplicated | 0.62, 0.61, 0.58 | 1.31, 1.25, 1.18 | 2.16, 2.26, 2.33 | 66, 66, 61 | |
| Replicated | 1.23, 1.08, 1.21 | 3.01, 2.13, 2.49 | 4.98, 3.11, 4.19 | 52, 37, 39 | 0.99, 1.00, 1.00 |
| The trial | 0.62, 0.60, 0.60 | 1.14, 1.02, 1.04 | 1.90, 1.37, 1.58 | | 0.23 to 0.28 busy |

The median ratio to the release is 2.08 for p99 and 2.04 for p99.9, and the worst 2.19 and 2.84. At c80ce51 it was 2.1 to its own unreplicated server, on another host with 13 generator threads. **So the ratio on a quiet host has not
measurably improved;** the gains are in the commit, in the cores of a backup, and under stalls. Each backup was confined to one CPU.

| Case | Result |
|---|---|
| 7M calls/s, one run of 2 s | 6.93M, p99 424 ms, 0.07% failed. Unreplicated: 7.07M, 6.4 ms |
| 10M calls/s | 6.83M, and 6.98M unreplicated. The generator's threads were full in both |
| 1 ms between replicas, one run of 3 s | p99 13.6 ms against 2.95. That is worse than the run above, and was not traced |
| Data directories on tmpfs, 4M calls/s, one run of 8 s | No failure, but p99 44 ms. This run is long enough for checkpoints, which are the suspect |
| Stubs, two runs | 5.2M calls/s against 12.5M; with whole requests of 270 B, 1.05M against 8.0M |
| One idle call, two runs | 88 us against 14 |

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

### When sending is the bottleneck

Simulated commands of 1,000 B that cost nothing to apply overloaded the primary's link of 200 Mbit/s, or its log thread, at 40 us per sent datagram. Each cell is one run of 3 s, before and after.

| Bottleneck | Offered calls/s, timeout | Calls that succeeded | Calls `unknown` | Handovers |
|---|---|---|---|---|
| Link | 40,000, 100 ms | 27,291, 27,968 | 6,864, 0 | 0, 0 |
| Link | 40,000, 1 s | 33,089, 34,505 | 9,531, 0 | 1, 1 |
| Log thread | 25,000, 100 ms | 39,326, 45,096 | 6,117, 0 | 0, 0 |
| Log thread | 25,000, 1 s | 38,175, 55,723 | 11,507, 1,275 | 1, 0 |
| Log thread | 50,000, 20 ms | 16,075, 31,347 | 28,446, 13,249 | 0, 0 |

The backlog now includes the uncommitted entries, timed by the oldest of them. Their first 128 KiB do not count, so that a round trip or a slow sync alone refuses nothing. In the last row a full entry takes about a quarter of
the timeout to send, and 9% of the calls still end as `unknown`. I had also expected a queue before the log thread, and timed whole turns for it. Over 12 cases that changed the goodput by 3% at most, so it was dropped.

`CallsWithShortTimeoutsAreRefusedBeforeTheyEnterTheLog` is the expected failure for that row. It was written after [the server's threads began to send entries](large-commands.md), and has 1.7% `unknown` in 1 s, or 1.2% in 3 s.
The difference from 9% was not traced. On 20 seeds, commit f9c9dc78 has 0.8 to 2.2%, with a median of 1.4%, and commit ff55acd92 has 1.1 to 1.9%, with a median of 1.9%.

[Fair admission](fair-admission.md) did not help, because it follows the time of operations, and these take none. On 12 seeds, 0.7 to 1.9% of the calls are still `unknown`. The admitted ones take up to 16 to 20 ms. Further attempts, on the same seeds:

| Attempt | Calls `unknown` | Remark |
|---|---|---|
| The estimate is at least 0.4, 0.5, 0.7 or all of the oldest entry's age | 0.7 to 2.6%, 0.5 to 2.6%, 0.4 to 8.8%, 0.6 to 10% | The last two lose up to 30% of the goodput |
| A longer queue raises the estimate, up to four times | 0.7 to 2.9% | |
| Only the first 96, 64 or 32 KiB do not count; the last with an estimate that can double | 0.5 to 1.1%, 0.3 to 2.3%, 0.2 to 1.5% | With 64 KiB, one seed of `SendOverloadTest` fails |

None meets the target on every seed, so none was kept. The cause of the worst seeds was not traced.

The takeover of the benchmark above was probably a handover: the primary's commits were slow for 2 s. A primary cannot tell an overload from a bad link of its own, so that first handover stays. Its heartbeats now state the
reason, and a successor that is slow too stays for 1,200 election timeouts, as long as its entries progress. Before, the role would have moved every 2 s.

### The clients' slot limit

`max_slots_per_session` also limited the log when it used a backup's main port: with 2 slots, 496 of 5,000 commands were applied in time. That fallback cannot go, because a replica needs only one port. Only clients enforce
the limit, so the sessions between replicas now override it, which replaces the exception for the log port.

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
It then joined two consecutive RTT probes of about 300 ms, in which a window does not grow. [An RTT probe now ends with its incast](bugs/rtt-probe-outlasts-incast.md).

In a reproducer without replication, 500 calls of 1,200 bytes follow a second in which 50 other clients lose 90% of their datagrams. Times to finish them, over 30 seeds:

| Version | Median | Worst |
|---|---|---|
| As it is | 130 ms | 990 ms |
| Without RTT probes, as a diagnosis | 80 ms | 170 ms |

Neither heavy loss on the sender's own path nor a single other lossy client reproduced it.
