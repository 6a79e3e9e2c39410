# Ledger replication

An update may be confirmed only after the backup has it, no lookup may show an unconfirmed update, and either
replica may restart empty under load. The primary has several endpoint threads.

## States instead of a log

An operation log needs one order across threads, hence a shared lock on every call, in-order application on
the backup, and a snapshot that matches a log position. It was rejected on those grounds and not built.

Each account has a version instead. A call yields the record (account, version, balance), and a replica keeps
the highest version. Merging is commutative and idempotent, so each thread commits on its own connection, a
lost batch blocks no other, an unknown outcome is simply retried, and a snapshot needs no pause. A lookup or a
refused debit commits the state that it read. That costs 20 B and a deferred reply per lookup, and also keeps a
superseded primary from serving stale reads.

A late commit of a dead primary could reach the backup after its successor has read the snapshot, and two
states would then share a version. So records name their sender and receiver, and a replica refuses them unless
the sender is its accepted peer.

## Fixed roles

The first design (commit 1249c1d) let any primary attach to a backup by a compare-and-swap of the backup's
primary id. That id lived only in the backup's memory, and the tests never overlapped faults of both replicas.
Four sequences lost confirmed updates:

| Sequence | Cause |
|---|---|
| A second primary takes over from a paused one; the backup restarts; the first resumes | The new backup accepted the stale snapshot |
| The backup restarts while an empty second primary points at it | Two empty replicas created a ledger |
| SIGTERM to the primary while the restarted backup is paused | One failed attempt to copy, then exit code 0 |
| The backup restarts; `ready` is still true; the operator restarts the primary | `ready` was cached, and two empty replicas created a ledger |

| Option | Result |
|---|---|
| Epoch numbers with the takeover | Not built. The only witnesses of the higher epoch can both be gone while the stale primary lives; it needs a disk or a third node |
| The backup checks the source address of a request | Not built. NAT and proxies change it, and it does not tell a dead process's late request from its successor's |
| The backup calls the primary's address on each attach request | Not built. Concurrent calls can complete out of order, so it still needs the compare-and-swap, and both push and pull |
| Each replica polls the other's address and pulls its snapshot (chosen) | A paused process keeps its port, so the kernel allows one holder of each role. Sequential polls see its processes in order. One class serves both roles |

The poll moved from a thread with blocking calls to callbacks on endpoint thread 0, which lets the simulator run it.

**Exit.** One check before the drain leaves a window as long as the drain. One check after it comes too late,
because a draining server cannot serve a snapshot. So there are two, and after a failed second check the process
opens a new server on its address. The drain doubles as the flag of Dekker's algorithm: each replica stops
answering before it asks, so both cannot pass. A second SIGTERM does not force the exit, since supervisors repeat
signals; SIGQUIT does. A peer that crashes after its last answer remains a double failure.

## Group commit

These runs used protocol 1.

A full batch is 64 records, one datagram. The variants hold a partial batch back while a given number
of batches (the depth) is outstanding.
Runs: 32-vCPU AMD EPYC virtual machine at a load average near 30, loopback, encrypted,
1% loss, one core per replica, 75 endpoints, 12,525 sessions, 32-512 B, no background chunks, untuned core.

| Variant | p50 in us at 50k calls/s | p99 in ms at 50k calls/s | p50 in ms at 150k calls/s, one run |
|---|---|---|---|
| Depth 1 | 295, 133, 104 | 4.3, 2.4, 1.9 | 17.6 |
| Depth 2 | 141, 128, 119 | 3.3, 2.2, 1.8 | 18.9 |
| No limit (chosen) | 201, 118, 115 | 2.6, 1.9, 1.6 | 18.9 |
| Depth 2, `Priority::kNormal` | 170, 96, 221 | 2.7, 1.5, 3.7 | 18.9 |

The expectation was that the depth trades tail latency against the primary's capacity. But every variant was
equally saturated at 150k calls/s, because the calls of one receive batch share a commit anyway. A later
comparison of depths 2 and 16 was within the noise too (p99 2.4, 1.3, 2.3 ms against 1.8, 2.1, 2.3 ms), so
the simplest variant stays. Commit 938e92c has the depth limit.

The counters show what does limit it. At 80k calls/s the primary received 194k datagrams and sent 355k, of
which 20k were commits; without replication it received and sent 206k. The library answered each deferred
call twice, with PENDING and then with the response. That second datagram, not the commit, is the main cost.

## The cost of a replicated call

Runs: the same machine at a load average near 30, protocol 2, busy polling, one core per replica and two for the
load, 10 million accounts, Zipf 0.99, 32-512 B, 1% loss, 75 endpoints, alternating runs of 1.5 s. Saturated means
64 calls in flight per endpoint, without chunks. The load generator was nearly saturated without replication, so
the ratios are upper bounds. Rates are in thousands of calls/s.

| Saturated | Variant | Control in the same rounds |
|---|---|---|
| Each call deferred | 379, 388, 431 | no replication: 1,668, 1,597, 1,728 |
| Bound: respond at once and still commit (incorrect) | 1,369, 1,215, 1,180 | the same |
| Prefetch the deferred calls before responding | 467, 375, 349 | deferred: 486, 420, 455 |
| Also the pool's next block and the side-table entries | 471, 465, 871 | the same |
| Withheld responses (chosen) | 1,182, 901, 597 | deferred: 534, 548, 312; no replication: 1,736, 2,072, 1,382 |
| Also no account lock on one thread, and a prefetch in the backup's merge (commit 8842edb) | 835, 622, 752, 866 | withheld: 919, 932, 562, 1,044; no replication: 1,420, 1,868, 1,609, 1,805 |

The guess was that the version array and its lock would dominate. The ledger's code was 8% of the primary's
profile; the library's side table took 21% and its deferred-call objects 13%. The bound confirms it: a commit
costs a quarter of the rate, and deferral two thirds of the rest. Prefetching moved the cache misses elsewhere.
The remedy was to have no object per call: `ServerCall::try_withhold_response` stores the response at once, and
up to 32 consecutive calls share one side-table entry. That gains 1.6 to 2.2 times. Removing the lock gained
nothing measurable and was reverted; the backup's prefetch stayed, and was not measured by itself.

Open loop, with 12,525 sessions and 50 MB/s of chunks; p99 in ms:

| Calls/s | No replication | Replicated |
|---|---|---|
| 300k | 6.1, 0.8, 0.7 | 16.4, 1.4, 1.6 |
| 500k | 1.3, 1.9, 1.8 | 2.1, 2.2, 4.8 |
| 700k | 0.8, 1.8, 1.0 | 2.8, 109, 8.3 |

| At 450k calls/s | p50 in us | p99 in ms |
|---|---|---|
| Commit after a third of the batch delay (chosen) | 860, 1,032, 1,040 | 14.4, 2.3, 2.0 |
| Commit after every poll | 795, 926, 836 | 5.0, 2.9, 1.8 |
| The library holds PENDING for up to 500 us instead of 100 | 614, 623, 729 | 1.9, 1.5, 1.4 |

A commit usually outlasts the hold, so most client batches draw a PENDING datagram as well as their responses.
The longer hold is the next step. It was not adopted here, because it applies to every deferred call and
interacts with the client's PTO.

## Whether the tests can fail

The seven process tests of the four sequences above and their variants all fail against commit 1249c1d.

The simulation passed seeds 101 to 5,000 (`LEDGER_SIMULATION_SEEDS=101-5000 ledger_test
--gtest_filter='ReplicationSimulation.*'`, on protocol 1): 63,465 faults, 3.4 million confirmed updates, 12,265
recoveries and 4,533 losses of every copy, each of them reported. Each defect below was seeded alone.

| Defect | Found by |
|---|---|
| Reply before the commit; lookups bypass the commit; merging ignores versions | Seed 1 |
| Complete after the first chunk; empty replicas create a ledger | Seed 1 |
| Cached `ready`; exit beside an incomplete peer | Seed 1 |
| No check of the sender or the receiver; `initialize` ignores the peer | Directed simulation tests only |
| An incomplete backup confirms a commit; no priority between two stopping replicas | Nothing at first; each now has a directed test |

## A later review

A line-by-line reading by a model that had not written the code found one wrong answer. If a primary was restarted and initialized
with another backup, the old backup saw the conflict, logged it, and still answered lookups from the old ledger with `ok`. It now
refuses them. Reasoning through the other suspicions found no fault: two concurrent `initialize` commands, a status report that
outlives its process, a snapshot that races with commits, and the unconfirmed batches that `restart_server` drops.
