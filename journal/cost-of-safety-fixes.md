# What the fixes of rollbacks, recoveries and restores cost

363c3cb2 against 9217fc52, alternately, on a virtual machine with 32 vCPUs of an AMD EPYC. Each cell has the median of three runs of 3 s, and the worst in brackets.

| `bench/run` case | Figure | Before | After |
|---|---|---|---|
| `replicated/full`, 5M calls/s | p50, ms | 1.23 (1.29) | 1.29 (1.70) |
| | p99, ms | 2.49 (3.05) | 3.34 (8.00) |
| `replicated/disks --rate 100000`, 1.2M calls/s | p50, ms | 2.88 (2.95) | 3.74 (4.06) |
| | p99, ms | 8.32 (8.91) | 11.3 (14.3) |
| `takeover/kill` | Gap, ms | 85 (86) | 87 (90) |
| `replicated/idle`, three runs of 1 s in each round | p50, us | 66 (82) | 75 (79) |

No call failed in these runs.

**With disks, latency rose by about a third,** and the ranges do not overlap. It was not profiled. The suspects are the marker that each group now renews, and the file with the commit position.
Both make a loss detectable or a recovery safer, so they stay.

**In memory the result is open.** The p99 was higher in all three pairs above. An earlier series at ce74cfe0, with runs of 2 s, had the opposite: 5.11 (14.8) ms before and 4.98 (5.64) after.
A third series was discarded, because its vCPUs waited for the host for 36 to 169 s per run, and both versions failed most calls. One client core made 1.72M calls/s before and 1.75M at ce74cfe0.

The short loss, isolation, incast, overload and recovery benchmarks were not repeated. The tests in virtual time that cover them pass.

## The regressions, measured again

Variants took turns of 100 ms within a run, at 1.2M and 4M calls/s with data directories on ext4 without a journal. Cells are the p50 in ms.

| The next marker is created | 1.2M | 1.2M | 4M |
|---|---|---|---|
| After the sync, as above | 3.07 | 2.98 | 4.99 |
| **Between the start of the writeback and the sync** | 2.81 | 2.92 | 4.60 |
| On a third thread | 2.84 | | 5.30 |
| Never, as a bound | 2.68 | 2.68 | 4.64 |

So the marker costs 7 to 13%, not a third, and the overlap wins back 2 to 8%. It applies to groups of several operations, because an idle lane has time after its sync. The rename still precedes each write, so the same copies are detected.
Part of the cost is ext4's search for an inode that was not freed recently. Omitting the `commit` file changed nothing: 2.00 against 2.02 ms on another host.

The other two differences did not repeat in five alternating pairs with 363c3cb2. An idle call took 88 (92) us against 86 (96), and the p99 in memory was 2.56 (3.34) ms against 2.33 (3.44).

## Checks

- A million fresh seeds of `crpc-simulate-consensus`, from 700,000,000, pass at fa153025. They had 6.7M takeovers and 347,604 recoveries.
- Five model testers read the fixes and tried to break them. They found 17 bugs, nearly all regressions, and each has a file in [bugs/](bugs/README.md). [One](bugs/large-results-refuse-small-commands.md) is still open.
  The last four came from the fixes of the first ones, so the latest changes to [a session's cluster](bugs/later-session-leaves-its-seeds-cluster.md) deserve another attempt.

## Leads

Each was seen once or only read.

- Of two pipelined queries that both hang, only the running one is refused. The other then hangs the next primary.
- Under faults, connection handles rose from 16 to 74 with only two killed clients, and their records stayed above 100 MB.
- If a later session's seeds have no address yet, it trusts every replica that an earlier session knew, and could follow another cluster at one of their addresses.
- A client that mixes small and large calls has a share of the server's memory for each kind.
- Registering a method that so far only `submit_command` used prevents a rollback to a release that applies it correctly.
