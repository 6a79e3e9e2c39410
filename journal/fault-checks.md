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
