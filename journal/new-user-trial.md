# A trial as a new user

A model tester built and operated a service from the README, `docs/` and the installed headers' comments alone, to find what the authors' tests cannot:
missing steps, and monitoring that misleads.

## The trial

A seat reservation service had Protocol Buffers stubs, two shards, data directories and three etcd members, all on loopback of a busy machine. C++, Go and Python
clients with their own keys made about 3,000 calls/s together. `Reserve` and `Release` decline if they run twice, and each change gets the next sequence number
of its show. The audit requires each number exactly once in the clients' histories, and their replay to equal the final state.

| Step | Result |
|---|---|
| Rotating the replicas' and three callers' keys, a rolling restart, three killed primaries, replacing a machine, a transfer, killing a whole shard | 39,788 changes, no violation, and no failure other than a taken seat. The slowest call took 375 ms |
| Recovering a shard from one disk; deleting the records in etcd, then `create` and `recover`; killing etcd | The same audit passes |
| Recovering from three empty replicas, in an earlier run | The tool warns that all data is lost, and the audit reports 7 violations. So the audit can fail |
| A trace context from the interceptor, which the server required | Works in C++, C, Go and Python. Spans equal calls |
| A query that sleeps for 30 ms | `crpc stats --slow-calls` names it, with `handler=30122` |
| Balancing from Go and Python over four servers, one of them 10 ms slower | The slow one gets under 3% of the calls. A drain fails none |
| A program for 0.1.0 with `find_package(crpc 0.1)` | It configures. The changelog has a step for each of its three compile errors and for its narrowed method id. Mixed versions fail as `incompatible_peer` |
| Versions | 0.2.0 in C, Go, Python, pkg-config and `crpc --version` |

Not tried: TLS to etcd, systemd, Kubernetes, a running Prometheus, and a Go module proxy. Go's Protocol Buffers module was Debian's.

## Long polls looked like faults

When calls stall, a sharded session asks the backups for a newer epoch, and they defer the answer for 200 ms. Those requests counted as calls like any other:

- After one call of 30 ms at the primary, the two healthy backups had a mean latency of 201 ms, and the primary 0.7 ms. The documented query for finding a slow server names the backups.
- After an outage of one shard, 508 of the client's 512 slow calls were these requests, so the application's records were gone.
- A backup that crashed during a poll raised `calls_unknown` by 2 in the simulator. That triggers the alert which asks for a reconciliation.

They are now left out of those three, and still count in `calls_failed` and in the series per method. Leaving out all reserved methods was the alternative, but a slow
`OpenConnection` or `Consensus` call does explain a delay. The change adds two comparisons to the completion of a call; their cost was not measured.
Tests: `LongPollsCountAsNoLatency` and `LongPollOfACrashedBackupIsNoUnknownOutcome`, which failed before.

## Three alert rules were wrong

`promtool check rules` only parses them. `tests/monitoring/alerts_test.yml` now evaluates them, and its three cases failed before.

| Situation | Before | Cause |
|---|---|---|
| All replicas of a shard are down | No alert | `max(...) == 0` of no series is empty. The new rule uses `up`, for targets that exported an epoch within a day |
| etcd answers, but has lost the records, so no takeover works | No alert | The rule used `store_errors_total`, which stayed 0 while `has_store_error` was 1 |
| An empty replica joins a shard beyond epoch 5, or a recovery adds 1,000 epochs | A false `CrpcFrequentTakeovers` | It took the `delta` of each replica's epoch. It now counts the changes of the shard's highest epoch |

## Corrected in the docs

- `go mod tidy` removed the requirement that the previous command had added, so `go install` of the plugin failed in a new module.
- The C program did not start from a private prefix. No page named the environment variables.
- The deployment page said that your own service takes the ledger's place, but not that its flags and signals are the ledger's own. It had no key rotation.
- `HttpEndpoint` is not in `<crpc/crpc.h>`, whose comment claimed the whole API. `format_slow_calls` takes the statistics, not the list of calls.
- `crpc stats --service seats` is refused, because a replica states `seats/0-of-2`.
- Commands that wait behind a slow query can show that time as `commit`.
- The sample of a server interceptor refused `crpc ping` and `crpc stats`.
- Python's `open_session` takes several addresses as text with commas, but not as a list.

## Left as it is

When one of the balanced servers was killed, two calls of each client ended as `unknown` after 2 s, although their method was declared idempotent and two other
servers answered. Such a call is repeated only once its connection ends, which a server that stays down does not cause before the deadline. The docs now say so.
Repeating it once the server counts as down would be better.

`crpc-ledger` has no `--version`, and the record of a slow outgoing call has its method's id but no name.
