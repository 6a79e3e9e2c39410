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
| `--congestion-control` selects the congestion control | It has no effect, and exists for older scripts. |

The behavioural claims that the rewrite only reworded were not tested again.
