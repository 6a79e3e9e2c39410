# Fault tests excused more than the documents do

**Found by** a model review of the history. Each check below had been relaxed after a failure, or lost in a merge of two harnesses.

| Check | What it missed | Now | Its own test |
|---|---|---|---|
| `hang` | Deferred calls, cancellations and hung stream handlers | All three run during the hang, in the scenario now named `hang-tasks`. The reduced workload is `hang` again. | |
| `drain`, and every other API scenario | A stream could break with any status | Only the scenario's statuses, and `session_reset` | `test_scenario_rejects_unknown_outcomes_other_statuses_and_unexercised_checks` |
| The relay | An expiry from the deadline on, also without feature `0x20` | From 9/8 of the budget, with the feature | `ReportsExpiryBeforeNineEighthsOfTheBudget`, `FeaturelessAuditorTest` |
| The simulator's resets | A slow handler excused every lost connection of its seed | The call must be abandoned and unanswered for `give_up_timeout`. That excuses only its client and server. | |
| The simulator's slots | 1,024 for a default session | 32, plus one per call with a PENDING | |
| The ledger | The balance model skips every call that overlaps another of its account | `LinearizabilityCheck` covers those too | `OverlapTest` |

**No stricter check found a bug of the library.** 30,000 simulator seeds passed. So did four runs of the ledger cluster with 9M calls, in which 21 expiry
failures were all in time. The changed outcome that had led to the relay's exception did not recur; its record no longer exists, so it stays unexplained.
Streams in `drain` broke only with `session_reset`.

**`hang-tasks` has a longer limit than 5 s,** for a documented reason: a task of the hung thread never moves, so its call keeps a slot until its timeout and twice
`give_up_timeout` have passed. The C++ clients set that to 2 s, which gives 11 s. The stream whose handler hangs need not recover, because its successor waits for the handler.
The hung server posts no new tasks to other threads, since each one for the hung thread would block a session again.

**With every call eligible for cancellation, `hang` failed 2 runs of 5** at a load average of 40 to 80. In both records the workloads of 4 MB calls had
one or two successes in about 110 calls. One of them called the shard without a hang. Such a call took about 300 ms, and a cancellation came about every 100 ms, so chance decided. Half of
the calls are now exempt. Three runs with 31 hangs then passed, with recovery within 2.7 s. The Python client was not part of these runs.
A model reviewer found that only the workloads of one 4 MB call at a time need the exemption, so the others lost it again.

**Limit.** `LinearizabilityCheck` tests necessary conditions by matching each update to a predecessor. A search for a complete order would be exponential on a popular account.

## Checks that had become weaker than in 5f3382d

**Found by** a model reviewer. The last column is a temporary mutation of the library that the check catches.

| Check | What it missed | Now | Mutation |
|---|---|---|---|
| The simulator's queue limit | Evictions from any server, returned calls, empty requests | `QueueChecker` reads the queues around each submission. It checks the metrics, the limits, and the cause, server, order and extent of an eviction. | Uncounted returned calls; no limit for empty requests; eviction from any server; eviction without need |
| The simulator's key grace period | After a clock jump, any refusal until the rotation ended | A call under 500 ms old must be from the client's key overlap, and from within 500 ms of real time after the drop | No grace period |
| The simulator's deadlines | All lateness before the end of a thread's last stall | Only the stalls themselves are subtracted, which is stricter than the release | Queued calls expire 8 ms late |
| `RefusalsDoNotSustainTheEstimatedResponseSize` | Deleted, because it required a [discarded response](discarded-response.md) | The estimate must decay once calls run. Both old assertions are expected failures of `SmallCallsSucceedWhileAPausedClientHoldsMemory`. | The estimate never decays |
| `ChildThatReturnsFromAHandlerSendsNothing` | Deleted, because the child now exits before the transport's check | Restored with exit code 1. `UdpTransport.ForkedChildSendsNothing` covers that check. | The transport ignores a fork |
| `UploadOutlastsKeyRotation` | A transfer after the [end of a grace period](dropped-key-starts-handler.md) | Also `UploadThatOutlastsADroppedKeyKeepsItsConnectionAndIsRefused` and `DownloadOutlastsADroppedKey` | The server forgets the connection then |
| `MembersThatCannotBeEnumeratedKeepTheirValues` | The default `Codec`, which may [reject these types](message-padding.md) | `check_padding.py` also requires that it rejects them or keeps their values | The mask omits such members (caught by the original test) |
| `expect_only_one_connection` | The number of handshakes | One, plus one per parallel connection | A further handshake is counted |
| Two cases of `ManyKeysTest` | Current servers | `ServerReleaseTest` runs them with both kinds | The search forgets, or the key check ignores, a rejected range |
| `ExcessRate...` (newer than the release) | Lateness up to 25 ms | 17 to 21 ms, and 5 ms as an expected failure of each load | |
| `ResponsesOfDeferredCalls...` (newer than the release) | A duration up to 5 s | 2.7 s, and 2 s as an expected failure | |

Three bugs resulted: [uncounted calls](uncounted-queued-calls.md), [slow lookups](slow-lookup-skips-address-check.md) and the [memory share](client-exceeds-memory-share.md).

**Limits.** An empty request is still admitted above `max_queued_bytes`, because it adds no byte. With a fifth of `ExpiryLimiter`'s tolerance, three of the four `ExcessRate...` loads still miss 5 ms.
A first `QueueChecker` allowed one returned call per slot, and seed 20871 has two. Nothing promises that bound; it now bounds a server's queue by the limit plus its slots.
15,000 seeds did not catch the eviction of a returned call, so `ReclaimSparesReturnedCallsWithTheLatestDeadlines` does.

A [later review](../fault-checks.md#strictness-against-5f3382d) restored the checks of the grace period and of the upload.
