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
