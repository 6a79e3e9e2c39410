# Fault checks on real processes

The simulation shares the library's code and has no kernel, threads or signals. The guarantees also need a
check from outside: `tests/chaos`, whose relay and checker were written from `docs/protocol.md` and the
ledger's message layouts.

## Options

Only the chosen options were built.

| Problem | Rejected | Chosen |
|---|---|---|
| Observe datagrams | A packet capture needs privileges, and 100 million calls carry 55 GB. | A relay that decrypts and audits as it forwards, and writes 48 bytes per call |
| Deadlines on a loaded machine | A fixed tolerance must exceed the worst scheduling delay. | 20 ms plus measured delays; a seeded bug was reported at 44 ms |
| 60 KB per machine | In one round, each server needs a sketch per client as large as that client's set of unknown outcomes: about 300 KB for 600 clients. | Two rounds: 38 KB per client (400 servers, 5,000 unknown outcomes) and 13 KB per server (800 clients), on synthetic records |

## Long runs

Each is `tests/chaos/run --seed 2 --faults 1000`: 213 SIGKILL, 213 SIGTERM, 213 SIGSTOP, 121 two-way and 240
one-way partitions, over loopback on a shared 32-vCPU virtual machine. None had a violation.

| Commit | Further flags | Cores | Time | Calls | Unknown outcomes | Worst lateness, less delays / raw |
|---|---|---|---|---|---|---|
| 9fcb258 | `--sessions 16 --gap-seconds 0.3` | 8 | 337 s | 208,770,888 | 118,711 | 2.0 / 596 ms |
| 3009157 | `--sessions 16 --gap-seconds 0.6 --congestion-control timely` | 5 | 490 s | 157,892,828 | 131,072 | 5.5 / 595 ms |
| 3009157 | | 3 | 308 s | 28,383,854 | 33,896 | 0.05 / 595 ms |

The first audited 114,970,712 datagrams, and verified 134,605,842 of 136,332,559 confirmed updates by a later
balance, 743,607 of them after a restart of the primary. 587 of its 445,176 expired deadlines were unmeasured.

A run at 7953247 failed after 66 faults: a paused client resumed 10 ms before its SIGCONT was due and exited
with 0, in the second in which the shell that had started the run exited. That suggests a signal from outside
the test. The guess of SIGHUP to an orphaned process group was not confirmed: no server logged a key reload.

## Seeded bugs

One short run each, with `--congestion-control none` (the repeated run: `timely`).

| Bug | Result |
|---|---|
| Credit limit ignored | `credits_exceeded`, 81,245 times |
| No deadline for transmitted calls | `missed_deadline`, 344 times |
| A restarted primary discards the snapshot | `wrong_balance`, 11,249 times |
| Reply to the wrong sequence | a client exits with 1, before the checker runs |
| No duplicate check | 60 s without progress, before the checker runs |
| Refusal is not sticky | **missed** at first; then `false_resolution`, 166 times |

Late copies at random delays did not expose the last bug, probably because the packet window or the slot's
next call rejects them. The relay now delivers dropped requests directly after their CANCEL.

## What it found

The first runs ended in 60 s without progress. It looked like a hang, but a frame trace showed one datagram
per 5 to 10 ms on an idle path: the congestion controller took jitter for a queue. Without the relay,
`--faults jitter-us=300` gave under 30 fragmented calls/s, mostly 2 to 5, against 1,985 without control.
Three small changes each lowered the Jain index of the incast tests from 0.94-0.97:

| Change | Jain index | Collapse |
|---|---|---|
| Only heavy loss counts as an overflow | 0.09-0.13 | remains |
| 200 us more delay target for small windows | 0.13-0.55 | fixed |
| A base round-trip time of at least 200 us | 0.38-0.43 | fixed |

Commit 49816e7 fixed it instead. The unchanged short run then passed 9 of 9 times on two loaded cores.

## Strictness against 5f3382d

A model's review of every removed or changed line in `tests`, `docs/guarantees.md` and `docs/security.md`, up to bd37e32. The model wrote none of those changes.
"Restored" means that the old check is back, as an expected failure with a README row where the library fails it.

| File | Verdict | Reason |
|---|---|---|
| `simulation/call_history.cc`: retired keys | Weaker; restored | The excuse for a clock jump hid [a regression](bugs/new-call-uses-old-connection.md). |
| `simulation/call_history.cc`, `cluster.cc`, `fault_injector.cc`: deadlines | Old check wrong; otherwise stricter | It expected a thread to [see a jump in a poll that had already run](bugs/simulated-clock-jump.md). Only stalls and jumps are subtracted now. |
| `simulation/queue_checker.cc`: returned calls | **Still weaker** | A seed continues after [this known issue](bugs/uncounted-queued-calls.md), which is counted as `known_issue`: 55 admissions in 30,000 seeds. Two expected failures apply the old rule, to calls and to bytes. |
| `simulation/queue_checker.cc`: empty requests | Old check wrong | It required the refusal of a call that adds no byte, so a dead server blocked calls to others. Such a refusal is now a violation, and the call limit applies. |
| `simulation/run_seed.cc` | **Wider** by one case | A [successor that a second handshake replaces](bugs/late-hello-replaces-its-own-connection.md) is exempt from `max_connections` too, although no HELLO names it. Each exemption still needs its own handshake, and the bound of twice the limit is unchanged. |
| Other files of `simulation`, `mutation` | Stricter | Slots, lost connections, resolutions and failed lookups |
| `chaos/scenarios.py`, `api`, `api_cluster.py` | Weaker; restored | `hang` has the released workload and 5 s. The added workload with the longer limits is `hang-tasks`. `hang` [failed once](bugs/hang-recovery-under-cpu-shortage.md). |
| Other files of `chaos` | Stricter | Expiry, stream statuses and linearizability |
| `core/progress_test.cc` | Weaker; restored | The [upload that outlasts a dropped key](bugs/dropped-key-starts-handler.md) |
| `core/credit_test.cc` | Weaker; restored | Its key change had been altered to avoid that same regression. Two other tests drop `on_resolution`, because a call with it no longer abandons its pull. |
| `control/memory_test.cc` | As strict | Both assertions of the old `RefusalsDoNotSustain...` are expected failures with their workload and limits. |
| `path/naming_test.cc` | Old check wrong; case added | It required a call to [an unverified server](bugs/failed-lookup.md). The first connection after a failed lookup is tested again, with a service name. |
| `layouts/layout_test.cc` | Old check wrong | It accepted types that [sent their padding](bugs/message-padding.md). Their values are still checked. |
| `network` | As strict | One handshake more per parallel connection, each counted. Every bulk call must succeed. |
| `calls/payments_simulation_test.cc` | **Still weaker** with the default `start_delay` | The released workloads run unchanged only without that delay. With it, the seeds divide the crash steps, no torn write is required, and a failover spares its shard from crashes after 900 attempts. `RestartedFrontend...` waits 1 s for the first start. |
| `ledger/replication_test.cc` | Same assertion, other fault | `LookupDoesNotShow...` restarts the primary instead of killing it, because a backup without a primary now refuses lookups. |
| `bindings`, other files of `ledger`, `pool`, `runtime`, `control/transfer_test.cc`, other files of `calls` and `core` | As strict or stricter | |
| `docs/security.md` | Weaker; restored | Three promises had exceptions: [diversion](bugs/two-way-diversion.md), step 2 of a rotation, and incomplete requests. |
| `docs/guarantees.md` | Stricter; one phrase restored | "usually by a few round trips" |

Tests that are newer than the release:

| Test | Verdict | Now |
|---|---|---|
| `ShortTransfersOfManyConnections...` and the precondition for hundreds of connections | Limits lowered after a failure; restored | All three failing cases are expected failures at 350. |
| `SlowHandlersDoNotMakeTheRateOscillate`, and the two guards of 2ef64a3 | Removed; restored | Expected failures with their limits. One showed that [1% loss alone collapses sparse connections](bugs/many-clients-below-capacity.md). |
| Abandoned connections | Workload changed after a failure; restored | One entry again. The three tests that fail with it are expected failures, and also run with five. |
| `FewClientsWithLargeResponses...`, `LongResponsesKeepTheGoodput...`, `KnownIssueDeferredCongestion`, `SecondRotation...` | As strict | Expected failures with the original limits |

Each of these tests failed with its fix reverted in a scratch copy:

| Commit | Tests |
|---|---|
| b32aeb6 | `SessionWithAStaleAddressHasItsOwnSeries` |
| c6d90bc | `StaleAddressDoesNotNameTheSeriesOfAnUnnamedServer`, `OldestMessagesLeaveSpaceForSmallCalls` |
| f07ee1c | `LongResponsesKeepTheGoodput`: 58 calls/s against a limit of 850 |
| 629a874 | `ReplyWithAnEarlierDatagramIsNotHeld`, with both seeds |
