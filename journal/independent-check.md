# The independent check

A model tester that wrote none of crpc listed what it promises, recorded calls on real processes under faults, and checked the records with a checker of its own.
It repeated the check on 8c0bdd55, after the last fix. Its programs are not in the repository.

In 295 runs, with 353 million calls and 17,524 faults, it saw **no lost or repeated effect, wrong response, false outcome, stale query or lost money**.
It found six defects of progress or deadlines. Three were fixed, and three are known issues. 36 runs failed, and all are listed here.

The final check was **not clean**. Six of its 53 runs and five of the 21 chaos scenarios missed a time limit, on a host with load averages of up to 266.
`overload-faults` and `overload-drain` missed theirs again on reserved CPUs.

## Promises and checks

Every process maps one file with a row per call, so the record survives SIGKILL. Each replica writes there the position at which it applies a command.
Each result has that position and a hash of all earlier commands, so linearizability needs no search.

| Promise | Check | Planted in the record | Planted in the application or the library |
|---|---|---|---|
| 1. At most once, and in no later incarnation | Handler runs per call, against its outcome; replayed datagrams | A second run; a run in a later incarnation | A second run; a command marked idempotent; no duplicate check |
| 2. One completion, by the deadline, with its own bytes | Counts, times and all bytes; 250 ms of tolerance, and 2 s under ASan | None, two or a late one; a false `executed` or `not_executed`; a missing or extra resolution | The same three completions; a foreign or damaged response; a refusal after an effect; no deadline timer; another call's answer |
| 3. Slots and credits | Calls that run while no answer can return. On the wire, what a session first sends while a relay holds its datagrams | A limit lower by one | One more slot; no slot limit; no credit limit |
| 4. 1% loss keeps 80% | Alternating periods of 0.25 s in closed loops | | 40% loss |
| R1. One effect | One position per command, on every replica | A reused position; a false `not_executed` | A second application; a repetition without resolution |
| R2. Nothing lost, and linearizable | The hashes, the real-time order, and the replicas' final states | A stale query; a command out of order; a result outside the history; a short final state | Cached queries; a snapshot that loses an update; a commit without a majority; a query without a round |
| R3. A true outcome | `unknown` only at the deadline, and then resolved | An early and an unresolved `unknown` | |
| R4. Refusal before loss | R2 under any loss of state; a shard that lost its primary and a backup refuses, with a reason | A call served after that loss | Members counted by address, which had **no visible effect** |
| R5. No dependence on clocks | R1 to R4 with offset monotonic clocks and jumping wall clocks; log time never decreases | | |
| Recovery, and no failed call in a graceful operation | Health within 20 s of the faults, and successes in intervals without faults | An interval without a success | |
| Streams, idempotent retries, `submit_command` | As 1 and 2; a stream's positions are consecutive | | |
| Payments conserve money | Each shard's total equals that of the confirmed transfers; abandoned ones complete; repetitions move nothing | A forgotten transfer | |

The checker reported every other planted violation. The query without a round escaped two runs, until the tester added read-only clients and a fault that cuts
off a paused primary together with one client. The idempotent command escaped one run, in which it was never repeated. R5 had no planted violation.

## Workloads and faults

Each process has a network namespace. By default it drops 1% of its datagrams, and duplicates, corrupts and reorders others. Scenarios named `plain` have three unreplicated
servers, and `shards` 1 to 10 shards. The clients use `Endpoint`, `Client`, C, Go and Python, with calls of up to 6 MiB, cancellations and sessions that close.
974,000 successful calls had an attachment of 16 KiB or more, and 2,305 idempotent calls ran twice. The best second had 1.8 million successes on two shards with disks, and
1.0 million with busy polling. Storms recreate 300 endpoints, or 3,000 sessions with their own connections, at once.

| Faults | Count |
|---|---|
| SIGKILL, with and without ICMP; SIGTERM; handovers; moves of a replica | 4,333; 1,474; 692; 225 |
| Pauses of servers; pauses and kills of clients | 2,508; 695; 371 |
| Partitions: one-way; two-way; with one client; of a zone; from the store | 1,454; 718; 739; 312; 107 |
| 10 to 60% loss; dropped large datagrams; slow links | 661; 641; 607 |
| Key rotations | 1,342 |
| Directories: restored; wiped; damaged or foreign; wiped after the replica noticed that | 211; 105; 61; 60 |
| etcd: one member; a majority. A lost or restored directory store; `crpc shard recover` with all copies | 56; 56; 22; 66 |
| The loss of a primary and a backup | 8 |

## Finds

All were found by a model tester.

| Defect | State |
|---|---|
| A client with a lower `max_message_bytes` than the replicas' [never resolved its calls](bugs/resolution-exceeds-client-limit.md) | Fixed |
| A small full queue [blocked the client's own search for a shard](bugs/full-queue-blocks-shard-search.md) | Fixed |
| Each shard without a known primary sent 60 requests/s to the seeds. With 6,000 in one thread, 5% of the calls succeeded, and others finished 1.9 s late | Fixed by a growing interval. Deadlines then held, but only 25% succeeded in the first 7 s |
| [Stored responses block a former primary's log](bugs/stored-responses-block-the-log.md) | Known issue |
| [A slow copy never finishes with a small log](bugs/slow-copy-never-finishes.md) | Known issue |
| [A backlog moves to another server in one poll](bugs/backlog-moves-in-one-poll.md), and its calls finish late | Known issue |

It also saw [a backup that lagged by seconds count as healthy](bugs/stuck-backup-counts-as-healthy.md). Three observations have no test of their own:

- Copies between replicas are slow when the round trip varies. With 3 ms of jitter, a rebuild of 48 MiB took 2.5 to 3.5 s instead of 0.3 s. On a host that is short of CPU, a backup stayed behind for
  as long as the load lasted, and a stall of 1.3 s was probably one large command.
- One client thread with 10,000 sessions on separate connections completed 6% of its calls in 12 s of faults.
- A client thread that is offered 400,000 calls/s with mixed timeouts and cancellations can stay overloaded at a quarter of that. Each cancellation scans its session's queue.

## The final check, on 8c0bdd55

It had 8 of 32 vCPUs, beside the whole of CI. The `fast`, `busy` and `storm` runs had priority on them. A *control* repeats a failed run once, with the same seed, alone and with priority.

| Scenario | Calls | Faults | Peak successes/s | Load average | Result |
|---|---|---|---|---|---|
| shards-etcd | 746,972 | 75 | 18,762 | 228 | **failed** |
| shards | 1,016,451 | 48 | 30,608 | 230 | **failed** |
| shards-ext4 | 614,732 | 58 | 17,832 | 243 | passed |
| shards-disk | 980,779 | 70 | 24,682 | 243 | **failed** |
| shards-wild | 307,701 | 60 | 16,708 | 266 | **failed** |
| shards-wild-memory | 341,466 | 84 | 14,228 | 265 | **failed** |
| shards-refusal | 228,089 | 28 | 19,517 | 260 | passed |
| shards-attachments | 40,588 | 49 | 1,567 | 254 | passed |
| shards-bindings | 172,304 | 60 | 7,352 | 252 | passed |
| shards-reads | 91,752 | 114 | 5,256 | 245 | passed |
| shards-store-loss | 195,936 | 73 | 8,840 | 243 | passed |
| shards-expiry | 603,302 | 91 | 31,636 | 236 | passed |
| shards-limits | 254,955 | 64 | 11,299 | 234 | passed |
| shards-direct | 245,147 | 85 | 10,733 | 231 | passed |
| shards-threads | 1,127,313 | 86 | 59,866 | 232 | passed |
| shards-damage | 176,889 | 154 | 6,799 | 230 | passed |
| shards-graceful | 379,883 | 86 | 15,327 | 230 | passed |
| small-message-limit | 2,607,571 | 6 | 498,667 | 228 | passed |
| payments | 69,216 | 139 |  | 223 | passed |
| plain | 514,886 | 73 | 28,591 | 222 | passed |
| plain-attachments | 41,879 | 81 | 2,259 | 213 | passed |
| plain-bindings | 198,314 | 81 | 9,455 | 212 | passed |
| plain-slots | 10,189,035 | 43 | 818,448 | 209 | passed |
| plain-streams | 434,718 | 65 | 21,193 | 207 | passed |
| shards-large | 106,042 | 80 | 4,665 | 208 | passed |
| shards-large, 10 threads | 94,409 | 80 | 4,736 | 207 | passed |
| shards-large, disks | 92,407 | 67 | 4,601 | 207 | passed |
| shards-large, no loss | 105,370 | 95 | 5,393 | 204 | passed |
| shards-fast | 9,547,544 | 24 | 876,698 | 200 | passed |
| shards-fast, disks | 8,431,846 | 31 | 727,847 | 198 | passed |
| plain-fast | 12,943,182 | 24 | 1,344,177 | 195 | passed |
| shards-busy | 201,908 | 85 | 10,826 | 194 | passed |
| plain-busy | 213,991 | 83 | 12,739 | 193 | passed |
| shards-storm | 319,151 | 80 | 19,484 | 194 | passed |
| plain-storm | 369,092 | 48 | 19,250 | 191 | passed |
| plain-attachments (ASan) | 17,395 | 72 | 977 | 97 | passed |
| shards-attachments (ASan) | 20,501 | 81 | 1,077 | 97 | passed |
| shards-limits (ASan) | 72,472 | 55 | 3,368 | 102 | passed |
| shards-large (ASan) | 84,380 | 3 | 3,871 | 101 | **failed** |
| plain-streams (ASan) | 437,520 | 65 | 21,415 | 95 | passed |
| shards, control | 618,106 | 146 | 38,861 | 80 | passed |
| shards-etcd, control | 737,153 | 139 | 38,614 | 93 | passed |
| shards-disk, control | 703,586 | 130 | 34,700 | 95 | passed |
| shards-wild, control | 553,084 | 235 | 25,157 | 89 | passed |
| shards-wild-memory, control | 645,968 | 110 | 22,186 | 81 | passed |

`shards` and `shards-etcd` had completions up to 306 ms late. In `shards-disk`, `shards-wild` and `shards-large` under ASan, a backup did not catch up in time; the last had no control.
In `shards-wild-memory`, one client had no success on two shards for 0.8 s.

Promise 4 had eight more runs, with 9.8 million calls in all. The host's noise explains shares above 1. The two rounds on earlier commits kept 0.81 to 1.97, and 0.91 to 1.07.

| Share of the rate at 1% loss | 1 call in flight | 16 | 1,024 | 256, with nftables and no offload |
|---|---|---|---|---|
| One server | 0.93 | 0.95 | 0.93 | 1.19 |
| One shard | 0.86 | 1.01 | 0.92 | 1.00 |

On the wire, sessions reached 16 of 16 slots with inline calls, 11 of 12 credits with attachments, and 24 of 24 at 1% loss. A default session grew to 337 of its 1,024 slots, and to 2,737
without the slot limit. The first version of this check counted frames, and found 14 for 12 credits: a credit covers a fragment's worth of bytes, which two frames can share.
Attachments through generated stubs and a gateway passed 37,600 calls at boundary sizes and with mutated encodings, against the parser of Protocol Buffers.

### Chaos scenarios

`tests/process/chaos/run --seed 4101 --seconds 20 --jobs 2`, with the Python client, checked 98 million calls under 818 faults. Its checker reported no violation.
`mixed` and `upgrade` used ba855cdc as the earlier build. The release 5dc1139 has another protocol version, and a trial with it failed for that reason.

| Result | Scenarios, with millions of calls and faults |
|---|---|
| Passed | `ledger` 2.4, 50; `mixed` 2.6, 52; `upgrade` 3.6, 26; `shards` 0.8, 69; `shards-offload` 1.2, 71; `shards-on-disk` 0.6, 79; `shard-restarts` 0.9, 81; `api` 5.0, 57; `overload` 10.9, 24; `backlog` 2.6, 72; `hang` 8.3, 10; `expiry` 0.5, 12; `network` 3.0, 36; `rotation` 3.6, 7; `rotation-faults` 3.6, 48; `drain` 6.7, 24 |
| Missed the recovery limit; the control passed | `long-timeouts`, at its start (control 6.8, 57); `routing` 2.4, 36 (7.2, 60); `hang-tasks` 7.5, 4 (9.7, 9) |
| **Missed it in the control too** | `overload-faults` 12.4, 48 (9.8, 36); `overload-drain` 19.6, 12 (13.1, 12) |

The runner does not name the workload that had no success. A developer then read the records of those two controls. In both, the slowest workload of the late client was the one with a single call of up to 4 MB at a time:
it took 6.1 s in `overload-drain`, and in `overload-faults` 23 of 28 calls timed out or were refused as overloaded. That is the symptom of the known issue of [a host that is short of CPU](bugs/hang-recovery-under-cpu-shortage.md).
Streams took up to 4.6 s. The cause was not traced further.
With the library of ba855cdc, the same seed and reserved CPUs, `overload-drain` missed the limit too (13.3, 12), and `overload-faults` passed (18.6, 60). Without the Python client, both passed there
(25.5, 16; 23.3, 54). So the first is no regression, and one run cannot tell whether the second is. Before the last fix, short runs of `api`, `mixed` and `upgrade` passed.

## Reproducers

Of the 46 reproducers of earlier bugs, five drive the removed pairs of the payments example, and cannot run. The others were adapted to mandatory service names. One rule of `record-harness` was
relaxed, because a server that is down now gives `unavailable` too. On 8c0bdd55, 36 of the 41 showed nothing at the first attempt.

| Reproducer | First attempt | Then |
|---|---|---|
| `load-known-incast-250m` | 5.0% drops and 117 timeouts | A [known issue](bugs/slow-link-incast.md) |
| `transfers-delay-many-callers` | A p99 of 6.4 ms, on CPUs that CI shared | Not repeated; see below |
| `host-ring-preempted-producer` | 3 of 3,619 calls were over 20 ms late | Passed on reserved CPUs |
| `host-exit-openssl` | The tester lacked the build for it | Passed |
| `record-harness` | Exit code 1, at a load average of 135. **The cause is unknown,** because the tester kept only three lines of its output | Four more runs passed |

On 029906aa and b3edcec8, `failover-full-slots` failed on shared CPUs and passed on reserved ones, and five attempts failed until their reproducer was adapted.

Four reproducers had failed before without an explanation. Each ran five times with priority, alternating with the release 5dc1139. Bold runs failed.

| Reproducer | 029906aa | The release |
|---|---|---|
| `load-known-response-burst`: successes, at least 30 | 35, 39, 44, 43, 42 | 41, 41, 42, 42, 43 |
| `load-b7-when-all`: lowest median, at least 0.8 | 0.89, 0.85, 0.87, **0.79**, 0.86 | 0.91, **0.72**, 0.93, 0.86, 0.95 |
| `load-known-incast-250m`: % dropped, at most 2; timeouts | 1.9; 0, **2.0; 0**, **2.2; 0**, **3.9; 40**, **2.7; 10** | **3.3; 11**, **3.5; 19**, **3.1; 0**, **3.7; 323**, **2.6; 0** |
| `transfers-delay-many-callers`: p99 in ms, at most 1.5; CPUs shared with builds | **8.3**, **8.7**, 0.28, **4.7**, **4.7** | **71**, **114**, **110**, **101**, **84** |
| The same, on three CPUs of another measurement by mistake | **3.2**, **4.7**, **5.7**, **4.1**, 0.28 | **4.7**, **107**, **155**, **110**, **141** |
| The same, on free CPUs, with b3edcec8 | 1.3, 0.25, 0.23, 1.1, 0.27 | **141**, **131**, **166**, **107**, **1.7** |
| Its control, without the trigger | **4.5**, 0.23, 0.24, **3.5**, 0.23 | |

So the failures of `transfers-delay-many-callers` are the host's: its control fails as well. In the failed run of `load-b7-when-all`, the rate without loss had halved too, and the release's
failure coincided with that mistake. But with a delay of 1 ms, its medians were 0.89 to 0.91 against the release's 0.95 to 0.98, in all five rounds.
Two forgotten processes of the tester used 9% of a core, with priority, on three of the reserved CPUs during all these runs and the final check.

## Runs before the last fix

| Failed runs | Cause |
|---|---|
| 9 | The tester's errors: a slot check that took a callback for the receipt; call id 0; its Python client (2); a backup from before a wipe, which the shard rightly refused; a race that made clients load an old key (2); more connections than `max_connections` (2) |
| 3, 2 and 1 | The searches, the resolutions and the full queue above |
| 4, 4 and 2 | The stored responses (two of them inferred), the small log and the backlog above |
| 2 | Slow copies, at load averages of 82 and 95 |
| 3 | Storms at load averages of 69 to 90, with completions 0.3 to 1.5 s late, mostly while the tester destroyed endpoints. On reserved CPUs the worst was 108 ms |

After the first of these errors the slot check was replaced. A call that fails as `authentication_failed` during a rotation under faults became a note, because the tester does not wait for `crpc_key_connections`.
The runs with planted violations are not counted.

| Commit | Scenario | Runs | Calls | Faults | Failed |
|---|---|---|---|---|---|
| ba855cdc | payments | 1 | 45,174 | 112 |  |
|  | plain | 1 | 414,204 | 26 | 1 |
|  | plain (ASan) | 1 | 237,345 | 69 |  |
|  | plain-attachments | 1 | 33,283 | 42 |  |
|  | plain-attachments (ASan) | 1 | 29,965 | 60 |  |
|  | plain-bindings | 2 | 264,891 | 94 | 1 |
|  | plain-busy | 1 | 77,872 | 42 | 1 |
|  | plain-fast | 16 | 52,570,641 | 40 | 1 |
|  | plain-slots | 2 | 7,332,707 | 65 |  |
|  | plain-storm | 1 | 181,099 | 25 |  |
|  | rejoin | 9 | 274,366 | 750 |  |
|  | shards | 3 | 1,494,611 | 177 | 1 |
|  | shards (ASan) | 1 | 195,764 | 77 |  |
|  | shards-attachments | 3 | 137,249 | 273 |  |
|  | shards-attachments (ASan) | 1 | 35,075 | 34 |  |
|  | shards-bindings | 3 | 583,524 | 309 | 1 |
|  | shards-busy | 1 | 206,665 | 79 | 1 |
|  | shards-disk | 3 | 3,317,321 | 459 | 2 |
|  | shards-etcd | 1 | 974,797 | 164 |  |
|  | shards-ext4 | 1 | 758,130 | 121 |  |
|  | shards-fast | 2 | 29,479,609 | 35 |  |
|  | shards-reads | 1 | 94,698 | 131 |  |
|  | shards-refusal | 1 | 328,846 | 29 |  |
|  | shards-storm | 9 | 542,493 | 68 | 3 |
|  | shards-wild | 2 | 821,062 | 192 | 1 |
|  | shards-wild-memory | 1 | 600,312 | 114 |  |
| 029906aa | loss | 6 | 21,086,329 | 0 |  |
|  | loss-nft | 2 | 7,728,883 | 0 |  |
|  | payments | 1 | 44,569 | 141 |  |
|  | plain | 1 | 604,621 | 86 |  |
|  | shards | 2 | 1,655,776 | 349 |  |
|  | shards-attachments | 13 | 420,620 | 643 | 3 |
|  | shards-bindings | 1 | 198,746 | 117 |  |
|  | shards-connection-limit | 1 | 716,967 | 54 | 1 |
|  | shards-direct | 1 | 297,098 | 78 |  |
|  | shards-disk | 1 | 938,805 | 171 |  |
|  | shards-etcd | 1 | 423,889 | 190 |  |
|  | shards-expiry | 1 | 640,467 | 108 |  |
|  | shards-limits | 1 | 241,449 | 72 | 1 |
|  | shards-queues | 1 | 1,402,391 | 80 | 1 |
|  | shards-server-limits | 4 | 1,882,115 | 156 | 1 |
|  | shards-store-loss | 2 | 389,738 | 215 |  |
|  | shards-storm | 1 | 280,735 | 76 | 1 |
|  | shards-threads | 1 | 898,155 | 81 |  |
|  | shards-wild | 1 | 689,268 | 184 |  |
|  | small-message-limit | 2 | 2,308,930 | 12 | 1 |
| 9f74eda9 | shards-damage | 2 | 360,899 | 332 |  |
|  | shards-fast | 5 | 59,301,881 | 121 |  |
|  | shards-limits | 1 | 204,729 | 86 |  |
|  | shards-storm | 1 | 64,689 | 0 |  |
|  | small-message-limit | 2 | 4,323,776 | 12 |  |
| b3edcec8 | payments | 4 | 197,153 | 425 |  |
|  | plain | 1 | 404,549 | 57 |  |
|  | plain-attachments | 4 | 118,118 | 194 |  |
|  | plain-bindings | 3 | 453,859 | 194 |  |
|  | plain-streams | 3 | 1,173,643 | 202 |  |
|  | shards | 4 | 1,741,678 | 251 |  |
|  | shards-attachments | 1 | 32,650 | 63 |  |
|  | shards-bindings | 5 | 804,287 | 433 |  |
|  | shards-damage | 1 | 166,345 | 127 |  |
|  | shards-direct | 1 | 275,584 | 51 |  |
|  | shards-disk | 1 | 512,912 | 47 |  |
|  | shards-expiry | 1 | 552,384 | 64 |  |
|  | shards-graceful | 2 | 691,089 | 180 |  |
|  | shards-limits | 1 | 205,247 | 72 |  |
|  | shards-reads | 2 | 165,390 | 222 |  |
|  | shards-store-loss | 2 | 295,372 | 128 |  |
|  | shards-wild | 3 | 1,517,235 | 369 |  |
|  | shards-wild-memory | 1 | 631,958 | 88 |  |
| 26bbbae7 | loss | 6 | 12,932,952 | 0 |  |
|  | loss-nft | 2 | 3,221,803 | 0 |  |
|  | plain-storm | 5 | 782,292 | 128 | 2 |
|  | plain-streams (ASan) | 1 | 388,121 | 59 |  |
|  | shards-connection-limit | 1 | 570,309 | 80 | 1 |
|  | shards-direct (ASan) | 1 | 137,507 | 46 |  |
|  | shards-expiry (ASan) | 1 | 153,003 | 56 |  |
|  | shards-fast | 2 | 19,257,135 | 71 |  |
|  | shards-limits (ASan) | 1 | 108,836 | 42 |  |
|  | shards-queues | 1 | 1,151,625 | 101 |  |
|  | shards-store-loss (ASan) | 1 | 83,575 | 81 |  |
|  | shards-storm | 1 | 325,400 | 68 |  |
|  | shards-threads (ASan) | 1 | 180,393 | 81 |  |
| 64052a14 | payments | 1 | 42,750 | 43 |  |
|  | plain-attachments | 2 | 59,618 | 103 |  |
|  | plain-bindings | 3 | 454,468 | 164 |  |
|  | plain-streams | 1 | 352,337 | 34 |  |
|  | shards | 4 | 1,875,478 | 185 |  |
|  | shards-attachments | 1 | 32,730 | 97 |  |
|  | shards-bindings | 4 | 676,110 | 366 |  |
|  | shards-damage | 1 | 115,679 | 65 |  |
|  | shards-direct | 5 | 1,154,536 | 296 |  |
|  | shards-disk | 3 | 1,630,427 | 159 | 1 |
|  | shards-etcd | 2 | 1,026,717 | 98 |  |
|  | shards-expiry | 3 | 1,507,691 | 327 |  |
|  | shards-limits | 6 | 1,229,018 | 142 | 3 |
|  | shards-reads | 2 | 172,192 | 128 |  |
|  | shards-store-loss | 2 | 283,184 | 149 |  |
|  | shards-wild | 1 | 492,307 | 130 |  |
|  | shards-wild-memory | 2 | 1,106,301 | 238 |  |
| 9135fda3 | plain-fast | 5 | 15,585,839 | 51 | 1 |
|  | shards-large | 6 | 529,035 | 312 |  |

## Not checked

- Power loss and full disks, separate machines, IPv6, DNS, NAT, and etcd with TLS or from a backup.
- Clocks that run at different rates, and rolled-back snapshots of whole disks, which are a known issue.
- `crpc shard recover` with a real loss, and the stop of a replica that is not deterministic.
- Credits of large responses, and a default session at its 1,024 slots. The wire check used insecure, unreplicated endpoints.
- Promise 4 for fan-outs beyond one reproducer, and on a fleet.
- More than 1.8 million calls/s or 10 shards, and runs of over a minute. On the final commit, shards reached 0.88 million calls/s.
- The cryptography, TSan, and the bindings under sanitizers.
