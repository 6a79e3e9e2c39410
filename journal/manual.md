# The docs as a manual

## The problem

The docs had grown by one sentence for each fix, so many sections were a transcript of the code's conditions. A model
reader who went through them as a newcomer found three kinds of trouble:

- **Rules without a purpose.** "An overloaded link" had four rules with about ten thresholds, such as "four timeouts per
  late connection, and at most 64", but a reader could not predict one outcome from them.
- **Several topics on one page.** The user guide explained `fork`, OpenSSL's initialization and group commits before
  typed methods. The operations page held service names, metrics, latency diagnosis and error statuses.
- **Known issues without advice.** Most rows said neither what a user could do nor where the cause is explained.

## Options

| Option | Outcome |
|---|---|
| Keep every threshold, and expand each into whole sentences | Rejected. It lengthens the pages, and each threshold is a second copy of a constant that no test compares with the code. |
| Move the thresholds to one reference page | Rejected, for the second reason. |
| **State the rules and an example; keep a number only if a user can observe it or must plan for it** | Chosen. |

A limit such as "a policer drops up to 30%" therefore stayed, and a mechanism such as "the bisection confirms the
current size again after each failed step" went. The wire format, the promises and the reference tables are complete.
`git show ba855cdc:docs/architecture.md` and `git show ba855cdc:docs/protocol.md` have the earlier text, with all
thresholds of that commit.

## Result

| Words | Before | After |
|---|---|---|
| `docs/`, without the two pages of measurements | 44,030 | 41,266 |
| Architecture | 4,396 | 3,027 |
| Protocol | 7,593 | 6,404 |
| User guide | 3,263 | 2,221 |
| Operations | 4,445 | 1,208 |
| README | 1,880 | 1,872 |
| Changelog | 1,648 | 1,104 |

The user guide and the operations page shrank mostly by moving topics to four new pages: lifetimes, testing, metrics and
troubleshooting. The total fell by only 6%, because whole sentences and stated purposes took back much of what the
thresholds had freed.

The README's comparison with TCP and gRPC repeated figures of the performance page, and became a link. The disk's
latencies are only in [their entry](disk-format.md). The upgrade steps for commits before 5dc1139 are in that commit's
changelog.

## Claims that were wrong

Option ranges were compared with the validation code, metric names with the output of `crpc stats`, and flags with the
help texts. A script also searched the sources for each identifier that the docs name.

| The docs or a header said | The code |
|---|---|
| Only `credentials` and `listen` are required | A `service_name` is required too. |
| During a restart, calls wait for the new server until their deadlines | They fail after `failure_timeout`, unless they set `wait_for_ready`. The `crpc` tool and the ledger set it, which hides the difference. |
| New connections use the first key | They use the first of eight that the server has. |
| `kUnavailable` means that the handler refused | It also means that the server is down. |
| Nothing | A replica needs a `max_message_bytes` of 2 MiB or more. |
| `--congestion-control` selects the congestion control | It has no effect, and exists for older scripts. It had none in 5dc1139 either, which accepted only the default's name. |

## A trial of the new text

A model tester built the README's examples against an installed tree, ran the counter on three processes, and killed its
primary: 340 calls gave the value 340, with a pause of 70 ms. It then tried about 50 statements on failover, retries,
redirects, overload, streams, metrics and key rotation, most of them in `crpc::testing`. It found no product bug.

| Found by a model tester | Correction |
|---|---|
| No page named the headers of `Replica` and `ShardedSession`, or said that `start` returns | Added |
| `call` with a callback but no options, and a stream's `write` of a `ByteView`, do not compile | Both are stated |
| Four option tables were not in declaration order, which designated initializers need | Reordered, and the docs test now compares the order |
| "A retrying session repeats them" during a restart | It gave up after 1.2 s of a timeout of 10 s. With `wait_for_ready` it outlasted a restart of 3 s |
| "After 1 s without calls, the client stops probing" | Not while a call is unresolved: it still failed calls at once after 5 s |
| The search for the right service takes "up to 250 ms" | It took 288 ms |
| Consecutive losses delay calls by "up to about 15 ms" | That is the figure at 1% loss. At the 6% of the known issue's test, the slowest of 30 waves took 20, 31 and 39 ms on three seeds, with 6 ms on the wire |
| The troubleshooting page had no cause of `unavailable` or `wrong_service` for a replica | Added |
| A rollback goes unnoticed "if" it resembles a power loss | The earlier "only if" is restored |
| The protocol had lost the spacing of refused and paused transfers, the PTO's bound by `idle_timeout_ms`, and the use of the retry delay and of purpose 2 | Restored. The encoding of metadata and the unit of TIMING had always been missing |

One surprise is documented and not changed: an idempotent call with `record_timing` does not move to another address
when its server is down. It ended as `unknown` after 2 s, where the same call without timing succeeded after 315 ms.

### The remedies for known issues

Each ran on a varied copy of its issue's test, in virtual time. The figures are from one seed unless a row has more.

| Remedy | Without | With |
|---|---|---|
| Callbacks under 3 us, for 20,000 queued calls | 144 ms late at 10 us | 6 ms at 2.9 us, and 4 ms at 2 us. About 18,000 calls end early as `queue_full`, because all callbacks cannot run at one instant |
| More threads or fewer connections, after a pause of 100 ms | 96% fail from the eighth second to the 25th. Without a pause, none fails | None fails with two threads, or with a tenth of the connections. Both also recover from a pause of 1 s |
| The same after a restart; failures in the seventh second | 96% | None with a tenth of the connections. 91% with two threads, and 5.5% with four or eight, so the README now prefers fewer connections |
| `wait_for_ready`, or a longer `failure_timeout`; two seeds | 1 and 0 calls are `unavailable` at 250 ms, and 52 and 47 at 50 ms | None at 1 s, and none at 50 ms with `wait_for_ready` |
| A timeout of 308 ms in the slow incast; three seeds | 32% fail at 100 ms | 6 to 9 calls fail in the first second, and none in the next |
| A timeout of 5 ms; six seeds | Up to 1.1 in 10,000 fail at 2 ms | None at 5 or 20 ms |

On real processes, a shard on three restored copies of its directories refused calls until `crpc shard recover`.
`FirstRecordInARestoredEtcdSnapshotCreatesNoShard` covers the `etcdctl` snapshot. "Do not oversubscribe the CPUs" was not
confirmed, because that bug has no deterministic test, and was removed.

### A second cut

`docs/`, without the pages of measurements, went from 41,508 to 39,660 words. About 1,550 of those words only moved, to
READMEs beside the code: the class tables, the ledger's output formats and the consensus simulator. The architecture's
section on memory was merged into the configuration page, which had repeated it. These mechanisms left the manual:

- The server sees only the latency of a deferred method. So that it does not refuse calls that are merely slow, it limits
  only the connections that get slow answers, and raises the limit if even the fastest calls exceed it.
- With thousands of queued calls, new ones may overtake them. A [preempted submitter](bugs/preempted-submitter.md) delays
  no other until `ring_bytes` of further calls have followed.
- A client's backlog beyond its heap reserve goes to [a separate mapping](backlog-memory.md).
- A stream sends ahead only what its recent rate carries in an eighth of `timeout`, plus 1 MiB and one message, so that
  many streams can share a link.
