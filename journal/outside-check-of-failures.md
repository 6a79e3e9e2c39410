# An outside check of restores, failing servers and overloaded links

A model tester that wrote none of the code ran a4ea04cd as a user, on real processes, with one network namespace for each. The machine had a load average
of 100 to 140 on 32 cores, so times are rough. The programs are not in the repository.

## Replicated shards

The promises, the service and the checkers are those of [the first check](replication-check.md). The checkers again caught all 13 planted violations. Each run had disks and three etcd members.

| Run | Faults | Calls | Violations |
|---|---|---|---|
| Two runs that draw from all faults | 130 | 1,454,327 | 0 |
| Mostly crashes of two or three replicas, old or empty disks, and drains | 57 | 694,263 | 0 |
| Rolling restarts with SIGTERM | 38 | 316,302 | 0 |
| `crpc-ledger` at 1% loss, with duplicates and reordering | 36 | 899,901 | 0 |

The rolling restarts had three gaps over 100 ms: 226, 163 and 108 ms. No call with a timeout of 1 s or more failed. The client with 20 ms had 11,328 timeouts and refusals,
against 2,282 in a control without faults, which had no such gap. The longest gap with the death of an etcd member and the primary was 1.9 s.

## Restores

| Event | Result |
|---|---|
| Three directories restored with `tar`, over the originals, from paused replicas, from a stop with SIGQUIT, or without their `marker`; two directories restored | Refused until `recover` |
| Directories restored together with an etcd snapshot or a directory store; etcd's own directories rolled back | Refused until `recover` |
| Crash of all replicas, six in a row, or together with etcd; `chown`, `chmod` and a rename; 100 s idle and then a crash | No operator needed, nothing lost |
| etcd defragmented; each member restarted in turn; one paused, emptied or replaced; a stale member returning first | No operator needed, nothing lost |

The commands of [Deployment](../docs/deployment.md) ran as printed. Snapshots of block devices were not tried.

## Plain servers

Servers logged each execution, and six C++ clients and one C client each completion. A third checker, which caught five planted violations, compared them.
It found no repeated execution of a method that is not idempotent, no false outcome, no damaged message and no completion more than 250 ms late, or 1.25 s in a retrying session.

- Three servers, with plain, balanced and retrying sessions: 90% refusals, 85% loss, a one-way partition, a pause, crashes, a hung handler, and a name that resolves late and then moves.
- Messages of 1 MiB on an overloaded link of 200 Mbit/s, beside paused clients, and with 12 MiB of server memory. Every executed call got its response, some as a resolution.
- Fan-outs to 16 servers at 1% loss: 104,112 calls, each executed once.

## Found by a model tester

| Trigger | Effect |
|---|---|
| Four clients download 1 MiB, and three send and receive 1 MiB, on a link that is overloaded in the server's outbound direction. Timeouts are 2 s. | In 9 of 9 runs of 30 s, one or two of the three had no success for 8 to 26 s, and got `server_overloaded` instead. One had 10 successes, and an identical client 121. |
| One of a server's two threads hangs, and a balanced session's connection is on it | In 2 of 2 runs the session avoided that server for 22 s, until the other server died, although its second thread served. |
| `open_session` gets a list of addresses with commas, as a sharded session takes | The error says that an IPv6 address needs brackets. |

The first guess for the starvation was the memory limit, but it occurs with 12, 24 and 512 MiB alike. With only uploads, only calls that are large both ways, or uploads beside
downloads, no client waited over 2.6 s. The cause was not traced.
