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
states would then share a version. So attaching is a compare-and-swap of the backup's primary id, and records
under another id are refused. A plain "latest attach wins" would let the dead primary's late attach fence the
live one.

## Group commit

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

## Whether the tests can fail

Each defect was seeded alone and the 8 replication tests were run.

| Defect | Tests that failed |
|---|---|
| Reply before the commit | 5 |
| Lookups bypass the commit | 3 |
| A restarted primary skips the snapshot | 5 |
| Merging ignores versions | 1 |
| No check of the primary id | 1 |
| No last check of the backup at exit | 0: the periodic check ran first, so the last 20 ms before exit are untested |
