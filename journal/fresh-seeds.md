# Fresh seeds and a fresh clone

The aim was a million fresh seeds of each simulator after the last fix. **The whole-stack simulator did not reach it:** a million take an hour of 32 cores.
All runs had assertions, and no seed ran twice. 0c496dbc has the library code of 8c0bdd55.

| Commit | Plain | `--routing` | `--replication` | Consensus |
|---|---|---|---|---|
| ba855cdc | 100,000 | 50,000 | 109,100: **2 failed** | 1,000,000 |
| 029906aa | | | 224,100 | 1,000,000: **1 failed** |
| 329a8e98 | 100,000: **2 failed** | 50,000 | 114,900 | 1,000,000: **1 failed** |
| 9135fda3 | 400,000: **1 failed** | 150,000 | | 250,000 |
| 0c496dbc | 1,000,000 | 497,000: **2 failed** | 130,000 | 1,000,000 |

| Seed | Simulator | Finding | State |
|---|---|---|---|
| 400020696 | Replication | A call failed as overloaded after the recovery | Fixed |
| 402242273 | Replication | Replicas stopped during the creation, and the shard stayed down | Fixed |
| 402729064 | Consensus | A shard did not become healthy | Fixed |
| 404441423 | Consensus | An entry was lost after a rollback of the store, under [the first rule for moves](restored-backups.md) | Fixed by b8d175b7 |
| 403516036 | Plain | [A cancellation left answers on the server](bugs/cancellation-hides-watermark.md) | Fixed |
| 403528337, 405113845 | Plain | [Two errors of the checker](bugs/cancellation-hides-watermark.md#two-false-alarms-in-the-same-runs) | Corrected, and model-reviewed |
| 407864523, 408169377 | Routing | [Two calls failed as `redirected`](bugs/redirect-after-outage.md) | Fixed later |

The control and fleet simulators score scenarios, and had no such run.

## The README's commands

In a fresh clone of ce4a4cb6, on a machine that already had the packages, `scripts/demo` ended with a clean audit and a gap of 94 ms, and `scripts/test` passed 2,565 tests.

At 835e7337 the suite ran unprivileged on two cores, in 8 minutes. One test failed, because another socket took the ephemeral port that it had chosen for a replica. The fixtures now use ports below that range.
