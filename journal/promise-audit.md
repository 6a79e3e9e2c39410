# Promise audit

The authors of the library also wrote its tests. A model that wrote neither listed the promises of the README
and the manual, recorded new runs, and reviewed the changed fault tests. All verdicts are model-labelled.
The runs used loopback on a shared 32-vCPU AMD EPYC virtual machine. The [audit of protocol 2](#audit-of-protocol-2) has the latest
verdicts, and the [last section](#repeat-after-the-last-fixes) the latest runs.

## Records

| Record | Run | Calls |
|---|---|---|
| Chaos | `tests/chaos/run --gap-seconds 0.3 --sessions 8`: seed 8301 with 400 faults before the fixes below, seed 8302 with 170 after them | 90.6M |
| Restart | Ten SIGTERM restarts of a 2-thread server under 30,000 calls/s and bulk calls; twice each at 0% and 1% loss | 959k |
| Rotation | Three steps and an invalid file by SIGHUP at 1% loss, with a client process per key list; twice | 481k |
| Simulation | `crpc-simulate` with the tightened checks, seeds 1 to 200,000 | |

A separate script compared the histories of Restart and Rotation with the execution logs.

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| A handler runs at most once, and never in a later life of its server | Chaos: 109 lives, 28,761 late copies | Held |
| Every call finishes once, with its own intact response or an error | Chaos | Held |
| It finishes by its deadline, unless its thread cannot run | Chaos: 179,017 deadlines, at most 1.5 ms late; 322 unmeasured | Held |
| `executed`, `not_executed` and resolutions are true; each `unknown` gets a resolution | Chaos: 41,891 unknown outcomes | Held |
| A session stays within its slots and credits | Chaos: credit limit reached 146,580 times; Simulation | Held in these records, but **not for calls that end during a transfer**; fixed below |
| Overload queues or refuses, and loses nothing | Chaos: 83,655 `queue_full`; Simulation for server limits | Held |
| No confirmed replicated update is lost or repeated | Chaos: 58.6M updates verified | Held |
| 1% loss costs under 20% | The next section | **Missed for pipelined replicated calls**, then fixed |
| A drained restart leaves no unknown outcome | Restart: none; the only error was `server_draining` | Held |
| Rotation fails no call; an invalid file changes nothing; the old key stops working | Rotation; a running client's keys only in `RotationTest` | Held |
| No repeated nonce, visible payload, amplification or datagram above the MTU; recovery after faults | Simulation | Held |
| Forgery, replay, downgrade and floods change nothing; keys reach no log | Existing security tests only | Passed |
| Limits, option ranges, threads, buffer lifetimes, no allocation, silent idle connections | Existing tests only | Passed |
| A key file reads the same however it was saved | Nine variants accepted; an empty file refused by name | Held |
| The demo and the tests need no privileges; no process outlives the demo | Clean clone, packages present, Ctrl-C, tests on two cores (one skipped) | Held |
| Speed figures and the 0.8 ms batch delay | | Not audited |

## Loss

Rate at 1% injected loss over the loss-free rate, in alternating runs of 0.8 s with `--busy-poll`.

| Workload (endpoints x depth) | Loss-free calls/s | Ratios |
|---|---|---|
| Inline, 1 x 1 | 67k | 1.03, 0.91, 0.97, 0.88 |
| Inline, 4 x 32 | 1.1M | 0.98, 0.98, 0.99, 0.98 |
| `reorder=0.01,delay-us=20,jitter-us=10`, 1 x 1 | 15k | 0.96, 0.94, 0.95, 0.96 |
| The same, 4 x 32 | 820k | 1.01, 0.98, 0.97, 0.87 |
| Worker pool, 4 x 32 | 39k | 1.07, 1.05, 1.00, 0.95 |
| Replicated, 1 x 1 | 27k | 0.90, 0.87, 1.07, 0.95 |
| Replicated, 4 x 32 | 770k | 1.03, 0.80, 0.81, 0.89 |
| The same, 3 s | 790k | 0.91, 0.88, **0.74**, **0.74**, 0.96, 0.81 |

Nine further rounds of the last workload gave medians of 803k without loss and 613k with it, or **0.76**. Loss
at the backup alone gave 776k, at the primary alone 644k, and at the client alone 636k. The first guess, a
stalled replication link, was therefore wrong: the cost arises between client and primary.

The cause was the score that stops the server from holding replies for deferred handlers. Each variant below
alternated with the unchanged code, in eight rounds of 0.7 s. The figures are medians.

| Variant | Loss-free | 1% loss | Ratio | Ratio of the unchanged code |
|---|---|---|---|---|
| No score | 891k | 795k | 0.89 | 0.73 |
| No score, and a hold of 100 us | 936k | 827k | 0.88 | 0.73 |
| No penalty for a hold that a datagram ends early | 850k | 662k | 0.78 | 0.80 |
| No score for replies of PENDING alone, up to a batch delay of 100 us | 905k | 845k | 0.93 | 0.79 |

The last was chosen, and its worst round kept 0.85. Without any score, slow handlers would delay the final
answers of a busy server by a whole batch delay. In five further rounds each, the worst ratios were 0.90 for
replicated 1 x 1, 0.85 for replicated 4 x 32 and 0.98 for the worker pool. Chaos seed 8303, with 120 faults and
24.5M calls, then found no violation.

## Defects found in review

Neither broke at-most-once execution. Each now has a test that failed before its fix.

- A held reply hid PENDING, so the client counted an ignored early pull as lost. 300 deferred responses of
  10 KB on a loss-free path gave 1,792 retransmitted fragments and shrank the window by a quarter. Such a
  reply is no longer held.
- After a handler called `start_drain`, batched admission still ran further calls of its datagram.

## Credits of calls that end during a transfer

The review also noted that a CANCEL has no answer of its own, so an older answer could pass for one. `CreditTest`
later reproduced four cases. In each, the session counted no shared credit in use while fragments were in flight,
which breaks promise 3.

| Call | Answer that freed its credits |
|---|---|
| Abandoned while pulling | A delayed PENDING |
| The same | A delayed copy of fragment 0, which freed the slot too |
| Abandoned after an early pull | Fragment 0, ahead of the other fragments |
| Refused while pushing | The REFUSAL of its first fragment |

The last two need no reordering, against the first guess. The simulation had allowed all four. It now counts the
fragments of an abandoned pull or a refused push until their echo, and the old behaviour fails 494 of 20,000 seeds.

A frame that acknowledges CANCEL was considered, but the echo already proves that earlier packets were answered or
lost. So such a call records the latest packet number, and keeps its slot and credits until that is echoed. The
completion is not delayed; the slot returns about one round trip later.

## Cost of a cancellation

Each cancellation scanned the session's queues: 500,000 of them had not finished after 120 s. Binary search does not
apply, because the ids of a `Client` are not ordered, and a permanent index would cost every call an insertion. The
index is therefore built by the first cancellation that misses the slots, extended by later ones, and freed with its
last call. The same test now takes 0.25 s. A call that is not in the index still costs a scan of the slots.

Small calls on the virtual network took 2,427.0 instructions each under callgrind before this change, the credit fix and the
check of the dialled server, and 2,429.5 after all three; they were not measured apart. Seven alternating loopback runs
were too noisy to show a difference: 3.0M to 5.3M calls/s for both versions.

## Changed fault tests

| Change or allowance | Verdict |
|---|---|
| A call abandoned while pulling returned its slot and credits at once | Tightened. The earlier behaviour now fails seed 4. |
| Any misrouted datagram excused a lost connection | Tightened: misrouted client data does so only beside loss or delay. Obeying a RESET at once now fails seed 565. |
| An early timeout; an `executed` timeout | Legitimate. The first must be `not_executed`, and the second needs a handler's answer. |
| PENDING returns the credits of a request; only fragment 0 answers a call | Legitimate. PENDING proves delivery, and the second rule is stricter. |
| One oversized request in an empty queue; refusals under a small memory budget or a retired key | Legitimate, and documented. |
| A HELLO with a changed source, or a twice reflected control datagram, excuses a lost connection | Legitimate, but broad: it covers the rest of the seed, and waives the destination's MTU. The extra recovery time fell from 30 s to 2 s. |
| `FrameClient` waits 20 us longer | As strict. It is the documented hold in virtual time, and an unexpected answer has longer to appear. |
| `ResetNeedsKeyAndUnansweredPacket` waits 1 ms before the valid RESET | As strict. Each forgery must still count as dropped, and the new assertion excludes a delayed effect. |

## Check at 650df66

Another model that wrote none of the code repeated the chaos run once, at 650df66. Its verdicts are
model-labelled. Promise 4 was not measured again.

    tests/chaos/run --seed 94117 --faults 1000 --sessions 16 --gap-seconds 0.3 --min-calls 100000000

The checker found no violation in 166,857,093 calls under 1,000 faults.

| Promise | Evidence |
|---|---|
| 1 | 162,899,326 handler runs, 184 server lives, 40,157 late copies |
| 2 | 445,982 deadlines, at most 2.4 ms late (553 ms with the delays that the checker excuses); 640 unmeasured |
| 3 | Credit limit reached 269,763 times and slot limit 19,654,411 times; 141,226 `queue_full` |

A review of two changes found no defect. The open point about CANCEL was not examined again.

- c3bac84 reserves congestion window for bulk. Each new fragment still needs a credit, which
  `count_sendable_fragments` checks independently of the window.
- e5d7c36 sends the rest of a truncated batch earlier. Connection validation, the window and call admission
  still apply. Neither change touches duplicate detection, deadlines or completion.

## Audit at 71653b0

A further model that wrote none of the library listed the promises again, reviewed every change since 1dc138b, and
recorded the runs [below](#results-of-protocol-1). It proposed the fix for the fourth defect below.
The verdicts are model-labelled. "Peak" stands for the three reduced records of 60 machines, and "Whole" for the whole one.

| Promise | Evidence | Verdict |
|---|---|---|
| A handler runs at most once | Simulation, Chaos, Peak (598M runs), Whole | Held |
| Never in a later life of its server | Simulation, Chaos (186 lives), Whole (312 lives) | Held |
| Only on the dialled server | Simulation and `RoutingTest`; no real run misrouted | Held |
| One completion, with its own intact response | All four; a test of awaitables | **Broken for some coroutine types**, then fixed |
| By the deadline, unless the thread cannot run | Chaos: 443,741 deadlines, 303 unmeasured; 60 machines: 957,714 | Held |
| `executed`, `not_executed` and resolutions are true | All four | Held |
| Slots and credits | Simulation, Chaos, Whole | **Broken after a lost connection**, then fixed |
| A call that ends during a transfer keeps its credits | Simulation only | Held |
| Overload queues or refuses, and loses nothing | Chaos and Whole: 153,369 `queue_full` | Held |
| 1% loss costs under 20% | Peak: 100%, 99%, 97%; see below | **Broken for lost replies beside stalls**, then fixed |
| No confirmed replicated update is lost or repeated | Chaos; Whole, with four primaries whose backups shared their machines | Held |
| A drained restart leaves no unknown outcome | Peak: 32 restarts, 24 of them at once; the only error was `server_draining` | Held |
| Sessions reconnect by themselves | Peak: all 864 pairs had a success in the last 1.3 s of each run | Held |
| Any legal `idle_timeout` works on a short path | A directed test | **Broken at 100 ms**, then fixed |
| No repeated nonce, visible payload, amplification or datagram above the MTU | Simulation | Held |
| Bulk keeps about 2 MB/s under delay without overflow | Peak: about 0.75 MB/s per transfer | **Not met** on saturated machines; the cause was not determined |
| Forgery, replay, downgrade, rotation, key files, limits, threads, buffer lifetimes, silent idle connections, the tools | The 413 existing tests only | Passed |
| Speed figures, the batch delay, installation and the demo | | Not audited |

### Defects

Each was reproduced, and now has a regression test. The first three came from reading, and no fault test had caught them.

| Defect | Reproduction | Fix |
|---|---|---|
| An awaitable borrowed its response until `await_resume`. A coroutine type with an executor calls that after the buffer has been reused. | The call "first" returned "other", the response of the next call. | 458aac1 |
| Stalls postponed the first probe, and only a lost request shortened the delay again. | With a 25 ms stall every 250 ms and a 0.5 ms round trip, 1% loss of replies alone kept 65% of the rate. It now keeps 99%. | a2d912f |
| That delay reached 64 ms, and a call may leave at half of the `idle_timeout`. | At 100 ms, one lost datagram gave `session_reset` and `unknown`. | a2d912f |
| A timer ended a retiring connection, and its successor spent the credits in the same poll, before the failed calls completed. | Seed 295498 at 249f0eb, alone in a million: 16 fragments on 15 credits. | 80de5b3 |

A library change shifts every seed, so a pass after the last fix proves little by itself. With only that fix applied, the
seed's trace was identical up to the loss of the connection, and then passed.

Reading found no defect in the handshake's address binding, the held credits, the worker pool's batches, the packed
last fragments or `LargeBlockPool`. The shared clock reading can only make a deadline earlier, by about 2 us. Loss
beside reordering or jitter was suspected too, but kept at least 93% in 72 simulated cases.

### Changed tests

All are at least as strict. Bugs were seeded into a copy at 249f0eb, with 40,000 seeds each.

| Change | Evidence |
|---|---|
| The simulation counts abandoned and refused fragments | Not holding their credits fails 1,004 seeds. |
| A misrouted datagram excuses nothing without a changed source; the MTU is always checked | Each new allowance implies an old one. Accepting any server's WELCOME fails 118 seeds, and any server's RESET 3. |
| Two RESET tests forge the source address | One fails if a RESET is obeyed at once, and the other if its source is ignored. No seed catches the first bug any more, so that test is its only guard. |
| `SlowLink` replaces the deep-queue incast test | It allows 2% drops instead of 10% and needs more goodput. The old test still passes. |
| The burst of foreign traffic starts earlier and lasts longer | Both versions pass, and only the new one fails without the fix. |

### A false alarm of the relay

The first whole record had one `credits_exceeded`: 17 shared credits of 16. The audit had just changed the relay to skip
packets that the network overtook, because a late pull can outlive its credits. Skipping late *pushes* was a mistake. The
relay then missed the echo of a delayed original, and charged its needless retransmission.

A relay that printed its last events caught 22 more cases at a higher load. 19 traces showed exactly that sequence, and the
other three were the next frame after one of them. With the original rule for pushes restored, 17.4M datagrams gave no
case, against 33 in 32.5M before. The whole run was then repeated with the same load and fault schedule. Only late pulls
are skipped now, and the run on one machine had no late packet.

### Loss on one machine

One run of `bench/run loss --cpus 4-15`, without its nftables case, **missed the 80% bound for three workloads**. Its
rates did not follow the loss: `sparse` kept 63% at 0.1% loss and 93% at 10%. As a control, the same processes kept
running while an nftables rule switched 1% loss every 0.7 s, for 20 pairs of 0.4 s. With offload, that rule drops whole trains.

| Workload | `bench/run`: median (worst pair) | Switched: total (worst pair) | Worst of two loss-free intervals | Switched, no offload: total |
|---|---|---|---|---|
| 1 x 1 | 96% (83%) | | | |
| 4 x 32 | 105% (94%) | | | |
| `dense` | 101% (**77%**) | 93% (70%) | 75% | 97% |
| `sparse` | **63%** (**62%**) | 98% (81%) | 65% | 102% |
| `fleet` | 103% (**63%**) | 101% (48%) | 40% | 97% |

The loss-free rate alone varied by a factor of 1.7 to 4.5 within a run. The promise therefore holds on average, and this
machine cannot show it for every pair.

### Altered records

| Record | One call was | Violation |
|---|---|---|
| Peak | logged twice; removed from the log | `ran_twice`; `execution_mismatch` |
| Whole | of unknown outcome, and moved to the next life's log | `ran_in_later_life` |
| Whole | logged twice; reported as `not_executed`; given another CRC | `ran_twice`; `not_executed_but_ran`; `wrong_bytes` |
| Whole | completed late; twice; never | `missed_deadline`; `finished_twice`; `never_finished` |

Not covered: credits and later lives on separate machines at peak load or after a server's power loss, and replication
between separate machines.

## Results of protocol 1

These runs are of commit 71653b0. A model that did not write the library made them, and the verdicts are
model-labelled. None found a violation.

### One machine

| Command, on 12 vCPUs of an AMD EPYC virtual machine | Coverage |
|---|---|
| `crpc-simulate --seed-count 1000000 --jobs 12` | 168 million calls |
| `tests/chaos/run --seed 227042 --faults 1000 --sessions 16 --gap-seconds 0.3 --min-calls 100000000` | 276 million calls, 186 server lives, 122,101 unknown outcomes. The credit limit was reached 256,513 times. Lateness was at most 3.6 ms. |

Lateness is the time from a deadline to the completion, less the time for which the process could not run.

### 60 machines

24 servers and 36 clients each had a one-core virtual machine, at MTU 1,500 with 1% loss each way. Their
[network](../docs/fleet.md) is much slower than a datacenter's. Peak load is `--depth 16 --sessions 8`, about
2.2 million calls/s in total. The [checker's manual](../tests/process/chaos/README.md#separate-machines) has the commands, and
what a reduced record cannot show.

| Load | Record | Faults | Calls | Unknown outcomes | Lateness |
|---|---|---|---|---|---|
| Peak; 5 s timeouts | Reduced | Loss on and off; drained restarts of 8 servers, then of all | 227M | 0 | No timeout |
| Peak with 4 MiB transfers; 1 and 4 s timeouts | Reduced | SIGKILL, power loss and pauses of both sides; one-way and two-way partitions; three restarts of all servers | 236M | 213,930 | 1.1 ms |
| The same; 1 and 30 s timeouts | Reduced | A pause, one-way partitions, a restart of all servers | 138M | 46,286 | 2.9 ms |
| 17,000 calls/s of 32 B to 30 KB, and transfers | Whole | SIGKILL and drains of servers, power loss of clients, pauses, partitions; 11 restarts of all servers | 1.46M | 57,324 | 2.3 ms |

Parts of the last three runs added 2% duplication and 2% reordering.

- **Credits and later lives.** In the whole record the credit limit was reached 117,268 times. Of 30,058 calls that
  stayed `unknown`, 764 ran, each in the life to which it was sent.
- **Recovery.** After all servers were killed at peak load, every client's calls to a server succeeded again within
  1.4 s of that server's start.
- **Transfers are slow beside saturating small calls.** 4 MiB took a median of 5 to 6.4 s. With a 4 s timeout, 71 of
  1,035 transfers succeeded and 899 timed out. With 30 s, none of 310 timed out.
- **The checks can fail.** Nine altered copies of these records, each with one wrong call, were all rejected.

## Audit of protocol 2

Earlier records had at most two faults at a time, no NAT or MTU change, and only the ledger's clients. A model that wrote
none of protocol 2 therefore wrote `tests/audit` (now part of [the chaos harness](chaos-harness.md)) on the public C++ and Python APIs. It also made the
three fixes below, which [another model reviewed](#repeat-after-the-last-fixes). All verdicts are model-labelled.

### Records

`tests/audit/run SCENARIO --rounds N` at adb4234, three scenarios at a time on 8 heavily contended vCPUs.

| Scenario | Rounds | Calls | Unknown outcomes | Confirmed credits | Longest recovery | Violations |
|---|---|---|---|---|---|---|
| `faults` | 6 | 8.2M | 74,084 | 697k | 4.2 s | None |
| `long-timeouts` | 4 | 5.6M | 6,035 | 476k | 1.2 s | None |
| `overload` | 2 | 15.1M | 6,191 | 438k | 2.8 s | None |
| `overload-faults` | 6 | 18.3M | 16,094 | 619k | 3.6 s | **45 `missed_deadline`** |
| `termination` | 5 | 7.3M | 40 | 378k | 1.7 s | None |
| `rotation-faults` | 4 | 5.0M | 46,360 | 320k | 1.8 s | None |
| `network` | 4 | 6.0M | 0 | 561k | 0.9 s | None |
| `rotation` | 5 | 8.6M | 0 | 797k | 1.2 s | None |
| `drain` | 5 | 7.7M | 0 | 885k | 1.1 s | None |

23M calls of the two overload scenarios were local `queue_full` refusals. At the same commit,
`tests/chaos/run --seed 4234 --faults 120 --sessions 8 --gap-seconds 0.3` found no violation in 10.0M calls.

The 45 calls finished up to 278 ms late, against the checker's bound of 250 ms. All belong to one `Endpoint`, whose thread ran
for about 4 ms in every 130 ms. The submission times show that it was descheduled twice between two polls, and that the
second poll completed the calls. That is the documented exception. The checker does not measure scheduling delays, so it cannot
excuse them; its bound is unchanged.

After a further change to congestion control, all nine scenarios ran again at 25e4661, for one or two rounds each. Their
32.3M calls had no violation.

### Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| At most once, only on the dialled server, never in a later incarnation; a pinned session stays | All records. The audit knows the transmission time of sampled calls only, and the chaos relay that of all | Held |
| One completion with its own intact response, in every calling style, also on close and destruction | All records | Held |
| By the deadline, or at the thread's next poll | All records; chaos measured 38,717 deadlines | **Broken for a retrying session after a pause**, then fixed |
| Executions, resolutions and the table of statuses are true, also through retries and a gateway | All records | Held |
| Slots and credits | Deferred handlers; chaos reached the credit limit 76,440 times | Held |
| Overload queues or refuses, loses nothing, and ends | `overload`: every unknown outcome but a gateway's was resolved | Held |
| No transfer starves | Latencies of `network` | **Broken in two places**, then fixed; see also the open point |
| 1% loss costs under 20% | Below | Held in 23 of 24 runs |
| No confirmed replicated update is lost or repeated; SIGTERM is safe in any order | 5.2M credits were linearizable | Held |
| MTU changes, NAT rebinding and key rotation fail no call | `network`, `rotation` | Held |
| A drained restart leaves no unknown outcome | `drain`. Beside pauses and partitions, `termination` had 40; a drain stops waiting for a silent client | Held |
| Sessions reconnect by themselves | Every workload, after every round | Held |
| Metadata, error codes and the caller's identity arrive intact | All audit records | Held |
| Server memory stays within its limit; idle processes hold nothing | Gauges, sampled every 5 ms and at the end | Held |
| Memory safety | 5.4M calls under ASan with assertions, before the last two fixes. Those runs missed deadline and recovery bounds | No report |
| Forgery, replay, permissions, DNS changes, fork, thread rules, buffer lifetimes, option ranges, the C API, stubs, a ledger that lost both copies | Left to the existing tests | Not audited |
| Speed figures, the recovery times of the manual, fairness under overload, installation | | Not audited |

For loss, a separate echo client switched 1% loss in both directions every 200 ms, for 2.4 s per run at MTU 1,500. In the run that
missed the bound, the loss-free rate was itself a quarter of the usual one, which suggests contention for the CPUs.

| Endpoints x depth, size | Loss-free calls/s | Ratios |
|---|---|---|
| 1 x 1, 32 B | 70k to 81k | 1.01, 0.97, 0.97, 0.97, 0.98, 0.94 |
| 4 x 32, 32 B | 0.8M to 3.6M | 1.01, 0.96, **0.78**, 1.00, 0.97, 0.96 |
| 4 x 1,024, 32 B | 13M to 20M | 0.95, 0.95, 0.94, 0.90, 0.94, 1.00 |
| 4 x 64, 32 to 512 B | 1.9M to 2.9M | 1.01, 0.97, 0.93, 0.97, 0.96, 0.95 |

### Defects

None gave a wrong answer. Each has a test that failed before its fix.

| Defect | How it showed | Fix and test |
|---|---|---|
| A session's queue served large requests strictly by priority, and before small calls. Lower priorities starved, and with one slot so did small calls. | `network` passed, but a call of under 40 KB took 9 s, while 4 MiB took at most 1.4 s. The first guess, the MTU search, was wrong: `record_timing` put the wait before the first transmission. | 17d527e gives every eighth such slot to the oldest call. No call of the next run took over 1.3 s. `StarvationTest` |
| At `max_response_memory_bytes`, smaller responses took every freed byte. | Under ASan one transfer stayed unfinished, as `executed`, for its client's whole lifetime. Reading suggested this cause, and a directed test reproduced it. | 6b06e53 reserves room for the oldest waiting response. `StarvationTest` |
| A retrying session counted `resolution_timeout` from the poll that noticed the deadline. | The greatest lateness kept matching the audit's 200 ms resolution timeout. | f0ce207 counts from the deadline. `RetryTest.PauseDoesNotExtendTheResolutionTimeout` |

Open: while small calls overloaded the servers' processors, transfers of up to 4 MiB with timeouts of at most 2 s hardly ever
succeeded (1 to 4 of about 600 per workload in 15 s). They failed explicitly, which is all that is promised. The cause was not determined.

The first recovery check was wrong. It required a success while the overload continued, and while the client cancelled its own
transfers. Both now stop with the other faults.

### The checker can fail

| Seeded bug, in `faults` | Result |
|---|---|
| A refusal is forgotten | `not_executed_but_ran`, `repeated_update` |
| A response goes to the wrong sequence | `wrong_bytes` |
| A deadline is not tracked; the slot limit or a pin is ignored | `missed_deadline`; `slots_exceeded`; `pinned_session_moved` |
| The primary confirms before its backup | `lost_update` |
| A credit leaks; an outcome is sent only once | The idle client holds resources |
| No duplicate check | The server crashed before the record could be checked |

Eight records with one altered byte each were rejected too, among them by `ran_twice`, `ran_in_later_incarnation`,
`ran_on_other_server`, `finished_twice` and `never_finished`.

### Changed tests

| Change | Verdict |
|---|---|
| The Python fault test delays responses by 500 us | As strict. The delay makes the required unknown outcomes certain, and no assertion or other fault is relaxed. The first version is not in the history, so this rests on the present code. |
| The test of closing at exit counts only confirmed connections | As strict. It first requires a count of 1, and a client cannot close a connection that it never adopted. |
| tests/chaos ends the backup with SIGQUIT | Necessary, but **weaker**: the expected exit code, 1, is also that of an exception. It now requires the final statistics too. |

### Compatibility with 1249c1d

Its eight examples, its README program and the code blocks of its manual compile unchanged against adb4234, and run. Its key files
load. Either version's client gets `incompatible_peer` from the other's server within 32 ms, with one or four threads, with a key or
insecure. The ledger lost only `--backup`, `--congestion-control swift` and the JSON member `counters.server_sessions`, which the
changelog lists.

## Repeat after the last fixes

A model that wrote neither the library nor these tests repeated the runs and reviewed the remaining changes. All verdicts are
model-labelled. The runs used up to 16 vCPUs beside other work, at a load average of about 100. 1c84bca adds the POLL fix 2ccdaca
to the library of ff8136a. Each command ran once.

| Commit | Command | Calls | Result |
|---|---|---|---|
| ff8136a | `tests/audit/run SCENARIO`, all nine, two rounds each | 124M, of which 47M `queue_full` | No violation; recovery within 3.4 s |
| 1c84bca | The same | 101M, of which 36M `queue_full` | No violation; recovery within 3.7 s |
| ff8136a | `tests/chaos/run --seed 110827 --faults 150 --sessions 8 --gap-seconds 0.3` | 10.4M | No violation; all 42,733 deadlines measured |
| 1c84bca | The same with `--seed 111342` | 8.4M | No violation; all 51,977 deadlines measured |
| ff8136a | `crpc-simulate`, seeds 7,000,001 to 7,600,000, with assertions | 149M | No safety violation; **seed 7440914 failed** |
| 1c84bca | `crpc-simulate --seed 7600001 --seed-count 200000`, with assertions | 49M | No failure; seed 7440914 still fails |

At this load the chaos checker excused up to 487 ms of lateness as measured delay, so these runs say little about its 20 ms bound.

### Open defects

Neither gives a wrong answer.

| Defect | Evidence | With default options |
|---|---|---|
| A connection expires under a call if its PTO exceeds the server's `idle_timeout`. No keepalive is scheduled while a probe timer runs. | Seed 7440914: overload raised the probe interval to about 225 ms, against an `idle_timeout` of 169 ms. After a tail loss the call ended as `session_reset`, `unknown`. | The `idle_timeout` is 60 s. Fixed in 074d7f7. |
| The reservation of 6b06e53 causes head-of-line blocking between servers. While partial responses of silent servers leave no room for the oldest waiting response, no later large response starts. | Simulated with a limit of 500 KB: a paused server held 200 KB, and 450 KB waited. A response of 20 KB from a healthy server then took 30 s, until those calls timed out. | It needs over 240 MiB of stalled responses. Fixed in 638a4c6. |

Reading found no defect in 17d527e, f0ce207 or 2ccdaca. In 325387e, a batch whose last sequence belongs to a pushed request
has no last submit time, which turns the client's batch delay off for one batch.

### Review of changed checks

| Change | Verdict |
|---|---|
| The delay monitor continues after a thread exits | **Weaker** in one case. It excused the thread's whole last sleep, including deadlines that the old monitor checked. It now excuses only the time since the thread was last seen asleep; `chaos_delay_monitor` failed before that fix. |
| Simulation: `max_connections` | **Weaker** than needed. Any predecessor id raised the bound, also across restarts. Only connections of the running incarnation do so now, though still after they have closed. |
| Simulation: credits | Follows the byte ranges of protocol 2. After the MTU shrinks, it still counts pushes in the connection's largest fragment size, and so undercounts them. |
| Simulation: amplification | It lost the timing condition, but keeps the bound: one reply of at most the same size per datagram. |
| Simulation: deferred calls, full queue, drain, HELLO source; the relay's limits | Accepted. Each exception covers only documented behaviour or a new fault. |
| Audit: overload and cancellations stop before recovery is required | Accepted, because only explicit failures are promised during overload. The first version is not in the history. The audit now requires no goodput during overload. |
| Audit: `drain` accepts `server_restarted` | As strict. It must be `not_executed`, which is an `undocumented_result` on any session that is not pinned. |
| `count_calls` waits for the first success | Accepted. Both sides of each ratio wait, and its tests pass without the wait on seeds 1 to 12. |
| `RepeatedStallsCauseFewResends` lost its lower bound and its warm-up | Stricter on resends, but **it no longer showed that a stall outlasts the PTO**. It now requires probes. |

## Check of b2d8b1d to 5b9bdea

A model that wrote none of these library changes reviewed them and repeated the runs. All verdicts are model-labelled. The
congestion controller's arithmetic was read only in part, and promise 4 was not measured. Each run had six or seven vCPUs of a
shared machine. The audit ran two rounds per scenario. The chaos command was:

    tests/chaos/run --seed SEED --faults 1000 --sessions 16 --gap-seconds 0.3 --min-calls 100000000

| Commit | Run | Calls | Result |
|---|---|---|---|
| 808f788 | Audit, all nine scenarios | 195M, of which 76M `queue_full` | No violation |
| 69c50cf | Audit, `faults` and `overload-faults`, C++ processes under ASan and UBSan | 5.8M | No violation or report |
| e874062 | Audit, all nine | 160M, of which 55M `queue_full` | No violation |
| e874062 | `crpc-simulate --seed 62000001 --seed-count 100000`, with assertions | | No failure |
| e874062 | Chaos, seed 431472 | 69M | No violation, but **failed `--min-calls`** |
| f1c03b8 | Chaos, the same seed on idle vCPUs | 179M | Passed |
| 5b9bdea | Chaos, seed 898563 | 174M | Passed; 465,987 deadlines reached, at most 2.0 ms late beyond measured delays |
| 5b9bdea | Audit, all nine | 235M, of which 84M `queue_full` | No violation; recovery within 3.3 s |
| 5b9bdea | `tests/mutation/run` | | All 22 seeded bugs caught |
| 5b9bdea | The [compatibility checks](#compatibility-with-1249c1d) | | All pass; `incompatible_peer` within 25 ms |

The run that fell short shared its vCPUs with clang-tidy. In runs of 45 faults, 808f788 and f1c03b8 made 3.0M and 2.8M calls on those
vCPUs, and 7.9M and 8.2M on idle ones, so the library had not become slower.

One run of `faults` under TSan, shortly after 69c50cf, had no report in 1.5M calls. TSan cannot map the 4 TiB record, so that
build mapped a sixteenth of it.

The audit now also checks `max_deferred_calls` and `max_response_memory_bytes`. A seeded bug in either limit fails `overload-faults`.

### Defects

| Defect | Evidence | State |
|---|---|---|
| A pull that waited for its turn and then yielded its memory stopped asking for that turn. If the server's one resume message was lost, it timed out on an idle link. | Found by reading. A directed simulation failed 6 of 8 seeds, and none before 638a4c6. Over 3,000 seeds with random partitions did not show it. | Fixed in cf14f9d |
| With over 16 due connections, overdue calls did not finish at the next poll. | **This review, the audit and the chaos runs missed it**; their clients call three servers. The [fleet run](fleet.md) found it. A simulation with 10 to 79 servers then failed 52 of 60 seeds, and none after the fix, also under ASan with callbacks that cancel, close and change keys. | Fixed in 5b9bdea. The scan runs at most once per millisecond. |
| When a method's response size estimate expires, every call runs until the first response renews it. | With exhausted memory, 5 responses were discarded in 5 s for an inline handler, but 27 for one that defers for 100 ms. | Open. Each ends as `response_too_large` and `executed`, so no promise is broken. |

### Changed checks

| Change | Verdict |
|---|---|
| The amplification check takes the smallest sufficient cause | As strict: still one reply of at most the same size per datagram. |
| The set-up of the forgery and POLL tests; the limits of two tests of shares | As strict: the assertions are unchanged. |
| Seed 581871 is no longer a test; `FallingMtuTest` has a `give_up_timeout` of 100 ms instead of 10; four overload tests have other loads or durations | They hide no failure: each earlier version passed on the library after its change. |
| An MTU search may take 67 probes instead of 54 | Follows the added confirmations. |
| The spin test between long waits allows 1 us instead of 0.5, and omits the 200 us case | **Weaker**, as part of a trade-off in [idle spinning](idle-spinning.md). It checks no promise. |
| `OverflowShrinksABudgetThatOwnBurstsInflated` was removed in 4f1bd4e | Not rerun. |
