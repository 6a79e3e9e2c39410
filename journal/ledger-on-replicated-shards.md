# The ledger on replicated shards

## Problem

The ledger's pair had fixed roles and no arbiter. It never took over, and a process that restarted without its flag could confirm updates on a new
ledger. Guards against that (a start delay, leases, polls of the peer) had five known issues of their own. The pair, its guards and their tests were deleted first,
and the ledger became a `StateMachine`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The command | 19 bytes: what changes the balance, and what the response repeats. Prepare verifies the request, and Respond writes the padding | Whole requests, 272 bytes on average |
| A lookup | A query, so the backups never see it | Lookups on backups, which needed leases |
| The digest on SIGUSR1 | Updated by each command, and recomputed from the balances while a snapshot is read. The final line scans the table | A scan on the log thread, which stops the shard for as long |
| A full execution log | The replica exits | Refusing the call: the others have applied it |
| `--slow-fraction` | Refused with `--cluster` | `submit_command` from a worker, whose outcome a takeover leaves unknown |

None of the rejected options was built or measured.

## The chaos scenarios

A replica finds its shard by its own address, so a relay cannot stand in front of it. Each replica therefore gets a network namespace, and nftables
drops packets at the receiver, where the sender sees no error. The check needs only the clients' histories and the replicas' final digests.

**A wrong expectation.** The first `shards-on-disk` emptied one disk, and let another replica restart before the rebuild had finished. On seed 3 the shard then
refused calls for good. Two disks were intact, but a cold start needs all three directories, because any one may be outdated. The
refusal is the specified behaviour, so the scenario now holds back restarts until an emptied disk is rebuilt. It still overlaps them with an outdated disk.

Before that change, seeds 1 to 3 of `shards` and 1 and 2 of `shards-on-disk` passed, with 30M calls and 674 faults. Seed 3 passed after it.

**A wrong assumption.** A stopped replica reports the role `failed`, so the first version exited with 1 after every SIGTERM. The rolling-restart test caught it.

## HTTP probes

`HttpEndpoint` uses Boost.Beast, which adds no run-time dependency; cpp-httplib would have added a shared library and a blocked thread for each connection. It has
no read timeout. Instead the 65th connection closes the oldest, so one rule bounds descriptors and keeps idle connections from blocking a probe.
